# A fork stayed verified after its upstream had left it without a stream

- **Found by** long seed 2000264, traced by a model.
- **Symptom:** The only upstream announced a fork, lost its stream and returned. Every probe named the canonical root, and the fork was answered and fired as verified for a lease.
- **Cause:** A root that the stream has left is ignored for a lease, because endpoints lag behind it. That assumed that the stream would announce a return.
- **Fix:** Once the stream has closed, a header or response with such a root is a rival. It suspends the root in use, and is believed after the lease as before.
- **Cost:** If the stream closes while the endpoints lag, duties wait until they have caught up.
- **Test:** `return_to_an_orphaned_root_after_the_stream_has_closed_blocks_the_root_in_use` in `internal/core/testdata/contradictions.txt`.
