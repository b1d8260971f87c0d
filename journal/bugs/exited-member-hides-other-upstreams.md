# The first upstream's rejection of an exited sync committee member was final

- **Found by** a model tester.
- **Symptom:** The first upstream rejected a request that named an exited member. The second would have served it, but was never asked, so the member's duties were lost.
- **Cause:** A committee without a rejected exited validator counts as covering the list, and so ended the vote.
- **Fix:** Such a committee is used, but stays unconfirmed until all upstreams have answered. Votes are compared without the validators that either has left out, and a complete one among the winners replaces it.
- **Rejected:** Ranking complete responses first would let one wrong upstream override a majority that rejects an exited validator.
- **Cost:** One request per further upstream and two epochs while the rejection lasts.
- **Test:** The scripts with `exited_validator` in `internal/core/testdata/rootless.txt`.
