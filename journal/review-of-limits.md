# Review of the limits that are claimed to be unavoidable

A model that wrote neither the scheduler nor the claims checked each pair of situations, and each list of changed tests against its diff. The verdicts are model-labelled. The pairs were
checked by reading and arithmetic, and the seeds by traces.

A pair is *accepted* if both situations give the same input, and no action satisfies the design in both. A *rejected* pair is an ordinary open bug, or a choice.

## [The clock's pairs](indistinguishable-clock-cases.md)

| Pair | Verdict |
|-|-|
| A step of 1.2 s; a boot that is 3 s slow | Accepted for 2 s slots, and for a firing in the last 0.7 s or 3 s of its window. An earlier firing is inside the slot in both situations. |
| A standby that is 1.5 s fast | Accepted for 2 s slots. **Rejected for 12 s slots:** opening the slot on the `Date` is safe in A and still inside the slot in B. That would delay proposals by up to 1 s, so it is a choice of latency. |
| A standby that is 8 s fast, or 20 s slow | Accepted |
| `upstreams-share-a-wrong-step` | Accepted. B needs a head that came a minute early, but its clock is right afterwards, so the design's first principle decides. |
| `fast-clock-at-reboot-in-outage` | Accepted |
| The same with two upstreams | **Rejected if the second answers within 3 s.** That answer tells them apart, and the recovery time permits the wait. It costs one proposal, which is a choice. |
| `slow-upstream-after-reboot` | The input is the same, but **rejected for slot events.** A lead of 60 s neither repeats a duty nor breaks the third invariant. P1 requires the slots in B, and A is outside the assumptions. Accepted for firings, whose early total may not rise. |
| `reboot-after-empty-epochs`, both rows | Accepted, by the third invariant |
| An accepted clock in an outage | Accepted |
| `machine-pause-moves-a-fence`, `upgrade-revives-a-downtime-fence`, `lock-bars-earlier-attestations` | Accepted. Acting repeats an attestation in A. |

**Seed 10025 is a sequence that the design gives up.** In the run that repeated, no response or event had named the standby's root to the primary before its attestation. The checker
counts such a repeat apart, and found the same. The primary had seen the fork's head and its root of the next boundary, so blocking the epoch beside any fork of unknown depth would prevent this case.
At `a101c2d0` the seed has no repeat.

## [The vote's pairs](indistinguishable-inputs.md)

| Pair | Verdict |
|-|-|
| `incorrect-root-without-headers` | Accepted. Seed 9801169 is this pair, after a wipe. So is 10320, after a restore, but the store of operator 2 was not inspected. **10146 is not:** at slot 737 the store is intact and one upstream serves headers. 10595 passes. |
| `fork-beside-empty-slots`, `frozen-majority-keeps-an-orphan`, `fork-wins-beside-impaired-upstreams` | Accepted |
| `balancers-outvote-a-healthy-upstream` | Accepted, without the part that the page excludes |
| `misrouted-sync-response`, `failed-save-revives-an-orphan`, `short-pause-delays-a-reorg`, `first-start-binds-a-wrong-chain`, `first-upstream-misses-a-fork` | Accepted |
| `empty-committee-after-few-seats` | **Rejected.** The design says that an empty committee is no answer. `unresolved` until the head is in that epoch is right in both, and A has no firing to lose. The checker would then need that cause for an unresolved answer. |
| `final-root-outlives-an-unseen-reorg` | **Rejected.** A head before the root contradicts it, so A is no outage, and the checker requires no firing there. Using neither root is right in both. |
| Seed 10041 | **Rejected.** Outcome 2 decides for B, as the page says. Seed 13406 has the same loss beside four healthy upstreams. |

## Changed tests

| List | Verdict |
|-|-|
| [Wall clock](wall-clock.md), second pass | Accepted, with one exception. `TestOneEarlyBlockOfAFastUpstreamDoesNotStopAnAcceptedClock` **moved its fault** by 6 s. At its former time the early block now stops a right clock until the next timely block. That is now the expected failure `early-block-after-a-reboot`. |
| [Restart rules](restart-rules.md) | `TestDowntimeBlocksTheDutiesOfItsLastSlot` is of neither kind: it asserted the design's second restart rule, and now loses that duty. Accepted as a change of the design, because it has a counterexample and a line in the changelog, and keeps the target of 6 s. |
| [Gloas](gloas.md) | Accepted. Two changes are unlisted: `checkNoRepeats` skips the new preferences, and no test has a real node before Fulu any more. |
| [Slot schedule](slot-schedule.md) | The table is accepted. **`TestChangeOfTheSlotDurationIsLearnedAfterItsEpoch` changed its fault after it failed.** The late firings after a plain restart break P2. They are now the expected failure `downtime-across-an-unknown-slot-duration`. In an outage the input equals that of a restart without a fork, whose known duties must fire. |
| [Vote](vote-seeds.md), up to `da97f5c8` | Accepted as the third kind, with two exceptions. `fork_of_a_majority_that_refuses_requests_does_not_fire` **asserts a silence that outcome 2 forbids,** where its predecessor was an expected failure; it should forbid only the fork. The former input of `silent-return-to-older-head`, a node that drops the block, is no longer run. |
