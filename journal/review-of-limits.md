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
| `machine-pause-moves-a-fence`, `upgrade-after-a-downtime`, `lock-bars-earlier-attestations` | Accepted. Acting repeats an attestation in A. |

**Seed 10025 is a sequence that the design gives up.** In the run that repeated, no response or event had named the standby's root to the primary before its attestation. The checker
counts such a repeat apart, and found the same. The primary had seen the fork's head and its root of the next boundary, so blocking the epoch beside any fork of unknown depth would prevent this case.
At `a101c2d0` the seed has no repeat.

## [The vote's pairs](indistinguishable-inputs.md)

| Pair | Verdict |
|-|-|
| `incorrect-root-without-headers` | Accepted. Seed 9801169 is this pair, after a wipe. So is 10320, after a restore, but the store of operator 2 was not inspected. **10146 is not:** at slot 737 the store is intact and one upstream serves headers. 10595 passes. |
| `fork-beside-empty-slots`, `frozen-majority-keeps-an-orphan`, `fork-wins-beside-impaired-upstreams` | Accepted |
| `balancers-outvote-a-healthy-upstream` | Accepted, without the part that the page excludes |
| `misrouted-sync-response`, `reorg-unsaved-at-a-stop`, `short-pause-delays-a-reorg`, `first-start-binds-a-wrong-chain`, `first-upstream-misses-a-fork` | Accepted |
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

## Later changes of tests, and the checker's loosened rules

A second model that wrote none of them reviewed these up to `a014429f`. The verdicts are model-labelled. It ran the former inputs and the mutant, and judged the checker by reading only.

### The vote's tests

| Test | Verdict |
|-|-|
| `fork_of_a_majority_that_refuses_requests_does_not_fire` | **Rejected as the third kind.** The upstream that answers is healthy and the others are down, so outcome 2 decides. The fork fires in slot 343, slots 344 to 349 are lost, and the canonical root fires from 350. `8568c0eb` moved the asserted silence from slot 346 to 344, which is inside the recovery time and so permitted, but then no test showed the loss. `absent-majority-suspends-a-split` expects the *majority's* root, and so does not cover it. The former script is now the expected failure `forked-majority-fails`. |
| `silent-return-to-older-head` | **Rejected as fixed.** Its former input, a sole upstream that no longer serves the block, still fails. The row of `lower-head-in-a-reconnect` does not name that trigger. It is an expected failure again. |
| `head_event_of_an_old_slot_precedes_its_reorg_event`, deleted | **Rejected.** The plan that remained lacks `v1_only`. It is restored, and passes. |
| `head_precedes_its_reorg_before_an_epoch`, moved from the limits | Accepted. The file is unchanged, and no longer an expected failure. |
| `first_sync_committee_waits_for_a_retry`, which lost `missing_endpoints` | Accepted. It remains an expected failure, and another plan keeps that trait. |
| `only_upstream_is_used_whatever_its_flag`, and the two scripts on a lasting flag | Accepted as the third kind: no upstream is healthy, and the changelog has it. The design requires `unresolved` and a reported miss there. Neither script asserts the miss, and the one for a first start asserts no answer. |
| `late_import_of_a_last_block_elects_neither_root` | Accepted as the third kind. The first upstream is under 8 slots behind, so no outcome applies. |
| The mutant `stalled view wins a tie` | Accepted. The patch is unchanged, and at least 7 scripts fail with it. |

### The checker

No rule was changed by this review. A rejected rule can hide a violation; no seeds were run to count how often it does.

| Commit | Allowance | Verdict |
|-|-|-|
| `c808a340` | A gateway's replay may wait for a replica that has just failed | Accepted with under two reachable replicas. **Rejected with two:** their records decide a slot. A third that is neither `reachable` nor `unreachable`, as with a wrong clock or a blocked disk, waives all remaining slots of every delayed subscriber, instead of a bounded wait. |
| `e9612770` | A paused gateway cannot see a replica return | **Rejected.** It copies the gateway's status poll. After the pause a gateway can ask that replica, and the design has it reconnect within 250 ms and rebuild past slots. |
| `60a8fa7e` | A replica that answers only a later rebuild can name other duties | **Rejected.** A slot that the records do not decide is unknown, which the rule already accepts. This allows no event at all. The rule's older waiver for one unsettled replica has the same defect. |
| `547a894b`, `b47da2e5` | No report of a miss in a downtime or a pause, once the root has changed | Accepted after a reorg. **Rejected for `hasOtherRoot`:** one outvoted fork waives the report, although outcomes 1 and 3 keep the root. Otherwise the result must be unknown, not empty. |
| `c4c53601` | The downtime fence covers duties that are due 4 s later | Accepted as a [change of the design](restart-rules.md#a-standby-with-a-fast-clock) with a counterexample. The design's second restart rule still lacks that constant. |
| `d8ed8ea3`, which replaces `31179a3e` | A reorg in a lossy or buffered stream is a conflict | Accepted. Every `chain_reorg` ends its upstream's leases, and the outcomes still apply. |
| `8a29b8d5` | A late `chain_reorg` explains an unresolved answer | Accepted, by the same invariant. It is wider than that needs, because a minority's event counts too. |
| `97ae6e7f` | A corruption can destroy an abort | Accepted. That is a history loss, and a miss or a delayed sync is still required. |
| `7dc35112` | An addition is fenced up to a fast clock's cursor; a standby's root counts as seen by its receipt | Accepted, by the first two behaviours that the design gives up |
| `7dc35112`, `51d87aa9` | A reload waits for a blocked disk | Accepted, because the design sets no bound. Its 1 s is still the scheduler's constant. |
| `51d87aa9` | After a boot, a head must still be recent when it is seen | Accepted, by the clock's third invariant |
| `d93a6619`, `df8ca524`, `3df4653e` | The class `no_window`; no report for a disabled type; a slot's own duration | Accepted. The first changes only the class of a duty that was not required. |

Not reviewed: the first version of the gateway's rules (`b7dbbeec`) as a whole, the checker's own tests, and the changed tests of the gateway, the Beacon API and the restart rules after `035807db`.

### The corrections

A third model made these changes, and nobody has reviewed them.

| Commit | Rule now |
|-|-|
| `c808a340` | A delayed subscriber must catch up whenever two replicas are reachable. |
| `e9612770` | Reverted |
| `60a8fa7e` | A loss needs no report only if two replicas that the gateway can hear may have other duties. Their records then decide the slot. |
| `b47da2e5` | A miss of a downtime needs no report only if an outcome can elect the other root. That is the input of a reorg, which the review accepts. |

Two of 400 replica seeds then failed, with one cause: a gateway trusted its only complete replica, which was on a fork. It now reports the type as unknown
(`sole-replica-follows-a-fork`).
