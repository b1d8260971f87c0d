# Validators that were activated during a downtime lost their duties

- **Found by** a model tester.
- **Symptom:** After one status 500 at the start, 12 of 137 duties were lost.
- **Cause:** The fallback omitted validators that the stored lookup showed as pending, and that lookup was refreshed only at the next prefetch.
- **Fix:** The fallback requests a validator without an activation epoch, and a start repeats its lookup at once.
- **Cost:** A server that rejects pending validators gets about six more requests per set.
- **Test:** `TestFallbackRequestsAValidatorThatHadNoActivationEpoch`, `TestStoredLookupWithoutAnActivationEpochIsRepeatedAtTheStart`.
- **Replaced script:** The tester's script restarts just after the epoch's start, and then failed with and without its trigger, with `history_unknown`. [A standby can have attested in that epoch](standby-second-attestation.md), so no scheduler may attest. Without the epoch's attestations and the fenced slot, release 0.2.0 fires 89 of 95 duties, and this code 95. The aggregations need the same set.
