# A primary attested again after a standby had attested under an unseen root

- **Found by** a model tester.
- **Symptom:** A standby attested, a reorg moved the attestation, and the returning primary attested again. The same held for a validator that left and returned during the standby.
- **Cause:** The fence of a downtime barred only the attestations of sets that the primary had.
- **Fix:** A downtime that spans an epoch's start bars that epoch's attestations. Inside an epoch no such fence is needed: a standby that takes over then is fenced for the epoch, or has a copy of this store's lock. The checker now exempts a repeat after a standby only if its clock was beyond `max-drift`.
- **Tried:** Treating every downtime as a reboot is simpler, but would lose the epoch after each slow restart on a chain that does not justify, or during an outage.
- **Cost:** A restart of over 1 s across an epoch's start loses the epoch's attestations, as a reboot does. So does a first start in a later epoch than its `init`. Nothing distinguishes those from a standby.
- **Test:** `TestDowntimeAcrossAnEpochStartBarsItsAttestations` in `internal/actor`, and the plans `standby_attests_under_a_root_that_the_primary_never_sees` and `validators_leave_and_return_during_a_standby`.
