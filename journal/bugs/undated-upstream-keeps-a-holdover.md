# A correction after a reboot stayed `spanning` beside an upstream without `Date` headers

- **Found by** seed 140000168 with wrong clocks.
- **Symptom:** The clock is 5 s fast at a reboot and right 1 s later. Slots stop for 44 s, until the next block.
- **Cause:** A step of a provisional clock counts as a reboot if no upstream contradicts it. An upstream with an old head and no `Date` counted as a contradiction, although it shows no more than one that is down.
- **Fix:** It counts like one that is down, unless its heads were early.
- **Cost:** A wrong step of a provisional clock is used there, within the bounds of a reboot.
- **Test:** The plan `correction_at_a_reboot_beside_an_upstream_without_dates` in `internal/sim/deterministic`.
