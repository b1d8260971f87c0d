# Review of the tools and the speed work

A model that wrote none of this code reviewed the commits after `cce67b9d`, up to `d2a561da`: the fetch path, the handover, and each changed test. It wrote one of the fixes, `65eaee66`,
which nobody else has reviewed. A verdict is from **reading only**, unless its row names a run. Access, `explain`, serving and the changes of the vote and the fences
were read only through their changed tests.

## Fetching

Three wrong answers were found, each with a test that failed. All three are fixed.

| Commit | Change | Verdict |
|-|-|-|
| `7e7f6998` | Committees, their root | Sound. The sample's response names the root, and must equal the committees, so a reorg between the requests, a balancer and a cache all lead to the attester request. |
| `7e7f6998` | Committees, their keys | **Wrong.** They have no public keys, so two swapped keys of a lookup of 100,000 validators were never detected. `2923a696` checks all keys in each prefetch. That still fired them after a first start, which `bbdb5afb` ends. |
| `a0852e29` | A sync committee's renewal | **Wrong.** If the answer for an added member had no row, the other members confirmed the merged committee until its period ended, instead of for two epochs. The test ran ten renewals. Fixed by `2923a696`. The period's boundary is right: nothing is renewed across it. |
| `3ff75dee`, `ebb35e42`, `3325c600` | Sets before the lookup's vote | Keys are compared again, also for a response in flight. Lifetimes were not; see below. |
| `1a6537de`, `07d2d1cf`, `bc26ff22` | Cancelled hedges, concurrent lookups | They change only which response arrives. One request supplies all rows of a batch. |
| `dddd382f`, `2b186d0a` | Decoding by layout | Sound. The general decoder reads the first row and each that differs, every member of a row is required, and no parser accepts a backslash. The two fuzzers passed 54,177 and 103,656 inputs. |

**An omitted attester was judged by the lookup of the request.** A forked upstream's lookup shows a validator as exited, another upstream's response omits it, and the right lookup
then replaces the first. The answer was `not_assigned`. I first blamed the early request, but the script also fails without it, so the fault is older.
`65eaee66` records each requested validator that has no attestation, and the lookup in use decides. That costs 8 bytes per inactive validator and set.

| Seeds of 120 slots | Canonical firings, before and after | Stale answers | Failed plans |
|-|-|-|-|
| 1 to 250 | 726,007 and 726,007 | 24,845 and 24,824 | 0 and 0 |
| 200 held-out ones | 589,938 and 589,938 | 22,281 and 22,281 | 4 and 4 |

**The committees request is valid on real beacon nodes,** by stored copies of their sources, of unknown versions. No real node was run, and Nimbus and Grandine were not read.

| Server | With a head that is two epochs before the requested one |
|-|-|
| Teku, Lighthouse, Lodestar | Status 400, so the attester request follows |
| Prysm | The part that I read has no such check. Another shuffling fails the sample. |

An early Lodestar exchanged `index` and `slot`, and [a report](https://github.com/sigp/lighthouse/issues/7250) has Lighthouse serving the previous epoch. Both have slots outside the epoch, which the builder refuses.

One limit remains. Two sync committees with one seed and different effective balances share their first members, so a renewal can miss the difference. That takes a fork of a whole period.

## Handover

I found no repeat in the code, and no rule in which it is weaker than the model. 100 further random chains of moves (seeds 7001 to 7100) pass. The model was read, not run.
The cases that I followed: a lock of either node under another root, a fence that reaches the next epoch, a validator that has only one known name, a poll or a reload
beside a release, a repeated receipt, and a start from the stored list. The last is safe because both sides store the list without a digest, and `4c9c8bf1` covers a restore.

The manual lacked three warnings, which `b14fe016` adds. Each case fires on both nodes.

- A standby of the old node has its own list. The model has no standby.
- A polled URL can return the earlier list again, from a cache or another signer behind a balancer.
- A repeated receipt is valid for up to two slots plus 2 × `max-drift`, so going back must wait three slots, not two.

## Changed tests

The kinds are those of [the review of the limits](review-of-limits.md): a test of kind 2 asserted a detail of a replaced mechanism. Changes that only follow a signature, add a case or
end an expected failure are not listed.

| Test | Change | Verdict |
|-|-|-|
| Checker, `f94bb04a` | Four allowances removed | Stricter |
| Checker, `7025632f` | An operator without a payload seat may answer `unresolved` until a head of that epoch | Looser, and accepted: the two inputs are equal, no firing is excused, and a test has both bounds. |
| `old_head_without_a_final_majority_…_is_pending`, `254a30b8` | The proposal has 500 ms more | The fault is kept. By runs, it needs between 300 and 400 ms, so `4342e548` allows 400. |
| `TestListenerQueuesAtMost511Connections` | Deleted | Kind 2. Abandoned requests and the burst keep their tests, and the burst now passes. |
| `TestRestartDuringTheVoteOnALeadMovesAnOldFence` | Fires unless the fence awaited the vote | Kind 2. The old input is kept, and the old outcome has a case. |
| `TestVotes`, `TestPastSlotIs…` | One replica's vote also reports unknown duties | Stricter: the lists are still exact. |
| `TestReloadKeepsTheTokenOfAPublicBeaconAPI` | Deleted | Both listeners now set one field, whose test remains. Neither version opens a public listener. |
| `TestGapsExcludeProposalsAndUnresolvedSlots` | Deleted with the gaps of `dutyd duties` | The changelog has it, and `internal/maintenance` tests their replacement. |
| `FuzzCompactRows` | The reference has a space before each comma | It had lost the case of several rows in one buffer. Restored, for both fuzzers. |
| `slow uplink` of the concurrent lookup, `bc26ff22` | 9 s instead of 2 s | Kind 2, with a new case at 7 s |
| The bound of `dutyd maintenance` | A late first proposal before Fulu is no loss; most runs end three slots after the window; no race detector | Looser there, but with twice the seeds, slower upstreams and aimed margins. Accepted. |
| Three plans of known bugs, `a9780313` | Another seed, more queries, a script | Accepted. Each changed so that it still fails. |
| The handover's second run, `8bc66968` | Fails instead of succeeding | Stricter |

## The collective's outcomes

`bench/collective/outcomes.go` cannot miss a second ID for one duty, or a canonical duty that has no fired event in its slot, unless that is an attestation. Read its figures with these limits.

- It exits 0 with lost duties, and with firings under another root. It prints both counts.
- An attestation under another root counts as performed, even in another slot. Only the count of other roots shows it.
- An event counts from any time before its slot's end, so one before its slot or after its deadline does too. (An event before its slot is now an error.)
- A second event with a known ID is dropped unread, as a signer would drop it.
- A firing at an operator that does not hold the validator is not reported. (It now counts as wrong.)
