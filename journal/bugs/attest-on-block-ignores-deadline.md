# `AttestOnBlock` attested after the slot

- **Found by** a model tester.
- **Symptom:** After a pause of the host, `attest` was called 3.8 s after the slot's end.
- **Cause:** The deadline was not checked again after the wait for the block.
- **Fix:** It is, and a new slot drops a batch that never got its `batch_end`.
- **Cost:** None.
- **Test:** `TestPausedHostStartsNoAttestationAfterItsDeadline` in `examples/host`.
