package inspect

import (
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/capacity"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// newNodes returns a node of cluster "alpha" per character of states: a letter is a ready node on that root, "?" a
// ready one without a confirmed root, "!" one that is not ready, "+" a ready one whose validators are unread, and "-"
// one that is down.
func newNodes(states string, validatorState duty.ValidatorState) (nodes []*nodeState) {
	for index, state := range []byte(states) {
		node := &nodeState{
			Operator: Operator{URL: strconv.Itoa(index), Up: state != '-', Ready: state != '-' && state != '!'},
			timeout:  time.Minute,
		}
		node.index = index
		node.ReadyTypes = capacity.ListTypes(&duty.NodeStatus{Ready: node.Ready}, 0)
		node.setSubscribers(duty.SubscriberStatus{})
		node.hasValidators = node.Up && state != '+'
		node.hasEvents = node.hasValidators
		if node.hasValidators {
			node.setValidator(duty.ValidatorStatus{Index: new(duty.ValidatorIndex(7)), Cluster: "alpha", State: validatorState})
		}
		if state >= 'a' {
			node.status.Epochs = []duty.EpochStatus{
				{Epoch: 1, Type: duty.Attester, DependentRoot: duty.Root{byte(index)}},
				{Type: duty.Attester, DependentRoot: duty.Root{state}},
			}
		}
		nodes = append(nodes, node)
	}
	return nodes
}

func (n *nodeState) setSubscribers(subscribers ...duty.SubscriberStatus) {
	n.signers, n.SignerCount = newSignerCoverage(&duty.NodeStatus{Slot: 5, Subscribers: subscribers})
}

func (n *nodeState) setValidator(status duty.ValidatorStatus) {
	n.validators = []listedValidator{newListedValidator(&status)}
}

func TestMarginCountsReadyOperatorsOnOneRoot(t *testing.T) {
	for states, expected := range map[string]Cluster{
		"aaaa": {State: ClusterHealthy, Margin: 1},
		"aaa?": {State: ClusterHealthy, Margin: 1},
		"aaa-": {State: ClusterNoMargin},
		"abbb": {State: ClusterNoMargin},
		"aa--": {State: ClusterQuorumLost, Margin: -1},
		"a+++": {State: ClusterUnknown, Margin: -2},
		"a+--": {State: ClusterQuorumLost, Margin: -2},
		"aa!!": {State: ClusterQuorumLost, Margin: -1},
		"aabb": {State: ClusterQuorumLost, Margin: -1},
		"abc!": {State: ClusterQuorumLost, Margin: -2},
	} {
		quorum := Quorum{Threshold: 3}
		quorum.summarizeNodes(newNodes(states, duty.ValidatorActive))
		cluster, err := quorum.Clusters[0], quorum.CheckMargins()
		if cluster.State != expected.State || cluster.Margin != expected.Margin || (err == nil) != (expected.Margin > 0) {
			t.Errorf("%s: %+v and error %v, expected %s with margin %d", states, cluster, err, expected.State, expected.Margin)
		}
	}
}

func TestMarginCountsOnlyOperatorsThatKnowTheValidator(t *testing.T) {
	quorum, nodes := Quorum{Threshold: 3}, newNodes("aa??", duty.ValidatorActive)
	for _, node := range nodes[2:] {
		node.setValidator(duty.ValidatorStatus{PublicKey: duty.PublicKey{1}, Cluster: "alpha", State: duty.ValidatorUnknown})
	}
	if quorum.summarizeNodes(nodes); quorum.Clusters[0].State != ClusterQuorumLost || quorum.Clusters[0].Margin != -1 {
		t.Errorf("%+v, expected a lost quorum with margin -1", quorum.Clusters[0])
	}
}

func TestMarginCountsNoOperatorThatHasFencedTheValidator(t *testing.T) {
	quorum, nodes := Quorum{Threshold: 3}, newNodes("aaaa", duty.ValidatorActive)
	nodes[0].validators[0].isFenced = true
	if quorum.summarizeNodes(nodes); quorum.Clusters[0].State != ClusterNoMargin {
		t.Errorf("%+v, expected no margin", quorum.Clusters[0])
	}
}

func TestMovedAttestationCountsUnlessAQuorumHasFiredIt(t *testing.T) {
	for movedCount, expectedMargin := range []int{1, 0, -1, 1, 1} {
		quorum, nodes := Quorum{Threshold: 3}, newNodes("aaaa", duty.ValidatorActive)
		for _, node := range nodes[:movedCount] {
			node.validators[0].isFenced = true
		}
		if quorum.summarizeNodes(nodes); quorum.Clusters[0].Margin != expectedMargin {
			t.Errorf("moved at %d operators: %+v, expected margin %d", movedCount, quorum.Clusters[0], expectedMargin)
		}
	}
}

func TestValidatorThatAllHaveFencedCountsOnlyIfItHasAttested(t *testing.T) {
	for _, test := range []struct {
		dutyType duty.Type
		status   duty.Status
		epoch    duty.Epoch
		expected ClusterState
	}{
		{duty.Attester, duty.Missed, 0, ClusterHealthy},
		{duty.SyncMessage, duty.Expired, 0, ClusterHealthy},
		{duty.Attester, duty.Expired, 0, ClusterQuorumLost},
		{duty.Attester, duty.Expired, 1, ClusterHealthy}, // It has no attestation left in this epoch.
	} {
		quorum, nodes := Quorum{Threshold: 3}, newNodes("aaaa", duty.ValidatorActive)
		for _, node := range nodes {
			node.status.Epoch = 1
			node.Fenced = true
			node.validators[0].isFenced, node.events = true, []duty.Event{
				{Epoch: test.epoch, Type: test.dutyType, Status: test.status, Validators: []duty.ValidatorIndex{7}},
			}
		}
		if quorum.summarizeNodes(nodes); quorum.Clusters[0].State != test.expected {
			t.Errorf("after a %s event with status %s: %+v, expected %s",
				test.dutyType, test.status, quorum.Clusters[0], test.expected)
		}
	}
}

func TestMarginCountsNoOperatorOnAnotherProposerRoot(t *testing.T) {
	quorum, nodes := Quorum{Threshold: 3}, newNodes("aaaa", duty.ValidatorActive)
	for index, node := range nodes {
		node.status.Epochs = append(node.status.Epochs,
			duty.EpochStatus{Type: duty.Proposer, DependentRoot: duty.Root{1, byte(index / 2)}})
	}
	if quorum.summarizeNodes(nodes); quorum.Clusters[0].Margin != -1 {
		t.Errorf("%+v, expected margin -1", quorum.Clusters[0])
	}
}

func TestMarginCountsAnOperatorThatUsesAnotherClusterID(t *testing.T) {
	quorum, nodes := Quorum{Threshold: 3}, newNodes("aaaa", duty.ValidatorActive)
	nodes[0].validators[0].cluster, nodes[1].validators[0].cluster = "", ""
	if quorum.summarizeNodes(nodes); quorum.CheckMargins() != nil {
		t.Errorf("%+v, expected healthy clusters", quorum.Clusters)
	}
}

func TestMarginCountsNoOperatorOnAnotherChain(t *testing.T) {
	quorum, nodes := Quorum{Threshold: 3}, newNodes("?aaa", duty.ValidatorActive)
	for index, node := range nodes {
		node.status.Chain = &duty.ChainSpec{GenesisValidatorsRoot: duty.Root{1, byte(min(index, 1))}}
	}
	if quorum.summarizeNodes(nodes); quorum.Clusters[0].State != ClusterNoMargin {
		t.Errorf("%+v, expected no margin", quorum.Clusters[0])
	}
}

func TestMarginCountsNoOperatorThatDisablesATypeWhichAnotherFires(t *testing.T) {
	for disabledCount, expected := range []int{1, 0, -1, -2, 1} {
		quorum, nodes := Quorum{Threshold: 3}, newNodes("aaaa", duty.ValidatorActive)
		for _, node := range nodes[:disabledCount] {
			node.status.DisabledTypes = []duty.Type{duty.SyncMessage}
			node.Ready = false
			node.ReadyTypes = slices.DeleteFunc(node.ReadyTypes, func(t duty.Type) bool { return t == duty.SyncMessage })
		}
		if quorum.summarizeNodes(nodes); quorum.Clusters[0].Margin != expected {
			t.Errorf("%d operators disable a type: %+v, expected margin %d", disabledCount, quorum.Clusters[0], expected)
		}
	}
}

func TestMarginIsThatOfTheWorstTypeAndValidator(t *testing.T) {
	blockType := func(node *nodeState, dutyType duty.Type) {
		node.Ready = false
		node.ReadyTypes = slices.DeleteFunc(node.ReadyTypes, func(t duty.Type) bool { return t == dutyType })
	}
	for name, test := range map[string]struct {
		changeNodes    func([]*nodeState)
		expectedMargin int
	}{
		"different types": {func(n []*nodeState) { blockType(n[0], duty.Proposer); blockType(n[1], duty.Attester) }, 0},
		"one type":        {func(n []*nodeState) { blockType(n[0], duty.Proposer); blockType(n[1], duty.Proposer) }, -1},
		"a type and a validator": {
			func(n []*nodeState) { blockType(n[0], duty.Proposer); n[1].validators[0].isFenced = true }, -1,
		},
		"additions of other validators": {func(n []*nodeState) { n[0].Ready, n[1].Ready = false, false }, 1},
		"a wrong index": {
			func(n []*nodeState) { n[3].validators[0].index = 8 }, -2,
		},
		"different missing validators": {func(n []*nodeState) {
			for index, node := range n {
				for _, added := range []int{0, 1} {
					if validator := node.validators[0]; added != index {
						validator.index = duty.ValidatorIndex(added)
						node.validators = append(node.validators, validator)
					}
				}
			}
		}, 0},
	} {
		quorum, nodes := Quorum{Threshold: 3}, newNodes("aaaa", duty.ValidatorActive)
		test.changeNodes(nodes)
		if quorum.summarizeNodes(nodes); quorum.Clusters[0].Margin != test.expectedMargin {
			t.Errorf("%s: %+v, expected margin %d", name, quorum.Clusters[0], test.expectedMargin)
		}
	}
}

func TestSlotOfWhichNoOperatorHasRecordsIsListed(t *testing.T) {
	quorum, nodes := Quorum{Threshold: 3}, newNodes("aaaa", duty.ValidatorActive)
	for _, node := range nodes {
		node.incompleteSlots = map[duty.Slot]bool{5: true, 6: true}
	}
	delete(nodes[0].incompleteSlots, 6)
	expected := []Shortfall{{5, duty.Attester, "alpha", []duty.ValidatorIndex{}, 0, false}}
	if quorum.summarizeNodes(nodes); !reflect.DeepEqual(quorum.DutiesWithoutQuorum, expected) {
		t.Errorf("%+v, expected %+v", quorum.DutiesWithoutQuorum, expected)
	}
}

func TestClusterIsIdleOnlyIfAReadyOperatorSaysSo(t *testing.T) {
	for states, expected := range map[string]ClusterState{"??--": ClusterIdle, "!!!!": ClusterQuorumLost} {
		quorum := Quorum{Threshold: 3}
		quorum.summarizeNodes(newNodes(states, duty.ValidatorUnknown))
		if quorum.Clusters[0].State != expected || (quorum.CheckMargins() == nil) != (expected == ClusterIdle) {
			t.Errorf("%s: %+v, expected %s", states, quorum.Clusters[0], expected)
		}
	}
}

func TestClusterOfAnExitedSyncCommitteeMemberIsNotIdle(t *testing.T) {
	quorum, nodes := Quorum{Threshold: 3}, newNodes("a---", duty.ValidatorExited)
	nodes[0].events = []duty.Event{{Type: duty.SyncMessage, Status: duty.Expired, Validators: []duty.ValidatorIndex{7}}}
	if quorum.summarizeNodes(nodes); quorum.Clusters[0].State != ClusterQuorumLost {
		t.Errorf("%+v, expected a lost quorum", quorum.Clusters[0])
	}
}

func TestDutiesWithoutQuorum(t *testing.T) {
	newEvent := func(status duty.Status, reason duty.Reason, slot duty.Slot, root byte) []duty.Event {
		return []duty.Event{
			{
				Type:          duty.Attester,
				Status:        status,
				Reason:        reason,
				Slot:          slot,
				DependentRoot: duty.Root{root},
				Validators:    []duty.ValidatorIndex{7},
			},
		}
	}
	fired, fenced := newEvent(duty.Expired, "", 5, 'a'), newEvent(duty.Missed, duty.ReasonHistoryUnknown, 5, 'a')
	late, unconfirmed := newEvent(duty.Missed, duty.ReasonDeadline, 5, 'a'), newEvent(duty.Unconfirmed, "", 5, 'a')
	unresolved := []duty.Event{{Type: duty.Attester, Status: duty.Missed, Reason: duty.ReasonUnresolved, Slot: 5}}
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
		"two late":               {"aaaa", [][]duty.Event{fired, fired, late, late}, newShortfall(5, 2, true)},
		"one lost its history":   {"aaaa", [][]duty.Event{fired, fired, fenced, late}, newShortfall(5, 2, false)},
		"one unconfirmed":        {"aaaa", [][]duty.Event{fired, fired, unconfirmed, late}, newShortfall(5, 2, false)},
		"one had a downtime": {
			"aaaa", [][]duty.Event{fired, fired, newEvent(duty.Missed, duty.ReasonDowntime, 5, 'a'), late},
			newShortfall(5, 2, false),
		},
		"two unresolved": {"aaaa", [][]duty.Event{fired, fired, unresolved, unresolved}, newShortfall(5, 2, true)},
		"all unresolved": {
			"aaa-", [][]duty.Event{unresolved, unresolved, unresolved},
			[]Shortfall{{5, duty.Attester, "alpha", []duty.ValidatorIndex{}, 0, false}},
		},
		"two on a fork":          {"aabb", [][]duty.Event{fired, fired, onFork, onFork}, newShortfall(6, 2, true)},
		"all late":               {"aaa-", [][]duty.Event{late, late, late}, newShortfall(5, 0, true)},
		"two took it over later": {"aaaa", [][]duty.Event{fired, fired}, newShortfall(5, 2, false)},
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

func TestSlotWithoutRecordsMakesALossUncertain(t *testing.T) {
	for reason, isCertain := range map[duty.Reason]bool{
		duty.ReasonDeadline: true, duty.ReasonNoRecord: false, duty.ReasonStoreError: false,
	} {
		url := harness.ServeHandler(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "text/event-stream")
			fmt.Fprintf(writer, "event: slot\ndata: {\"slot\":\"5\",\"id\":\"5-1-0\",\"status\":\"missed\",\"reason\":%q}\n\n",
				reason)
			fmt.Fprint(
				writer,
				"event: duty\ndata: {\"slot\":\"5\",\"id\":\"5-1-1\",\"type\":\"proposer\",\"status\":\"missed\",\"reason\":\"unresolved\"}\n\n: end\n",
			)
		}))
		quorum, nodes := Quorum{Threshold: 3}, newNodes("aaaa", duty.ValidatorActive)
		for _, node := range nodes[:2] {
			node.events = []duty.Event{
				{Type: duty.Proposer, Status: duty.Expired, Slot: 5, Validators: []duty.ValidatorIndex{7}},
			}
		}
		nodes[3].events = []duty.Event{
			{
				Type:       duty.Proposer,
				Status:     duty.Missed,
				Reason:     duty.ReasonDeadline,
				Slot:       5,
				Validators: []duty.ValidatorIndex{7},
			},
		}
		var err error
		nodes[2].client, err = client.New(url, client.Options{})
		require.NoError(t, err)
		require.NoError(t, nodes[2].fetchEvents(t.Context(), nil, 5, 5))
		if quorum.summarizeNodes(nodes); quorum.DutiesWithoutQuorum[0].Certain != isCertain {
			t.Errorf("reason %s: %+v, expected certainty %t", reason, quorum.DutiesWithoutQuorum[0], isCertain)
		}
	}
}

func TestUnresolvedAdditionIsNoLostBatch(t *testing.T) {
	quorum, nodes := Quorum{Threshold: 3}, newNodes("aaaa", duty.ValidatorActive)
	for _, node := range nodes {
		node.events = []duty.Event{{Type: duty.Proposer, Status: duty.Missed, Reason: duty.ReasonHistoryUnknown, Slot: 5}}
	}
	if quorum.summarizeNodes(nodes); len(quorum.DutiesWithoutQuorum) > 0 {
		t.Errorf("the duties without a quorum are %+v, expected none", quorum.DutiesWithoutQuorum)
	}
}

func TestAttestationThatFiredBeforeTheWindowHasItsQuorum(t *testing.T) {
	url := harness.ServeHandler(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "text/event-stream")
		if request.URL.Query().Get("from_slot") == "4" {
			fmt.Fprint(writer, "event: slot\ndata: {\"slot\":\"4\",\"id\":\"4-1-0\",\"status\":\"missed\"}\n\n")
			fmt.Fprint(
				writer,
				"event: duty\ndata: {\"slot\":\"4\",\"epoch\":\"2\",\"id\":\"4-1-1\",\"type\":\"attester\",\"status\":\"expired\",\"validators\":[\"7\"]}\n\n",
			)
		}
		fmt.Fprint(writer, "event: slot\ndata: {\"slot\":\"5\",\"id\":\"5-1-0\",\"status\":\"missed\"}\n\n: end\n")
	}))
	quorum, nodes := Quorum{Threshold: 3}, newNodes("aaaa", duty.ValidatorActive)
	for _, node := range nodes[:3] {
		var err error
		node.client, err = client.New(url, client.Options{})
		require.NoError(t, err)
		node.status.Chain = &duty.ChainSpec{SlotsPerEpoch: 2}
		require.NoError(t, node.fetchWindow(t.Context(), nil, 5, 5))
		node.status.Chain = nodes[3].status.Chain
	}
	nodes[3].events = []duty.Event{
		{
			Type:       duty.Attester,
			Status:     duty.Missed,
			Reason:     duty.ReasonReorg,
			Epoch:      2,
			Slot:       5,
			Validators: []duty.ValidatorIndex{7},
		},
	}
	if quorum.summarizeNodes(nodes); len(quorum.DutiesWithoutQuorum) > 0 {
		t.Errorf("the duties without a quorum are %+v, expected none", quorum.DutiesWithoutQuorum)
	}
}

func TestOperatorThatStopsDuringTheReportIsDown(t *testing.T) {
	// The node fails from its first event request on. With an end marker, that request still completes.
	for _, streamBody := range []string{": end\n", ""} {
		var isStopped atomic.Bool
		url := harness.ServeHandler(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case isStopped.Load():
				writer.WriteHeader(http.StatusBadGateway)
			case request.URL.Path == "/v1/status":
				chain := &duty.ChainSpec{SlotDuration: time.Second, SlotsPerEpoch: 4}
				require.NoError(t,
					json.NewEncoder(writer).Encode(duty.NodeStatus{
						Ready: true, ReplicaID: "id", Slot: 5, Chain: chain, Clock: duty.ClockStatus{Confirmed: true},
					}))
			case request.URL.Path == "/v1/validators":
				fmt.Fprint(writer, `[{"index":"7","cluster":"alpha","state":"active"}]`)
			default:
				isStopped.Store(true)
				writer.Header().Set("Content-Type", "text/event-stream")
				fmt.Fprint(writer, "event: slot\ndata: {\"slot\":\"4\",\"id\":\"4-1-0\",\"status\":\"missed\"}\n\n"+streamBody)
			}
		}))
		daemon, err := client.New(url, client.Options{})
		require.NoError(t, err)
		startedAt := time.Now()
		quorum, err := FetchQuorum(t.Context(), []Target{{url, daemon}},
			QuorumOptions{Threshold: 1, SlotCount: 1, Timeout: 3 * time.Second})
		require.NoError(t, err)
		duration := time.Since(startedAt)
		if len(quorum.Clusters) != 1 || quorum.Clusters[0].State != ClusterQuorumLost || quorum.Operators[0].Up ||
			duration >= transferTimeout {
			t.Errorf("stream %q: %+v after %s, expected a lost quorum before %s", streamBody, quorum, duration, transferTimeout)
		}
	}
}
