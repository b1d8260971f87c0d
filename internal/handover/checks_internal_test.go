package handover

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core"
)

func newStatus(replicaID string) duty.NodeStatus {
	now := time.Unix(1000, 0)
	return duty.NodeStatus{
		ReplicaID:  replicaID,
		Chain:      &duty.ChainSpec{GenesisTime: time.Unix(1, 0)},
		ReadyTypes: core.ListTypes(),
		Clock: duty.ClockStatus{
			Earliest: now.Add(-500 * time.Millisecond),
			Estimate: now,
			Latest:   now.Add(500 * time.Millisecond),
		},
		Epochs: []duty.EpochStatus{
			{Type: duty.Attester, DependentRoot: duty.Root{1}}, {Epoch: 1, Type: duty.Attester, DependentRoot: duty.Root{3}},
		},
		Subscribers: []duty.SubscriberStatus{{Name: "signer"}},
		Upstreams:   []duty.UpstreamStatus{{State: duty.UpstreamVoting}},
	}
}

func shiftClock(status *duty.NodeStatus, offset time.Duration) {
	c := &status.Clock
	c.Earliest, c.Estimate, c.Latest = c.Earliest.Add(offset), c.Estimate.Add(offset), c.Latest.Add(offset)
}

func TestChecksNameWhatIsWrongWithTheNewNode(t *testing.T) {
	for _, test := range []struct {
		// expected is empty if the node is accepted.
		expected string
		change   func(*duty.NodeStatus)
	}{
		{"", func(s *duty.NodeStatus) { shiftClock(s, time.Second) }},
		{"", func(s *duty.NodeStatus) { s.Epochs = nil }},
		{"", func(s *duty.NodeStatus) {
			s.Subscribers[0].Filter = &duty.SubscriberFilter{Clusters: []string{"alpha"}}
		}},
		{"it is a gateway", func(s *duty.NodeStatus) { s.Replicas = make([]duty.ReplicaStatus, 3) }},
		{"it is a replica", func(s *duty.NodeStatus) { s.Subscribers[0].Name = duty.GatewaySubscriber }},
		{"does not know its chain", func(s *duty.NodeStatus) { s.Chain = nil }},
		{"the same node", func(s *duty.NodeStatus) { s.ReplicaID = "old" }},
		{"different chains", func(s *duty.NodeStatus) { s.Chain.GenesisValidatorsRoot[0]++ }},
		{"different chains", func(s *duty.NodeStatus) { s.Chain.GenesisTime = time.Unix(2, 0) }},
		{"clocks differ by 1.1s", func(s *duty.NodeStatus) { shiftClock(s, 1100*time.Millisecond) }},
		{"clocks differ by 1.1s", func(s *duty.NodeStatus) { shiftClock(s, -1100*time.Millisecond) }},
		{"disable aggregator", func(s *duty.NodeStatus) { s.DisabledTypes = []duty.Type{duty.Aggregator} }},
		{"it is not ready", func(s *duty.NodeStatus) { s.ReadyTypes = s.ReadyTypes[1:] }},
		{"the dependent root", func(s *duty.NodeStatus) { s.Epochs[0].DependentRoot[0]++ }},
		{"the dependent root", func(s *duty.NodeStatus) {
			s.Epochs[0].DependentRoot = duty.Root{} // A node without validators has no duties.
			s.Upstreams = []duty.UpstreamStatus{{DependentRoot: duty.Root{1}}, {DependentRoot: duty.Root{2}}}
			s.Upstreams[1].OnWinningBranch, s.Upstreams[1].State = true, duty.UpstreamVoting
		}},
		{"duties of epoch 1", func(s *duty.NodeStatus) { s.Epochs[1].DependentRoot[0]++ }},
		{"are frozen", func(s *duty.NodeStatus) { s.Upstreams[0].State = duty.UpstreamFrozen }},
		{"can serve the duties", func(s *duty.NodeStatus) { s.Upstreams[0].State = duty.UpstreamUnreachable }},
		{"no signer", func(s *duty.NodeStatus) { s.Subscribers[0].Name = duty.ObserverPrefix + "watch" }},
		{"no signer", func(s *duty.NodeStatus) {
			s.Subscribers[0].Filter = &duty.SubscriberFilter{Clusters: []string{"beta"}}
		}},
		{"no signer", func(s *duty.NodeStatus) {
			s.Subscribers[0].Filter = &duty.SubscriberFilter{Types: []duty.Type{duty.Attester}}
		}},
	} {
		from, to := newStatus("old"), newStatus("new")
		test.change(&to)
		err := checkRole(&to)
		if err == nil {
			err = cmp.Or(checkPair(&from, &to, 0), checkNewNode(&from, &to),
				checkSigners(&from, &to, []duty.ValidatorStatus{{Cluster: "alpha"}}))
		}
		if (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("the error is %v, expected %q", err, test.expected)
		}
	}
}
