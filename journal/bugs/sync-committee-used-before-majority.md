# One of three upstreams decided the sync committee

- **Found by** a model tester.
- **Symptom:** The first upstream's wrong committee fired for the 5 s that the other two took to answer in turn. A restart in that time kept it for two epochs: 40 wrong duties fired, and 512 were lost silently.
- **Cause:** The first response was used and stored at once. The votes were neither stored nor passed to the epoch that reuses the committee.
- **Fix:** With three or more upstreams, all are asked at once, and the winner is used when the rest cannot outvote it, or 3 s after the last answer. A stored committee's `final` flag says whether it is confirmed. An unconfirmed one, also the second of two upstreams', is requested from the others until they answer. An upstream that is outvoted on the root loses its vote.
- **Rejected:** Holding the response and still asking in turn doubles a start's wait, and adds 3 s beside one hung upstream.
- **Cost:** One request per upstream and two epochs instead of two in all, each with a genesis request. If most upstreams hang or fail on this route alone, a start's first sync duty waits 3 s. The first start after the upgrade requests the committee again.
- **Limit:** An unconfirmed committee stays in use until the answer that replaces it, because known duties must fire through an outage.
- **Test:** The scripts with `sync_committee` in `internal/core/testdata/rootless.txt`.
