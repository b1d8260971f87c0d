package inspect

import (
	"reflect"
	"strconv"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
)

// newNodes returns a node of cluster "alpha" per character of states: a letter is a ready node on that root, "?" a
// ready one without a confirmed root, "!" one that is not ready, and "-" one that is down.
func newNodes(states string, validatorState duty.ValidatorState) (nodes []*nodeState) {
	for index, state := range []byte(states) {
		node := &nodeState{Operator: Operator{URL: strconv.Itoa(index), Up: state != '-', Ready: state != '-' && state != '!'}}
		if node.hasEvents = node.Up; node.Up {
			node.validators = []duty.ValidatorStatus{{Index: new(duty.ValidatorIndex(7)), Cluster: "alpha", State: validatorState}}
		}
		if state >= 'a' {
			node.status.Epochs = []duty.EpochStatus{{Epoch: 1, Type: duty.Attester, DependentRoot: duty.Root{byte(index)}}, {Type: duty.Attester, DependentRoot: duty.Root{state}}}
		}
		nodes = append(nodes, node)
	}
	return nodes
}

func TestMarginCountsReadyOperatorsOnOneRoot(t *testing.T) {
	for states, expected := range map[string]Cluster{
		"aaaa": {State: ClusterHealthy, Margin: 1},
		"aaa?": {State: ClusterHealthy, Margin: 1},
		"aaa-": {State: ClusterNoMargin},
		"abbb": {State: ClusterNoMargin},
		"aa--": {State: ClusterQuorumLost, Margin: -1},
		"aa!!": {State: ClusterQuorumLost, Margin: -1},
		"aabb": {State: ClusterQuorumLost, Margin: -1},
		"abc!": {State: ClusterQuorumLost, Margin: -2},
	} {
		quorum := Quorum{Threshold: 3}
		quorum.summarizeNodes(newNodes(states, duty.ValidatorActive))
		if cluster, err := quorum.Clusters[0], quorum.CheckMargins(); cluster.State != expected.State || cluster.Margin != expected.Margin || (err == nil) != (expected.Margin > 0) {
			t.Errorf("%s: %+v and error %v, expected %s with margin %d", states, cluster, err, expected.State, expected.Margin)
		}
	}
}

func TestClusterIsIdleOnlyIfAReadyOperatorSaysSo(t *testing.T) {
	for states, expected := range map[string]ClusterState{"??--": ClusterIdle, "!!!!": ClusterQuorumLost} {
		quorum := Quorum{Threshold: 3}
		if quorum.summarizeNodes(newNodes(states, duty.ValidatorUnknown)); quorum.Clusters[0].State != expected || (quorum.CheckMargins() == nil) != (expected == ClusterIdle) {
			t.Errorf("%s: %+v, expected %s", states, quorum.Clusters[0], expected)
		}
	}
}

func TestDutiesWithoutQuorum(t *testing.T) {
	newEvent := func(status duty.Status, reason duty.Reason, slot duty.Slot, root byte) []duty.Event {
		return []duty.Event{{Type: duty.Attester, Status: status, Reason: reason, Slot: slot, DependentRoot: duty.Root{root}, Validators: []duty.ValidatorIndex{7}}}
	}
	fired, fenced := newEvent(duty.Expired, "", 5, 'a'), newEvent(duty.Missed, duty.ReasonHistoryUnknown, 5, 'a')
	onFork, moved := newEvent(duty.Fired, "", 6, 'b'), newEvent(duty.Missed, duty.ReasonAlreadyFired, 6, 'b')
	newShortfall := func(slot duty.Slot, firedCount int, isCertain bool) []Shortfall {
		return []Shortfall{{slot, duty.Attester, "alpha", []duty.ValidatorIndex{7}, firedCount, isCertain}}
	}
	for name, test := range map[string]struct {
		states   string
		events   [][]duty.Event
		expected []Shortfall
	}{
		"one fenced":             {"aaa!", [][]duty.Event{fired, fired, fired, fenced}, []Shortfall{}},
		"one on a fork":          {"aaab", [][]duty.Event{fired, fired, fired, onFork}, []Shortfall{}},
		"moved after its firing": {"aaaa", [][]duty.Event{moved, moved, moved, moved}, []Shortfall{}},
		"two fenced":             {"aa!!", [][]duty.Event{fired, fired, fenced, fenced}, newShortfall(5, 2, true)},
		"two on a fork":          {"aabb", [][]duty.Event{fired, fired, onFork, onFork}, newShortfall(6, 2, true)},
		"all fenced":             {"!!!-", [][]duty.Event{fenced, fenced, fenced}, newShortfall(5, 0, true)},
		"two down":               {"aa--", [][]duty.Event{fired, fired}, newShortfall(5, 2, false)},
	} {
		quorum, nodes := Quorum{Threshold: 3}, newNodes(test.states, duty.ValidatorActive)
		for index, events := range test.events {
			nodes[index].events = events
		}
		if quorum.summarizeNodes(nodes); !reflect.DeepEqual(quorum.DutiesWithoutQuorum, test.expected) {
			t.Errorf("%s: %+v, expected %+v", name, quorum.DutiesWithoutQuorum, test.expected)
		}
	}
}

func TestGapsExcludeProposalsAndUnresolvedSlots(t *testing.T) {
	var slots []SlotDuties
	getStart := func(slot int) time.Time { return time.Unix(int64(12*slot), 0) }
	for slot, state := range "P..P...?." {
		counts := map[rune]map[duty.Type]int{'P': {duty.Proposer: 1}, '.': {duty.Proposer: 0}}[state]
		slots = append(slots, SlotDuties{Slot: duty.Slot(slot), SlotStart: getStart(slot), Counts: counts})
	}
	expected := []Gap{{1, 2, getStart(1), getStart(3), true}, {4, 6, getStart(4), getStart(7), false}, {8, 8, getStart(8), getStart(9), false}}
	if gaps := listGaps(slots, 12*time.Second); !reflect.DeepEqual(gaps, expected) {
		t.Errorf("gaps are %+v, expected %+v", gaps, expected)
	}
}
