# The epoch lock relied on the justification of another branch (partly open)

- **Found by** the seeds.
- **Symptom:** A lock named a fork's set, and the epoch's attestations were lost. Behind a load balancer, the root and the checkpoints came from two backends. In seed 7300184, a single node left an optimistic fork between the request and its answer, which overtook the `chain_reorg` event.
- **Cause:** Only the checkpoint's epoch was read, so nothing tied it to the root in use.
- **Fix:** The checkpoint's block must be the root in use, or a head event must have named both. Otherwise eight more requests must all return that block.
- **Open:** A process that started after the checkpoint's slot skips those requests, unless an event has named the block on another branch. A balancer that sends every finality request to one backend passes them.
- **Tried:** A branch check that repeats the one-index request. Its simultaneous answers counted as two probes in a row, so an upstream's stale root won the vote 3 s early in `vote.txt`. The eight requests in every process: a fleet's start then took 63 requests per process and 16.6 s, against limits of 49 and 13.1 s. A header request by root would be exact, but adds a method to `upstream.Client`.
- **Cost:** Eight small requests and two round trips before the lock, in each epoch whose checkpoint had no head event.
- **Test:** `justification_test.go` in `internal/core`, with an expected failure for the open part.
