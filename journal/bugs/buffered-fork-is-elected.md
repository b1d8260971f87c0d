# A fork that had ended was elected from a proxy's buffer

- **Found by** long seeds 9000696, 9001081, 9001217 and 9002514, traced by a model.
- **Symptom:** A proxy flushed old events that led to a fork and back. For the milliseconds in between, the fork was verified, and its proposal fired.
- **Cause:** A `chain_reorg` is dated by its arrival. The flush's first event cleared the record that a probe had overtaken the stream.
- **Fix:** If a probe has overtaken the stream by 1 s, and the next event is no newer than its head, no event of that burst starts a lease.
- **Regression:** In seed 9100025, such an event ended a suspension, because its view had had no vote since it served another chain. A root without a lease now counts there like a rival (`event_without_a_lease_blocks_the_root_after_a_return_from_another_chain`).
- **Cost:** A real reorg in such a burst is followed 50 ms and one header later.
- **Test:** The two `flush_of_a_buffered_stream_*` scripts in `internal/core/testdata/contradictions.txt`.
