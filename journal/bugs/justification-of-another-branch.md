# The epoch lock relied on the justification of another branch (partly open)

- **Found by** the seeds.
- **Symptom:** A lock named a fork's set, and the epoch's attestations were lost. Behind a load balancer, the root and the checkpoints came from two backends. In seed 7300184, a single node left an optimistic fork between the request and its answer, which overtook the `chain_reorg` event.
- **Cause:** Only the checkpoint's epoch was read, so nothing tied it to the root in use.
- **Fix:** The answer counts as negative if a head event has named the checkpoint's block on another branch, or another block as the checkpoint of the branch in use.
- **Open:** Without either event the answer still counts: in a process's first epoch or two, without an event stream, and for an unknown checkpoint if the epoch's first slot is empty on the branch in use.
- **Tried:** Three ways to check such an answer with eight more requests. Repeated one-index requests counted as two probes in a row, so an upstream's stale root won the vote 3 s early. Repeated finality requests raised a fleet's start to 63 requests per process, against a limit of 49. With starts left out, a model tester showed that they starved a slow upstream without a stream, which was worse than the bug. A header request by root would be exact, but adds a method to `upstream.Client`.
- **Cost:** None.
- **Test:** `justification_test.go` in `internal/core`, with an expected failure for the open part.

Release 0.4.0 addresses the open part: see [the block tree](../block-tree.md).
