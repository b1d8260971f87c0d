# A recreated directory had no spec, list or sets

- **Found by** a model tester.
- **Symptom:** A restart during an outage then fired none of 102 known duties.
- **Cause:** The state was saved only when it changed, up to an epoch later.
- **Fix:** The actor saves it again after a commit that has changed directories. Maintenance reports the change as an error, which causes that commit also on an idle node.
- **Cost:** None.
- **Test:** `TestRecreatedDirectoryGetsTheStateAgain` in `internal/actor`.
