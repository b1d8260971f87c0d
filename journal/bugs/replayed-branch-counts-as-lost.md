# Upstreams that replayed the branch in use could not confirm it

- **Found by** seed 50010231.
- **Symptom:** All upstreams restarted five slots behind, and imported one block per slot. Proposals were `unresolved` until they had passed their former head, three slots after they had the root again.
- **Cause:** Each lagged behind the others' former heads. Their old heads gave the root an evidence conflict, during which every lagging branch was recorded as one that had lost, including the root's own.
- **Fix:** The branch in use is recorded only while a view has left it for another branch.
- **Cost:** None measured. The plan failed with 10 of 10 seeds, and fails with none. Duties still wait while every head precedes the root, which a reorg to that head explains too.
- **Tests:** The plan `upstreams_that_restart_behind_return_to_their_root`.
