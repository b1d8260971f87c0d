# A proxy's 404 ended a subscription for good

- **Found by** a model tester.
- **Symptom:** While dutyd restarted behind a proxy without a backend, `Next` returned `ErrRejected`.
- **Cause:** Every 4xx but 408 and 429 was final, whoever had sent it. So were a maintenance page with status 200, and a 204 without `ToSlot`.
- **Fix:** Only an error body in dutyd's format, or a 401, is a rejection.
- **Cost:** A subscription whose route has been removed from the proxy retries until it is closed.
- **Test:** `TestSubscriptionSurvivesTheErrorPagesOfAProxy` in `client`.
