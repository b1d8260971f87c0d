# Queries on thousands of connections starved the deliveries

- **Found by** a model tester.
- **Symptom:** With 10,000 streams and 3,000 connections that query in a loop, a node on two cores lost 14 to 29% of its duties with 12 s slots, and 43% with 2 s slots.
- **Cause:** After each millisecond, the dispatcher waited for a poll of the network. The kernel's ready list is FIFO, so that poll came after one request of every connection. Upstream readers and a gateway's votes waited in the same list.
- **Fix:** Requests wait in a queue of the process, which lets the network be polled every 2 ms. The dispatcher's time slice follows the length of its yield. See [the classes of work](../overload-classes.md).
- **Cost:** Pipelined requests have about half of their former rate.
- **Test:** `TestFloodOfQueriesDelaysNoOtherWork`, and the benchmarks `flood-*`.
