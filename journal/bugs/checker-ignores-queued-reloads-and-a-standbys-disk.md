# The checker ignored the queue of reloads, and took a standby's disk for the primary's

- **Found by** long seeds 9101386, 9107278 and 9104865, traced by a model.
- **Symptom:** `unlisted_validator` 143 ms after a removal, `wrong_answer` 120 ms after an addition, and an exit at every start.
- **Cause:** Reloads are applied in order, and a removal waits up to 1 s for a disk that does not sync. The second reload had not returned, but the checker took it for applied. In the third seed the primary starts for the first time after a standby, with `--network` and only upstreams of another chain. That start is refused by design. The checker counted the spec that the standby had stored.
- **Fix:** A reload begins after that wait, only while the disk has such a fault. An ended standby stores nothing for the primary. dutyd is unchanged.
- **Cost:** None for dutyd. The checker allows such a reload 1.1 s more.
- **Test:** The plans `removal_is_queued_behind_a_failing_sync`, `addition_is_queued_behind_a_stalled_disk` and `first_start_follows_a_standby_on_another_chain`.
