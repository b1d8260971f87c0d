# A flood at the limit of connections closed each reload

- **Found by** a model tester, on real processes. No release was seen to have it.
- **Symptom:** With 1,024 open files and 1,000 connections of queries, 15 of 15 calls of `dutyd reload` failed with EOF. A reload is how the flood's token is revoked.
- **Cause:** A connection above the limit is closed once 64 newer ones are open. The [classes of work](../overload-classes.md) accept those faster, and a reload
  has the [lowest priority](../reload-priority.md).
- **Fix:** An authorized reload or handover replaces the newest connection for queries, as a subscription does. None of 30 reloads failed.
- **Cost:** That connection is closed. Another slow request above the limit, such as a scrape, can still be closed.
- **Test:** `TestReloadAboveTheLimitOutlastsNewerConnections`
