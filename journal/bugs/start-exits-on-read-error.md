# Open: a start exits while its store is unreadable

- **Found by** the seeded simulation, in 38 of 1,000 seeds.
- **Symptom:** On `EIO`, `Run` returns the error and the daemon exits. Its supervisor repeats the start. Until then there is no slot event, and a query gets no connection. A disk that is full or read-only, or whose syncs fail or stall, ends no start.
- **Cause:** The machine takes its fences, its lock and the earlier event IDs from the store once, before its first step.
- **Tried:** Treating an unreadable store as a lost one, and adopting the directory once it can be read, takes 8 lines and passes the test. But a read error of 200 ms at a restart then cost the rest of the epoch's attestations. A repeated start loses none, and no duty can fire during the error either way. The start cannot know which of the two errors it has, so the firings were preferred.
- **Not built:** Repeating the read in the process would answer `unresolved`, but publish no slot either. Both need a machine that can exchange its fence for the stored state later.
- **Why it exits:** A slot event needs the store's chain, so that a wrong upstream cannot number the slots, and an incarnation above the stored ones, so that a recovered firing precedes it. Only the fence of a lost history replaces the second, and nothing replaces the first. The error names the file, and a subscriber's cursor receives every slot after the next start.
- **Cost:** None.
- **Test:** The expected failure `TestSlotsGoOnAtAStartOnAnUnreadableDisk`, and `TestReadErrorAtAStartCausesNoFence` and `TestSlotsGoOnAtAStartOnAnUnwritableDisk`, in `scheduler`.
- **Considered again, and not built:** A process that delivers slots without its store must answer a resuming subscriber, and can only report the earlier slots as `no_record`. The cursor then passes records that the next start would have replayed. So it would trade a delay of slot events for a loss of records.
