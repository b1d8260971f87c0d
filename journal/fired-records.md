# A synced record is fired

## Problem

Release 0.3.0 committed a record as `unconfirmed`, delivered it, and then wrote its outcome to an unsynced file, with two more files in the runtime
directory for a disk that refused it. A kill or a backup between the two writes left a delivered firing `unconfirmed`. A restart inside the window
decided the record again, so one ID had two values of `fired_at`, up to 723 ms apart. The specification counts a duty as fired once its record is saved.

## Decision

The frame holds the event's final content. Only an abort, and the outcome of a record that was saved ahead, need a second frame, which is committed at once.

| Question | Options | Choice |
|-|-|-|
| `fired_at`, `late`, `verified` | Before the sync, in the frame; or after it, in a second write that can be lost | Before. `sync_duration_ns` is then unknown, and left out. Metrics and logs get lag and sync time beside the event, so they still include the sync. |
| A recovered firing that could no longer fire | Abort it; deliver it as `fired`; deliver it as `expired` | `expired`. A kill before and after the delivery leave the same bytes, so an abort could deny a delivery, and `fired` could be an orphan's. |
| The fence of a downtime at a recovered firing | Block it, as for an undecided record before; or ignore the fence | Ignore it. A standby's own fence covers the slot, and a signer that restarts too would lose the duty. |
| A reload during the sync | Commit again with the new rows, as before; or install the list after the record | After the record. The second sync cost other duties on a slow disk, and without time for it the firing went to the old cluster. A fence or a lookup during the sync still causes that second commit. |
| A new format number | None is needed for the frames: 0.3.0 reads them | 3, because 0.3.0 would misread the other changes of this release, such as the IDs of derived misses. |

Two wrong guesses, both found by the simulation:

- **A frame whose sync failed stayed readable**, so it read as `fired` until its abort was durable, which on a failing disk can be never. 7 of 150 short seeds
  reported a stored firing that nobody received. Truncating the failed frame removed it in 4 of those 7, though the seeds' faults were extended in between.
  The rest are listings during a stalled or slow sync, which no writer can prevent.
- **A frame that a kill left unsynced** was replayed as `expired`, and a later power loss removed it (`stops_during_writes`). The first commit now syncs that log.

Not built: a start could abort each record beyond a valid marker, because that record was certainly not delivered. It would make a kill during a sync a
reported miss. But `dutyd records` would show such a record as `fired` before the start and as `missed` after it.

Costs: with `--commit-lead` each firing has a second sync, off its path, and a full disk between the two leaves it `unconfirmed`. Each slot with a miss has one more sync.
A redelivery after a restart waits for the vote on its root, up to 1 s. The runtime directory has two kinds of file fewer.

On seeds 1 to 400 of 200 slots, with one checker, neither version has a repeat or a lost record. Canonical firings go from 1,973,065 to 1,972,667, and late ones from 320 to 334.
Failing plans go from 76 to 82. The two seeds that were traced, 136 and 168, differ in an upstream's or a clock's timing, which follows the shifted random numbers.
Seeds 1001 to 1600 have no repeat and no lost record either. In seed 1082 a wrong step during a sync stops the clock, so the record reads as `fired` for the 13 slots until its abort.
Plans with a sync of 150 to 600 ms at 2 s slots, with and without a lead and with a miss in every slot, fire the same number of duties before and after.
Only 600 ms with a lead differs, by one slot's aggregations, and one operator's trace of it has the same misses.

## Copies of a running node

A copy that spans a rotation has an old log that ends before the length in the next log's checkpoint. Copying the newest log first avoids that, but no tool does.
A copied log has zeros exactly where a frame starts, and damage has that form only by chance, so the reader calls such records absent instead of corrupt. The same holds for a hole
that a slow reader leaves, and for a missing key table if an earlier one exists. Only the report changes: a start that needs the records is fenced as before.
A copy that reads a log during a write, or that takes a growing log's size before its content, has a frame whose zeros start at a sector or a page instead. The first version
called that corrupt. Now any invalid frame or block with a sector of zeros counts as absent. The cost is that a disk which returns a zeroed sector gets the milder report.

`dutyd backup` takes no lock. It copies each file after those that refer to it, reads a mutable file until two reads agree, and repeats until no file was created or deleted during a pass.

## An abort that is lost

A record reads as `fired` again if its abort disappears. There were two ways.

**Pruning.** Each log was pruned by its own last slot, so a log with only the abort of an older slot went before the log with the record. An expired log now stays while an earlier,
retained one overlaps its slots.

**Corruption.** 2 of 300 seeds of 1,000 slots (10096, 10172) invert a bit in the frame of an abort. These two stores have the same readable bytes:

1. Frame k has the proposal of slot S, and was delivered. Frame k+1 has the attestations of S, and is damaged. The proposal must read as `fired`.
2. Frame k has that proposal, and its sync ended after the deadline. Frame k+1 has the abort, and is damaged. The proposal should read as `missed`.

| Option | Result |
|-|-|
| Read each firing that a damaged frame can have aborted as `unconfirmed` | Built, 25 lines, and undone. It is never wrong, but in the first situation a delivered firing changes its content, which two corruption tests and the checker forbid. Aborts are rare, so nearly every damaged frame would pay that. |
| Repeat each abort in the next frame | Not built. It survives the simulator's single bit. A disk loses a sector, and both frames of about 200 bytes usually share one. |
| Read it as `fired` | Ships. The record was saved, which is the definition of fired. It is delivered only as `expired`, its slot has the reason `store_error`, and `dutyd records` ends with an error. |

A model that did not write the store checked the two situations and agrees. The length and type of a damaged frame cannot be trusted, so nothing tells them apart, and the promises
assume that the disk keeps what a sync wrote. The checker accepts such a record only if its sync was delayed or its abort was reported, and the corruption precedes the listing.

## Smaller faults

- **A corrupt locked set after a change of the list.** The lock named only the set's digest, which covers the validators, so no fetch could repair it. The lock now also has the dependent root, which
  determines each slot. The model's lock is a slot per validator, so its rules are unchanged. An upstream that names one root for two assignments could now move a locked slot, but only after both files are lost.
- **An uncleared withdrawal** matched every second manifest. More bits of the sequence would need a sparse file of terabytes, so each manifest instead takes the parity that the file lacks.
- **A hung maintenance** kept the idle commit from being requested, so readiness did not show a failing disk in slots without duties.
- **A log that is a directory** reported a size of 2^63, and the search for the next frame ignored the read error.

## A record that a reader loses

| Found by | Cause | Fix |
|-|-|-|
| Restart plan 3360 (12 of 150 seeds of it), and long seed 50010861 | A kill left a frame unsynced. The next process replayed it as `expired` and synced it, but its checkpoint kept the shorter durable length. After a corruption of that frame, or the pruning of a log with no other frame, no reader saw a loss, and a `downtime` miss was derived. | The sync raises the durable length. None of the 150 fails, nor the seed. |
| Restart plan 7502 | A bit of one public key in a key table was inverted. A replay needs no key, but `dutyd records` dropped each record of that validator, with all its other rows. | The record is listed without definitions, and the error is still reported. |

The first guess for 7502 was the lost abort above, which that plan has too. The pruning in 50010861 is inferred from its faults and from the fix, and a unit test has that case.

A disk that stays full until a stop leaves no live miss in the store, so its slots are a gap. They read `downtime` or `no_record`, where release 0.3.0 kept `store_error` in a runtime file.
That is the cause of a gap, which this release gives up.

## Faults that stay

- `many-hung-reads-block-replays`: after 16 hung reads of one log, 16 bad sectors and a hung disk give the same input. A seventeenth read serves the first and leaks a thread in the second,
  and nothing can end a read. Any bound has this limit.
- `start-exits-on-read-error` is open. Counting the store as lost costs the epoch's attestations, which a repeated start keeps, and no duty can fire during the error either way.
  The remaining design runs without the store, only for slots and queries, and restarts the machine once the store is readable. It needs a chain without the store, and must empty the marker at any reload.
- `reorg-unsaved-at-a-stop`: after a reboot, a reorg that no write recorded and no reorg give the same input. Known duties fire through an outage, so the stored set is used.

## Changed tests

They assert the old mechanism, and keep their fault:

| Test | Now asserts |
|-|-|
| `TestMoveDuringTheSyncFiresInTheNewClusterAlsoAfterAKill`, `TestMoveWithoutTimeForASecondSyncFiresInTheNewCluster` | The list changes after the firing, which keeps one content; each firing has the cluster of the list in use |
| `TestValidatorRemovedDuringTheSyncDoesNotFire` | Nothing of it fires after the reload returns. `TestValidatorRemovedBeforeTheDeliveryDoesNotFire` keeps the old events. |
| `TestOnlyAStoredFiringIsMarkedAsRepublished` | Every recovered firing is |
| The three tests of a backup's order for `outcomes` | `TestBackupKeepsItsLastFiring`, and `TestPlainCopyOfARunningNodeIsNotCorruptInAnyOrder` |
| `TestDiskFaultBeforeAStopIsNotRecordedAsDowntime`, `TestMissesOfADiskFaultAreObservedOnceAfterARestart` | The same misses without `voided`, which only a runtime file held |
| `TestDutiesOfADowntimeAreReportedOnce` | Counts the observations before the second kill; the stored records are still checked after it |
| `TestStoreOpensOnAFullDiskAndResumes`, `TestOutcomesMergeAcrossRestartsAndRetries`, `TestOutcomesThatNoCommitCarriesAreBounded`, `TestCommitDoesNotWaitForAnotherWriter` | The same, with outcomes in commits |
| `TestFailedAppendKeepsTheEarlierOutcomes`, `TestOutcomesFileHoldsEachPendingOutcomeOnce`, `TestOutdatedMissesInTheRuntimeDirectoryAreNotStored` | Deleted with their files. `TestFirstCommitTakesOverTheOutcomeFilesOfFormatVersion2` covers the import. |
| `TestCommandsAgreeOnAProposal` | `fired_at` instead of the sync's duration |

They assert a behaviour that is given up:

| Test | Now asserts |
|-|-|
| `TestInterruptedProposalIsObservedByTheNextProcess`, `TestMovedAttestationIsAlreadyFiredOnlyAfterAFiring`, `TestFiringOfAFastClockIsNotRepeatedAfterAPowerLoss` | `fired`, `already_fired` and `expired` after a kill, instead of `unconfirmed` |
| `TestFiringOnAFullDiskIsStoredAsFiredAfterARestart` | `fired` without a lead, and `unconfirmed` with one |
| `TestUpgradeFromFormat2AndItsRollbackRepeatNothing` | The upgrade keeps each record, after a stop and after a kill, and the old release refuses the store |

Fewer store tasks shift the simulation's random numbers. Four plans of known bugs got another seed to reach their bug again. `standby_runs_inside_the_slot_of_a_kill` reached
its bug with none of 80 seeds and 46 offsets, so it now must pass, and a unit test marks the bug. `shrunk_seed_7300243` now reaches `misnamed-root-without-a-reference`:
after a start on a corrupt store, the upstream with wrong roots answers 20 ms before the healthy one. Under 40 other seeds it fails once, with this change and without it.
