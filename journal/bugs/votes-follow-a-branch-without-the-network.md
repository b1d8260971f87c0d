# The votes kept a branch that the network had left

- **Found by** a tester's script with a frozen first upstream, and by the plans of the known issues on wrong branches.
- **Symptom:** After a reorg beside a frozen first upstream, nothing fired for 8 slots (46 duties of the script). A forked first upstream or majority, and a frozen majority's orphan, were followed for as long as the fault lasted.
- **Cause:** Headers, events and duties do not show which branch the network follows.
- **Fix:** In a split, the heads' [sync aggregates](../sync-aggregates.md) take the vote from the other branch.
- **Cost:** One full block per branch and slot during a split, and one in four slots once it is decided. A node without a split makes no request.
- **Tests:** `internal/core/testdata/participation.txt`. The script loses no duty once its beacon node serves blocks, and still loses 46 without them.
