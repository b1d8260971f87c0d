# Through the adapter, nothing fired if a request took over 2 s (partly open)

- **Found by** a model tester.
- **Symptom:** A lookup of 2.2 s never succeeded.
- **Cause:** The service's default timeout applied.
- **Fix:** Each request lifts it. **Open** for attester and sync duties, where go-eth2-client 0.30.1 ignores the option; the error now names `WithTimeout`.
- **Rejected:** Halving the batch at that timeout does not help a node whose delay is constant, and multiplies its requests.
- **Cost:** None.
- **Test:** `TestLookupOutlastsTheServiceTimeout` in `adapters/eth2client`; `TestAttesterRequestOutlastsTheServiceTimeout` is expected to fail.
