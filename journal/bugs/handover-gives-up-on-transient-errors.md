# One failed request ended a handover

- **Found by** a model tester, on real processes.
- **Symptom:** A 503 of the list's server ended the wait, so the next poll removed the validators without a receipt. After the release, the retries of 30 s ended after 1 s if the old node's list was slow. An upload of over 10 s counted as a refusal.
- **Cause:** A failed read was a refusal, a failed check of the ticket meant a lost ticket, and a read timeout gave status 400.
- **Fix:** The wait and a repeated release outlast failed reads. The ticket is watched only until the release, and is lost only if the new node says so. The upload has two minutes, and its failure is status 408.
- **Cost:** The command takes 30 s to give up on a new node that has stopped.
- **Test:** `TestWaitOutlastsOutagesOfTheListAndOfTheNewNode` and `TestRetriesOutlastAnUnreachableNewNodeAndAnUnreadableList` in `internal/handover`, and `handover_internal_test.go` in `internal/httpapi`.
