# `backup` and `records` exited 0 on a store that had lost records

- **Found by** a model tester.
- **Symptom:** A zeroed 4 KiB block in a closed log cost 1,505 fired duties, and both commands exited 0. So did an emptied or deleted log, a deleted key table, and an inverted bit in `N.assignments`.
- **Cause:** Any zeroed sector or missing later key table counted as a plain copy of a running node, which `backup` ignored. Any missing log counted as pruned. Nothing verified assignments, cluster lists, set copies or a single manifest, and nothing referred to an assignments file. The next start also overwrote a corrupt assignment and every later one.
- **Fix:** Every durable byte has a reference, and a reader that misses one reports the file. See [damage.md](../damage.md).
- **Cost:** One directory sync per 32 slots once records expire, and one per new cluster list. About 8 bytes in the commit after a gap. A plain copy that has a hole or lacks a key table is now damage, not a warning. After a change of `data-dir` or a manual deletion of logs, both commands exit 1 until those records expire.
- **Test:** `TestEachDamageThatChangesAnAnswerIsReported` and the other tests of `internal/store/damage_test.go`.
