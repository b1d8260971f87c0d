# A slow clock repeated duties while the `Date` headers had no majority yet

- **Found by** a model reviewer. It was a regression of a late repair that had skipped the restart model.
- **Symptom:** A restored node, 3.5 s slow, attested twice beside a right upstream and a hung one.
- **Cause:** A pending upstream counted against the lead for 3 s, but a firing waited 1 s at most, and not at all after a quick restart.
- **Fix:** The duties that the fence could reach wait for the vote. The first upstream breaks a tie. After a quick restart on a provisional clock, within two slots plus 3 s of the fence, they wait up to 2 × `max-drift` for the first `Date`.
- **Failed attempts,** each refuted by an exhaustive search of the restart model: with the wait alone, the fence's period for `Date` headers ended during it, and a restart lost the leading `Date`. The period now includes the wait, and a bit in the clock record gives the next process the greatest lead. In simulation, a slot that ended during the wait was reported as `deadline` although the lost process had fired it. It is now `history_unknown`.
- **Two regressions,** found by a model tester and fixed: each restart renewed every fence's period, which revived ended ones (`TestQuickRestartLetsNoDateReactivateAFence`). The fence of an addition delayed all validators; it now bars its own during the vote (`TestVoteOnALeadBlocksAnAddedValidatorAndDelaysNoOther`). At first it also barred them while no `Date` was ahead (`TestWaitForTheFirstDateBlocksNoAddedValidator`).
- **Result:** 0 of 600 targeted plans repeat a duty; 148 did, together with [the delayed header](delayed-date-shortens-a-fence.md).
- **Cost:** Up to 3 s of delay after a fence, beside a fast and a pending upstream. A fast first upstream of two extends a fence.
- **A third,** also found by a model tester: the next process gave the greatest lead to every fence of the boot, also to an ended one that did not wait. It is [fixed, with three gaps of the vote](date-vote-is-lost.md).
- **Limit:** The first of two upstreams shares the slow clock. The inputs are those of a right clock beside a fast fallback, which must not override the first upstream.
- **Test:** `internal/clock/date_lead_test.go`, `TestDutyThatALeadWouldFenceWaitsForTheDateHeaders`, and the plans `slow_restore_beside_a_hung_upstream` and `slow_restore_beside_a_hung_first_upstream`.
