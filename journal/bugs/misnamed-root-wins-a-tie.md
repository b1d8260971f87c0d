# Open: a misnamed root wins a tie

- **Found by** seed 331, which had passed at `3d63196`.
- **Symptom:** The first of two upstreams names each dependent root one epoch early, and a slot is empty. Queries are answered, and a proposal fires, under a root that is not the epoch's.
- **Cause:** Not traced.
- **Fix:** None was tried, for lack of time.
- **Test:** `TestLimits/first_of_two_misnames_its_roots_beside_an_empty_slot` is expected to fail.
