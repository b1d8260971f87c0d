# Another branch's proposers were keyed while every lease was pending

- **Found by** long seed 9300351, traced by a model.
- **Symptom:** Four balancers each had a backend on a second branch. That branch's proposals fired under the root in use.
- **Cause:** A v1 response passed its branch check by chance. The other upstreams' heads then vote on the block that it names, but only supporters counted. A rival had just ended every lease, so the response won with its own vote.
- **Fix:** Each voter that holds the root counts, also while it is pending.
- **Cost:** The old head of an upstream that has just hung can delay the next epoch's v1 proposers until it loses its vote.
- **Test:** `v1_proposers_of_the_next_epoch_are_not_keyed_against_pending_heads`.
