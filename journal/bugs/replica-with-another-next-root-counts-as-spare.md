# A replica with another root for the next epoch counted as a spare

- **Found by** a model tester, on real processes.
- **Symptom:** One replica's beacon node had frozen before an epoch's end. A stop of another into the next epoch was called safe, and the
  signer got 0 of 55 attestations.
- **Cause:** The gateway compared only the current epoch's roots.
- **Fix:** A replica lacks the next epoch if others have resolved it, but none under its root. The gateway's status shows the sets of a
  replica that has it.
- **Cost:** None.
- **Test:** `TestReplicaLacksTheNextEpochUnderARootThatNoOtherHas`.
