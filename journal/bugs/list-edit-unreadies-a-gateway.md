# A list edit in progress read as a gateway without a quorum

- **Found by** a model tester of the replicas' new states.
- **Symptom:** An addition reached two healthy replicas in different epochs, and the gateway was not ready until the third had it, which is a critical alert. With one replica down and an edit at one other, `dutyd quorum` said `quorum_lost` for 99 of 99 clusters that fired every duty.
- **Cause:** The states that say whether a replica is a spare also decided the gateway's readiness and ready types.
- **Fix:** A replica whose only problem is an additional fence counts for readiness, if another has its list. Replicas with different lists keep the types ready if every replica that answers fires them, because the gateway then lists only validators that fire. It stays not ready then, since one replica's additions do not fire.
- **Cost:** While fewer than two replicas are `voting`, the exporter reads the gateway's list once per slot.
- **Test:** `TestListEditInProgressKeepsTheGatewaysTypesReady` in `internal/replicas`, and `TestGatewaysListIsReadAgainOnceItsReplicasListsDiffer` in `internal/inspect`.
