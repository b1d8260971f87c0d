# A primary forgot a fork that it saw at its stop, and repeated a standby's attestation

- **Found by** a model that listed the signs of a branch that a primary can have seen. The restart model then gave the trace.
- **Symptom:** One upstream serves another root of the next epoch. The primary stops, a standby elects that root and attests, and the fork ends. The primary returns with its marker and attests again.
- **Cause:** Only a root that was served after the start revoked the permitted root.
- **Fix:** While an upstream serves a second root of an epoch that has not begun, the manifest marks the set in use as `of_downtime`. The next start then has no permitted root.
- **Cost:** A restart across an epoch's start loses that epoch's attestations if an upstream was forked at the stop. Each such fork adds two writes of the manifest.
- **Limits:** A model tester found two on the real programs. An upstream that is down counts with its last root, which cost 94 of 94 attestations; that stays, because a standby can still reach it. A restart in an outage of all upstreams [cleared the mark](restart-forgets-a-fork.md).
- **Test:** `TestForkThatIsServedAtTheStopPermitsNoRoot` in `internal/actor`, and the model's mutant "a fork at the stop revokes nothing".
