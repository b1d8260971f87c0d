# A fork won while the other upstreams were impaired (partly open)

- **Found by** seeds 9106509, 9107638 and 9106787, traced by a model.
- **Symptom:** The fork's duties fired and were answered as verified. With three upstreams, one on a fork, an outage of the other two for one lease sufficed.
- **Causes:** A view lost its vote with its lease, although no evidence for the fork had arrived. A head that seemed early counted as a failure. And a header that lagged behind a shallow reorg confirmed no root, not even one that both branches have.
- **Fix:** Views that have had a block since the fork left keep their votes for 8 slots, if they are most of the upstreams or still announce the root. The lagging header confirms the shared root. Of 60 seeds of the three shrunk plans, 55, 1 and 40 were wrong; none fails now.
- **Wrong guess:** This was first given up as having the input of a reorg that only one upstream shows. It has not: that reorg is newer than the last block of the others.
- **Failed attempt:** At first a majority that had itself just moved to a fork kept its votes too (seed 7300221). A view that came from another final root is now excluded.
- **Regression:** A model tester stopped a forked first upstream after one early head, and its fork kept firing. An early head now counts only until the next slot's end, and on an open stream.
- **Cost:** A majority on a fork that then failed [kept that fork firing](stopped-majority-keeps-its-fork.md). If it hangs or its streams close, its votes now only suspend the root, and the duties of the outage are lost.
- **Open:** The first of two upstreams fails beside a forked second. That is the input of a forked first that is stopped for repair, and neither has a majority. After 8 slots, a reload or a restart, the same holds for a majority: the remaining upstream is the only one, and is believed.
- **Test:** `outvoted_fork_does_not_win_a_short_outage_of_the_majority` and `lagging_header_confirms_the_root_that_a_reorg_has_kept` in `internal/core/testdata/degraded_voters.txt`. `TestPlans/slow_clock_rejects_all_heads_but_those_of_a_fork`. `TestKnownBugsOfTheVote` has the open part.
