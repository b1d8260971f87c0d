# A power loss left a file of assignments damaged for good

- **Found by** a model, in plan 80000030 of `experiments/restartplans`. That plan was in a range for measurement, and was traced after it.
- **Symptom:** A host lost power during the sync of an assignment. From then on, listing the records failed with "corrupt or missing data", although nothing was lost.
- **Cause:** Only an entry that the end of the file cuts off counted as torn. A power loss can also keep the new length and not the sectors. The next entry was appended after those zeros.
- **Fix:** An invalid last entry beyond the committed length is torn, and the next entry replaces it. If no commit states a length, as in a store of 0.4.0, it must have an unwritten sector.
- **Wrong guesses:** That a tear always leaves a whole sector unwritten; the simulated disk tears at any byte. And that the start after a torn log had truncated the file below its committed length. Preventing that changed nothing.
- **Cost:** Damage to the last entry is not reported until a commit has stated the new length. The gap's duties then read as unknown.
- **Test:** `TestPowerLossInTheWriteOfAnAssignmentIsNoDamage` in `internal/store`, and the plan `power_loss_tears_an_assignment`.
