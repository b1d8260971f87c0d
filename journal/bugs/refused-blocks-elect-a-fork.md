# A fork outweighed upstreams that refuse blocks

- **Found by** a tester of the [sync aggregates](../sync-aggregates.md), on real processes with mock upstreams. It was never released.
- **Symptom:** Two of three healthy upstreams answered 404 for blocks, and the third was on a fork with a full sync aggregate. 107 of the 345 duties of seven slots fired from the fork, against none before the aggregates.
- **Cause:** One endorsed block outweighed every other root. Two majorities void that evidence, but the healthy branch could not show its own.
- **Fix:** A root keeps its votes until one of its blocks has been read, if a reachable view has such a block as its head.
- **Cost:** A forked or frozen upstream that refuses blocks is left to the votes, as before the aggregates.
- **Test:** `upstreams_whose_blocks_cannot_be_read_keep_their_votes`.
