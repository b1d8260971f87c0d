# Attestations that a reorg moved into the past had no record (partly open)

- **Found by** a model tester.
- **Symptom:** No operator attested for 59 of 256 validators. No event, record, alert or row of `dutyd quorum` showed it.
- **Cause:** Only a slot's own duties were reported, and their new slots had closed.
- **Fix:** The epoch's last slot reports them as `missed` with `reorg`: the validators that the first root still had ahead when it was replaced, and that have no event in the epoch.
- **Rejected:** Reporting them at the reorg, because a second one can move them back, and they then fire. Records in their own slots, which a live subscriber has passed.
- **Regression:** `dutyd quorum` listed one operator's report if the others' firings preceded its window. It now reads attestations from the epoch's start (`TestAttestationThatFiredBeforeTheWindowHasItsQuorum`).
- **Second fix:** A restart in that epoch hid them. The last slot now also reports the validators that the set in use assigns to a slot before the start, if they have no record in the epoch, and that slot was reported under another root. Its records show that, or, if it has none, a known set without duties in it. The slot must be in the range of complete records, and the validator must not have been added in the epoch.
- **Third fix:** A node that was down at the epoch's end had no last slot. The downtime's report of that slot now reads the epoch's records, and lists the validators of earlier slots that have none and were not added in the epoch. It needs complete records from the epoch's start, and reports nothing if a read fails. That slot's first replay reads the whole epoch.
- **Regression:** A model tester's resumed stream lacked that record, which was stored between two reads of its slot. The slot is now read once (`TestReplayHasTheMovedAttestationsThatAreStoredDuringItsRead`).
- **Open:** After a reboot the store can be a restored one, whose successor has attested. Both leave the same bytes, so `missed` could be false. A model tester also saw no record after an upgrade, a downtime across an epoch's start before Fulu, a start in the last slot during an outage, two reorgs on a small node, and a kill just after an addition. Before Fulu, the likely cause is that the machine gets the complete range from before the report's verification. The others are not traced.
- **Cost:** The report comes up to an epoch late, and names the last slot. Such a reorg now raises `DutydMissedDuty`.
- **Test:** `TestAttestationThatAReorgMovesIntoThePastIsMissedOnce` and the two tests after it, in `internal/actor`; `TestEachAttestationOfAnEpochWithAReorgAndARestartHasARecord` in `scheduler`.
