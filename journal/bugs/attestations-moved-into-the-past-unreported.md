# Attestations that a reorg moved into the past had no record (partly open)

- **Found by** a model tester.
- **Symptom:** No operator attested for 59 of 256 validators. No event, record, alert or row of `dutyd quorum` showed it.
- **Cause:** Only a slot's own duties were reported, and their new slots had closed.
- **Fix:** The epoch's last slot reports them as `missed` with `reorg`: the validators that the first root still had ahead when it was replaced, and that have no event in the epoch.
- **Rejected:** Reporting them at the reorg, because a second one can move them back, and they then fire. Records in their own slots, which a live subscriber has passed.
- **Regression:** `dutyd quorum` listed one operator's report if the others' firings preceded its window. It now reads attestations from the epoch's start (`TestAttestationThatFiredBeforeTheWindowHasItsQuorum`).
- **Open:** A restart in that epoch. The store does not say until when a root was in use, and another process can have attested before the start.
- **Cost:** The report comes up to an epoch late, and names the last slot. Such a reorg now raises `DutydMissedDuty`.
- **Test:** `TestAttestationThatAReorgMovesIntoThePastIsMissedOnce` and the expected failure after it, in `internal/actor`.
