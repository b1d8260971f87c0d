# Through the adapter, another chain's duties fired (partly open)

- **Found by** a model tester.
- **Symptom:** After the node's address began to serve another genesis, its proposals fired as verified.
- **Cause:** go-eth2-client answers the scheduler's recheck of the genesis from a cache. It also reconnects the stream silently, so no recheck was requested: the first fix, of the cache alone, changed nothing.
- **Fix:** The adapter [reports a new connection](adapter-drops-reorg-events.md) before a head that shares no root with the previous one. It also reads the genesis block's header, which is not cached, and returns `upstream.ErrOtherChain` if its root changes under one cached genesis. A plain error left the stored duties suspended. A node without that block must still serve the block that it had finalized at the previous check, or is refused until the cache expires.
- **Wrong guess:** That no other uncached route of the library identifies a chain.
- **Rejected:** Clearing the cache through a failed `CheckConnectionState` would deactivate the host's shared service. `Address` masks the URL, so the adapter cannot send its own request.
- **Cost:** Three concurrent requests per genesis check.
- **Test:** `TestStreamOpensAgainBeforeTheFirstHeadOfAnotherChain`, `TestAnotherChainIsNoticed` and `TestAnotherChainIsNoticedWithoutTheGenesisBlock` in `adapters/eth2client`.
- **Later:** The cached genesis was compared by address. A model tester showed that a host's own request after five minutes then let another chain's block be pinned to it, and 10 of 10 proposals were that chain's. It is compared by value (`TestAnotherChainIsNoticedAfterTheCacheWasFilledAgain`).
- **Open** for a node that serves neither header. `TestAnotherChainIsNoticedWithoutAnyOldBlock` is expected to fail.
  A missing finalized block looks the same after a checkpoint sync, so it proves no other chain, and the stored duties stay suspended (`TestAnotherChainIsNamedWithoutTheGenesisBlock`).
