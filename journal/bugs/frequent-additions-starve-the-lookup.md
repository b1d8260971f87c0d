# Frequent additions starved the lookup

- **Found by** a model tester, on real processes.
- **Symptom:** With lookups of 1.5 s and an addition every second, the first added validator's proposal did not fire 28 s later. `/readyz` was 200.
- **Cause:** A changed list cancelled the lookup in flight, whose result is a whole registry of the old list.
- **Fix:** A lookup that one change has restarted is not cancelled again. Its rows confirm the validators that the new list still has, and its omissions do not count.
- **Rejected:** Never cancelling it. The merge copies the registry inside a step, which a single overlapping reload need not pay for.
- **Cost:** That copy. A third addition in a row waits for the lookup in flight before its own starts.
- **Test:** `added_validator_is_resolved_during_further_additions`, `lookup_of_an_earlier_list_does_not_restore_a_removed_validator`.
