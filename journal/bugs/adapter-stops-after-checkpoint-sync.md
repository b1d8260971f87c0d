# Through the adapter, nothing fired after the node had synced from a checkpoint

- **Found by** a model tester.
- **Symptom:** The node returned on the same chain without its genesis block, and stayed `unreachable` until the host restarted.
- **Cause:** [The pin of that block](adapter-fires-other-chain.md) had no end since the cached genesis was compared by value.
- **Fix:** A genesis that the service has fetched after the block changed or vanished replaces the pin.
- **Tried:** Nothing else. Accepting the 404 at once would fire the duties of another chain's node that lacks the block.
- **Cost:** Up to 5 minutes without that node, until go-eth2-client's cache expires.
- **Test:** `TestNodeThatLosesTheGenesisBlockIsAcceptedOnceTheCacheIsFilledAgain` in `adapters/eth2client`.
- **Later:** A second model tester showed that a 503 across the cache's expiry ended the pin too, after which another chain's duties fired. A temporary status now changes nothing.
