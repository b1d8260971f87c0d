# Payload attestations were `not_assigned` by an outdated spec

- **Found by** a model's review of the code, and confirmed by a script.
- **Symptom:** The upstream was upgraded during an outage or a downtime that spanned the fork. Until it answered, queries denied the payload attestations.
- **Cause:** A type without a fork has no set, and only a set's answer checked a lease.
- **Fix:** That answer needs a lease on the attestations' root, from an upstream whose spec has been read since its last outage or closed stream. The first version took any lease, and a model tester showed that it returned before the spec.
- **Cost:** Before Gloas, such queries are `unresolved` at a start, in an outage, and after it until a spec is read.
- **Test:** `duties_of_an_unscheduled_fork_are_unresolved_without_a_lease` in `internal/core/testdata/unseen_changes.txt`.
