# TCP pacing delayed a whole slot's answer on loopback by 100 ms

- **Found by** a model that traced the misses of the 50 ms bound.
- **Symptom:** On an idle node with 40,000 validators, 17 of 7,881 queries for a slot's 320 kB had their header after 1 ms and their last byte after 69 to 106 ms. The delay was 2.7 times the interval between such queries. Single queries were unaffected.
- **Cause:** The host's congestion control was BBR. `ss` showed the body unsent in the kernel, with a pacing rate of 100 Mbit/s on a connection that was mostly idle. The first guess, a lost wake-up in the queue of large responses, was wrong.
- **Fix:** A loopback listener, and each connection from a loopback address, uses Reno. In alternating runs, 0 of 7,941 bodies were then delayed. Other connections keep the host's algorithm, which is its operator's choice.
- **Tried:** Switching only the accepted connections left 0.9 ms of pacing in each answer. Switching only the listener missed a connection that had arrived before it.
- **Cost:** One system call per connection.
- **Test:** `TestOnlyALoopbackConnectionLeavesTheHostsCongestionControl` in `internal/httpapi`.
