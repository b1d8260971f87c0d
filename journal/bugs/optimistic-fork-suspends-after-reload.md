# An optimistic fork suspended a healthy upstream's root after a reload

- **Found by** a model tester.
- **Symptom:** A slot's aggregations were lost beside a slow first upstream on an optimistic fork.
- **Cause:** Its unconfirmed root won the assumed tie, although a confirmed one would not have.
- **Fix:** Beside a validated supporter that keeps up, a flagged view's rival only contests the root.
- **Cost:** None.
- **Test:** `candidate_root_of_a_flagged_upstream_does_not_block_a_healthy_upstreams_root` in `internal/core/testdata/undecidable.txt`.
