# The gate trusted its digests after a run that wrote none

- **Found by** a model tester.
- **Symptom:** After this release, 0.4.0 and this release again in one boot, the gate published a second attestation for a duty that 0.4.0 had published.
- **Cause:** The first process's [signature files](../gate-signatures.md) had a valid header, and so counted as complete. A run without the gate had the same effect.
- **Fix:** A process that keeps signatures writes the ID of each of its logs to the runtime directory, before the log's first frame. The files count only if the store's
  newest log has such an ID. A run that commits nothing is still not noticed.
- **Cost:** One unsynced write per log. A start after a restore, or after a process that was killed before it loaded the files, can refuse the earlier slots too.
- **Test:** `TestGateRefusesTheSlotsOfARunWithoutSignatures` in `internal/beaconapi`.
