# Wrong roots, by invariant

## Problem

Of 2,000 unseen seeds, 38 had a wrong firing or answer, after two rounds of one rule per seed. This pass classified the wrong seeds first. A model
did that and made the changes, so the kinds are model-labelled. No other model or person has reviewed them.

| Sample | Plans | Failing | Wrong |
|-|-|-|-|
| Seeds 15001 to 16000 of 1,000 slots, at `cce67b9d` | 1,000 | 56 | 14 |
| Traced earlier: 10041, 10146, 10759, 10885, 13131, 13149, 13151, 10013 | 8 | 5 | 4 |
| Plans of 22 slots with 2 to 4 overlapping faults of the upstreams, between the changes | 9,000 | 59 | 9 |

The short plans came from a throwaway script. One costs 0.2 CPU-seconds and needs no shrinking, so they found a wrong vote about five times as fast as seeds.

## Kinds and changes

Each change has a plan in `testdata/drawn` or a script, which fails without it. The changes were not measured one by one on a range of seeds.

### A root that nothing has tested (11 of the 18 seeds)

Seeds 10146, 10759, 13149, 15121, 15330, 15392, 15550, 15592, 15641, 15737 and 15760 have an upstream that names each root an epoch early, and one that serves no header.
A refuted claim had counted against one upstream, for one lease, in memory, and only against its next responses.

**An untested root is usable only while no evidence is against it, and no test is expected** (`untested_roots.go`). The evidence counts for all upstreams, is stored,
lasts until a tested claim or for two epochs, and suspends the root in use. The header of one root no longer tests the other one, which deletes `selectTestedClaim`.

### A suspension that ends without a later answer (13149, and 3 short plans)

| What ended it | Now |
|-|-|
| The inconsistency of a hung upstream expired while its lease lasted. | Only later evidence ends an inconsistency. |
| An outage removed the supporters of an undecidable vote. | That suspension needs a supporter. |
| The vote ended with its epoch, so the last slot's miss listed the suspended set. | The sets go out of use first. |
| An older lease linked a root to the ancestor that had replaced its own. | Only a view that holds both roots links them. |

### An opponent that was not counted (13151, 15005, 15127, and 5 short plans)

A root needs a mandate only against an opponent, and these were none:

- A first upstream that had restarted under 8 slots behind.
- One that answered, but had confirmed no root in 3 s.
- One whose provisional root was the final root in use or the epoch's last block, or that had left the root by a `chain_reorg`. `mayPrecede` replaces five copies of that test.
- One that seemed inconsistent after a buffered `chain_reorg`, or after a header that an event had overtaken.
- One whose held event was taken for an old head.

An absent upstream also completed a majority.

### A set under another root than its own, or an empty one (15076, 15168)

- The Gloas fork epoch's payload committee was relabelled after a check that did not repeat it.
- An empty payload committee counts only from a head of its epoch. That fixes `empty-committee-after-few-seats`, and costs a list without a seat one request per epoch.

### A head before the final root, without headers

`final-root-outlives-an-unseen-reorg` now uses neither root. That deletes the guess from the stream's state (`hasRegressed`). It is a trade: in 1,213 short plans, a first
version saved 48 firings under another root and cost 375 canonical ones. Such an upstream now loses duties after a restart behind that it kept in 0.3.0.

### Probes without a pause (seed 50001607)

Each contradicting response ends a lease, and the new probe has a new scope without a backoff. Each upstream now has a budget of 10 probes per second after a burst of 200.
The test's scenario makes 33 per second and upstream without it, and 11 with it.

## Result

The 500 seeds of 1,000 slots from 50002001, which nobody traced. The later build also has that hour's changes to the requests, the fences and the checker.

| | `f94bb04a` | `13742422` |
|-|-|-|
| Failing seeds | 27 | 21 |
| Seeds with a wrong firing or answer | 5 | 4 |
| Canonical firings | 10,311,402 | 10,305,141 |
| Firings under another root | 614,767 | 610,769 |
| Stale answers | 1,669,092 | 1,441,834 |
| Firings before their slot; after it | 13,874; 1,436 | 13,843; 1,431 |
| Requests | 23,546,264 | 23,087,983 |

**The target of no wrong seed is missed, and 5 against 4 shows no gain.** Three wrong seeds are fixed and two are new. Canonical firings fall by 0.06%. One seed gives nearly the whole
fall in stale answers, and two give that in requests, which rise in 302 seeds and fall in 197. An earlier reading of 312 of these seeds had 23 failing against 19, and 3 wrong
against 2. That build let a returning upstream oppose, and had the unbounded checks below.

`chainview` and `quorum` grew from 3,536 to 3,569 lines, and the machine's files for the vote from 732 to 832.

## What failed

- **Dropping every untested root while any upstream was refuted.** A forked second upstream's premature proposers were refuted, the healthy first lost its vote, and the fork won.
  The vote now takes such a root, and suspends it.
- **A budget for the requests of branch checks too.** Each response with an incorrect root added a check, 682 needs piled up, and a step's time is quadratic in them. Seed 50004321
  never ended, and was traced for that.
- **Letting any upstream that answers oppose.** One that returned from an outage opposed with its former root for a round trip. Its head must not have moved on.
- **Counting the doubt in epochs.** A downtime of two epochs ended it.
- **A supporter as the only end of any suspension.** Eight scripts then lose duties after a rival is refuted.
- **Letting a provisional root replace an orphaned final one.** It saved one plan's proposals, and `orphaned_root_stays_orphaned_when_the_vote_on_its_ancestor_ends` failed.
- **A shrunk plan can hide the cause.** Four seeds shrank to a start without a store, which is undecidable, although their first failure had a store. Trace the full seed too.

## Changed tests

- The known bugs `empty-committee-after-few-seats` and `final-root-outlives-an-unseen-reorg` are ordinary scripts now, with the same assertions.
- Three expected failures stopped failing within their 40 seeds when the order of requests changed, although their bugs remain. `rate_limited_upstream_without_a_stream_leaves_a_fork` starts
  at another seed, and `first_sync_committee_waits_for_a_retry` has more queries. The plan of `unresolved-without-headers` failed with 1 of 200 seeds, and is a script now.
- The fixes for seeds 10707, 11156 and 10632 of [the previous pass](vote-seeds.md) have scripts now. A mutant of each fails them.

## Open

### The same input in two situations

[A model's review](review-of-checks.md#pairs) rejected all five.

| Case | A | B | Decided by |
|-|-|-|-|
| 15392 and 15760, after a wipe or on a standby | [`incorrect-root-without-headers`](indistinguishable-inputs.md): the sole upstream is healthy | It names each root early | Outcome 2. A's duties are required 3 s after the start, and an event can take a slot. |
| One of three upstreams sends a `chain_reorg` of an understated depth, and the streams of the others are silent | It has forked, and the majority is healthy | All have reorged | Outcome 3, for the 100 ms until its probe. Ending every lease at each `chain_reorg` would be right in both, and was not tried. |
| 15972: a proxy flushes a `chain_reorg` and its head event, 6 slots late, while all requests stall | The reorg has just happened | It is older than a lease | A `chain_reorg` has no date. The answer's root is canonical in both, so the checker may err. |
| The first of two hangs inside its lease, and the second moves from one other root to another | The first is healthy in empty slots | It was on a fork | Outcome 1, until the lease is renewed. A probe would tell them apart after 3 s, so this is a bug. |
| `forked-majority-fails` | The failed majority was the fork | It was healthy | Outcome 2 asks for the remaining root. `outvoted_fork_does_not_win_a_short_outage_of_the_majority` has that input and forbids it, so one of the two tests must go. |

`misrouted-sync-response`, `reorg-unsaved-at-a-stop` and `balancers-outvote-a-healthy-upstream` are unchanged, and their pairs were accepted before.
Seed 15592 is still a bug: an outage of two epochs ends the doubt, although no answer has. Seed 15963 answered under an orphan 34 ms after its event. It passes now, but its cause
was not found.

### Lost duties

None of these is fixed. They are the kinds among the 42 other failing seeds, by their messages and 10 shrunk plans.

| Kind | Seeds | Cause |
|-|-|-|
| Sync duties wait behind a record | 15287, 15371, 15447, 15981 | By reading, a saved record waits for its root, and later IDs wait for it. The sync duty fires 1 to 5 s late. |
| v1 proposers on a slow upstream | 15264, 15846, 15858 | The walk takes one request per block. A branch check is faster, but a balancer can pass it. |
| A fork beside empty slots | 15159, 15263, 15455 | Not traced |
| An old head on a young chain | 10041, 15147 | The slot duration is unproven. |
| A minority far behind a failed first | One short plan, and 10587 | `replacesAbsentHealthyView` |
