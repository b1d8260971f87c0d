# One upstream's wrong sync committee replaced the others'

- **Found by** a model tester.
- **Symptom:** The second upstream answered a hedge with no rows, and up to 352 of 352 sync duties were lost.
- **Cause:** The first response of any supporter was used, and it names no root that a vote could correct.
- **Fix:** Sync committees and repeated lookups go to the upstreams in order, and to the next only after a failure or a timeout. If a first lookup overtakes, its rows count and its omissions are looked up again. With three or more upstreams, they vote on the committee.
- **Tried:** Ordering the first lookup too made a start beside a slow first upstream miss its second slot.
- **Wrong guesses:** That a row is proof ([outvoted-lookup-stays-in-use](outvoted-lookup-stays-in-use.md)), and that a committee can be in use during its vote ([sync-committee-used-before-majority](sync-committee-used-before-majority.md)).
- **Cost:** A hung first upstream delays these responses by 3 s.
- **Test:** The scripts `later_upstream_*` and `majority_overrides_the_sync_committee_of_the_first_upstream` in `internal/core/testdata/identity.txt`.
