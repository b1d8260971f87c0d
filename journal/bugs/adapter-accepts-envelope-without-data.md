# Through the adapter, an envelope without data meant "no duties" (partly open)

- **Found by** a model tester.
- **Symptom:** One response `{"execution_optimistic":false}` cost two epochs of sync messages.
- **Cause:** go-eth2-client returns the same empty slice for it as for `"data":[]`.
- **Fix:** An empty result counts only if it repeats. **Open** for a node that keeps sending that body: the library exposes no raw response.
- **Cost:** One more request per empty result.
- **Test:** `TestOneEnvelopeWithoutDataIsNotAccepted` in `adapters/eth2client`; `TestRepeatedEnvelopeWithoutDataIsNotAccepted` is expected to fail.
