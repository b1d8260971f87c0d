# A handover moved validators to an empty node on a fork

- **Found by** a model tester, on real processes.
- **Symptom:** The command exited 0. The new node fired the fork's proposals, and no attestation.
- **Cause:** The check compared the roots of duties, which a node without validators lacks. Such a node is also ready without a beacon node.
- **Fix:** The root of its winning upstreams stands in, and one upstream must be able to serve duties.
- **Cost:** None.
- **Test:** `TestChecksNameWhatIsWrongWithTheNewNode` in `internal/handover`.
