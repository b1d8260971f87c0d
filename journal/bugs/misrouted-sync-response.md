# One misrouted response decided the sync committee

- **Found by** a model tester, on real processes, and long seed 9100330.
- **Symptom:** A proxy of the first of two upstreams sent one sync request to another network. Sync duties were `not_assigned`, and none fired.
- **Cause:** The response names no chain, and an empty one has no public key to compare. The genesis that follows comes from the right node.
- **Fix:** With one or two upstreams, a committee counts once its upstream has given it twice. The second request runs beside that for the genesis. A committee that equals the one in use in its period needs none. Three upstreams vote instead.
- **Rejected:** Asking the second upstream. A healthy first and a faulty second give the same two committees.
- **Regression:** The first response expired after a minute, so a slower request never counted. A model tester found it. It now waits for its repetition until its epoch ends (`sync_committee_waits_for_a_repetition_of_over_a_minute`).
- **Cost:** One more sync request at a first start, an addition and a new period. The committee then takes longer by as much as that request is slower than the genesis.
- **Limit:** A proxy that misroutes both requests equals an upstream with a wrong committee, which only a majority can outvote (`misrouted-sync-response`). While the others of three fail, one response is used until they return.
- **Later fix:** A committee without rows that only one upstream has served is requested again after 3 s, and then at fourfold intervals, so a brief misrouting no longer lasts for two epochs. That costs four requests after a first start and in a new period. The first version removed the earlier vote, which let the second upstream's wrong committee win; an existing script found that. `misrouted_sync_committee_without_rows_is_replaced` tests it, and the expected failure now covers only the time of the misrouting.
- **Test:** `misrouted_sync_response_is_not_used` and the three scripts after it. Seven older scripts now count or wait for the second request.
