# A null in a response crashed a host that used the adapter

- **Found by** a model tester.
- **Symptom:** `"data":null` from `finality_checkpoints` ended the process.
- **Cause:** The adapter dereferenced absent data, and go-eth2-client dereferences null rows.
- **Fix:** Every request goes through one function that recovers from a panic, and objects are checked for nil. The library's event goroutine is out of reach.
- **Cost:** None.
- **Test:** `TestResponseWithoutDataIsAnError` in `adapters/eth2client`.
