# A returning upstream left a root unverified between two responses

- **Found by** `TestNodeConvergesAfterServerBehaviors/fork_becomes_known_inside_its_epoch`, in 33 of 100 timings, traced by a model.
- **Symptom:** Queries were `unresolved` for up to one probe.
- **Cause:** The first upstream regained its vote on the forks with one boundary's root. That excluded the second, which had confirmed the other.
- **Fix:** After an absence, that vote returns only with a lease on both boundaries.
- **Failed attempt:** Requiring only a vote on both changed nothing, because the second root ends the first one's lease.
- **Cost:** The fork is adopted up to one probe later.
- **Test:** The same.
