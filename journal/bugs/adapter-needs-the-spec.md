# Through the adapter, duties need the spec's route (open)

- **Found by** a model tester.
- **Symptom:** With only `/config/spec` failing, no attestation fired once the cache had expired. By URL all did.
- **Cause:** go-eth2-client reads the spec to check each duty response.
- **Fix:** None is possible through the library's interface.
- **Cost:** None.
- **Test:** `TestDutiesResolveWhileTheSpecFails` in `adapters/eth2client` is expected to fail.
