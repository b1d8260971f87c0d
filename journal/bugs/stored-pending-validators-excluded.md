# Validators that were activated during a downtime lost their duties

- **Found by** a model tester.
- **Symptom:** After one status 500 at the start, 12 of 137 duties were lost.
- **Cause:** The fallback omitted validators that the stored lookup showed as pending, and that lookup was refreshed only at the next prefetch.
- **Fix:** The fallback requests a validator without an activation epoch, and a start repeats its lookup at once.
- **Cost:** A server that rejects pending validators gets about six more requests per set.
- **Test:** `TestFallbackRequestsAValidatorThatHadNoActivationEpoch`, `TestStoredLookupWithoutAnActivationEpochIsRepeatedAtTheStart`.
