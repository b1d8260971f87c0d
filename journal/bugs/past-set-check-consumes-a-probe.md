# The check of a downtime's sets consumed the vote's first probe

- **Found by** a model tester, in the code.
- **Symptom:** Before Fulu, after a reboot across an epoch's start, queries resolved after 151 to 183 ms instead of 41 ms.
- **Cause:** The first header starts both the check and the probe, so their needs had the same key. The probe was repeated after a backoff.
- **Fix:** The check takes no response before it has sent a request.
- **Cost:** None.
- **Test:** `TestCheckOfPastSetsLeavesTheFirstProbeAfterARebootToTheVote` in `scheduler`.
