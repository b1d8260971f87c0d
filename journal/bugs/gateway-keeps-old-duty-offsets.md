# A gateway kept the `duty-offsets` of its start

- **Found by** a model tester, on real processes.
- **Symptom:** It stayed unready for a type without a window, after the replicas had got an earlier offset.
- **Cause:** It adopted a new spec only for other forks.
- **Fix:** It also adopts the offsets of two replicas.
- **Cost:** The `due_at` of replayed duties follows the present offsets.
- **Test:** `TestRunningGatewayFollowsTheDutyOffsetsOfTwoReplicas`.
