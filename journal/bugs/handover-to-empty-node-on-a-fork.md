# A handover moved validators to an empty node on a fork

- **Found by** a model tester, on real processes.
- **Symptom:** The command exited 0. The new node fired the fork's proposals, and no attestation.
- **Cause:** The check compared the roots of duties, which a node without validators lacks. Such a node is also ready without a beacon node.
- **Fix:** The root of its winning upstreams stands in, and one upstream must be able to serve duties.
- **Regression:** The first version refused a healthy node within `max-drift` of an epoch's start, where its upstreams have the next root, and just after its start. One of 90 new random chains of moves and a loaded test run showed that. The next epoch's root now passes, and the command waits up to a slot for an upstream (`TestEmptyNewNodeIsAcceptedAroundAnEpochStartAndAfterItsStart`).
- **Cost:** None.
- **Test:** `TestChecksNameWhatIsWrongWithTheNewNode` in `internal/handover`.
