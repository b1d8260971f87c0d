# A gateway's validator list waited 30 s for a hung replica

- **Found by** a model tester, on real processes.
- **Symptom:** One replica had fenced a validator, and another hung just before the request. `/v1/validators` took 30 s, and 0.4.0 answered at once.
- **Cause:** [The third answer now decides a fence](gateway-omits-listed-validators.md), as it did a validator that only one replica lists. The request chose its replicas only at its start.
- **Fix:** A long request ends once every replica that it still awaits has become unreachable.
- **Cost:** It still waits up to 3 s for the failed status request.
- **Test:** `TestListDoesNotWaitForAReplicaThatBecomesUnreachable`.
