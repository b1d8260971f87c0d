# Behind a rate limit, one rejected key failed every lookup

- **Found by** a model tester.
- **Symptom:** With 20 requests per second and no burst, no duty of 64 valid keys ever fired.
- **Cause:** The search sent its requests back to back in one attempt, and kept no state when the limit refused one.
- **Fix:** The search is a sequence of single requests whose state is part of the progress, so the next attempt resumes it. Any other failure discards that state.
- **Tried:** Sleeping inside the attempt is not possible: the adapter has no clock, so that the seeds can run it.
- **Cost:** One backoff per refused step. The two searches that send a second request inside a step still cannot pass such a limit: for a rejected first active validator, and for an index that Teku answers with 500.
- **Test:** `TestSearchForARejectedValidatorResumesBehindARateLimit` in `internal/adapter`.
