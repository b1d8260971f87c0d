# Through the adapter, nothing fired while only the genesis header got a 503

- **Found by** a model tester.
- **Symptom:** 0 of 20 slots fired behind a gateway that failed that one route.
- **Cause:** A temporary status failed the check of the chain, also when no block was [pinned](adapter-fires-other-chain.md).
- **Fix:** A finalized block replaces it. Either block suffices, so a hung request for the finalized one blocks nothing either.
- **Tried:** Ignoring every error status while nothing was pinned. A second model tester failed both routes for 0.3 s at a start, and another chain's proposals fired later. That is undone.
- **Cost:** A node that serves neither block is not used while it gives a temporary status for one.
- **Test:** `TestOneBlockIdentifiesTheChainAndATemporaryErrorIsRetried` in `adapters/eth2client`. `TestNodeWhoseOldHeadersStayUnavailableIsUsed` shows the cost, and is expected to fail.
