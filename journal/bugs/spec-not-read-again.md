# An upgrade behind a proxy went unnoticed

- **Found by** a model tester, and seed 2007809.
- **Symptom:** The node missed the Gloas fork, and payload attestations were `not_assigned`.
- **Cause:** A spec was read again only after a refused connection or a reopened stream.
- **Fix:** Also after a failed probe, when an open stream ends, and every 16 epochs.
- **Tried:** Every 4 epochs exceeded the budget of 4 requests per epoch for a shared fallback.
- **Cost:** One request per upstream and 16 epochs.
- **Test:** The three scripts `spec_is_read_again_*` in `internal/core/testdata/identity.txt`.
