# A stored orphan fired while the upstream that contradicted it was briefly optimistic

- **Found by** a model tester, by reading.
- **Symptom:** After a restart across a reorg, beside a hung upstream, the orphan fired at its deadline.
- **Cause:** Any optimistic flag exempted a rival from [suspending a stored root](contested-root-fires-at-its-deadline.md).
- **Fix:** Only a flag that has lasted for 3 s does.
- **Cost:** `forked-second-costs-duties-after-restart` includes an optimistic fork for its first 3 s.
- **Test:** `reorg_under_a_brief_optimistic_flag_blocks_a_stored_root` in `internal/core/testdata/undecidable.txt`. It replaces `optimistic_fork_does_not_suspend_a_stored_root`, which had the same input and required the firing.
