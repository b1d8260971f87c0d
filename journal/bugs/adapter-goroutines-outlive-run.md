# With the adapter, a goroutine outlives a cancelled stream (open)

- **Found by** a model tester.
- **Symptom:** One goroutine remains for each `Run` that is cancelled during an outage.
- **Cause:** go-eth2-client reconnects in a loop of r3labs/sse that ignores the context, and exposes neither that client nor its backoff.
- **Fix:** None is possible through the library's interface, short of not following events.
- **Cost:** None.
- **Test:** `TestNoGoroutineOutlivesAStreamThatIsCancelledDuringAnOutage` in `adapters/eth2client` is expected to fail.
