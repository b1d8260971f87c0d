# Open: a firing waits until its deadline

- **Found by** seed 671.
- **Symptom:** While three of four upstreams follow an optimistic fork, 13 firings of a settled set come seconds late, one by 7.8 s. All are inside their slots.
- **Cause:** Not traced. The plan is not shrunk.
- **Fix:** None was tried, for lack of time.
- **Test:** `TestLimits/firing_waits_until_the_end_of_its_slot` is expected to fail.
