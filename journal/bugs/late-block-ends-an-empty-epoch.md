# After an epoch that seemed empty, predicted proposers fired under the old root

- **Found by** seed 7600961, traced by a model.
- **Symptom:** Before Fulu, a sole upstream without a stream imported an epoch's only block in its last second. All four operators fired a wrong proposal.
- **Cause:** Until its own clock reaches the epoch, an upstream names the previous boundary's root for the proposers of its present head. Such a response was recognized by not having the expected root. After an epoch without a known block, both boundaries have the same one.
- **Fix:** Unless the stream has been open for a lease, such a response is requested again until the upstream's clock must have reached the epoch.
- **Failed attempt:** Doing so beside an open stream too delayed the proposers after a reorg that empties the epoch, which two scripts exclude. An event names the block there.
- **Cost:** Before Fulu and without a stream, the first proposal after an empty epoch fires up to `max-drift` and a round trip later.
- **Test:** `predicted_proposers_are_not_used_after_an_epoch_that_seems_empty` in `internal/core/testdata/unseen_changes.txt`, and `TestPlans/late_block_ends_an_empty_epoch`.
