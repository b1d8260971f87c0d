# The adapter discarded a reorg whose head came first

- **Found by** a model tester.
- **Symptom:** Queries were stale for 4 s, and 32 orphaned attestations fired as verified. The fix for a change of chain had introduced this.
- **Cause:** A head that shared no root with the previous one ended the stream undelivered, with the `chain_reorg` behind it.
- **Fix:** The adapter reports that the stream has opened again, and delivers both. The scheduler suspends the root at once, and applies the head when the reorg or a genesis response shows the chain.
- **Cost:** A probe and a spec request per such reorg.
- **Test:** `TestStreamOpensAgainBeforeTheFirstHeadOfAnotherChain` in `adapters/eth2client`. It replaces a test that required the stream to end.
