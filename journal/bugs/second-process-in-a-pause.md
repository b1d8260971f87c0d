# A paused process repeated the duties of a second one on its path

- **Found by** the model that fixed [the regained directory](regained-directory-repeats-duties.md), as a limit. It was then reproduced on the real programs.
- **Symptom:** A process is paused, and its directory is renamed. A second process starts on the path and proposes. It stops, the directory is renamed back, and the first proposes again in that slot.
- **Cause:** Only the data directory counted as evidence of another process, and the first overwrote the second's marker without reading it.
- **Fix:** After 1 s without a write, a process reads its marker before it writes it. Another position of this boot there counts as another writer, so the commit fails and a fence follows. With the fix, the same run reports that proposal as missed, and fires the next.
- **Rejected:** A read before every write would add four system calls to each firing. A lock in `runtime-dir` would refuse a start beside a process that hangs on a dead disk.
- **Limit:** The two processes must share `runtime-dir`. [A deleted marker](deleted-marker-hides-a-process.md) was fixed later. A pause between the request of a write and the write itself still overwrites the evidence.
- **Cost:** One read of the marker for each maintenance, and one after each pause.
- **Test:** `TestProcessThatHasUsedThePathDuringAPauseCausesAFence` in `internal/store`.
