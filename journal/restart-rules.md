# What a restart with a marker blocks

## Problem

Release 0.3.0 assumed that a standby may have run in any downtime of 1 s. It blocked whole slots, and the whole epoch's attestations if the downtime
contained the epoch's start. With 12 s slots, a restart of 5 s at the wrong moment lost 384 s of attestations, and so did a first start that followed
`init` across a boundary. Other clients lose at most a slot. The defence is against an operator who skips the manual's step, and it broke P5 for one who does not.

## Options

[Later rules](indistinguishable-restarts.md) make the three handovers safe. `experiments/restartmodel` has each rule set. "Repeats" means that the search finds a second attestation.

| Sequence | 0.3.0 | Proposed | Amended | In use |
|-|-|-|-|-|
| The manual is followed, with any roots, offsets and restores | safe | safe | safe | safe |
| Markers are kept, with one root | safe | safe | safe | safe |
| The primary keeps its marker; one reorg | safe | safe | safe | safe |
| The same; two reorgs to new roots, or its upstreams are down | safe | repeats | safe | safe |
| The same; the standby has an earlier attester offset | safe | repeats | repeats | safe |
| The same; the standby attests under a root that the primary never sees | safe | repeats | repeats | repeats |
| Both keep markers; three handovers around the epoch's start, and a reorg | safe | safe with one reorg | repeats | repeats |
| The standby was initialized over an epoch ago | safe | repeats | safe | safe |
| The standby was initialized recently; one root | safe | repeats | safe | safe |
| The same; one reorg | safe | repeats | repeats | repeats |

- **Proposed** trusts any stored set, sets no fence at a first start, and locks only at a graceful stop. It attested twice on real processes.
- **Amended** blocks by due instant, needs an upstream's confirmation, and blocks the epoch for good once the store knows two roots.
- **In use** differs from it in two ways. Attestations are blocked by whole slots, which removes the repeat with an earlier offset and costs at most one
  slot. And the fence stores the one permitted root, instead of a flag that a second root has been seen. That needs no further commit at a reorg, and an
  orphan from before the downtime does not cost the epoch. If a reorg is reverted, the older rule for moved attestations blocks those that the other root
  put into the downtime. The largest safe case has 7.4 million states.

Each rule has a mutant with a counterexample: the takeover delay, the confirmation, the single root, whole slots, and the next one.

## A wrong guess: any stored set precedes the downtime

The first version read the permitted root from the manifest. But the manifest has its own writer. A process can fetch a set and save it, and then crash
before its fence is durable, or inside its takeover delay. The next start counts that run as downtime, and took the new set for an old one.
`TestInterruptedTakeoverAtAnEpochStartGivesNoRightToAttest` found the second form, and the model has the first as a mutant.

Saving such a set as orphaned would have needed no new field, but a restart inside an outage would then not fire it. So the manifest marks it `of_downtime`
until the run no longer counts as downtime. That costs one more manifest write per fenced start.

An attestation that waits for the confirmation is reported as missed at its deadline, not at its due time. Otherwise an upstream that answers 1 s late would cost the slot.

## Two defects that the independent checker found

- **A repeat beside a visible fork** (1 of 181 long seeds). The standby attested under a forked upstream's root, and the primary's vote confirmed the stored root
  although that upstream still served the other. The model has one canonical root at a time, so it lacks this. Now any other final root of an upstream revokes
  the permitted root, durably. That only blocks more than the model does. The primary does not wait for slow upstreams, so a fork that answers after the first
  attestation is still a root that it had not seen.
- **The fence of moved attestations blocked other duties** for the whole slot of the start (1 of 35 seeds). It now ends at that slot's start.

## A standby with a fast clock

With the fence of due duties alone, a standby that was 1.5 s or more fast fired an aggregation or a sync message early, and the returning primary repeated it.
The whole slots of 0.3.0 had covered that. The first generator of handover plans was lost, and `experiments/handoverplans` replaces it.

| Plans with a repeat, of 3,600 | 0.3.0 | Due duties only | With a margin of 4 s | And the [clock's vote](wall-clock.md#second-pass) |
|-|-|-|-|-|
| From seed 1, traced | 22 | 71, of which 50 new | 21, none new | 14, none new |
| From seed 50000001, not traced | 33 | | | 23, none new |

The third figure of the first row is from the 72 plans that repeated in either earlier column.

- **Chosen:** in the slots that the fence reaches, it also blocks duties that are due up to 4 s after its end. The model shows that this equals whole slots for a
  standby that is up to 4.5 s fast, and that 4.5 s would block a duty that is due 6 s after the start. The cost: after a downtime of over 1 s, each aggregation and
  sync duty of the start's slot is lost in 4 more seconds of 12. Proposals and attestations lose nothing more.
- **Not enough:** a better vote on the standby. A clock that is 1.5 s fast beside an upstream that is 0.5 s fast gives the input of two right clocks.
- **Not built:** blocking until the primary's own `Date` vote ends. The primary's clock is right, so its vote says nothing about the standby's.

## The lock's root and a fork in the model

| Case | Result |
|-|-|
| A lock names, by its root, a validator that was unlisted when it was written | **Repeated.** The validator attests on a peer, is added on a slow clock, and its fence ends before the epoch. After a second reboot and the loss of the locked set, the lock exempts it. This reproduced on the real actor. An addition's fence now covers each locked epoch: safe in 10.2 million states. |
| A fork that answers before the primary's first attestation | Safe in 4.5 million states, and in 6.5 million with a backup. It repeats without the revocation, or if that is not stored. |
| The same at a first start after `init` | **Repeated**, because any root was permitted. Two served roots now revoke that too: safe in 3.4 million states. |
| A fork that the primary does not see in time | Repeats, as the design accepts. Safe with the manual's step. |

Long seed 10025 repeated behind a load balancer with one forked backend, whose root was only the view's rival. A rival now revokes too. In 1,000 runs of five
variants of that plan, 25 still repeat. In none of them did an input name the standby's root before the second firing, and the same holds for the seed itself.

## An upstream of another chain

Seed 50001899 repeated: a standby attested, and the first start after `init` bound the first upstream's other chain and attested under its assignment. An upstream of
another chain has no view, so its root revoked nothing. The model showed the mirror image too, which a plan confirmed with 3 repeats that the checker counted as given up:
the standby binds the other chain, and the primary returns with its marker.

| Rule | First start | Returning primary |
|-|-|-|
| Only a view's root revokes | Repeats | Repeats |
| **Another genesis revokes too** | Safe in 2.4 million states | Safe in 2.9 million |
| Permit any root only on a chain that a majority has named (not built) | Would lose the epoch beside one hung upstream of two | Would repeat |

The cost: a restart across an epoch's start loses that epoch's attestations while an upstream is on another chain, as it does beside a fork.

## A lost spec

Seed 50001491 repeated after both manifests were corrupt. Its upstreams were frozen and reported slots of 24 s, under which their head was recent. The node reached fired slots
again, and the fence of the history loss covers only the past of the spec in use. The store's fired records hold their slot's start, so a spec that postpones the last one is
now refused. The reduced plan failed with 12 of 16 seeds before, and with none of 40 after.

- **The slot duration in the checkpoint** needs a format change, and is lost with that one frame.
- **Refusing any other time** would refuse a right spec with a fork to shorter slots that the store had not learned. Earlier times repeat nothing.
- **A wiped store** has no such record. Its input is that of a chain with slots of 24 s and empty slots, so only `--network` protects it.

## A search with dense restarts

A seed of 1,000 slots has few restarts beside a reorg. In the plans of `experiments/restartplans`, every operator restarts every few slots, at 0.4 CPU-seconds a plan.
Of the first 3,000, none has a repeat that the design does not give up, and 26 fail. Not each of those was shrunk.

| Plans | Finding | State |
|-|-|-|
| 35, 265, 439, 1869, 2010, 2555 | A corruption destroyed a firing and the next start's commit, but not that start's assignment. A start in the same slot derived `downtime` for the lost firing. | Fixed: a start on damaged logs truncates later assignments. An entry that hides them was tried first, but can be corrupted too, or not be saved in time. |
| 1371 | A recovered attestation waited for the confirmation of its root, and the slot's later duties waited behind its ID. | Fixed: only a new record needs that confirmation. |
| 52, 756, 1101, 2205, 2868 | The fence of a history loss was not stored before a standby took over, so the primary set it again. | The checker counts the standby's commit as the primary's. |
| 161, 1344, 1717 | A standby bound another chain, and its backup was restored. | `first-start-binds-a-wrong-chain`, which the checker does not expect of that disk |
| 2697 | A reorg of the next boundary, 68 ms after a start, was followed by the revocation of the permitted root, probably because it looked like a second backend. In a reduced plan, that needs a reorg within 60 ms of the start. | Open: `reorg-at-a-start-blocks-the-epoch` |
| 1022, 2496 | After a stalled sync, its duration made the next proposal's commit seem imminent, and the abort waited up to a sixth of a slot for it. A crash in between left the record `fired`. | Fixed: an abort waits for no commit. That lowered no seed's firings among 600 from 50003601. The first guess was an abort that the corruption had destroyed. |
| 130, 713, and the long seeds 10573 and 11077 | A recovered record waited for a suspended root, and a sync duty waited behind its ID, for up to 4 s. | Fixed: after 1 s the record expires, if a duty waits. On 399 seeds from 50004201, the early, late and failing totals are equal. It is lost only if the earlier process had not delivered it. With `--commit-lead`, a second kill within that second still leaves the waiting duty `unconfirmed`. |
| 337, 1470 | Incorrect roots or an optimistic fork delay duties or supply wrong ones. | Open, in the vote |

With those fixes, plans 3,001 to 8,000 have no such repeat either, and 45 fail. Of 25 that were shrunk, 15 have a standby during which validators return to the list. The primary then
fences them at its start, which the checker does not expect. Two more are the unsaved fence above. In 7502 a subscriber received an `expired` record that the listing of the
corrupt store lacks, and in 3360 a corruption turned such a record into a miss. [Both are fixed](fired-records.md#a-record-that-a-reader-loses).
Plans 8,001 to 10,500 then have no repeat and no lost record, and 14 fail.

At `e6e95c97`, 629 seeds of 1,000 slots from 17001 have no repeat and no lost record. 26 fail, 5 of them with a wrong firing or answer. Only 17218 was shrunk: both upstreams
are 1.2 s slow at 2 s slots, and the slots stop after the time source has failed. That is probably `slow-upstream-after-reboot`, long after the boot.

## Result

`TestEveryDutyFiresFromSixSecondsAfterARestart` runs 180 restarts in virtual time: 12 s slots, starts across a whole epoch, downtimes of 0.1 s to 192 s, clocks
at ±500 ms and an upstream p99 of 3 s. Every duty that is due 6 s after its start fires.

## Tests that changed

Each is of a behaviour that this design gives up, and keeps its fault.

| Test | Before | Now |
|-|-|-|
| `TestDowntimeAcrossAnEpochStartBarsItsAttestations`, now `TestStandbyAcrossAnEpochStartIsNotRepeated` | No repeat after a standby under an unseen root | The same with the manual's step, under a third root, and without a confirmation |
| `TestRandomHandoversNeverRepeatADuty` | Any roots, markers kept | Any roots with the manual's step, and one root with markers kept |
| `TestEpochThatAStandbyFenceBlocksIsNotLocked`, `TestStoredFenceOfADowntimeKeepsItsCause` | The downtime alone blocked the epoch | A reorg in the downtime blocks it |
| `TestDowntimeIncludesAPauseOfTheCounter` | A pause of 19 slots after `init` blocked the epoch | It blocks one slot, and an added pause of 51 slots blocks the epoch |
| `TestDowntimeBlocksAttestationsByWholeSlotsAndOtherTypesByDueTime`, now `TestDowntimeBlocksTheDutiesOfItsLastSlot`, and one row of `TestWhichFiringsAreRequired` | At 2 s slots, a duty that was due just after the fence fired | A constant of the mechanism: it is blocked. `TestFenceOfAStart` and a new row have the boundary at 12 s slots. |

A model that did not write these tests [checked the list](review-of-limits.md#changed-tests).
