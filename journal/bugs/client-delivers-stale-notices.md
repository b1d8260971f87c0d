# The Go client delivered `upcoming` notices of ended slots

- **Found by** a model tester.
- **Symptom:** A subscriber that was 8 slots behind received seven, four with orphaned definitions.
- **Cause:** They were already in the socket's buffer.
- **Fix:** `Next` skips one whose slot has certainly started. Earlier `epoch` and `head` notices can still precede the present ones; they carry no definitions.
- **Cost:** A client whose clock is far ahead receives no `upcoming` notice.
- **Test:** `TestUpcomingNoticeOfAStartedSlotIsSkipped` in `client`.
