# An adopted directory's epoch lock caused no fence

- **Found by** the [restart model](open-fence-limits.md), which a model extended with two processes and directories that replace each other. It was not seen in a run.
- **Symptom:** The directory is replaced under a paused process. A second one locks the epoch there, and stops without a record. The first adopts the directory and attests in an earlier slot. A restored copy of the second's store then attests again, exempted by its lock.
- **Cause:** Only records and a held directory lock counted as signs of another process.
- **Fix:** So does an epoch lock in a newest log that this process does not know.
- **Cost:** That epoch's attestations, as for any other writer.
- **Test:** `TestEpochLockOfAnotherProcessCausesAFence` in `internal/store`.
