# Open: through the adapter, decoding goes on after a cancellation

- **Found by** a model tester.
- **Symptom:** With 40,000 validators, request goroutines ran for up to 1.3 s after the cancellation, and `Run` returned after up to 192 ms. Nothing fired in that time.
- **Cause:** go-eth2-client decodes the buffered body with `encoding/json`, which takes no context.
- **Not fixed:** Another goroutine would let `Run` return sooner, but would itself outlive it. Batches that decode in 100 ms would need about 20 requests in a row, or a minute at a latency of 3 s.
- **Cost:** None, since nothing was changed.
- **Test:** `TestCancellationEndsTheDecoding` in `adapters/eth2client`, expected to fail.
