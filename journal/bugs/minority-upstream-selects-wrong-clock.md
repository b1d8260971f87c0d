# One upstream of three selected a wrong clock

- **Found by** a model tester.
- **Symptom:** A local beacon node that shared the host's error answered first. Up to 1,800 slot events preceded their slot, and nothing fired after the correction.
- **Cause:** Majorities counted only the answers so far, and the newest head of any one upstream decided.
- **Fix:** Upstreams are counted. One that has not answered is pending for 3 s, and no clock is chosen while the pending ones could reject it. A tie selects no wall clock that is far ahead.
- **Cost:** A hung upstream can delay the selection after a large step by 3 s. After a reboot whose last commit is over two slots plus 3 s old, it can delay the first firing by 3 s instead of 1 s; waiting that long after every reboot lost required firings in 1 of 1,000 seeds.
- **Test:** `TestMinorityThatSharesAStepDoesNotSelectTheWallClock`, `TestMinorityThatSharesTheErrorOfARebootDoesNotPermitTheClock`.
