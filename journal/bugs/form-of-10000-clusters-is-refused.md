# A form with 10,000 clusters and a name was refused

- **Found by** a model tester, on real processes.
- **Symptom:** Status 400.
- **Cause:** `url.ParseQuery` permits 10,000 parameters in all.
- **Fix:** Each parameter is parsed separately, and the clusters have their own limit.
- **Cost:** None.
- **Test:** `TestOtherParametersDoNotCountAsClusters`.
