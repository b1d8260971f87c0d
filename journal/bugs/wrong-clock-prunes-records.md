# A forward step of the clock deleted fresh records

- **Found by** a model tester.
- **Symptom:** One future block accepted a clock that was a retention ahead, and records that were seconds old were pruned.
- **Cause:** Retention followed the clock in use.
- **Fix:** It also follows the first clock of the process, continued on the counter, and takes the earlier of the two. No evidence lifts that bound.
- **Cost:** After a right forward step, records stay longer by its size until the next start.
- **Test:** `TestOnlyElapsedTimeExpiresRecords` in `internal/actor`.
