package inspect

import (
	"testing"

	"bifrost.internal/dutyd/duty"
)

func TestGatewaysListIsReadAgainOnceItsReplicasListsDiffer(t *testing.T) {
	status := duty.NodeStatus{Slot: 5, ReadyTypes: []duty.Type{duty.Attester}, Replicas: []duty.ReplicaStatus{
		{State: duty.ReplicaVoting}, {State: duty.ReplicaConflicting}, {State: duty.ReplicaVoting},
	}}
	previous := getListVersion(&status)
	status.Replicas[0].State, status.Replicas[2].State = duty.ReplicaConflicting, duty.ReplicaUnreachable
	if getListVersion(&status) == previous {
		t.Errorf("the version is still %+v after the loss of a replica with the same list", previous)
	}
}
