# `dutyd quorum` misread the absence of records

- **Found by** a model tester.
- **Symptom:** After a move it listed 59 fired duties as certainly lost. After an outage of all operators it omitted 29 of 32 lost slots.
- **Cause:** Any record of a slot counted as the whole history of each validator, and only duty events produced rows.
- **Fix:** An operator has certainly not fired only if it reports the duty or its batch as missed. A slot of which no operator has records gets a row without validators.
- **Cost:** A proposal that an operator on a fork never had is `unknown` instead of lost. So was [a slot without duties](empty-slots-read-as-unknown.md) from before the start of all operators. `TestSlotWithoutRecordsMakesALossUncertain` now gives its two other operators a missed event.
- **Test:** `TestDutiesWithoutQuorum` and `TestSlotOfWhichNoOperatorHasRecordsIsListed` in `internal/inspect`.
