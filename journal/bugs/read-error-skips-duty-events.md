# Limit: a read error that outlasts a slot skips the duty events that it hides

- **Found by** a model review of the journal.
- **Symptom:** A subscriber that is behind receives `read_error` or a slot with the reason `store_error`, and not that slot's duty events.
- **Cause:** A stream is ordered, so a cursor cannot deliver live duties while it waits for an old slot. An error that ends a second later and a bad sector that never does return the same `EIO` until then. Waiting costs the second case every later duty, and any timeout skips some instance of the first.
- **Fix:** None is possible for both. The gap is announced, no slot event is skipped, and the skipped duties are past their deadline. A later replay from that slot reads them again, because a failed read is not cached.
- **Cost:** The repeated read delays that subscriber by up to a slot.
- **Test:** `TestFailingReadInsideASlotIsRepeatedUntilTheNextSlot` in `internal/eventlog`.
