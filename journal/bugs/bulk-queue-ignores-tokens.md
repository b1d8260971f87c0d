# One token's large requests got another's refused

- **Found by** a model tester.
- **Symptom:** Five large explanations or 17 large lists of one token filled the gateway's queue, and another token got 503.
- **Cause:** The queue had one bound and one FIFO for all.
- **Fix:** The HTTP API passes the token's flow in the context. Each flow has that bound, and only as many calls in the shared FIFO as can
  run.
- **Cost:** The large explanations of two tokens can take all eight of the API's, so a small one then waits for a large one.
- **Test:** `TestLargeExplanationsOfOneTenantDoNotRefuseAnother`, whose calls now have flows.
