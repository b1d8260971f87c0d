# A head notice named a block of another chain

- **Found by** a model tester, on real processes.
- **Symptom:** One `head` notice had a foreign block root after the first of three upstreams had switched.
- **Cause:** A header becomes the view's head without a proof of the chain, and the view keeps its lease until the root's response.
- **Fix:** From a closed stream until the upstream's next proof, its head is reported only if the block is known.
- **Rejected:** Holding each unknown header, which adds a round trip to every probe of an upstream without a stream.
- **Limit:** Such an upstream closes no stream at a switch, so one notice can still name its block (`switch-without-a-stream`).
- **Test:** `head_of_another_chain_is_not_reported`.
