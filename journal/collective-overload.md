# Where the replicated collective's time goes at peak load

## Question

With three replicas per operator, 10,000 cluster streams and 5,000 queries a second, how far is each phase from its limit through a reorg and
the failure of one replica of every operator, at 120,000 and 1,200,000 validators? One machine cannot answer that: 600 replicas and 200 gateways
saturate its 32 cores in a reorg, so it would measure itself. The cluster has the size of [the earlier table](collective-time.md), so that the two compare.

## Method

`bench/collective run -replicas` ran `peak-job.yaml`: 200 operators with Zipf membership, 600 replicas, 200 gateways and 12 s slots. A reorg changes every duty 1 s before
the attestations of slot 133. In slot 136, 0.5 s before its attestations, one replica of every operator is killed, and it returns 24 s later. The report compares
each firing and each answer with the chain.

The machines, the limits and the shares are [those of the earlier table](collective-time.md#method): 12 machines of 4 cores hold 50 replicas each. The limits of a start and a
reorg count only round trips to the upstreams, and no bytes or processor time. An attestation's limit is a bare sync plus one round trip, because a vote and then an event cross the
network. `experiments/hostdelay` measured both on the replicas' machines during each run. Times are in milliseconds, and each configuration ran once.

## Before the work on overload

The code is that of `9805b366`. The hosts were busy: 15% of the processors' time was stolen, and the median machine's bare sync and round trip each had a p99 of 16.

| Phase | Validators | Half | 90% | Last | Limit: half; 90%; last | Ratio at half | User; kernel; disk; stolen; idle, % | Why the last were last |
|-|-|-|-|-|-|-|-|-|
| Start until ready | 120,000 | 3,714 | 4,809 | 7,051 | 246; 478; 1,385 | **15** | 30; 40; 2; 8; 20 | A slower machine has four of the last five. A node sends 59 requests. |
| | 1,200,000 | 4,563 | 7,250 | 16,535 | The same | **19** | 36; 41; 1; 7; 15 | Not their size: they have 8,000 to 92,000 validators. See below. |
| Reorg until the new attesters | 120,000 | 375 | 791 | 1,561 | 53; 168; 747 | **7.1** | 40; 38; 3; 9; 11 | One machine has three of the last five, and two have 43,413 validators. |
| | 1,200,000 | 1,616 | 3,515 | 9,172 | The same | **31** | 29; 29; 1; 20; 21 | Bytes, and stolen time. Three of the last five have over 400,000 validators. |
| Attestation, due time to signer; median slot | 120,000 | 4.6 | 18 | 64 | 3.1; not measured; 114 | 1.5 | 11; 16; 0; 15; 57 | Slower machines, and the largest operators |
| | 1,200,000 | 7.2 | 28 | 248 | 3.2; not measured; 147 | **2.3** | 12; 16; 0; 15; 57 | More work: the largest operator, with 24,000 events, in 12 of 20 slots |
| The same in the reorg's slot | 120,000 | 12 | 189 | 551 | As above | | | Waiting for the new attesters |
| | 1,200,000 | 636 | 2,280 | 5,176 | As above | | | The same |
| The same in the slot of the kill | 120,000 | 3.9 | 7.8 | 28 | As above | 1.3 | | |
| | 1,200,000 | 11 | 80 | 459 | As above | **3.4** | | |

The limit of the last attestation is the sum of the worst machines' p99. After their return the killed replicas fire only a part of each slot's attestations, because a reorg preceded their downtime and
they are [fenced](../docs/restarts.md#after-a-downtime). The rest waits for the slowest clock's vote, for up to 917 ms.

| Single requests | Validators | Typical | Slowest 1% | Slowest | Limit: typical; 1% | `unresolved`, of 1,200,000: in the reorg's slot; with a replica down; otherwise |
|-|-|-|-|-|-|-|
| Query of a gateway | 120,000 | 2.9 | 32 | 338 | 2.2; 16 | 3,233; 259; 6,061 |
| | 1,200,000 | 3.0 | 32 | 417 | 2.2; 16 | 14,035; 19,385; 8,061 |
| Exit of a process | 120,000 | 8.1 | 56 | 88 | Not measured | |
| | 1,200,000 | 7.2 | 74 | **167** | Not measured | |

**No duty was lost at any signer, repeated or wrong** (170,500 and 1,520,500 duties), and no answer was wrong. 28 and 50 answers had the orphaned root. All were asked within 29 ms of the reorg, while its event was on its way.

**What it says.**

- The start and the reorg keep the machines busy, so each node needs less to do: about 200 ms of processor time for a start and 50 for a reorg, over half of it in the kernel.
- The largest gateway's events are the tail of each slot.
- A query's slowest 1% is the gateway's timeout of 30 ms. With one replica down, a query needs both others in that time, and 11% were `unresolved` at 1,200,000.

## After the work on overload

The question is the same. The hosts differ from one cluster to the next, so the larger size also runs once with the old code on the new machines.
*New* is `cae9231b`. *Later* is `49b56fb7`, with the testers' first fixes, and *old* is `9805b366` on the same machines. 8 to 16% of the time was stolen, and one of the four machines with gateways
needed twice the processor time of the others. The two clusters cost 73 core-hours. New and later both include [changes to a start's requests](start-and-reorg-time.md) that were then reverted.

| Phase | Validators | Code | Half | 90% | Last | Ratio at half | User; kernel; disk; stolen; idle, % | Why the last were last |
|-|-|-|-|-|-|-|-|-|
| Start until ready | 120,000 | New | 3,462 | 4,538 | 15,987 | **14** | 31; 41; 2; 8; 19 | Three waited for a fence; the others ended by 5,770. |
| | 1,200,000 | Old | 4,735 | 7,980 | 18,168 | **19** | 37; 35; 1; 10; 17 | Bytes, and a slower machine |
| | | New | 4,590 | 7,989 | 16,638 | **19** | 35; 40; 1; 9; 15 | Probably the fence, by their time |
| | | Later | 5,788 | 10,918 | 28,270 | **24** | 29; 29; 1; 10; 31 | Bytes: the largest nodes |
| Reorg until the new attesters | 120,000 | New | 340 | 818 | 1,895 | **6.5** | 43; 39; 2; 10; 7 | One machine has the last five. |
| | 1,200,000 | Old | 2,203 | 4,339 | 7,171 | **42** | 27; 27; 1; 13; 32 | Bytes, and a slower machine |
| | | New | 1,279 | 3,121 | 4,950 | **24** | 32; 32; 1; 12; 23 | One machine has four of the last five. |
| | | Later | 1,773 | 3,653 | 7,274 | **34** | 30; 30; 1; 7; 32 | Bytes |
| Attestation; median slot | 120,000 | New | 3.9 | 16 | 75 | 1.3 | 11; 16; 0; 14; 59 | Slower machines |
| | 1,200,000 | Old | 12 | 65 | 424 | **3.4** | 12; 16; 0; 16; 56 | The largest operators |
| | | New | 7.1 | 32 | 213 | **2.2** | 11; 16; 0; 16; 57 | In 13 slots, the largest gateway of the slow machine |
| | | Later | 6.9 | 45 | 251 | **2.1** | 11; 14; 0; 8; 66 | The same, in 9 slots |

| Validators | Code | Attestations of the reorg's slot: half; last | Of the kill's slot | Query: typical; 1%; slowest | Over 50 ms | `unresolved`: reorg; replica down; otherwise | Slowest exit |
|-|-|-|-|-|-|-|-|
| 120,000 | New | 18; 558 | 4.1; 241 | 2.8; 32; 222 | 2,811 (first table: 4,699) | 3,396; 1,556; 712 | 219 |
| 1,200,000 | Old | 1,157; 4,867 | 18; 495 | 4.3; 63; 631 | 18,709 | 14,468; 14,002; 5,376 | 284 |
| | New | 440; 3,654 | 11; 213 | 3.9; 94; 706 | **32,039** | 10,555; 10,098; 4,219 | 140 |
| | Later | 843; 4,713 | 5.4; 941 | 3.0; 130; 3,333 | **40,406, of which 4,514 timed out** | 12,515; 96; 1,221 | **583** |

**In no run was a duty lost at a signer, repeated or wrong, and no answer was wrong.**

- The new code's slow queries led to [a bug of its window](bugs/jitter-shrinks-the-query-window.md). After that fix, three of the machines with gateways had 1,575 slow queries, against 2,883 with the old code.
- The slow machine had the other 38,831 (old: 15,826), and every timeout. Its processors were 79% busy, and for 8 s after the kill its load generator ran up to 6 s behind. Its 50 gateways all
  suffered alike. **That is not traced,** and one run cannot show whether the code has a part in it. A gateway on a saturated host now waits where it used to answer `unresolved`.
- The starts that end after 16 s are no timeout. Over 1 s passed between `dutyd init` and the start on a busy machine, so the [downtime's fence](../docs/restarts.md#after-a-downtime) lasted until the
  next slot. Two logs show that. The first guesses, a backoff and a slow commit, were wrong.

### Without replicas

Four runs of four slots alternated old and new, with 120,000 validators on 200 nodes. That is the configuration in which the start took 5.5 times its limit, and the reorg 3.6.

| Phase | Limit: half | Old: half; 90% | New: half; 90% | Ratio at half |
|-|-|-|-|-|
| Start | 247 | 1,758; 2,342 and 1,767; 2,208 | 1,751; 2,337 and 1,508; 1,921 | 7.1 and 7.2, then **7.1 and 6.1** |
| Reorg | 52 | 265; 558 and 247; 551 | 198; 439 and 188; 413 | 5.1 and 4.8, then **3.8 and 3.6** |

All four reports count the same 492 duties without a quorum. That is about two slots' attestations, as many as fire in the warm-up, which the report does not record.

## What stands in the way

| Gap | Cause | Measurement |
|-|-|-|
| The start | The limit ignores that each upstream serves 500 requests a second. | 600 nodes send 58 requests each, which takes 16 upstreams 4.3 s. [The necessary ones](start-and-reorg-time.md) take 2 s, or 0.65 s for 200 nodes. |
| The reorg at 120,000 | 17 or 50 nodes share four cores, and only [a short list](start-and-reorg-time.md) is asked of all upstreams at once. | With replicas, 7% of the processors' time is idle. |
| The reorg at 1,200,000 | Bytes through tunnels | Each machine moves 61 to 87 MB a second, and spends half of its busy time in the kernel. |
| The last attestation | The hosts | The worst machines' bare sync and round trip have a p99 of 95 to 170 together. |
