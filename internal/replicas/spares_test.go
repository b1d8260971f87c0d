package replicas_test

import (
	"fmt"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/replicas"
)

func TestReplicaVotesOnlyIfItFiresWhatTheOthersDo(t *testing.T) {
	for _, test := range []struct {
		digests      [replicas.Count]string
		fencedCounts [replicas.Count]int
		expected     string
	}{
		{[...]string{"a", "a", "a"}, [...]int{0, 0, 4}, "[voting voting not_ready]"},
		{[...]string{"a", "a", "a"}, [...]int{0, 4, 4}, "[voting voting voting]"},
		{[...]string{"a", "a", "a"}, [...]int{8, 4, 0}, "[not_ready not_ready voting]"},
		{[...]string{"a", "b", "a"}, [...]int{0, 0, 0}, "[voting conflicting voting]"},
		{[...]string{"a", "", ""}, [...]int{0, 0, 0}, "[voting voting voting]"},
	} {
		f := newFixture(t)
		for index := range replicas.Count {
			status := &duty.NodeStatus{ReadyTypes: core.ListTypes(), ListDigest: test.digests[index]}
			status.Validators.Fenced = test.fencedCounts[index]
			f.step(replicas.StatusReport{Index: index, ID: fmt.Sprint("id", index), Status: status})
		}
		var states []duty.ReplicaState
		for _, replica := range f.machine.GetStatus(newSample(f.now)).Replicas {
			states = append(states, replica.State)
		}
		if fmt.Sprint(states) != test.expected {
			t.Errorf("%+v: the states are %s", test, states)
		}
	}
}

func TestEquallyManyFencedValidatorsAreNoSharedFence(t *testing.T) {
	f := newFixture(t)
	for index, digest := range []string{"", "alpha", "beta"} {
		status := &duty.NodeStatus{ReadyTypes: core.ListTypes(), FencedDigest: digest}
		status.Validators.Fenced = min(index, 1)
		f.step(replicas.StatusReport{Index: index, ID: fmt.Sprint("id", index), Status: status})
	}
	if status := f.machine.GetStatus(newSample(f.now)); status.CountVotingReplicas() != 1 || !status.Ready {
		t.Errorf("Ready is %t with the replicas %+v, expected true, and only the first voting", status.Ready, status.Replicas)
	}
}

func TestReplicaWithANarrowerTokenIsNoSpare(t *testing.T) {
	for _, otherScope := range [][]string{nil, {"alpha", "beta"}} {
		f := newFixture(t)
		for index, scope := range [][]string{{"alpha"}, otherScope, otherScope} {
			status := &duty.NodeStatus{Ready: true, Clusters: scope}
			f.step(replicas.StatusReport{Index: index, ID: fmt.Sprint("id", index), Status: status})
		}
		status := f.machine.GetStatus(newSample(f.now))
		if status.Replicas[0].State != duty.ReplicaConflicting || status.CountVotingReplicas() != 2 {
			t.Errorf(
				"beside the scope %q the replicas are %+v, expected only the first conflicting",
				otherScope,
				status.Replicas,
			)
		}
	}
}

func TestUnableReplicaFiresNoValidator(t *testing.T) {
	unfenced := []duty.ValidatorStatus{{Index: new(duty.ValidatorIndex(1))}}
	answers := newAnswers(unfenced, unfenced, []duty.ValidatorStatus{{Index: unfenced[0].Index, Fenced: true}})
	if _, isComplete := replicas.MergeValidators(answers[:2], 1); isComplete {
		t.Error("two answers are complete although replica 1 is unable, expected the third to be needed")
	}
	if merged, _ := replicas.MergeValidators(answers, 1); len(merged) != 1 || !merged[0].Fenced {
		t.Errorf("the validators are %+v, expected one that is fenced", merged)
	}
}

func TestGatewayShowsEachReplicasNextEpochAndAnnouncements(t *testing.T) {
	f, name := newFixture(t), duty.MaintenancePrefix+"id0"
	status := &duty.NodeStatus{Ready: true, Chain: spec, Subscribers: []duty.SubscriberStatus{{Name: name}, {}}}
	status.Epochs = []duty.EpochStatus{
		{Epoch: 1, Type: duty.Attester, Resolved: true}, {Epoch: 1, Type: duty.Proposer, Resolved: true},
	}
	f.step(replicas.StatusReport{ID: "id0", Status: status})
	described := f.machine.GetStatus(newSample(f.now)).Replicas
	if described[0].LacksNextEpoch || !described[1].LacksNextEpoch ||
		fmt.Sprint(described[0].Announcements) != "["+name+"]" {
		t.Errorf("the replicas are %+v, expected only the first to have the next epoch and an announcement", described)
	}
}

func TestReplicaLacksTheNextEpochUnderARootThatNoOtherHas(t *testing.T) {
	f := newFixture(t)
	for index, root := range []byte{2, 1, 1} {
		status := &duty.NodeStatus{Ready: true, Chain: spec}
		for _, dutyType := range []duty.Type{duty.Attester, duty.Proposer} {
			status.Epochs = append(status.Epochs,
				duty.EpochStatus{Epoch: 1, Type: dutyType, Resolved: true, DependentRoot: duty.Root{root}})
		}
		f.step(replicas.StatusReport{Index: index, ID: fmt.Sprint("id", index), Status: status})
	}
	status := f.machine.GetStatus(newSample(f.now))
	for index, described := range status.Replicas {
		if described.LacksNextEpoch != (index == 0) {
			t.Errorf("replica %d has LacksNextEpoch %t, expected that only of replica 0", index, described.LacksNextEpoch)
		}
	}
	if root := status.Epochs[0].DependentRoot; root != (duty.Root{1}) {
		t.Errorf("the gateway's status has the root %s, expected that of replicas 1 and 2", root)
	}
}

func TestValidatorIsFencedUnlessTwoReplicasFireIt(t *testing.T) {
	unfenced := []duty.ValidatorStatus{{Index: new(duty.ValidatorIndex(1))}}
	fenced := []duty.ValidatorStatus{{Index: new(duty.ValidatorIndex(1)), Fenced: true}}
	for _, test := range []struct {
		lists                [][]duty.ValidatorStatus
		isFenced, isComplete bool
	}{
		{[][]duty.ValidatorStatus{unfenced, fenced}, true, false},
		{[][]duty.ValidatorStatus{unfenced, fenced, fenced}, true, true},
		{[][]duty.ValidatorStatus{fenced, unfenced, unfenced}, false, true},
		{[][]duty.ValidatorStatus{unfenced, unfenced}, false, true},
	} {
		merged, isComplete := replicas.MergeValidators(newAnswers(test.lists...))
		if len(merged) != 1 || merged[0].Fenced != test.isFenced || isComplete != test.isComplete {
			t.Errorf("%+v: merged %+v with isComplete %t", test, merged, isComplete)
		}
	}
}

func TestListEditInProgressKeepsTheGatewaysTypesReady(t *testing.T) {
	for _, test := range []struct {
		digests           []string
		fencedCounts      [replicas.Count]int
		firingCount       int
		isReady, hasTypes bool
	}{
		{[]string{"new", "new", "old"}, [...]int{0, 4, 0}, 3, true, true},
		{[]string{"new", "old"}, [...]int{0, 0, 0}, 2, false, true},
		{[]string{"a", "b", "c"}, [...]int{0, 4, 0}, 3, false, true},
		{[]string{"new", "old", "new"}, [...]int{0, 0, 0}, 2, false, false},
		{[]string{"new"}, [...]int{0, 0, 0}, 1, false, false},
	} {
		f := newFixture(t)
		for index := len(test.digests); index < replicas.Count; index++ {
			f.step(replicas.StatusReport{Index: index, Error: "timeout"})
		}
		for index, digest := range test.digests {
			status := &duty.NodeStatus{ListDigest: digest}
			status.Validators.Fenced = test.fencedCounts[index]
			if index < test.firingCount {
				status.ReadyTypes = core.ListTypes()
			}
			f.step(replicas.StatusReport{Index: index, ID: fmt.Sprint("id", index), Status: status})
		}
		if status := f.machine.GetStatus(
			newSample(f.now),
		); status.Ready != test.isReady ||
			(status.ReadyTypes != nil) != test.hasTypes {
			t.Errorf("%+v: Ready is %t, and ReadyTypes is %v", test, status.Ready, status.ReadyTypes)
		}
	}
}
