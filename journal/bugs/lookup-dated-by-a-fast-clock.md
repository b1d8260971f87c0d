# A lookup on a fast clock expired without a refresh

- **Found by** seed 7300880.
- **Symptom:** Epochs after the clock's correction, the first block of an epoch made the queries `unresolved` for one request.
- **Cause:** The lookup had the fast clock's epoch, so no periodic refresh was due. The head then passed the state that it had read.
- **Fix:** Such a lookup is repeated as soon as the head is in a later epoch than that state.
- **Tried:** Capping the lookup's epoch at the machine's covers a rejected step, but not a reboot at which the fast clock was used.
- **Cost:** None.
- **Test:** `lookup_during_a_wrong_step_is_still_refreshed_ahead` in `internal/core/testdata/lookup.txt`.

The manual also listed `not_assigned` as a wrong answer when all upstreams are behind a validator's deposit. It is right: a validator that the state of epoch E lacks is active in E + 7 at the earliest, and an absence counts only until E + 4, whose queries reach E + 5. `absence_counts_only_for_four_epochs_after_the_head_of_all_upstreams` shows that bound.
