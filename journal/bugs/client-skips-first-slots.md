# The Go client skipped slots if it reconnected before its first event

- **Found by** a model tester.
- **Symptom:** Subscribed in slot 115, it received 118 first.
- **Cause:** Without a cursor, each connection starts at the slot then in progress.
- **Fix:** Such a reconnect reads the daemon's present slot event, counts back to the time of `Subscribe`, and sends `from_slot`.
- **Rejected:** A response header with the first slot: a daemon that is starting does not know it yet.
- **Cost:** One more request, and up to `max-drift`, on that reconnect only.
- **Test:** `TestReconnectBeforeTheFirstEventStartsAtTheSlotOfSubscribing` in `client`.
