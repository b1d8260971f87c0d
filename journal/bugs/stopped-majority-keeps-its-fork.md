# The fork of a majority went on firing after its upstreams were stopped (partly open)

- **Found by** a model tester. It was a regression of [another fix](fork-wins-beside-impaired-upstreams.md).
- **Symptom:** Two of three upstreams followed a fork and were stopped. The fork's duties fired for 8 more slots beside a healthy third.
- **Cause:** An absent majority kept its votes, so that an outvoted fork could not win its outage. The node receives the same when the majority is canonical and has an outage, and when it is the fork and is stopped.
- **Fix:** If the root in use wins only by the votes of upstreams whose streams have closed or whose probes hang, it is suspended: neither branch fires. Absent views that still announce heads, and a rival that is optimistic or lags, suspend nothing.
- **First version:** A hung probe counted as refused once it had timed out, so at 12 s slots the fork fired again after 60 s. A model tester found it. A failure that takes over 3 s now counts as a hang. The fork also fired whenever the healthy upstream was between two leases or briefly flagged. Its last root now counts then.
- **Failed attempt:** Suspending also while their streams stay open and their requests fail. `TestPlans/only_a_fork_has_blocks_while_probes_fail` requires those firings: a canonical majority in empty slots whose header route fails.
- **Open:** A stopped majority behind a proxy that keeps its streams open has that input (`stopped-majority-keeps-its-fork`).
- **Not built:** Undoing the other fix, which lets one forked upstream win instead of two. Suspending only if the remaining upstream has never held the root: a majority that builds on a branch which the healthy one has left is as possible.
- **Cost:** In both situations the duties are lost from the end of the majority's leases until one of it returns, or for 8 slots after its last block (`absent-majority-suspends-a-split`). That includes one stopped upstream of three, if the first is on the other branch, as that tester showed. It stays: with a healthy first upstream and a forked second, the same input made the fork's answers verified. No rule can fire the canonical duties in both. `outvoted_fork_does_not_win_a_short_outage_of_the_majority` expected those firings beside a hung majority. That case is now the expected failure.
- **Test:** `fork_of_a_stopped_majority_does_not_fire` in `internal/core/testdata/degraded_voters.txt`. The two scripts after it bound the cost.
