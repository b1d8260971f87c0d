# Through the adapter, no attestation fired above 260,000 validators

- **Found by** a model tester.
- **Symptom:** With 280,000 validators, the host downloaded 64 MiB once or twice per second, and the attester duties never resolved.
- **Cause:** go-eth2-client limits the response of a POST to 64 MiB. Its error had no status, so the same batch was repeated.
- **Fix:** The adapter returns status 413 for it, at which the scheduler halves the batch. That start fires after 28 s.
- **Cost:** Each test of a larger batch downloads 64 MiB in vain. The error is recognized by its text, which the test checks against the library.
- **Test:** `TestResponseAboveTheLibraryLimitHalvesTheBatch` in `adapters/eth2client`.
