# `DutyStore` dropped duties that resolved late

- **Found by** a model tester.
- **Symptom:** After validators were added, it started 552 of a slot's 820 fired duties.
- **Cause:** It took every second event of a type and slot for the result of a reorg.
- **Fix:** It starts one with the first event's dependent root, and adds its definitions.
- **Cost:** `startDuty` can be called more than once per type and slot, with disjoint validators.
- **Test:** `TestDutiesThatResolveLateAreStartedToo` in `examples/host`.
