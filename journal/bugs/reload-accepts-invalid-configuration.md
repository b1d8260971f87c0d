# A reload accepted a configuration file that the next start refused

- **Found by** a model tester.
- **Symptom:** `retention: 7d` passed a reload, so no alert preceded the failed restart.
- **Cause:** A reload parsed only the value of `beacon-nodes`.
- **Fix:** It parses all settings into a copy of the options, with the same precedence, and validates them as `scheduler.New` does. The listen address and the token file are still checked only at a start.
- **Cost:** Such a file now also holds back a change of the validators.
- **Test:** `TestReloadRefusesWhatAStartWouldRefuse` in `cmd/dutyd`.
- **Later:** A model tester found ten more invalid files that passed. A reload now also checks the address, the named files, the directories, the network and the windows under the chain in use.
- **Later still:** A third model tester found three more. A reload now reads the token under an unchanged path too, and ignores only its I/O errors. It checks the windows for a new data directory, unless the network or the upstreams change with it. The tests are in `internal/daemon/validation_test.go`.
- **Last:** A removed offset passed, because the scheduler exposed its chain only with the overrides applied. `GetReportedChainSpec` now exposes the chain's own, and the start and the reload both call `dutytable.ApplyOffsets`.
