# Through the adapter, nothing fired while only the genesis header got a 503

- **Found by** a model tester.
- **Symptom:** 0 of 20 slots fired behind a gateway that failed that one route.
- **Cause:** A temporary status failed the check of the chain, also when no block was [pinned](adapter-fires-other-chain.md).
- **Fix:** An error status counts only for a block that the node has served.
- **Cost:** Until a later check gets a header, another chain at that address goes unnoticed.
- **Test:** `TestUnavailableHeadersBlockNoNodeThatHasNeverServedThem` in `adapters/eth2client`.
