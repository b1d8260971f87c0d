# Slot events stopped beside an upstream whose clock is a slot slow

- **Found by** seed 140000032, and earlier triages.
- **Symptom:** With 2 s slots and a sole upstream that is 1.2 s slow, a new store delivers no slot.
- **Cause:** An interval of a slot's width made the reading unconfirmed, which stops the cursor as well as the duties.
- **Fix:** Outside a holdover that lasts only two slots plus 3 s, in which a time daemon can still correct a fast clock for free. Slots then open by the `Date`, their duties are reported missed, and the node is not ready. The clock does not count as used, because nothing can fire on it. A first version counted it, and seed 140000245 then lost a proposal to the fence of that former clock.
- **Cost:** The cursor and the fence start on a clock that can be two slots plus 3 s fast. A greater error still stops the slots. On real processes, a clock that boots 24 s fast and is corrected after 30 s loses one more slot, and an epoch's attestations if the fence on that clock reaches it.
- **Test:** The plan `sole_upstream_is_slow_by_most_of_a_slot` in `internal/sim/deterministic`.
