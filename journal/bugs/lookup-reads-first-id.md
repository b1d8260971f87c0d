# A GET lookup that read only its first ID made the other validators unknown

- **Found by** a model tester.
- **Symptom:** 63 of 64 validators were `not_assigned`.
- **Cause:** Each omitted ID counted as absent.
- **Fix:** After a batch with at most one row, a request for validators 1 and 0 tests the server. If that lacks the second, the variant counts as refused, and POST is tried again.
- **Cost:** A server with only such a lookup resolves nothing, with that error.
- **Test:** `TestLookupThatReadsOnlyTheFirstIDIsRefused`.
- **Later:** A model tester found that a server that reads only the last ID passed the check. It now requires both rows. The test's working server therefore has two validators instead of one.
