# The gate's first message after a restart waited for all digests

- **Found by** a model tester, in a measurement of the store.
- **Symptom:** With three epochs of 1,000,000 validators, loading the [signature files](../gate-signatures.md) took 1.5 s and 239 MiB. A block and the exit waited for it.
- **Cause:** The start inserted every digest into one map per file.
- **Fix:** The start verifies only the checksums, and a slot's blocks are decoded at its first message. That took 22 ms and 34 MiB, with one block per slot.
- **Cost:** None known.
- **Test:** `TestNoDutyGetsTwoSignatures` in `internal/store` covers the decoding. No test bounds the time.
