# A slow standby repeated duties in empty slots

- **Found by** a model that reviewed handover plan 79000395.
- **Symptom:** The standby is 20 s slow at 6 s slots. All `Date` headers show that, no block arrives, and it fires the primary's slot again.
- **Cause:** Such headers postponed the fence by two slots plus 3 s, in which a block was expected to decide.
- **Fix:** Two slots after a start without a new block that is on time, the headers give their whole lead, if the head is at most 8 slots old on them. A greater lead fits a frozen upstream with a wrong clock better.
- **Cost:** A fence of up to 8 slots, if most upstreams' clocks are that fast and the two slots after a start are empty. Over 8 empty slots still repeat.
- **Test:** The plan `slow_standby_starts_in_empty_slots` in `internal/sim/deterministic`, and `TestDatesThatAreFarAheadGiveTheirOwnLeadOnlyWithoutANewBlock` in `internal/clock`.
