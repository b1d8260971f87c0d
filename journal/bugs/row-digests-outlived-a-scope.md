# A stream of row digests outlived its token's scope

- **Found by** a model tester, on a real node. No release has it.
- **Symptom:** An unscoped token opened a future slot of one cluster with `Dutyd-Row-Digests`. After a reload had scoped it to that cluster, the
  stream still received the event of another cluster's proposal, with the digest of its one row.
- **Cause:** The scope was checked once, at the request. A reload compares only the stream's filter with the token, and digests ignore the filter.
- **Fix:** A reload that scopes the token ends such a stream.
- **Cost:** None. A gateway reads the whole slot after a failed attempt.
- **Test:** `TestReloadEndsAStreamOfRowDigestsWhenItsTokenBecomesScoped`
