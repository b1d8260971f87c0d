# Failing writes of the duty sets raised no alert

- **Found by** a model tester.
- **Symptom:** On a volume without a free inode, no set or lock was stored for 2.5 epochs, and `dutyd_store_failing` was 0. A restart in an outage then missed every duty.
- **Cause:** The status had only the errors of commits, which go to an open file.
- **Fix:** It also has the error of the last write of the sets and the list. The node stays ready, because its duties fire.
- **Cost:** `DutydStoreFailing` no longer implies that nothing fires.
- **Test:** `TestFailingWritesOfTheDutySetsAreAStoreError` in `internal/actor`.
