# The vote on rows

## Problem

A set was used as soon as one response named the root in use. With hedges and races that was the fastest upstream's, so a
minority with [wrong rows](bugs/rows-are-not-compared.md) won against a healthy majority, and a second against a healthy first.

## Options

| Option | Result |
|-|-|
| Compare only the prefetch | Not built. It leaves the start and the reorg, where the fault was found. |
| Trust an upstream whose last rows agreed, and check it afterwards | Not built. A stale shuffling cache first shows in a reorg, so it would fire wrong duties for one round trip. |
| A majority of whole sets | Not built. It doubles the largest response, where 64 validators show another shuffling. |
| **Wait until no expected response can outvote the set, and keep asking those that could** | Chosen |

An earlier note rejected the replacement of a set in use, because the fences seemed to take a root as proof of its rows. That was a
wrong guess for one process: the firer knows an attestation by its validator, and the epoch lock names a set's digest
(`replaced_rows_repeat_no_attestation`). A start that has lost its records fetches the right rows whether or not they were replaced before.

## Aimed plans

Generated plans of 120 slots with two to four upstreams kept their reorgs, restarts and clock faults. Their upstream faults were replaced by one
upstream, not the first of two, that always serves another shuffling under the right root. That took a patched `beacontest`, which is not kept.

| Version | Plans with a wrong duty or answer |
|-|-|
| The first version | 13 of 120 |
| It also waits for an upstream that has not imported the reorg yet, and for v1 proposers that are not keyed yet | 6 of 120 |
| The 3 s start at the last vote, a prefetch is hedged in them, and one overdue response does not end the wait | 7 of 240 |
| It also waits for an upstream that votes only on the earlier boundary | 3 of those 7 |
| 150 plans that nobody debugged: before any vote; the last version | 107; 1 |

A first upstream that is two blocks behind then delayed an epoch's first proposal, which two scripts found. The current epoch no longer waits for it.
Applying that to the next epoch too changed the draws of `lagging_upstreams_are_no_final_majority`, which then had a stale answer: six probes in a row
reached a load balancer's lagging backend. That is `balancers-outvote-a-healthy-upstream`, and other seeds of the plan show it in 2 of 60 runs before
these changes and in 1 of 60 after.

In two of those three, a healthy upstream took the whole 3 s. The third, and the one of the 150, are not traced. No plan had a repeat.

## Cost

On real processes, the median reorg of `link-plain-slow` took 1,142 ms instead of 881, in one run of four reorgs each. The other figures are from the
deterministic simulator.

| Figure | Before | After |
|-|-|-|
| Duty requests per epoch before Gloas, with one or two upstreams | 2.5 | 2.5 |
| The same with three | one per set | 5.5, two per set |
| 100 nodes with three upstreams: median start, median reorg | about 1,130 and 135 ms | 1,355 and 215 ms |
| Seeds 142000001 to 142000400, 200 slots: requests | 2,461,183 | 2,488,797 |
| The same: canonical firings | 1,889,230 | 1,888,726 |
| The same: firings under another root; stale answers | 50,092; 99,550 | 50,001; 103,083 |
| Seeds 142020001 to 142020300, which nobody debugged: canonical firings; failed seeds | 1,418,706; 4 | 1,418,257; 5 |
| The same: firings under another root; stale answers | 43,352; 86,295 | 43,273; 86,192 |

The last two rows include other changes of the same day. Seed 142000221 has 2,498 of the further stale answers. Six other draws of it gave 30,716 to 33,492 before, and 31,186 to 34,136 after.
Stale answers rose in 121 seeds and fell in 103. No seed is wrong. Two more lose a duty: 142000326 to a dissent just before the deadline, and
142000237, whose shrunk plan fails with 7 of 40 other draws before and 3 after.

The first version also asked an upstream with a refuted root for confirmations. Each answer renewed that refutation, which
[blocks untested roots](wrong-roots.md), and `refuted_upstream_that_stays_down_does_not_silence_the_other` failed. That plan passes only
because its seed has no later prefetch: 30 other seeds all fail, with and without this change.

The reorg now takes the second fastest of three responses instead of the fastest. `TestMedianReorgOfTheCollectiveIsFasterThanOneUpstream`
required the fastest, and is replaced by `TestMedianReorgOfTheCollectiveTakesOneRoundTrip`. Two scripts required one response to be enough:
`slow_refetch_is_hedged_to_another_upstream` now has three upstreams, and a first start with three takes one more round trip.

## Under overload

`TestFleetStartsAndRefetchesWithoutRetryStorm` has 256 processes on two saturated upstreams. It permits a p99 of 13.125 s for the start and
3.75 s for the reorg. The old code took 12.55 to 13.10 and 3.30 to 3.70 s, depending on the seed.

| Variant | Start | Reorg |
|-|-|-|
| Always wait for the first, and confirm at once | 13.45 | 4.30 |
| Ask the second only after the first has failed | 13.50 | 4.40 |
| No confirmation at all | 12.90 | 4.15 |
| **Neither wait for an upstream nor ask it to confirm, for a lease after its 429** or overdue response (four seeds) | 12.55 to 13.40 | 3.70 to 3.85 |
| That, and ask the second only after the first has failed (three seeds) | 12.75 to 13.15 | 3.60 to 3.85 |
| That, and no hedge at an upstream that rejects and is slow | 13.10 to 13.50 | 4.05 to 4.85 |
| That, and a success ends the other duty requests' backoff | 12.80 to 12.95 | 3.60 to 3.90 |

A backoff of at most 375 ms after a 429 in a reorg changed nothing, so the backoff is not that tail's cause. Hedges are: the queue of up to 0.5 s
exceeds the hedge delay, and each accepted duplicate adds 0.6 s. These variants of the last version have four seeds, and the chosen one six:

| Least hedge delay | Start | Reorg | Requests per process in the reorg |
|-|-|-|-|
| Unchanged | 12.70 to 13.00 | 3.55 to 4.00 | 10.3 to 11.5 |
| 500 ms after a rejection | 12.70 to 13.15 | 3.60 to 3.75 | 9.8 to 10.6 |
| 800 ms after a rejection | 12.75 to 13.55 | 3.35 to 3.70 | 8.2 to 8.7 |
| 500 ms for the next epoch | 12.70 to 13.00 | 3.45 to 3.70 | 10.1 to 10.8 |
| **750 ms for the sets of a reorg, after a rejection in it** | 12.70 to 13.00 | 3.45 to 3.75 | 8.9 to 9.9 |

The test's own seed then takes 12.75 and 3.45 s. Its margin is still within the spread of other seeds.

## The retries of a failing route

Full jitter gave a failing route a mean delay of 1.5 s with no lower bound, and no retry inside a given slot. [Pairs of delays](start-and-reorg-time.md#a-paired-backoff-reverted)
had bounded the rate, but changed the fleets' bursts. The lower bound now starts after eight failures, which a burst rarely has. The requests that it saves
pay for one at each slot's start. In 50 runs each of `TestFailingEndpointDoesNotHoldUpOtherTypes`, which permits 120:

| Route and status | Mean | Standard deviation | Maximum |
|-|-|-|-|
| Attesters, 500 | 95 | 3.3 | 103 |
| Proposers, 500 | 85 | 2.8 | 91 |
| Either, 429 | 46 | 1.8 | 51 |

## Earlier leads, rechecked

| Lead | Result |
|-|-|
| The first of two upstreams has wrong or truncated rows | No fix is possible. The responses equal those of a healthy first beside a faulty second, which may cost no firing. |
| The first upstream hangs, and a sync committee waits 3 s | No bug. Until then it equals a healthy first that is slow, beside a second with a wrong committee. |
| A first start at an old head waits 3 s for a hung second | No bug, by reading. Until then it equals a frozen first beside a healthy second that is slow, and that second must be enough. |
| `first-sync-committee-is-late` | No fix is possible. Its script has the input of `first_block_of_the_altair_fork_ends_the_backoff_of_the_sync_request`, where `not_assigned` is wrong. The committee's own route reads the same state. |
| `unresolved-without-headers` | Open. It lasts two round trips, and a silent reorg gives the same input in them. With another seed the node answers in both cases, so it is not consistently cautious either. |
| `outage-before-prefetch` | Not attempted again. Only the burst at the boundary that [the window prevents](bugs/late-prefetch.md) would precede that outage. |
| A reorg and its reversal between the probes of the Gloas fork epoch | Fixed earlier, by reading: the set is repeated four times beside four probes. Teku's committee from the earlier state is a case of wrong rows. |
| An upstream without Gloas keeps its vote; a late fork adds no payload duties; an empty committee before Altair | Fixed earlier. `forks.txt` and `empty_committees.txt` have the scripts. |
| A payload duty was `not_assigned` in a rolling upgrade | Not reproduced, because the run was not kept. It preceded the fix that makes a conflicting fork's duties `unresolved`. What remains is `first-upstream-misses-a-fork`. |
| Teku fails a lookup of the first index that its state lacks | Fixed earlier (`TestStatus500SkipsOnlyAnIndexAtTheEndOfTheState`). |
| Hundreds of requests per slot beside frozen upstreams | Not reproduced. Probes have a budget. Three frozen upstreams got 23 lookups per slot together, and three that always omit an attester got 70 requests. |
