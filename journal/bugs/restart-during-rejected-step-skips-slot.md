# A restart on the kept clock skipped the open slot

- **Found by** a model tester.
- **Symptom:** With a wall clock 9 s fast, a restart lost all 198 duties of its slot.
- **Cause:** The cursor started at `Latest` of the interval that spanned both clocks.
- **Fix:** Such an interval is unconfirmed at a start while an upstream is pending.
- **Cost:** Up to 3 s at such a start, if an upstream hangs.
- **Test:** `TestStartOnARejectedWallClockIsUnconfirmedUntilTheSelection`.
