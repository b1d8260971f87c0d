# A restart before the next scrape hid a missed proposal

- **Found by** a model tester.
- **Symptom:** A pause cost a proposal, and a restart followed in the next slot. No alert fired.
- **Cause:** The counter ended with its process, and the next one counted only its first slot's records again.
- **Fix:** A start counts the missed proposals of the minute before the last commit again, and does not log them.
- **Limit:** A longer scrape interval can still miss one. Misses of other types are not counted again.
- **Cost:** Such a proposal can count twice, and its alert then lasts from the restart. A start reads a minute of records.
- **Test:** `TestProposalThatWasMissedBeforeARestartIsCountedAfterIt` in `scheduler`.
