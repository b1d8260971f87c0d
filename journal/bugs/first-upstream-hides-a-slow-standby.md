# A slow standby repeated duties beside a first upstream on its own clock

- **Found by** handover plan 140000151.
- **Symptom:** The standby and its first upstream are 2.7 s slow. The second upstream's `Date` is right, and a proposal repeats.
- **Cause:** The first upstream broke the tie on the lead, although it often runs on the same host.
- **Fix:** Without an accepted clock or a commit in the last two slots plus 3 s, the lead wins a tie.
- **Cost:** Such a start's fence is longer by the error of a fast second upstream, up to two slots plus 3 s. On real processes, one that is 20 s fast costs two more slots at a reboot of 36 s, and the next epoch's attestations when they reach it (test `fast-second-upstream-at-a-reboot`). A plain restart loses nothing.
- **Test:** The plan `slow_standby_shares_the_clock_of_its_first_upstream` in `internal/sim/deterministic`, and `TestLeadWinsATieWithoutARecentCommit` in `internal/clock`.
