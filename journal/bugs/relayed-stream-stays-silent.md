# A relayed event stream stayed open and silent

- **Found by** a model tester.
- **Symptom:** After one stalled connection no client got an event again. Behind a server that reads one `topics` parameter, only one topic arrived. If the only live beacon node refused a topic, the client got nothing instead of 400.
- **Cause:** A feed had no test of its streams, and reported a refusal only if every upstream sent 400.
- **Fix:** Each stream also carries heads, which are compared with the scheduler's head of that upstream. One that is behind for a slot is reopened, in the other form of the topics if it never worked. A dead upstream does not count against a refusal.
- **Cost:** One more topic on each stream. Events of up to two slots are lost before the stream is reopened.
- **Test:** `TestStalledOrPartialStreamIsReopened` and `TestTopicThatOnlyADeadUpstreamHasIsRefused` in `internal/beaconapi`.
