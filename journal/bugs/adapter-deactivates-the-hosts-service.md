# Through the adapter, one closed connection deactivated the host's service

- **Found by** a model tester.
- **Symptom:** The host's own calls failed with `ErrNotActive` for 300 ms.
- **Cause:** go-eth2-client checks the node's health under the failed request's context, which the scheduler had cancelled.
- **Fix:** The adapter passes on a cancellation only while the call is in progress.
- **Tried:** Detaching only the first attempt. A second model tester closed the connection of a repeated one.
- **Cost:** Such a health check can outlive `Run` by 4 s, which adds to the known issue `adapter-stream-goroutine`.
- **Test:** `TestClosedConnectionLeavesTheServiceActive` in `adapters/eth2client`.
