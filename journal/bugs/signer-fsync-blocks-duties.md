# The example signer's sync made it drop duties

- **Found by** a model tester.
- **Symptom:** With syncs of 1.2 s and 2 s slots, it performed no attestation or aggregation.
- **Cause:** It wrote its state file synchronously, on the event loop.
- **Fix:** The writes are asynchronous, one after another.
- **Cost:** None.
- **Test:** "a duty starts while the previous one's completion is being written" in `examples/signer`.
