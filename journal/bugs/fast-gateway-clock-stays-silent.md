# A gateway stayed silent after its fast clock was corrected

- **Found by** a model tester, on real processes.
- **Symptom:** One second with a clock 1 h ahead cost every duty of the next hour.
- **Cause:** It published its own clock's slot, and no slot can be published twice.
- **Fix:** It publishes no slot that the last statuses of two replicas put over 5 s in the future, unless two streams announce it. That also holds for its first slot.
- **Cost:** No slot events while the clock is that far ahead. After a long pause, a slot waits for the replicas' next statuses or events. With only one replica reachable, the step is still followed.
- **Test:** `internal/replicas/clock_test.go`.
