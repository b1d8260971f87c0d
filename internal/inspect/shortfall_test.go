package inspect

import (
	"reflect"
	"testing"

	"bifrost.internal/dutyd/duty"
)

func TestAttestationThatAReorgHasAbortedIsListed(t *testing.T) {
	quorum, nodes := Quorum{Threshold: 3}, newNodes("aaaa", duty.ValidatorActive)
	for _, node := range nodes {
		for _, dutyType := range []duty.Type{duty.Proposer, duty.Attester} {
			node.events = append(node.events, duty.Event{
				Slot: 5, Type: dutyType, Status: duty.Missed, Reason: duty.ReasonReorg, Validators: []duty.ValidatorIndex{7},
			})
		}
	}
	expected := []Shortfall{{5, duty.Attester, "alpha", []duty.ValidatorIndex{7}, 0, true}}
	if quorum.summarizeNodes(nodes); !reflect.DeepEqual(quorum.DutiesWithoutQuorum, expected) {
		t.Errorf("%+v, expected %+v", quorum.DutiesWithoutQuorum, expected)
	}
}
