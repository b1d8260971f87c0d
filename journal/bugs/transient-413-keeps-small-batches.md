# After a transient status 413, small batches cost a healthy upstream's duties

- **Found by** a model tester.
- **Symptom:** A proxy refused every POST for 14 s. Afterwards up to 40 of 40 slots were lost to 1,000 serial requests.
- **Cause:** The batch size at which the fault happened to end counted as the server's limit for 5 minutes.
- **Fix:** After the first accepted batch, the rest is sent at full size. Only a refusal of that confirms the limit.
- **Cost:** One more refused request per 5 minutes and route, at a server with a real limit.
- **Test:** `TestTentativeLimitEndsWithTheFirstAcceptedBatch` in `internal/adapter`, and `TestLimitIsTentativeUntilALargerBatchIsRefusedAgain` in `internal/exchange`.
- **Second fix:** Another model tester showed that a real limit of 1 KiB is confirmed, and outlasted its repair by 5 minutes. A confirmation now lasts 10 s, and an attempt tries the full size after 32 batches. That costs one refusal in 33 requests under a real limit. A limit that is raised to less than the full size is still found only after 5 minutes. Tests: `TestConfirmedLimitBecomesTentativeAgain` and `TestLongAttemptTriesTheFullSizeAgain`.
