# One hung read of the store blocked every replay, and its subscriber's cancellation

- **Found by** a model review of the event log; the model that fixed it found the cancellation and the cache's race.
- **Symptom:** While the read of one old slot hung, no subscriber that was over 8 slots behind received an event, so none became live. `Next` ignored its context, `Close` and the end of `Run`.
- **Cause:** The cursor read on its caller's goroutine, and held the replay queue meanwhile. That queue only has to bound the use of processors. Also, a read that overlapped the correction of a downtime's records put the orphaned ones back into the cache.
- **Fix:** A read has its own goroutine, which all cursors of that slot share. It holds the queue for at most 500 ms, and a queue has at most 16 reads in progress. A read from before a correction is not cached.
- **Tried:** A goroutine for every slot cost 12 allocations for each of the millions of slots without records, so the store now says which slots need the disk.
- **Rejected:** Reporting a slow read as a `read_error`. A busy disk would then skip records that exist.
- **Limit:** A subscriber that needs the hung slot waits for it. After a partition, the kernel's retransmission backoff keeps a stream silent for up to two minutes before Linux 6.15. The server cannot tell that from a partition that lasts, and must not evict a subscriber; the Go client reconnects after 10 s.
- **Second fix:** A model tester made a whole log hang under subscribers at 16 of its slots, which blocked the replays of all logs. The bound now applies to each of 16 consecutive logs, so a queue can occupy 256 threads (`TestReplayBypassesAHungLog`).
- **Still open:** Those 16 reads block the readable slots of the same log, and of every 16th (`TestReplayBypassesManyHungSlots`). Each hung read occupies a thread, so some bound is needed. One read at a time per log was not built: a single bad sector would then block a log's other slots, which can be a day's.
- **Cost:** One goroutine switch per slot that is read from disk.
- **Test:** `hung_read_test.go` in `internal/eventlog`. It gained three tests that fail without the fix, and one of the bound.
