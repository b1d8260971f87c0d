# The epoch lock relied on the justification of another branch

- **Found by** the seeds.
- **Symptom:** A lock named a fork's set, and the epoch's attestations were lost. Behind a load balancer, the root and the checkpoints came from two backends. In seed 7300184, a single node left an optimistic fork between the request and its answer, which overtook the `chain_reorg` event.
- **Cause:** Only the checkpoint's epoch was read, so nothing tied it to the root in use.
- **Fix:** The checkpoint's block must be the root in use, or a head event must have named both. Otherwise eight more requests must all return that block.
- **Tried:** A branch check that repeats the one-index request. Its simultaneous answers counted as two probes in a row, so an upstream's stale root won the vote 3 s early in `vote.txt`. A header request by root would be exact, but adds a method to `upstream.Client`.
- **Cost:** Eight small requests and two round trips before the lock, in a process's first epoch or two, and in each epoch without head events. A balancer that sends every finality request to one backend, and no events, still passes.
- **Test:** `TestJustificationOfAnotherBranchPermitsNoLock` and `requests.txt` in `internal/core`.
