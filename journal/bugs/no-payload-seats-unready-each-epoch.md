# A node without payload seats was unready at each epoch's start

- **Found by** a model tester, with real processes and no fault.
- **Symptom:** From Gloas on, all replicas were unready until the epoch's first block. An empty first slot gave a missed event for a duty that did not exist.
- **Cause:** A committee without rows counts only from a head of its epoch, and the wait counted as an unresolved set.
- **Fix:** A payload attestation is about the block of its slot, so none can be lost before that block. While an empty response waits for it, the node reports no miss, and stays ready until 3 s after it. Queries stay `unresolved`: accepting the response would answer `not_assigned` wrongly for a server that lacks the committee.
- **Cost:** Beside such a server, a seat in an epoch's leading empty slots has no missed event.
- **Tests:** The last two scripts of `internal/core/testdata/empty_committees.txt`.
