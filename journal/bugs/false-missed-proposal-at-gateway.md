# A gateway without a quorum counted each slot as a missed proposal

- **Found by** a model tester, with two replicas down.
- **Symptom:** Three slots of other stakers counted as three missed proposals, which raises the critical `DutydMissedProposal`.
- **Cause:** An event without validators counts as one duty. The rule excludes a node's reason for it, `unresolved`, but cannot exclude
  `no_quorum`, which a known proposer has too.
- **Fix:** Such an event counts only as a slot with an unknown proposer.
- **Cost:** A proposal that no replica has named raises the warning `DutydUnknownProposer` instead.
- **Test:** `TestUnknownProposerWithoutAQuorumIsNoMissedProposal`.
