# A load on the Beacon API cost another validator client its duties

- **Found by** a model developer, with the benchmark `beacon-load`. A model's review had reported the memory and the descriptors.
- **Symptom:** Beside 3,000 connections in a closed loop, with event streams, stalled or behind a hung route, a second client lost 182 to 190 of its about 197 requests and heads. It lost 119 beside 128 reads of a state, and 23 beside uploads of 32 MiB, which took the process to 1.4 GiB. Recovery took up to 120 s. No firing was lost.
- **Cause:** Every limit was one FIFO for all clients and routes: the listener, the work queue, the rate limit, the connections to an upstream and the sets of topics. Memory went to the youngest request. The record of a client's clusters ran in goroutines without a bound.
- **Fix:** Each resource is shared by client and route. See [the decision](../beacon-api-load.md).
- **Cost:** Requests' bodies have 128 MiB of the 512. A flow that holds the most connections of a full listener is refused once it stalls, where it waited before. An upstream can get 464 connections instead of 256.
- **Tests:** `load_test.go` in `internal/beaconapi`.
