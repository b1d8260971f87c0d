# A refused `head_v2` ended the event stream for good

- **Found by** a model tester.
- **Symptom:** After a silent stream, dutyd requested `head_v2`, got 404, 500 or 501, and never returned to `head`. Later reorgs fired 5 to 10 orphaned events.
- **Cause:** Only status 400 changed the topic.
- **Fix:** Any refusal of `head_v2` returns to `head`, and so does any error status of a variant that has delivered no head. Only 400 or a silence leaves `head`, because a proxy can answer 404 while its backend is down.
- **Tried:** Also leaving joined topics that had worked. One 404 of a proxy then cost four slots of events.
- **Cost:** None.
- **Test:** `TestFailingSubscriptionReturnsToTheHeadTopic` in `internal/exchange`.
- **Regression:** dutyd's own close of a silent stream has status 200, and counted as an error status, so no variant was ever tried. Two tests of `scheduler` and a model tester showed it. The events of a connection that dutyd closes no longer count.
