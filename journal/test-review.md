# Review of the tests that changed with release 0.4.0

A model that wrote none of them reviewed `861022f..6755d18`, by reading only. Kind 2 asserted a replaced mechanism; kind 3, a behaviour that the design gives up.

## Findings, worst first

1. **Promise failures are exempted instead of fixed.** All three are documented.
   - `standby_attests_under_a_fork_that_the_primary_sees` expects `fired_twice`. The design gives up a root that the primary never sees; this one is visible.
   - The checker excuses `beside_moved_attestation` in every run, against the design's second restart rule.
   - Seed 6 of `TestOneHealthyUpstreamIsEnough` is a new expected failure of outcome 2.
2. **Three clock tests are weaker, and of neither kind.**
   - `TestMinorityThatSharesTheErrorOfARebootDoesNotPermitTheClock`: one case's delay fell from 1,400 to 400 ms. Its companion checks nothing for 1.4 s, while a clock 30 slots fast is used. Clock invariant 2 explains this, but the design does not give it up by name.
   - `TestRestartDuringTheVoteOfAnAdditionAppliesTheLeadToEachFence` requires two lost attestations that used to fire. It should be an expected failure.
   - `TestNewerHeadOfASlowerUpstreamRejectsABackwardStepAndSurvivesIt` gets another block before the upstream's removal. The one-head case is untested.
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
   - `TestRejectedWallClockIsAcceptedOnceItsSlewHasEndedNearTheHoldoverClock` checks at most 30 of a slew's 73 minutes.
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

Another model that wrote neither the tests nor the scheduler closed the findings, by running each former assertion again.

| Finding | Result |
|-|-|
| 1, 3 | The repeat beside a visible fork and `beside_moved_attestation` are [fixed](restart-rules.md), and the mutant names the renamed test. Seed 6 of `TestOneHealthyUpstreamIsEnough` is a fault of the vote, `late-import-of-a-last-block`. |
| 2, the minority's future block | The companion test now checks the first 900 ms. After that, a right clock beside one healthy upstream and a hung majority has the same input, and must not be silenced. |
| 2, the restart during an addition | It asserts the two attestations again, as an expected failure under its former name. |
| 2, the single head | It is a test again, and fails: once the right upstream is removed, the wrong step is accepted. That is the known issue `upstreams-share-a-wrong-step`. |
| 4, `isRedelivery` | A record may repeat only after a miss and a restart, or after another disk. |
| 4, lateness | A firing beside another root may wait 3 s longer, which is a healthy upstream's answer time. |
| 4, removal | A reload waits only for a disk that is blocked at its turn, until that fault or the slot ends, because a submitted record has a final content. A fault that begins later gets 1 s again. Allowing it only for a stall was wrong: a failing sync is retried, and holds its record too. The former rule also lacked that wait for the first removal, and failed a correct run. |
| 5 | The second restart, the second reload, the restarts after a lost proposal and the blocked queue are back, and pass. While that queue is blocked the slots are unknown, never empty. |
| 6 | `all_upstreams_switch_chains_briefly` is a plan of 60 slots with the faults of its slot 981, and passed with 20 seeds. `alerts_test.yaml` has a gap of 7 minutes in the samples. |
| 7, the downtime's observations | They are counted after the second kill again. That process repeats recent proposals on purpose, with `IsRepublished`, and nothing else. |
| 7, the slew | The holdover is asserted for as long as the wall clock is over 1 s off. Containing true time cannot be asserted: the clock is accepted 0.8 s fast, under `small-clock-error-is-accepted`. |
| 7, `assertSafety` | The waiver is deleted. No test needed it. |
| 7, the rollback | It stays refused, because 0.3.0 would misread format 3. |
| 8 | `TestSeeds` draws all modes. Its seeds keep their other faults. `TestLimits` is unchanged, so only long runs show a rising failure rate. |
| The key `trust_store` | Deleted. One checker case went with it, because it equalled "reboot without justification". One plan lost the key and "trusted" in its name. |

Seeds 69, 101 and 145 of 200 slots broke the rules on misses. With the scheduler of `861022f` they still do, each beside a wrong answer: the miss names the wrong set that is in use, or
lacks the duty that an empty committee hid. So the rules were right, and the three pass since the vote's fixes.

`fired_late` sees a lateness that only the sync causes, because it uses the receipt. In seed 1082 the record is aborted, and never delivered. But the total of firings after their slot used `fired_at`, which
now precedes the sync, and so favoured the new scheduler. It now also counts a delivery as `fired` after the slot.

### What the first review did not cover

| Part | Finding |
|-|-|
| `settlement.go`, `outcome.go` | A lagging upstream excluded no fork. [Fixed](checker-comparison.md). |
| `root.go`, `firing.go` | A wrong clock suspended `fired_after_cancellation`, which does not depend on it. Fixed. The rule on orphans is suspended then too, and stays so: only the total counts such firings. |
| `timeline.go` | The removal, above. Its 1 s is the scheduler's constant, but the design sets no bound, and a run without one would accept a reload that never ends. |
| `upstream.go` | An upstream that answers HTTP 429 counts as available, which is stricter than the design. It found a real fault, a finality request that was never repeated, and stays. |
| `epoch.go` | The first listing excused a record for good. [Fixed](checker-comparison.md). |
| `6755d18..cb31b29` | The checker only lost an exemption and gained a guard. `TestEachAttestationOfAnEpochWithAReorgAndARestartHasARecord` accepts unknown duties after a stop before the prefetch, which follows the rules on records. |
