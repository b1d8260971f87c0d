# A cancelled `Run` left the store locked, and could empty the marker

- **Found by** model testers.
- **Symptom:** The next `Run` failed with `ErrStoreLocked`, or lost the attestations of the epoch.
- **Cause:** `Run` abandons a slow `LoadValidators` after 70 ms. Its goroutine held the lock, and went on to record the removals of a list that was never in use.
- **Fix:** Cancellation closes the store at once, a stop does not wait for a list that is being built, and a cancelled actor empties no marker.
- **Cost:** The goroutine of the loader still outlives `Run`, because the hook has no context.
- **Test:** `TestCancelledLoaderLeavesTheStoreUnlockedAndUnfenced` in `scheduler`.
