# Through the adapter, one lost spec request stopped resolution for 60 s

- **Found by** a model tester.
- **Symptom:** Attestations fired in 4 of 30 slots after a start. With a URL, a hedge replaces the request after 0.2 s.
- **Cause:** go-eth2-client holds a lock during the request, and every retry waits for it.
- **Fix:** A request for the spec or the genesis has a timeout of 4 s, which doubles with each attempt. Duty requests call `Spec` themselves, with options that the adapter cannot set, so it fills the cache first. A lost request of the host itself still holds the lock until its own timeout.
- **Rejected:** Cancelling the older request for a hedge would starve a node that needs 3 s.
- **Cost:** A node that needs over 4 s for the spec gets a further request, and answers up to twice that time later.
- **Test:** `TestSpecRequestDoesNotWaitForALostOne` in `adapters/eth2client`.
