# Queries were unverified when a hung upstream's lease ended

- **Found by** a model tester.
- **Symptom:** Answers were unresolved for one probe of the healthy fallback, 15 s after the first upstream had hung.
- **Cause:** The fallback was probed only after the first upstream's lease had ended, and its own ended at the same time.
- **Fix:** It is probed once the first upstream's lease has 1 s left.
- **Cost:** A shared fallback gets more probes beside a first upstream whose probe takes over 1 s.
- **Test:** `fallback_is_probed_before_the_lease_of_a_hung_first_upstream_ends` in `internal/core/testdata/recovery.txt`.
