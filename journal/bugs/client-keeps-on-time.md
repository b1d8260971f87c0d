# The Go client called a late slot `on_time`

- **Found by** a model tester.
- **Symptom:** `Next` returned `on_time` 10 s into the slot. The library says `late`.
- **Cause:** The client rechecked only the deadline.
- **Fix:** It applies the library's rule with its own clock and `MaxDrift`.
- **Cost:** A client whose clock is over 100 ms ahead of the daemon's sees slots as `late`.
- **Test:** `TestSlotThatIsReadAfterItsDueTimeIsLate` in `client`.
