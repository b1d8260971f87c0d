# Blocks paid the zero address

- **Found by** a model tester.
- **Symptom:** After the first beacon node had restarted, or had failed one `prepare_beacon_proposer`, 4 of 4 blocks paid the zero address. The client had status 200 and an open stream, so it had no reason to repeat its request.
- **Cause:** Settings were sent once, and the first success hid every failure.
- **Fix:** Settings stay in a log for three epochs, with the disconnect count under which each upstream took them. An upstream that lacks one gets it again, and is asked for a block after its equals.
- **Cost:** Up to 256 MiB, and a repetition after each broken event stream. A restart is unnoticed only if no stream ends and no request fails.
- **Test:** `TestRestartedUpstreamGetsTheSettingsAgainInOrder`, `TestUpstreamWithoutTheFeeRecipientBuildsNoBlock` and `TestSlowSettingDoesNotOverrideItsCorrection` in `internal/beaconapi`.
