# An old head won a tie if no import had shown its stall

- **Found by** two model testers.
- **Symptom:** Before Fulu, the first upstream froze two blocks before an epoch. After a restart, a reload or a gap in the second's events, 5 to 7 wrong proposals fired.
- **Cause:** Only a move from that very head to its child showed a stall.
- **Fix:** A move over unseen blocks is a *gap*. A view whose head lies inside it and has the same root is stalled, unless the new head's parent rules that out. A gap counts only if its upstream has served no other root, and never against a majority (seeds 7300283, 7400527).
- **Regression:** At first such a stall decided the tie for a provisional root. A fork that begins inside the gap, beside empty slots, gives the same input, and its proposals fired (seeds 7300283, 7500083). Both roots are suspended now, unless the parent shows the stall.
- **Cost:** Those proposals are still lost, until the first upstream moves or is 8 slots behind (`stall-inside-a-gap`). The testers' scripts require them, which takes requests for the blocks' ancestors; dutyd sends none. They show no wrong firing.
- **Test:** `stall_inside_a_gap_*` and `stall_that_precedes_a_restart_or_reload_loses_a_later_tie` in `internal/core/testdata/lag.txt`.
