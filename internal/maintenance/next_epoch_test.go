package maintenance

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/capacity"
	"bifrost.internal/dutyd/internal/inspect"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

func TestNodeWithoutAnUpstreamCountsOnlyForItsEpoch(t *testing.T) {
	runWithFixture(t, 1, 2, nil, func(t *testing.T, f *fixture) {
		f.sleepUntil(firstSlot+8, second)
		if status := &f.readNodeState().status; !capacity.CanFireEnabledTypes(status, status.Epoch+1) {
			t.Errorf("a healthy node with epochs %+v does not count for the next epoch", status.Epochs)
		}
		now := f.upstream.Now()
		require.NoError(
			t,
			f.upstream.AddFault(beacontest.Fault{Kind: beacontest.FaultHang, Start: now, End: now + time.Hour}),
		)
		f.sleepUntil(firstSlot+34, second)
		status := &f.readNodeState().status
		if !capacity.CanFireEnabledTypes(status, status.Epoch) || capacity.CanFireEnabledTypes(status, status.Epoch+1) {
			t.Errorf("a node with epochs %+v counts for another time than its epoch", status.Epochs)
		}
	})
}

// newChainWithEpochEnd returns a chain whose epoch 0 ends after remaining.
func newChainWithEpochEnd(remaining time.Duration) *duty.ChainSpec {
	return &duty.ChainSpec{
		GenesisTime: time.Now().Add(remaining - 32*slotDuration), SlotDuration: slotDuration, SlotsPerEpoch: 32,
	}
}

func TestReplicaWithoutTheNextEpochIsNoSpareInIt(t *testing.T) {
	gateway := newFakeGateway()
	gateway.status.Replicas[2].LacksNextEpoch = true
	for remaining, isSafe := range map[time.Duration]bool{5 * time.Minute: true, 30 * second: false} {
		gateway.status.Chain = newChainWithEpochEnd(remaining)
		plan, err := newReplicaPlanner(t, gateway, "a").FetchPlan(t.Context())
		require.NoError(t, err)
		if !isSafe {
			assertObstacle(t, plan, "url-c "+lacksNextEpoch)
		} else if !plan.IsSafe {
			t.Errorf("a stop inside the epoch has the obstacles %q", plan.Obstacles)
		}
	}
}

// serveOperator returns an operator of one cluster with a signer, in slot 0. A zero nextRoot leaves the next epoch
// unresolved.
func serveOperator(t *testing.T, id string, nextRoot duty.Root) inspect.Target {
	status := duty.NodeStatus{
		Ready: true, ReplicaID: id, Chain: newChainWithEpochEnd(time.Minute), Clock: duty.ClockStatus{Confirmed: true},
		Subscribers: []duty.SubscriberStatus{{}},
		Epochs: []duty.EpochStatus{
			{Epoch: 1, Type: duty.Attester, Resolved: !nextRoot.IsZero(), DependentRoot: nextRoot},
			{Epoch: 1, Resolved: true},
		},
	}
	url := harness.ServeHandler(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/status" {
			_ = json.NewEncoder(writer).Encode(status)
		} else {
			fmt.Fprint(writer, `[{"index":"1","cluster":"alpha","state":"active"}]`)
		}
	}))
	api, err := client.New(url, client.Options{})
	require.NoError(t, err)
	return inspect.Target{URL: id, Client: api}
}

func TestOperatorWithoutTheNextEpochDoesNotCountInIt(t *testing.T) {
	for name, nextRoot := range map[string]duty.Root{"unresolved": {}, "another root": {2}} {
		t.Run(name, func(t *testing.T) { assertOperatorCountsOnlyInItsEpoch(t, nextRoot) })
	}
}

func assertOperatorCountsOnlyInItsEpoch(t *testing.T, nextRoot duty.Root) {
	own := serveOperator(t, "own", duty.Root{1})
	planner, err := NewPlanner(t.Context(), Config{
		Node:          own.Client,
		QuorumOptions: inspect.QuorumOptions{Threshold: 3, Timeout: time.Minute},
		Operators: []inspect.Target{
			serveOperator(t, "b", duty.Root{1}),
			serveOperator(t, "c", duty.Root{1}),
			serveOperator(t, "d", nextRoot),
			own,
		},
		Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	checked := planner.checkQuorum(t.Context())
	plan := newPlan()
	plan.Window = new(newWindow(checked.nextEpochStart.Add(-time.Minute), second))
	checked.applyToPlan(&plan)
	if !plan.IsSafe {
		t.Errorf("a stop inside the epoch has the obstacles %q", plan.Obstacles)
	}
	plan.Window = new(newWindow(plan.Window.StopAt, time.Minute))
	checked.applyToPlan(&plan)
	assertObstacle(t, plan, "with 2 of the 3 operators", "(d "+lacksNextEpoch+")")
}
