# After a stall, a large response shared a slow link with its retry

- **Found by** a model tester, on real processes. It was a regression of [another fix](slow-batch-restarts-the-lookup.md).
- **Symptom:** On a link of 400 KB/s, one stall made a transfer take 56 s instead of 35 s.
- **Cause:** A retry was spared because its connection could be faster, also once it had shown that it was not.
- **Fix:** The attempt that is ahead cancels the retry once it has received two parts since the retry's first, and no fewer than the retry.
- **Cost:** The link is shared for those parts. If the first attempt stalls again, another retry follows after 3 s.
- **Test:** `TestRetryThatIsNoFasterThanAResumedAttemptIsCancelled` in `internal/core/dispatch`.
