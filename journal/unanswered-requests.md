# Requests that hang, stall or meet a rate limit

All plans have 2 s slots, four operators and 16 validators, in virtual time.

## A response that stalls midway

From its first row, an attempt had no hedge until it counted as lost after 3 s. A part now restarts the hedge delay instead, which is
then at least twice the response's longest wait for a part. A slow link therefore gets at most one hedge per upstream. A lookup gets none
after its second part, because a hedge would repeat all of its batches.

Canonical firings in 80 slots with four deep reorgs, where the first of two upstreams has `stalled_body`. Without the fault there are 2,242.

| Fault applies to | Before | After |
|-|-|-|
| Every request | 2,212 | 2,242 |
| Attesters | 2,193 | 2,241 |
| Proposers | 2,228 | 2,242 |
| One of two backends | 2,220 | 2,242 |

Open: a sync committee still waits 3 s for the first upstream, because a later one must not overtake it.

## A request that hangs because it preceded its epoch

The prefetch was repeated every 3 s, so the first request inside the epoch came up to 3 s after its start. 32 of 1,708 firings were lost in 60 slots, and now none is.

When a need in flight gets an earlier due time, it is repeated for 3 s, at the hedge delay or a quarter of the elapsed time. That is at most 13 requests, and none if the prefetch succeeded.
These options were rejected by reasoning:

| Option | Why not |
|-|-|
| One new request at the epoch's start | The upstream's epoch starts up to 1.5 s after the process's. |
| Ordinary hedges | Three are sent within 300 ms, and hang too. |
| Paying from the hedge budget | An epoch of 8 slots earns about 3 tokens. |

## Polls under a rate limit

A split vote polled the head every 100 to 200 ms whatever the answers, so four processes used up a limit of 20 requests/s, and their probes got 429 too.
A rejection now doubles the interval, up to 750 to 1,500 ms, and a success takes off a sixteenth. In the 15 slots of the split in seed 9800339, responses fell from
2,523 to 1,327 and rejections from 1,173 to 540. The retries of a rejected request keep their own backoff.

## Slow uploads

One slow connection says nothing about the link, so the attempt is still repeated. Once the repetition is slow too, only the first stays, and it is not lost while it progresses.

Under HTTP/2 the progress is now the transport's reads of the body, so the first attempt outlasts the timeout of 60 s. Those reads are too coarse to prevent the repetitions:
at 40 KiB/s the test still saw two attempts after 20 s. Next: never repeat an upload on the connection that already carries it.

## Not changed

- `outage-before-prefetch`: only a fetch at the boundary precedes every outage, and that is the burst which the window prevents ([the trade-off](bugs/late-prefetch.md)).
- `client-clock-requests`: a header with the daemon's clock on the stream's response would give each client its first reading without a request. It is not built.

## Changed tests

| Test | Kind | Change |
|-|-|-|
| `TestRequestIsNotHedgedWhenThatIsUselessOrHarmful/its_rows_are_arriving` | 2 | Its input, one row and then 2.9 s of silence, is a stall. `TestStalledResponseGetsOneHedgeAtItsUpstream` keeps that input, and `TestResponseIsHedgedOnceItsRowsStop` checks that arriving rows get no hedge. |

## On random seeds

These changes together with [chain discovery](chain-discovery.md), on 200 slots.

| Seeds | Canonical firings | Under another root | Stale answers | Early, late | Requests | Failing seeds |
|-|-|-|-|-|-|-|
| 1 to 400, before | 1,970,567 | 58,850 | 90,558 | 1,692, 228 | 2,768,099 | 59 |
| After | 1,971,159 | 58,991 | 90,441 | 1,762, 228 | 2,829,787 | 61 |
| 60,000,001 to 60,000,300, before | 1,472,562 | 42,030 | 67,129 | 492, 308 | 1,770,139 | 48 |
| After | 1,471,594 | 41,975 | 66,626 | 489, 304 | 1,815,368 | 45 |

The totals move both ways, because other request times draw other random numbers. The largest loss of the first range, in seed 100, is `outage-before-prefetch`
with another phase. Seed 348 has 62 of the 70 further early firings, beside a time server that is 400 ms wrong. Seed 60,000,089 loses 728 firings; it is reserved, so it was not traced.
Requests rise by 2 to 3% under faults. The likely cause is the genesis request after each reconnect, which was not measured alone. Without faults they stay within the noise of the hedges.

Seed 186 stored a proposal during a stalled disk and never delivered it (`P1/stored_not_delivered`, operator 3, slot 118) at commit 31268dd. Later commits draw other numbers, and it is not traced.
