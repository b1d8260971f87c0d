# Adding validators made the queries of other clusters unresolved

- **Found by** seeds 7300597 and 7300989.
- **Symptom:** For about a second after a reload, queries of a cluster with a queued deposit were `unresolved`, although the reload had not changed that cluster.
- **Cause:** [The fix for rootless responses](rootless-response-overtakes-first.md). A fallback answered the lookup of the added validators first, and every omission then counted as unproven, also those that the first upstream had confirmed before.
- **Fix:** Such a lookup casts doubt only if it omits a further validator. Earlier omissions keep their date.
- **Cost:** None.
- **Test:** `TestOvertakingLookupLeavesOnlyNewOmissionsUnconfirmed`.
