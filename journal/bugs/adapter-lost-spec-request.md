# Through the adapter, one lost spec request stops resolution for 60 s (open)

- **Found by** a model tester.
- **Symptom:** Attestations fired in 4 of 30 slots after a start. With a URL, a hedge replaces the request after 0.2 s.
- **Cause:** go-eth2-client holds a lock during the request, and every retry waits for it.
- **Fix:** None. Attester requests call `Spec` themselves, with options that the adapter cannot set. Cancelling the older request for a hedge would starve a node that needs 3 s.
- **Cost:** None.
- **Test:** `TestSpecRequestDoesNotWaitForALostOne` in `adapters/eth2client` is expected to fail.
