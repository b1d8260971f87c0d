# In front of replicas without `ETag`, concurrent queries for whole slots were all `unresolved`

- **Found by** the benchmark, with replicas of 0.4.0. A proxy that removes the tags has the same effect.
- **Symptom:** See the table, of `bench -cases '^gateway-queries-120k$' -phases ^slot-64` in three alternating runs on a busy host.
- **Cause:** Each replica's two permits for transfers went to different queries, so few got two answers. The three bodies were also decoded in turn.
- **Fix:** While fewer than two voters send tags, only two queries are admitted. A large body without a tag is stored under its own hash.
  Each query still receives the whole body from each replica, so nothing has to invalidate that copy.
- **Cost:** One SHA-256 of each such body. Beside replicas with tags, a set can have two copies.
- **Tests:** `TestLoopOfQueriesWithoutTagsKeepsResolving` and `TestEqualSetsWithoutTagsAreDecodedOnce` in `gateway`.

| Gateway | Resolved a second |
|-|-|
| 0.4.0 | 47, 107, 127 |
| Before the fix | 0, 16, 1 |
| Two queries admitted | 22, 82, 63 |
| And equal bodies decoded once | Not run, 287, 396 |
