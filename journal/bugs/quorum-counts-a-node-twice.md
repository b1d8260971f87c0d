# `dutyd quorum` counted one node twice

- **Found by** a model tester.
- **Symptom:** With one node listed as `localhost` and as `127.0.0.1`, the margin was one too high.
- **Cause:** Only equal URLs were refused.
- **Fix:** Two URLs that serve the same event ID are refused.
- **Cost:** `--slot-count 0` reads events too. A node whose events cannot be read is not compared.
- **Test:** `TestQuorumRefusesTwoURLsOfOneNode` in `cmd/dutyd`.
- **Also:** The benchmark of the command listed its one daemon twice. It now starts two.
