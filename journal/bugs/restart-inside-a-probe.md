# An upstream that restarted inside a probe cost a lease of duties, or supplied its old head as a root

- **Found by** the plan `probe_straddles_a_restart`, when a change of the hedges moved its requests. A model then ran it with other seeds: 2 of 80 failed before that change too.
- **Symptom:** The only upstream had no stream, and restarted behind between a probe's header and its requests for the roots. Known duties were `unresolved` for one lease. In one seed, the old head's proposals fired.
- **Cause:** The roots were paired with the header from before the restart, and the probe repeated only their requests. An old head is recognized by being served for both boundaries, but only the last two responses were compared, and one of them came from an even older head.
- **Fix:** A rival that was served for both boundaries stays suspected. After one round of such responses, the header is read again.
- **Related:** In seed 9300057, such a probe ended [the suspension by a lasting rival](restart-behind-ends-a-suspension.md). The suspected head now inherits it. Withdrawing the root at once failed: the old head was then no rival, and became a provisional root (`restart_inside_a_probe_does_not_end_the_evidence_conflict_by_a_persistent_candidate_root`).
- **Cost:** One more header request. A real reorg that empties an epoch already needed a lease of responses.
- **Test:** `restart_inside_a_probe_is_shown_by_another_header`, `old_head_does_not_become_a_root_after_a_response_from_an_older_one`. Of 301 seeds of the plan, 10 failed before and none afterwards.
