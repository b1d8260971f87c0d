# A gateway reported removed validators' duties as missed

- **Found by** a model tester, on real processes.
- **Symptom:** A reload early in a slot gave `missed` with `no_quorum`, which no replica and no replay had.
- **Cause:** The slot's `upcoming` notices stayed as evidence, and no notice replaces one whose slot has begun.
- **Fix:** A repeated or `fetching` epoch notice marks the replica's `upcoming` notices as outdated. They name no miss then.
- **Cost:** If two replicas also fail in that slot, its lost duties are reported without validators.
- **Test:** `TestRemovedValidatorIsNotMissed`.
