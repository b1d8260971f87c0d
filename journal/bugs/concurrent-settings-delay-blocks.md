# Concurrent settings were sent again, and delayed blocks

- **Found by** a model tester.
- **Symptom:** Without a fault, 100 concurrent fee recipients reached each beacon node 173 to 210 times, and the next block took 1.01 s in 3 of 3 runs. A replay of 5,000 subscriptions took 13.9 s of processor time. No release had this.
- **Cause:** A setting that an upstream took out of order counted as overriding all later ones of its route, whatever their validators. Each step of a replay also scanned the log, and allocated for each entry.
- **Fix:** A setting overrides only those with a common validator, or any if it cannot be parsed. Subscriptions and proposer preferences override nothing. The block now takes under 10 ms, and the replay 1.0 s.
- **Cost:** Fee recipients, registrations and builder preferences are parsed once more, and keep 8 bytes for each validator. Adding a setting still scans the log.
- **Test:** `TestSlowSettingRepeatsOnlyLaterSettingsOfItsValidators` in `internal/beaconapi`.
