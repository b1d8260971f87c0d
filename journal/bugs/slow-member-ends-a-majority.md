# A fork won in empty slots while one of the majority was slow

- **Found by** long seed 9700095, traced by a model.
- **Symptom:** After 8 empty slots, a forked upstream's proposal fired although most upstreams were healthy.
- **Cause:** A majority keeps its votes despite old heads, but only leased and awaited views counted towards it. A probe that took 3 s let one lease lapse for 140 ms, and the others then counted as lagging.
- **Fix:** A lapsed view counts too, unless its last probe has failed. It becomes absent 3 s after another upstream's next answer, as before.
- **Cost:** A frozen majority with a hung member keeps its votes until then.
- **Test:** `majority_in_empty_slots_survives_the_expiry_of_a_slow_member` in `internal/core/testdata/vote.txt`.
