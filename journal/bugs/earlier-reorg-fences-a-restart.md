# A restart lost attestations because of a reorg that preceded it

- **Found by** a model tester, on the real programs.
- **Symptom:** In an epoch without a lock, a restart of 2 s lost 65 of 319 later attestations. The reorg had been processed 29 s before the stop.
- **Cause:** The fence of moved attestations used every replaced set that was still known, whenever it had been replaced.
- **Tried, and undone:** A set that was replaced before the epoch's first downtime counted only if a downtime contains the epoch's start, or an upstream serves a second root. A standby that takes over inside the epoch is fenced for it. The manifest's `of_downtime` now also marks an orphan that was replaced after a downtime, so a second restart decides alike.
- **What that cost:** A standby that has kept its own marker, and whose upstream is still on that orphan, is no longer covered inside an epoch. Nor is one that has run `init`: on real processes, 38 attestations repeat, and none with 0.4.0. It has the input of the plain restart. Unless the primary stopped before its first attestation, such a standby repeats the primary's in both releases.
- **Open:** A repeat is worse than one operator's lost attestations, and the primary has seen that branch. So the fence is that of 0.4.0.
- **Test:** `TestReorgBeforeADowntimeCostsNoLaterAttestation` in `internal/sim/deterministic` is expected to fail. `TestStandbyOnAnEarlierOrphanIsNotRepeated` in `internal/actor` shows the repeat: it fails if the fence skips an orphan from before the downtime.
