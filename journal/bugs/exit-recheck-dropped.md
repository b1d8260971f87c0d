# A refresh dropped the recheck of an exited validator

- **Found by** a model tester.
- **Symptom:** While another key awaited its deposit, every attestation was lost from the exit on.
- **Cause:** Any lookup's response cleared the recheck, also that of a request which was sent before it.
- **Fix:** Only a request that carried the recheck clears it.
- **Cost:** None.
- **Test:** `recheck_that_arises_during_a_refresh_is_sent_after_it` in `internal/core/testdata/requests.txt`.
