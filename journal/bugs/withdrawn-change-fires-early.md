# Duties fired early after most upstreams had withdrawn a change to shorter slots

- **Found by** a model tester, by reading.
- **Symptom:** The upstreams are corrected after the change has begun, in empty slots. The node keeps the shorter slots until the next block.
- **Cause:** Longer slots need a new block as proof, and only a head could raise a conflict.
- **Fix:** Most upstreams without a change that no head has proven are a conflict too, so slots and duties wait for that block.
- **Cost:** None while the upstreams agree with the spec in use.
- **Test:** The script `majority_that_withdraws_a_change_in_empty_slots_stops_the_slots` in `internal/core`.
