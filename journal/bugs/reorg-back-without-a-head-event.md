# A reorg back to a branch that was just left lost duties without its head event (partly open)

- **Found by** two model testers. All four operators lost a slot's 56 duties beside three healthy upstreams.
- **Symptom:** Nothing fired until the next head event, or until one lease after the first reorg.
- **Cause:** A `chain_reorg` names no roots, and for one lease no response restored a root that the stream had left.
- **Fix:** Once a header has shown the second reorg's head, a known parent restores it. Otherwise five agreeing responses do, or 20 if the upstream has contradicted itself. The first attempt had only the responses, and failed the tester's script: with a known parent, none is requested.
- **Cost:** If the second reorg leads to a third branch, and the duty routes lag behind the header by both reorgs, the first branch is believed up to a lease earlier than before.
- **Open:** The sync status names no block. Without the header route, a node whose routes all lag behind both reorgs gives the same input, so the loss stays.
- **Test:** `reorg_without_a_head_event_returns_to_a_withdrawn_root` and the next in `internal/core/testdata/impaired_voters.txt`. A `chain_reorg` whose depth only overstates its reach was suspected too, and loses no duty. `TestKnownBugsOfTheVote` has the open part.
