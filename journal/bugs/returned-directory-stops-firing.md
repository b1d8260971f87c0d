# A directory that was briefly absent stopped the node for good

- **Found by** a model tester.
- **Symptom:** `already has a store` on every commit, while `/livez` stayed healthy.
- **Cause:** A process that could not create the directory later accepted only an empty one.
- **Fix:** It recovers whatever is at the path, as after a [late mount](late-mount-destroys-records.md), and recognizes its own logs by their IDs.
- **Cost:** None.
- **Test:** `TestCommitsResumeInADirectoryThatHasReturned` in `internal/store`.
