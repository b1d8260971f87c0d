# Open: proposers that a slow upstream predicts are taken under the root of an empty epoch

- **Found by** long seed 9002740, traced by a model.
- **Symptom:** Before Fulu, a proposal fired under a root whose set does not have it. Its upstream's clock was 60 s slow, and it had imported the previous epoch's only block 15 ms earlier.
- **Cause:** Until its clock reaches the epoch, an upstream names the previous boundary's root for the proposers of its present head. After an epoch without a known block, that is the expected root too. [The repetition](late-block-ends-an-empty-epoch.md) covers only clocks within `max-drift`.
- **Failed attempt:** A branch check of each such response, which a slow clock refuses. It passed this bug's script, but delays the first proposal after every empty epoch by the slowest of eight requests. `prediction_in_flight_is_not_installed_after_a_reorg_empties_the_previous_epoch` excludes that, so it was undone. The rows are those of the upstream's real head, so only the root is wrong.
- **Cost:** None; nothing has changed.
- **Test:** `TestKnownBugsOfTheVote/slow-clock-predicts-after-an-empty-epoch` is expected to fail.

Release 0.4.0 addresses the open part: see [the block tree](../block-tree.md).
