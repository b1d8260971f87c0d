# A small set was refused behind large ones

- **Found by** a model tester, on real processes. No release has it.
- **Symptom:** Without tokens, 195 of 218 queries for two clusters got 503 while 100 other connections asked for 2,000 clusters each.
- **Cause:** While 64 large sets of a flow waited, every set of several clusters counted as large, so that none was collected only to be refused.
- **Fix:** In that state a node adds up the clusters' rows, which stops after a page. A gateway asks its replicas, as for any new selection.
- **Cost:** Such a query looks up each cluster twice.
- **Test:** `TestOnlyLargeSetsAreRefusedBehindABacklog`
