# The checker took an upstream with a wrong spec to serve no root

- **Found by** long seed 9102716, traced by a model.
- **Symptom:** `stale_answer` for the canonical root, which probes had confirmed 1 s earlier.
- **Cause:** Such an upstream counted as serving its head only if its stream worked or it answered every request. In the seed, the stream was stalled and only the sync responses were invalid.
- **Fix:** It serves its head unless its stream is silent and a fault fails every request. That is the rule for an upstream with the right spec. dutyd is unchanged.
- **Cost:** None. A root that no upstream has served for a lease is still a violation.
- **Test:** The plan `wrong_spec_is_unread_beside_a_stalled_stream`.
