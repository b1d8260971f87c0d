# Open: frequent additions starve the lookup

- **Found by** a model tester, on real processes.
- **Symptom:** With lookups of 1.5 s and an addition every second, the first added validator's proposal did not fire 28 s later. `/readyz` was 200.
- **Cause:** A changed list cancels the lookup in flight, whose result is a whole registry of the old list.
- **Not built:** Letting it finish, and merging its rows into the new list outside the actor's step. No fix was tried.
- **Test:** `TestAddedValidatorIsResolvedDuringFurtherAdditions` is expected to fail.
