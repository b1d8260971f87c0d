# Packet loss silently ended a stream

- **Found by** a model tester.
- **Symptom:** A subscriber was removed after 16 s of loss, and a stalled one after 2 s, without EOF or a reset.
- **Cause:** Every stream had `TCP_RTO_MAX_MS` at 1 s ([why](../stalled-streams.md)), and Linux derives its abort timeouts from it.
- **Fix:** A sweep reads `TCP_INFO` every 500 ms, and sets the limit only while the peer answers retransmissions. It lifts the limit after 1.25 s of silence, before the kernel's 2 s.
- **Rejected:** `TCP_USER_TIMEOUT` also evicts a subscriber that does not read. Removing the limit brings back stalls of 11 s.
- **Cost:** One system call per stream and sweep, at a low priority. After a partition, a stream can be silent for as long again.
- **Test:** `TestBackoffIsLimitedOnlyWhileThePeerAnswersRetransmissions` in `internal/httpapi`.
