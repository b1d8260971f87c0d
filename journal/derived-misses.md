# One function derives misses

## Problem

Release 0.3.0 built misses in seven files: at the due time, at the deadline, at an epoch's end, and in three versions of a report that a start
rebuilt from its stored sets, corrected from past epochs and then wrote back. Ten known issues came from that. Each was a list that was wrong or absent where
the node did not know the duties, because the report had no way to say so.

## Options

| Option | Result |
|-|-|
| Store every epoch's assignment at 5 bits per validator, and no miss | Not built. A live miss has a reason that only the running node knows, so it needs a record anyway. Each replay and each `dutyd records --validator` would read the assignments of slots whose records are already complete. |
| Write the gap's misses as records once the root is verified | Not built. It is the old design with fewer cases, but two epochs of rows pass through the commit queue beside the firings, and a full disk delays their visibility. |
| Store an assignment only for a gap, and derive on reading | Ships. It costs nothing while the node runs. |

An assignment file has its own indices and clusters, so it needs more than 5 bits per validator. With 120,000 validators in clusters of four, a whole epoch has 569 kB, and two slots 73 kB. Referring to a key table would
need that table to outlive the list, and a file is written only after a restart.

A crash loop of 50 kills in 103 slots then grew the directory by 1,324 KiB, and a node without kills by 188 KiB. The guess was one assignment file per gap. That was under half:
147 files of 128 bytes occupied 588 KiB. Most starts also stored their first slot with inline public keys, 13 KiB instead of 0.8, because its rows were encoded before the
key tables were loaded. With one file per 256 slots and no such encoding, one run grew by 160 KiB beside 156. The two changes were not measured apart.

## Design

- `miss.Derive` subtracts the records from the assigned duties, and computes the IDs. `firing` calls it at each deadline, and the store for each slot of a gap.
- The first commit of a process closes its gap. Nothing is left for a later process, whose list can differ. An assignment names its gap's end, so it is not
  used for the longer gap of a restored copy.
- An assignment is written once. A later reorg leaves it under its root, like a live miss, and the epoch's last slot reports what has moved.
- A set is canonical if the process has verified its root, or a stored root of a later boundary. No request is sent for a past epoch.
- The IDs of misses sort after all firings, so fenced duties are reported at the deadline. A cursor that the store lacks returns to the slot's first firing.
- A list of over 256 unresolved clusters goes to a file once per 256 slots. Inline, 30,000 clusters would cost 1.2 MB per slot of an outage.

## What failed

- A derived ID alone did not stop repeated misses after a disk fault: the live reason is `store_error` and the derived one `downtime`. The IDs therefore
  sort by type, with the reasons of a gap first.
- That still repeated them, because on a failing disk most live misses are aborted records, under the ID of their firing. An abort at the deadline now gets the ID of a miss.
- `dutyd quorum` detected a repeated URL by the ID of its last event, and refused four operators that had the same miss. No test had that case; a script with real processes found it. It now compares slot events.
- Saving the assignments only with the gap's report lost the verified attesters to a second restart while the proposers were pending. Each is now saved at once.

## What is given up

These were lists, and are now unknown: an ended epoch after a reorg or after a stop before the prefetch; an epoch that ended over one epoch before the start; every gap of a reboot;
validators that were unresolved at the stop; and the gap of a process that stops before it has verified a root. A proposal that stays unresolved beyond its epoch is counted, but not named.

The next step for the first two is the block tree: one header walk proves a stored root canonical, in `Resolver.isCanonical`.

Slots before a store's first start, as after a wipe, have the reason `no_record` and no duty event. A type with a record in a gap's first slot and no assignment
gets no unknown event, so its fenced duties show only in the slot's reason.

## A miss that two nodes derive

With an ID of only slot, type, root and reason, a standby and its primary could derive the same one. That cursor counted as known, and skipped an expired firing that only the
primary had saved. Repeating the firings after every cursor at a miss would keep a client with `to_slot` reconnecting for ever. So in a gap, the ID's sequence is a digest of the
processes that saved a firing in the slot. Cursors compare misses without it, so no miss is repeated.

## Figures

`TestStreamAndStoreReportEachDutyAndNoOther` gives three operators random kills, stops, pauses, full disks and reboots, and compares their streams and stores with a fourth.
It has 24 plans, and passed 500. Their attester events, with a fifth of the faults being reboots:

| Reason | Stream | Store |
|-|-|-|
| `downtime` | 8,833 | 9,962 |
| `no_record` | 16,326 | 18,292 |
| `store_error` | 7,155 | 4,102 |

The live `store_error` misses that a stop lost are in the store's two other rows. Those plans have no reorg.

With 120,000 validators, `dutyd records --slot` takes 12 ms of processor time for a stored slot, 16 ms for one of a gap, and 106 ms for an epoch's last slot in a gap.

Seeds 9800001 to 9800150, of 200 slots, before and after this change alone. Plans with a restart draw other latencies, which moves the totals both ways:

| Total | Before | After |
|-|-|-|
| Canonical firings | 720,196 | 720,093 |
| Firings under another root | 22,946 | 23,042 |
| Stale answers | 35,345 | 34,455 |
| Firings before and after their slot | 461, 15 | 463, 15 |
| Upstream requests | 970,244 | 966,505 |
| Plans with a repeat or a lost record | 0 | 0 |

Seeds 1 to 250 have no repeat and no lost record. Three break a rule on misses: 101 and 145 list the duties of a wrong set that also fires, and 69 omits a payload attestation
while its upstreams serve an empty committee. They were not traced further.

`core` and `actor` lost 1,212 lines and gained 539, besides the 578 of package `miss`. The store gained 449.

## Changed tests

All keep their faults. Second kind, an internal of the old mechanism:

- Fenced or already fired duties now follow the slot's firings: the expected order in `internal/actor` (`lock`, `removal`, `restart`, `wrong_clock`) and in `scheduler`
  (`firing`, `validators`). `TestFirstStartLongAfterTheInitFiresNothingThatWasDue`, one script of `clock.txt` and the two tests of `passFencedProposalWithinTheLead` wait for the deadline or expect no miss before it.
- `assertStored` reads the archive, and accepts `ErrNoRecord`, because it compares the unknown events themselves.
- `TestHungReadOfTheDowntimeDelaysNoLock` holds its queue during the start. `TestAttestationThatAReorgMovesIntoThePastIsMissedAfterADowntimeAtTheEpochsEnd` no longer holds it; `TestSecondStartReportsTheDowntimeWithTheListOfTheStop` has that fault.
- The two `TestMiss…OnAFullDisk…` tests resume a stream instead of comparing IDs. `TestResumedStreamHasAStoredMissUnderTheSameIDOrAnUnknownOne` replaces a test of sequence numbers.
- `TestEarlierEpochIsNeverRequested` counts no request. `TestAddTimeRangeMergesAndKeepsTheEarliestStart` keeps empty ranges.
- `TestCursorMatchesUnboundedQueue` accepts the earlier process's events after a cursor from a lost disk, which it used to exclude.
- `runUnresolvedAddition` took a replayed slot event for a miss.
- Deleted with their code: `TestReplayHasTheMovedAttestationsThatAreStoredDuringItsRead` and `TestOutcomesThatNoCommitCarriesAreBounded`.

Third kind, a cause for each gap: the four tests of disk faults in `internal/actor/downtime_internal_test.go` expect `downtime`.

Third kind, unknown instead of a list:

- `internal/actor`: `TestDutiesOfADowntimeAreReportedOnce`, `TestDowntimeUnderAStoredFenceHasAnUnknownHistory`, `TestSecondStartReportsTheDowntimeWithTheListOfTheStop`,
  `TestStopAfterAPauseAcrossAnEpochStartReportsItsSlots`, `TestCompleteRangesSurviveRebootsAndAnUnfinishedReport` and `TestAttestationThatAReorgMovesIntoThePastIsUnknownAfterAReboot`.
- `scheduler`: `TestDowntimeOfAnEarlierEpochIsUnknownAfterAReorg`, `TestResumedStreamReportsProposalsThatResolveLateAsUnknown`, the tests of unresolved additions in `downtime_test.go`,
  one case of `TestEachAttestationOfAnEpochWithAReorgAndARestartHasARecord`, `TestSecondRestartBeforeFuluLeavesTheUnresolvedProposalsUnknown`,
  `TestLongDowntimeIsUnknownForAValidatorThatIsDepositedInIt`, `TestLostMarkerCostsNoAttestationOfALockedEpoch`, and the two tests of proposals that were lost in an earlier epoch. The first of those no longer restarts.

Third kind, the definition of a miss: a proposer that a reorg has put into a gap's first slot is missed (`TestDowntimeAddsOnlyAssignedDutiesToASlotThatWasServed`), and
a fetched set replaces a deleted one (`TestInterruptedSlotUsesTheFetchedSetWithoutAStoredOne`).
