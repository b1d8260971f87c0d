# A gap's miss changed with the reader's settings

- **Found by** a model tester.
- **Symptom:** One ID had one `due_at` in the stream, and another in `dutyd records` and after a restart without `--duty-offsets`.
- **Cause:** Each reader derived the times from its own offsets and `max-drift`.
- **Fix:** The process that closes a gap stores its settings as one more entry of `N.assignments`, which release 0.4.0 skips. A field of each assignment would not cover the `no_record` events, which have none.
- **Cost:** About 100 bytes and one background sync per gap. The gaps of 0.4.0 still use the reader's settings.
- **Test:** `TestMissOfAGapKeepsItsTimesUnderOtherSettings` in `internal/actor`.
