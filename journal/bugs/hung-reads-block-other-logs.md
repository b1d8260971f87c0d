# Hung reads of one log blocked the replays of others

- **Found by** a reviewing model.
- **Symptom:** After 16 reads of a log had hung, replays of its other slots and of every 16th log waited for good.
- **Cause:** Logs shared 16 semaphores, and a read waited for one without a timeout.
- **Fix:** Each log has its own bound, under a total of 256. A full bound without a returning read for 10 s refuses further reads, which subscribers see like any failed read. The other slots of that log stay unread: 16 bad sectors and a hung disk give the same input, and each further read could leak a thread.
- **Cost:** A disk that hangs for over 10 s under 16 replays now gives further replays `store_error` instead of a delay. A replay of a slot whose own read hangs still waits.
- **Test:** `TestReplayBypassesManyHungSlots` in `internal/eventlog`, which now also checks the reason. `TestHungDiskOccupiesABoundedNumberOfThreads` allows one read of a recent slot besides the 16, because its refused replays reach the resuming subscribers' queue.
