# A handover moved validators to a node whose beacon node refused every request

- **Found by** the seeded test of the commands, in 1 of its first 48 fleets.
- **Symptom:** The new node's only beacon node had answered with errors for three slots, and still sent events. The command reported no cost, and the validators fired nothing.
- **Cause:** Events renew a lease, and a node that has its duties sends no request. So the upstream was `voting`.
- **Fix:** The new node's check requests one moved validator's attester duty from each usable upstream, and needs one answer within a slot.
- **Cost:** One small request per upstream. Its latency counts in the trial transfer.
- **Test:** `TestNewNodeWhoseUpstreamSendsOnlyEventsIsRefused` in `internal/handover`.
