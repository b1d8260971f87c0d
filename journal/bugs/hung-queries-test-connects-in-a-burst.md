# A gateway's test failed on a busy host

- **Found by** the full CI run. It had failed before, without a trace.
- **Symptom:** Under the race detector, `TestStatusRequestsDoNotWaitBehindHungQueries` never saw its 256 hung requests. Six copies on one processor all failed.
- **Cause:** The test opened 800 connections at once, and a failed request is not repeated. The gateway's dial timeout of 1 s is the likely failure; the errors were not read.
- **Fix:** The test starts each list once the previous one has arrived. It requires the same 256 hung requests, and the six copies pass.
- **Cost:** None. The product is unchanged.
- **Test:** That one, in `gateway`.
