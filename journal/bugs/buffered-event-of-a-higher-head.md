# A buffered event verified an orphan after a reorg to a lower head

- **Found by** long seed 2000160, traced by a model.
- **Symptom:** Probes had followed a reorg to a lower head. A proxy then released the old branch's events, and its attestations fired as verified.
- **Cause:** An event that a probe has overtaken counted as old only if its slot was not above that probe's head.
- **Fix:** It is also old if it names another final root. It ends the leases, also those of the other upstreams on that root (seed 7300396), and a probe decides.
- **Cost:** A lagging upstream's reorg can need one probe more.
- **Test:** `buffered_event_of_a_higher_head_does_not_replace_the_root_of_a_later_probe`, `late_event_with_another_final_root_ends_the_other_leases` in `internal/core/testdata/contradictions.txt`.
