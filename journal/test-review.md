# Review of the tests that changed with release 0.4.0

A model that wrote none of them reviewed `861022f..6755d18`, by reading only. Kind 2 asserted a replaced mechanism; kind 3, a behaviour that the design gives up.

## Findings, worst first

1. **Promise failures are exempted instead of fixed.** All three are documented.
   - `standby_attests_under_a_fork_that_the_primary_sees` expects `fired_twice`. The design gives up a root that the primary never sees; this one is visible.
   - The checker excuses `beside_moved_attestation` in every run, against the design's second restart rule.
   - Seed 6 of `TestOneHealthyUpstreamIsEnough` is a new expected failure of outcome 2.
2. **Three clock tests are weaker, and of neither kind.**
   - `TestMinorityThatSharesTheErrorOfARebootDoesNotAdmitTheClock`: one case's delay fell from 1,400 to 400 ms. Its companion checks nothing for 1.4 s, while a clock 30 slots fast is used. Clock invariant 2 explains this, but the design does not give it up by name.
   - `TestRestartDuringTheVoteOfAnAdditionAppliesTheLeadToEachFence` requires two lost attestations that used to fire. It should be an expected failure.
   - `TestNewerHeadOfASlowerUpstreamRejectsABackwardStepAndOutlivesIt` gets another block before the upstream's removal. The one-head case is untested.
3. **A safety mutant names a renamed test.** "downtime never bars the epoch" runs `TestDowntimeAcrossAnEpochStartBarsItsAttestations`, which no longer exists. So `make test-simulation-mutants` must fail.
4. **Checker rules are looser without a basis in the design.**
   - `isRedelivery` accepts a duplicate record after any restart. It never checks the stated reason, a cursor that the store lacks.
   - Beside an upstream with another root, a firing is not late before its deadline, even with a healthy first upstream or majority.
   - A removal behind a blocked disk may take until the slot's end, instead of 1 s.
5. **Faults were lost, although the entries say that each is kept.**
   - `TestRestartDuringTheVoteOnALeadPostponesTheFencesOnce` and its `Reload` counterpart lost the second restart or reload, which tested "once". This is unlisted.
   - `TestProposalThatWasLostInAnEarlierEpochIsCountedAsUnknown` replaces two tests, and no longer restarts.
   - `TestAttestationThatAReorgMovesIntoThePastIsMissedAfterADowntimeAtTheEpochsEnd` no longer blocks its queue. The named substitute has no reorg.
6. **Two deletions are of neither kind.** `all_upstreams_switch_chains_briefly` stopped failing by timing; the remaining script injects another fault. The downtime of Prometheus is no longer injected. Both are listed.
7. **Other weaker assertions.**
   - The upgrade test requires a refused rollback. The changelog says so, but the design does not give up rollbacks.
   - `TestDutiesOfADowntimeAreReportedOnce` counts before the second kill, so it misses a repeated observation.
   - `TestRejectedWallClockIsAcceptedOnceItsSlewHasEndedNearTheKeptClock` checks at most 30 of a slew's 73 minutes.
   - `assertSafety` waives the new `miss_not_reported` for any `lossBudget`, also under disk faults. The last two limits are unlisted.
8. **Seeds.** I found none changed to make a test pass. `TestLimits`' 40 seeds are stricter for declaring a fix, but one failure in 40 suffices, so a rising failure rate is invisible. The 15 plans that left it run one seed each. `brief_step_beside_a_time_source` (seed 33, now 64) is among them, unlisted, while its bug is open.
9. **The lists have errors.** `TestOutcomesThatNoCommitCarriesAreBounded` is listed as both kept and deleted; it is deleted. Unlisted but legitimate: the adapter's tests, the `TrustStore` case, and many renames and removed expected failures. The mutant for `TestReorgNeverYieldsAStaleAnswer` gained an unlisted second defect.

## By area

| Area | Apart from these findings |
|-|-|
| Restarts, records | Faults kept; kinds 2 and 3 |
| Clock | Faults kept; kinds 2 and 3 |
| Vote, block tree | Legitimate. Refusing headers by root preserves the old input. One listed script replaces its reorg by a late event. |
| Misses | Unknown instead of a list follows the design's rules on records. |
| Discovery, requests, exporter | Legitimate |
| Checker | The other listed relaxations follow the design. `TestSeeds` has no exempt seed left, and keeps its faults, so it draws none of the five new modes. |

## Not covered

Nothing was run. I did not read most new tests, `alerts_test.yaml`, the adapter's deleted tests, or most changes in `cmd`, `daemon`, `inspect` and the store's formats. I read about half of the checker; for its settlement, root, timeline and upstream rules I relied on its entry.

## Since this review

The repeat beside a visible fork and `beside_moved_attestation` are [fixed](restart-rules.md), and the mutant names the renamed test. The other findings are open.
