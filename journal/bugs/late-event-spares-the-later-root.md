# A late event of a reorg left the next epoch's orphaned duties verified

- **Found by** long seed 9100303, traced by a model.
- **Symptom:** After a head event with two other final roots, queries for the next epoch still returned the old set.
- **Cause:** An event that a probe has overtaken ends the other views' leases on each leased root that it contradicts. Applying the first root ended all leases of its own view, so the second no longer counted as leased.
- **Fix:** Both roots are compared before either is applied.
- **Cost:** The next epoch's queries are unresolved until the probe that this epoch's already waited for.
- **Test:** `late_event_with_other_final_roots_ends_the_other_leases_on_both` in `internal/core/testdata/contradictions.txt`.
