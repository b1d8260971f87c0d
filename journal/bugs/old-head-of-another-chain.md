# Another chain's old head became the root after a brief switch

- **Found by** long seed 9001536, traced by a model. The seed had come to pass by timing; a script showed the bug again.
- **Symptom:** The address of a frozen upstream led to another chain for 1.7 s, and that chain's proposal fired.
- **Cause:** The probe's unknown root waited for a genesis, which the returned node gave. [A closed stream](brief-switch-to-another-chain.md) voided only events, lookups and sync committees. A final root needs five responses, but from a head before both boundaries one suffices.
- **Fix:** A closed stream also voids an unknown root from such a head, if it was requested before that close or the next proof.
- **Rejected:** Voiding every unknown root. A slow upstream that restarts during a reorg would lose its vote while it repeats the probe and the proof.
- **Cost:** One more probe of an upstream that is over an epoch behind. Its new root waits until the stream stays open for a probe and a proof.
- **Failed attempt:** The rule for lookups alone, which ignores a close within a minute of another. The seed has such an earlier close.
- **Test:** `old_head_of_a_brief_switch_to_another_chain_does_not_become_a_root` in `internal/core/testdata/identity.txt`.
