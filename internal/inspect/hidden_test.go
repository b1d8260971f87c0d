package inspect

import (
	"fmt"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/harness"
)

func TestHiddenOperatorsMakeOnlyAnIncompleteClusterUnknown(t *testing.T) {
	for _, test := range []struct {
		// The last hiddenCount of states have a token of another cluster. The first two have fired the attestation.
		states        string
		hiddenCount   int
		expectedState ClusterState
		isLossCertain bool
	}{
		{"aaaa", 1, ClusterUnknown, false},
		{"aaaa", 2, ClusterUnknown, false},
		{"a!!a", 1, ClusterQuorumLost, false},
		{"aa!!aa", 2, ClusterQuorumLost, true},
		{"aaa-aa", 2, ClusterNoMargin, false},
		{"aaa", 0, ClusterNoMargin, true},
		{"aa", 0, ClusterUnknown, false},
	} {
		quorum, nodes := Quorum{Threshold: 3}, newNodes(test.states, duty.ValidatorActive)
		for index, node := range nodes {
			event := duty.Event{Type: duty.Attester, Status: duty.Missed, Validators: []duty.ValidatorIndex{7}}
			if index < 2 {
				event.Status = duty.Expired
			}
			if index >= len(nodes)-test.hiddenCount {
				node.status.Clusters = []string{"beta"}
				node.validators = nil
			} else if node.Up {
				node.events = []duty.Event{event}
			}
		}
		quorum.summarizeNodes(nodes)
		if quorum.Clusters[0].State != test.expectedState || quorum.DutiesWithoutQuorum[0].Certain != test.isLossCertain {
			t.Errorf("%+v: the report has %+v and %+v", test, quorum.Clusters[0], quorum.DutiesWithoutQuorum[0])
		}
		if len(nodes) < quorum.Threshold {
			harness.AssertContains(t, fmt.Sprint(quorum.CheckMargins()), "2 URLs cannot reach --threshold 3")
		}
	}
}
