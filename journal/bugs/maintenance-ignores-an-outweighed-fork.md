# `maintenance` allowed a restart that then followed a fork

- **Found by** a model tester, with seed 145000018 of `test/tools`.
- **Symptom:** The first of two beacon nodes was on a fork that the sync aggregates had outweighed. After the stop, the node followed it for some slots, and lost more than the printed cost.
- **Cause:** The comparison of the branches is not stored, and the command did not know that the vote alone elects the other one.
- **Fix:** That is an obstacle, and so is a tie while the first beacon node has no vote: a first version allowed that, and 7 of 10 stops exceeded their cost. The test's allowance for this case is removed.
- **Cost:** No safe time until the forked beacon nodes are removed or return. A restart without the command still follows the fork.
- **Test:** `TestBranchThatARestartWouldElectIsAnObstacle` in `internal/maintenance`.
