# A directory that another process had used could still allow a second attestation

- **Found by** the [restart model](open-fence-limits.md), which a model extended with two processes and directories that replace each other. Neither trace was seen in a run. Both replace the directory under a paused process, start a second one there, and later restore a directory.

| Trace | Cause | Fix |
|-|-|-|
| The second locks the epoch, and stops without a record. The first adopts the directory and attests in an earlier slot. A copy of the second's store then attests again, exempted by its lock. | Only records and a held directory lock counted as signs of another process | So does an epoch lock in a newest log that this process does not know |
| The second attests. The first resumes, finds the directory locked, and is killed. A start on its former directory attests again. | Before it noticed the change, the first had overwritten the marker with its own position | A process that finds another writer deletes the marker. A running one restores its own within 250 ms. |

- **Limit:** A kill between that overwrite and the first attempt at the lock. A check before each write of the marker cannot be atomic with it.
- **Cost:** That epoch's attestations, as for any other writer.
- **Test:** `TestEpochLockOfAnotherProcessCausesAFence` and `TestFormerDirectoryDoesNotReachTheMarkerAfterAnotherProcessHasFired` in `internal/store`.
