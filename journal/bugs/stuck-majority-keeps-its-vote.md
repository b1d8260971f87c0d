# A majority that refused all duty requests kept an orphan in use

- **Found by** a model, in the plan `limits/majority_stands_still_on_an_orphan`.
- **Symptom:** Two of three upstreams stopped before a reorg and answered duty requests with 503. They outvoted the healthy third for minutes.
- **Cause:** A header of a known block renews a lease by itself, so nothing asked them for duties. A final majority keeps its votes when it lags.
- **Fix:** Once another branch is 8 slots ahead, a header confirms nothing without a duty response. The first 8 slots remain lost, and so does a majority that is frozen but serves duties: see [the vote's limits](limits-of-the-vote.md).
- **Cost:** Two one-index requests per lease to such an upstream. A sparse canonical majority that calls itself syncing loses to a dense fork.
- **Test:** `majority_that_is_behind_and_refuses_duties_loses_its_vote` in `internal/core/testdata/contradictions.txt`.
