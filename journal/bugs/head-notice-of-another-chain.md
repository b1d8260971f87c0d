# A head notice named a block of another chain

- **Found by** a model tester, on real processes.
- **Symptom:** One `head` notice had a foreign block root after the first of three upstreams had switched.
- **Cause:** A header becomes the view's head without a proof of the chain, and the view keeps its lease until the root's response.
- **Fix:** The status names a head once its block is known, or its upstream has shown the chain since. The first version required that only after a closed stream, which left out the upstreams without one.
- **Rejected:** Holding each unknown header, which adds a round trip to every probe of an upstream without a stream.
- **Cost:** Without a stream, the notice follows the header by one round trip.
- **Limit:** An upstream that returns within that round trip proves the wrong head (`switch-without-a-stream`). Requiring a known parent would stop the notices of an upstream whose probes skip blocks.
- **Test:** `head_of_another_chain_is_not_reported`, and the two scripts before it.
