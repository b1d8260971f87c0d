# A `Date` that arrived while the clock was unconfirmed moved no fence

- **Found by** a model, in the restart model.
- **Symptom:** A restored node with a slow clock attested twice.
- **Cause:** An early head suspends the clock, and only a confirmed reading dates a fence. The fence's period for `Date` headers ended meanwhile.
- **Fix:** A lead that arrives in that period is applied at the next confirmed reading.
- **Cost:** None beyond that of [the lead](slow-standby-ignores-date-headers.md).
- **Test:** `TestDateLeadOfAnUnconfirmedClockMovesTheFenceAtItsNextUse`.
