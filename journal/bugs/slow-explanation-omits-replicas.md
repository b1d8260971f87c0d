# An explanation without its replicas looked complete

- **Found by** a model tester, at a saturated gateway.
- **Symptom:** After 25 s the gateway answered 200 with no duty.
- **Cause:** A timeout was treated as a replica that is down, and nothing named those.
- **Fix:** The explanation has `omitted_replica_count`, and `incomplete: no_quorum` with fewer than two answers. It fails with 503 if all
  three time out.
- **Cost:** A new member, and a new value of `incomplete`.
- **Test:** `TestSlowExplanationIsCompleteOrFails`, `TestExplanationCountsTheReplicasThatItOmits`.
