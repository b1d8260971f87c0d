# `/readyz` waited for each token's status

- **Found by** a model tester, on real processes.
- **Symptom:** With 10,000 streams, `/readyz` took 8 s while 500 tokens asked for the status in a loop. With the fix, the slowest took 0.4 s on a busy machine.
- **Cause:** The shared read of the status took turns with the encodings, of which each token has its own.
- **Fix:** `/readyz` has its own queue and shared read.
- **What failed:** A queue for the encodings instead. Reads then overtook them, so each waiting request kept its own status: 887 MiB instead of 233.
- **Cost:** One more background worker and read. A request for the status, including a gateway's poll, still waits for one encoding per other token.
- **Test:** `TestReadinessDoesNotWaitForTheEncodingOfStatuses`
