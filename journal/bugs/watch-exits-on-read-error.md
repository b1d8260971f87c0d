# `dutyd watch` exited at a temporary read error

- **Found by** a model tester.
- **Symptom:** It ended with "stored events are unreadable".
- **Cause:** `printEvents` took every error of `Next` as final.
- **Fix:** It logs `ErrStoreRead` and continues.
- **Cost:** None.
- **Test:** `TestWatchContinuesAfterAReadError` in `cmd/dutyd`.
