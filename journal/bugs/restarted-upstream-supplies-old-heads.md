# A beacon node that was catching up supplied data to sign and old heads

- **Found by** [a random history](../beacon-api-histories.md). It probably explains the stale heads that a model tester's histories had.
- **Symptom:** After the first of two beacon nodes had restarted a few slots back, the client got its attestation data and blocks for several slots, and head events went backwards. With three,
  a reorg could release an old head event.
- **Cause:** There were three. The first node wins a tie on the head unless it is lagging, and one whose head advances did not count as that. A node with a closed stream kept the standing of its
  last head. And the winning head falls back for an instant between two nodes' `chain_reorg` and their next head, which released a slow third's pending event.
- **Fix:** A node that is two heads back on another's branch has no vote in a tie. A node ranks lower until its stream is open and its head has been seen since. A head of an earlier slot passes only if its sender went back itself, or
  if it is new and has won for a twelfth of a slot.
  A model tester then showed the head stepping back by one block, or by five if two of three nodes catch up. So the Beacon API keeps a head that has won while a healthy node of the winning branch has it.
- **Cost:** A first node without an event stream is asked after an equal one with a stream. After two empty slots, a second node's fork of two blocks wins the head sooner.
- **Test:** `TestMajorityThatCatchesUpDoesNotMoveTheHeadBack`, `TestUpstreamThatCatchesUpAfterARestartSuppliesNoDataOrHeads`, `TestRestartedUpstreamSuppliesNoDataBeforeItsHeadIsKnown` and `TestRandomHistoryWithOverlappingFaults` in `internal/beaconapi`.
