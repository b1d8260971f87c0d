# A validator that was added just before a deadline had no miss

- **Found by** model testers and the seeds.
- **Symptom:** Its fenced duties of that slot had no event, and a lost proposal raised no alert.
- **Cause:** At the deadline the node does not know whether the validator has a duty, and a slot's events end there. An event without validators had raised [a false alert](../reliable-ci.md#the-false-alarm) in one reload of eight, and was removed.
- **Fix:** Each incomplete type has a `history_unknown` event without validators again, but the metrics and `dutyd quorum` do not count it. Once the duties resolve, a real proposal is logged and counted as lost, like that of an `unresolved` slot.
- **Cost:** Every cluster's subscriber receives those events, and they do not name the validator.
- **Test:** `TestValidatorThatIsAddedJustBeforeTheDeadlineHasAMiss` in `internal/core`; `TestAdditionJustBeforeADeadlineCountsOnlyARealProposal` in `scheduler`.
