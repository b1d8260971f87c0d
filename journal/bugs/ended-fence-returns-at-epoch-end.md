# An ended fence made the node unready at the end of its epoch

- **Found by** a model tester.
- **Symptom:** After a reboot in a locked epoch, `/readyz` answered 503 again for that epoch's last `max-drift`. No duty was missed.
- **Cause:** The cursor had left the epoch and dropped the lock, so the fence seemed to last until the epoch's end, which the estimate had not reached.
- **Fix:** The status omits a fence that ends before the cursor's epoch.
- **Cost:** None.
- **Test:** `TestOverriddenFenceIsNotReportedAtTheEndOfItsEpoch` in `internal/actor`.
