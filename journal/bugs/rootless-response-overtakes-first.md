# One upstream's wrong sync committee replaced the others'

- **Found by** a model tester.
- **Symptom:** The second upstream answered a hedge with no rows, and up to 352 of 352 sync duties were lost.
- **Cause:** The first response of any supporter was used, and it names no root that a vote could correct.
- **Fix:** Sync committees and repeated lookups go to the upstreams in order, and to the next only after a failure or a timeout. If a first lookup overtakes, its rows count and its omissions are looked up again. With three or more upstreams, a committee is requested until half of them agree.
- **Tried:** Ordering the first lookup too made a start beside a slow first upstream miss its second slot.
- **Cost:** A hung first upstream delays these responses by 3 s. Three or more upstreams cost one more request per two epochs. A first upstream's wrong committee is in use until the two others have answered.
- **Test:** The scripts `later_upstream_*` and `majority_overrides_the_sync_committee_of_the_first_upstream` in `internal/core/testdata/identity.txt`.
