# The misses of a disk fault were stored as `downtime` (partly open)

- **Found by** a model tester.
- **Symptom:** The disk failed for six slots, and the node was restarted. The stream had said `store_error`, and the records said that the node was not running.
- **Cause:** The downtime's report starts at the last commit, and had one reason for all of its slots.
- **Fix:** The marker also holds the time from which no commit has succeeded. A slot whose deadline lies between that and the marker's refresh gets `store_error`.
- **Rejected:** The refresh time alone. A process that has no clock or chain commits nothing either, and its disk works.
- **Open:** A reboot loses the marker. If `runtime-dir` is full too, as under the injected `disk_full`, nothing can be noted, and the stop looks like a kill at the fault's start: both leave the same bytes in both directories.
- **Cost:** 12 bytes in the marker, which earlier releases ignore.
- **Test:** `TestDiskFaultBeforeAStopIsNotRecordedAsDowntime` and the expected failure `TestDiskFaultThatAlsoBlocksTheMarkerIsNotRecordedAsDowntime` in `internal/actor`.
