# Another beacon node's answer cancelled a publication

- **Found by** a model tester.
- **Symptom:** A forked second's 400 cancelled a block at the healthy first. Behind a proxy that drops cancelled requests, 8 of 8 payloads were lost. After two blocks of one slot, the first one's envelope went to the wrong builder.
- **Cause:** Signed messages used the race of reads, in which 400 is final and the losers are cancelled. One variable held the last builder.
- **Fix:** Their attempts are detached from the client and from each other. A refusal waits for upstreams of the same or a better standing. Builders are kept by slot, and all of a slot's builders get its block and envelope.
- **Cost:** A message that the first upstream refuses is also sent to its equals, so a refusal can take 3 s longer.
- **Test:** `TestNothingCancelsAPublication`, `TestRefusalCountsOnlyWithoutAnEqualOrBetterUpstream` and `TestEnvelopeReachesEachBuilderOfItsSlot` in `internal/beaconapi`.
