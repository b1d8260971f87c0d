# The gate published a second signature after a restart

- **Found by** a model tester.
- **Symptom:** A client published a block or an attestation, dutyd restarted, and a different one for the same duty was published too.
- **Cause:** The table of signatures was in the memory of one handler. So two gated handlers of one scheduler had the same fault without a restart.
- **Fix:** The store keeps the digests in the runtime directory, and writes them before the publication. If they are lost, the gate refuses the slots of the
  earlier processes' records. [The decision](../gate-signatures.md) has the options.
- **Cost:** One unsynced write for up to 256 messages. A block or attestation that was signed before a reboot, or before the upgrade from 0.4.0, and is submitted after
  it, is refused.
- **Test:** `signatures_test.go` in `internal/beaconapi`, and `TestNoDutyGetsTwoSignatures` in `internal/store`, which adds kills, failed writes and power losses.
