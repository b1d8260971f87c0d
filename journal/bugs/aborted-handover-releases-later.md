# An aborted handover turned a later removal into a release

- **Found by** a model tester, on real processes. The release by a poll after a killed command had introduced it.
- **Symptom:** `dutyd handover --list-timeout` got Ctrl-C before the edit, and printed "nothing was moved". If the polled list lacked the validators within the next hour, no later poll added them again.
- **Cause:** The old node kept the request, as it does for a killed command.
- **Fix:** It forgets the request when it refuses the same ticket without a wait, which is what the command sends after a signal.
- **Cost:** An edit after that refusal is a plain removal, which a second run cannot complete.
- **Test:** `TestRemovalAfterAnAbortedCommandIsNoRelease` in `internal/handover`.
