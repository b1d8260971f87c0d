# The misses of a disk fault were stored as `downtime`

- **Found by** a model tester.
- **Symptom:** The disk failed for six slots, and the node was restarted. The stream had said `store_error`, and the records said that the node was not running.
- **Cause:** The downtime's report starts at the last commit, and had one reason for all of its slots.
- **Fix:** The marker also holds the time from which no commit has succeeded. A slot whose deadline lies between that and the marker's refresh gets `store_error`.
- **Rejected:** The refresh time alone. A process that has no clock or chain commits nothing either, and its disk works.
- **Second fix:** A full copy-on-write file system, like the injected `disk_full`, also refuses the marker's overwrite. The process then notes its uptime as the length of a sparse file beside the marker, which needs no data block. No fence reads it. A modification time was rejected, because it is on the wall clock.
- **Open:** A reboot loses both files. If `runtime-dir` accepts no file either, the stop leaves the same bytes as a kill at the fault's start. A process that starts during the fault, after a downtime of 1 s, may not refresh the marker, so its misses count as downtime too: the marker has one interval of a fault, and a later time in it would hide that downtime from the next start's fence.
- **Cost:** 12 bytes in the marker, which earlier releases ignore.
- **Test:** `TestDiskFaultBeforeAStopIsNotRecordedAsDowntime`, `TestFullDiskThatAlsoHoldsTheMarkerIsNotRecordedAsDowntime` and the expected failure `TestDiskFaultThatAlsoBlocksTheMarkerIsNotRecordedAsDowntime` in `internal/actor`.
- **Closed by** [derived misses](../derived-misses.md), which replaced the mechanism above.
