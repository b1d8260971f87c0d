package replicas_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/replicas"
)

func TestReplicaStatesAndReadiness(t *testing.T) {
	otherChain := *spec
	otherChain.GenesisValidatorsRoot[0]++
	setRoots := func(f *fixture, roots ...byte) {
		for index, root := range roots {
			f.receive(index, newEpochNotice(duty.Resolved, "", root))
		}
	}
	for expected, applyFault := range map[string]func(*fixture){
		"[voting voting voting] ready":               func(f *fixture) { setRoots(f, 1, 1, 1) },
		"[voting unreachable voting] no spare":       func(f *fixture) { f.disconnect(1) },
		"[unreachable voting voting] no spare":       func(f *fixture) { f.step(replicas.StatusReport{Error: "timeout"}) },
		"[voting unreachable unreachable] not ready": func(f *fixture) { f.disconnect(1, 2) },
		"[voting voting duplicate] no spare":         func(f *fixture) { f.reportStatus(2, "id0", spec) },
		"[voting voting other_chain] no spare":       func(f *fixture) { f.reportStatus(2, "id2", &otherChain) },
		"[voting conflicting voting] no spare":       func(f *fixture) { setRoots(f, 1, 2, 1) },
		"[wrong_slot voting voting] no spare":        func(f *fixture) { f.receive(0, newEvent(duty.SlotEvent, slot+2)) },
		"[voting wrong_clock wrong_clock] not ready": func(f *fixture) {
			for index, offset := range []time.Duration{-2 * maxDrift, -3 * maxDrift, 3 * maxDrift} {
				status := &duty.NodeStatus{Ready: true}
				replicas.SetTime(status, replicas.ReadClock(f.now.Add(offset), maxDrift))
				f.step(replicas.StatusReport{Index: index, ID: fmt.Sprint("id", index), Status: status})
			}
		},
		"[conflicting voting voting] no spare": func(f *fixture) {
			f.receive(0, withRoot(newVote(1), 2))
			f.advanceTo(slot+1, slotEventOffset)
			setRoots(f, 1, 1, 1)
		},
		"[not_ready voting voting] no spare": func(f *fixture) {
			f.step(replicas.StatusReport{ID: "id0", Status: &duty.NodeStatus{}})
		},
		"[conflicting conflicting unreachable] not ready": func(f *fixture) {
			setRoots(f, 1, 2, 1)
			f.disconnect(2)
		},
	} {
		f := newFixture(t)
		applyFault(f)
		status, readiness := f.machine.GetStatus(newSample(f.now)), "ready"
		if !status.Ready {
			readiness = "not ready"
		} else if len(status.Warnings) > 0 {
			readiness = "no spare"
		}
		var states []duty.ReplicaState
		for _, replica := range status.Replicas {
			states = append(states, replica.State)
		}
		if actual := fmt.Sprint(states, " ", readiness); actual != expected {
			t.Errorf("status is %q, expected %q", actual, expected)
		}
	}
}

func TestReplicaVotesBesideFencedAdditionsAndFromTheEpochAfterAFork(t *testing.T) {
	f, nextEpochSlot := newFixture(t), spec.FirstSlot(spec.EpochOf(slot)+1)
	f.receive(0, withRoot(newVote(1), 2))
	f.advanceTo(nextEpochSlot, slotEventOffset)
	fenced := &duty.NodeStatus{}
	for dutyType := range duty.TypeCount {
		fenced.ReadyTypes = append(fenced.ReadyTypes, dutyType)
	}
	for index := range replicas.Count {
		notice := withSlot(newEpochNotice(duty.Resolved, "", 1), nextEpochSlot)
		notice.Epoch++
		f.receive(index, newEvent(duty.SlotEvent, nextEpochSlot), notice)
		f.step(replicas.StatusReport{Index: index, ID: fmt.Sprint("id", index), Status: fenced})
	}
	if status := f.machine.GetStatus(newSample(f.now)); status.CountVotingReplicas() != replicas.Count {
		t.Errorf("replicas are %+v, expected all to be voting", status.Replicas)
	}
}

func TestMaxDriftThatClosesAWindowIsReported(t *testing.T) {
	machine, now := replicas.New(replicas.Config{MaxDrift: 5 * time.Second}), spec.SlotStart(slot)
	for index := range replicas.Count {
		status := &duty.NodeStatus{Ready: true, Chain: spec, ReadyTypes: []duty.Type{duty.Attester, duty.Aggregator}}
		machine.Step(newSample(now), replicas.StatusReport{Index: index, ID: fmt.Sprint(index), Status: status})
	}
	for index := range replicas.Count {
		machine.Step(newSample(now), replicas.Connected{Index: index, ID: fmt.Sprint(index)})
	}
	status := machine.GetStatus(newSample(now))
	actual := fmt.Sprintf("%d %t %v %v", status.CountVotingReplicas(), status.Ready,
		status.ReadyTypes, status.DisabledTypes)
	if expected := "3 false [attester] [aggregator]"; actual != expected {
		t.Errorf("voting replicas, readiness, ready and disabled types are %q, expected %q", actual, expected)
	}
}

func TestChainNeedsTwoDistinctReplicas(t *testing.T) {
	machine, otherChain := replicas.New(replicas.Config{MaxDrift: maxDrift}), *spec
	otherChain.SlotDuration++
	for step, report := range []replicas.StatusReport{
		{Index: 0, ID: "a", Status: &duty.NodeStatus{Chain: spec}},
		{Index: 1, ID: "a", Status: &duty.NodeStatus{Chain: spec}},
		{Index: 2, ID: "b", Status: &duty.NodeStatus{Chain: &otherChain}},
		{Index: 2, ID: "b", Status: &duty.NodeStatus{Chain: spec}},
	} {
		effects := machine.Step(newSample(spec.SlotStart(slot)), report)
		if (effects.Chain != nil) != (step == 3) {
			t.Errorf("chain is %v after report %d", effects.Chain, step)
		}
	}
}

func TestStatusCountsVotesDisagreementsAndAbsences(t *testing.T) {
	f := newFixture(t)
	f.receive(0, newVote(1, 2, 3), newVote(1, 2, 3))
	f.now = f.now.Add(250 * time.Millisecond)
	f.receive(1, newVote(1, 2))
	f.receive(2, withRoot(newVote(4), 2))
	f.advanceTo(slot+1, slotEventOffset)
	var actual []string
	for _, r := range f.machine.GetStatus(newSample(f.now)).Replicas {
		actual = append(actual, fmt.Sprint(r.VoteCount, r.DisagreementCount, r.AbsenceCount, r.VoteLagSeconds))
	}
	if expected := []string{"3 1 0 0", "2 0 0 0.25", "1 1 2 0"}; !slices.Equal(actual, expected) {
		t.Errorf("votes, disagreements, absences and lags are %q, expected %q", actual, expected)
	}
}

func TestRequestsSkipReplicasThatCannotAnswer(t *testing.T) {
	f := newFixture(t)
	f.step(replicas.StatusReport{Index: 1, Error: "timeout"})
	expected := []replicas.Voter{{Index: 0, ID: "id0"}, {Index: 2, ID: "id2"}}
	if actual := replicas.ListVoters(new(f.machine.GetStatus(newSample(f.now)))); !slices.Equal(actual, expected) {
		t.Errorf("voters are %v, expected %v", actual, expected)
	}
	f.step(replicas.StatusReport{Index: 2, Error: "timeout"})
	if actual := replicas.ListVoters(new(f.machine.GetStatus(newSample(f.now)))); len(actual) != replicas.Count {
		t.Errorf("voters are %v after two timeouts, expected all", actual)
	}
}

// newAnswers gives each value a distinct replica.
func newAnswers[T any](values ...T) (answers []replicas.Answer[T]) {
	for index, value := range values {
		voter := replicas.Voter{Index: index, ID: fmt.Sprint(index)}
		answers = append(answers, replicas.Answer[T]{Voter: voter, Value: value})
	}
	return answers
}

func TestQueryNeedsTwoEqualAnswers(t *testing.T) {
	assigned := duty.Result{Status: duty.Assigned, DependentRoot: duty.Root{1}, Definition: duty.Definition{Slot: 1}}
	otherRoot, otherDefinition := assigned, assigned
	otherRoot.DependentRoot[0]++
	otherDefinition.Definition.CommitteeIndex++
	notAssigned := duty.Result{Status: duty.NotAssigned, DependentRoot: duty.Root{1}}
	fetching := duty.Result{Status: duty.Unresolved, Reason: duty.ReasonFetching}
	noQuorum := duty.Result{Status: duty.Unresolved, Reason: duty.ReasonNoQuorum}
	for _, c := range []struct {
		results  []duty.Result
		expected duty.Result
	}{
		{nil, noQuorum},
		{[]duty.Result{notAssigned}, noQuorum},
		{[]duty.Result{assigned, otherRoot, otherDefinition}, noQuorum},
		{[]duty.Result{assigned, notAssigned, fetching}, noQuorum},
		{[]duty.Result{otherRoot, assigned, assigned}, assigned},
		{[]duty.Result{notAssigned, assigned, notAssigned}, notAssigned},
		{[]duty.Result{fetching, fetching}, fetching},
	} {
		var sets []duty.SetResult
		for _, r := range c.results {
			set := duty.SetResult{Status: r.Status, Reason: r.Reason, DependentRoot: r.DependentRoot}
			set.Definitions = duty.WrapDefinitions([]duty.Definition{r.Definition})
			sets = append(sets, set)
		}
		actual, _ := replicas.MergeResults(newAnswers(c.results...))
		set, _ := replicas.MergeSetResults(newAnswers(sets...))
		if fmt.Sprint(actual) != fmt.Sprint(c.expected) || set.Status != actual.Status || set.Reason != actual.Reason {
			t.Errorf("results of %+v are %+v and %+v, expected %+v", c.results, actual, set, c.expected)
		}
	}
}

func TestValidatorNeedsTwoListings(t *testing.T) {
	newValidator := func(index duty.ValidatorIndex, cluster string) duty.ValidatorStatus {
		return duty.ValidatorStatus{Index: &index, Cluster: cluster}
	}
	first := []duty.ValidatorStatus{newValidator(1, "a"), newValidator(2, "a"), newValidator(3, "a")}
	second := []duty.ValidatorStatus{newValidator(1, "a"), newValidator(2, "b")}
	if merged, isComplete := replicas.MergeValidators(newAnswers(first, second)); len(merged) != 1 || isComplete {
		t.Errorf("two different lists give %v and isComplete %t, expected validator 1 and false", merged, isComplete)
	}
	if merged, isComplete := replicas.MergeValidators(newAnswers(first, first)); len(merged) != 3 || !isComplete {
		t.Errorf("two equal lists give %v and isComplete %t, expected all and true", merged, isComplete)
	}
}
