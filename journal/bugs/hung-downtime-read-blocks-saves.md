# A hung read of the downtime's slots blocked the epoch lock

- **Found by** a model tester, from the code.
- **Symptom:** No list or set was saved and no epoch was locked. After a stop, the data directory stayed locked.
- **Cause:** The downtime's records shared the queue of the state's writer.
- **Fix:** They have their own queue, for which a stop does not wait.
- **Cost:** One goroutine.
- **Test:** `TestHungReadOfTheDowntimeDelaysNoLock` in `internal/actor`.
