# A block reached only a builder without peers

- **Found by** a Lodestar run of the new forwarding rules.
- **Symptom:** A second beacon node that had just lost its peers built three blocks in a row, and the network saw none.
- **Cause:** It won the hedge against a slower first node with the same head. Its acceptance ended the publication, and its head then won the vote.
- **Fix:** An accepted block or envelope goes to all other upstreams. A block waits a sixth of a slot for a preferred upstream of the same standing.
- **Cost:** Each upstream gets each block. If the first hangs unnoticed, a block takes 2 s instead of 1 s.
- **Test:** `TestBlockComesFromThePreferredUpstreamAndReachesAll` in `internal/beaconapi`.
