# Another chain's root was proven by the node that had replaced it

- **Found by** short seed 7300484, traced by a model.
- **Symptom:** All upstreams served another chain for 1.4 s, during a reorg. That chain's duties were then answered as verified.
- **Cause:** Its root waited for a genesis, which the returned node supplied. A closed stream [voided other held inputs](brief-switch-to-another-chain.md), but no root. While no root in use is final, or after a `chain_reorg`, one response replaces a view's root.
- **Fix:** A closed stream voids the unknown roots that were requested before it and would replace a final one, once per minute.
- **Not built:** Voiding first roots too. Beside a stream that keeps closing, a slow first upstream would lose the vote of a start.
- **Cost:** One more request and proof, if a stream closes during the probe of a reorg.
- **Test:** `root_that_was_requested_before_the_stream_closed_replaces_no_final_one` in `internal/core/testdata/brief_switches.txt`.
