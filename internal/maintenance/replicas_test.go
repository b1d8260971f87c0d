package maintenance

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

// fakeNode serves a status, in which it shows its subscriptions.
type fakeNode struct {
	mutex  sync.Mutex
	status duty.NodeStatus
}

type fakeSubscription struct {
	node *fakeNode
	name string
}

func newFakeGateway() *fakeNode {
	gateway := &fakeNode{}
	for _, id := range []string{"a", "b", "c"} {
		gateway.status.Replicas = append(gateway.status.Replicas,
			duty.ReplicaStatus{URL: "url-" + id, ID: id, State: duty.ReplicaVoting})
	}
	return gateway
}

func (n *fakeNode) changeStatus(change func(*duty.NodeStatus)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.status.Subscribers = slices.Clone(n.status.Subscribers)
	n.status.Replicas = slices.Clone(n.status.Replicas)
	change(&n.status)
}

func (n *fakeNode) setReplicaState(index int, state duty.ReplicaState) {
	n.changeStatus(func(status *duty.NodeStatus) { status.Replicas[index].State = state })
}

func (n *fakeNode) GetStatus(context.Context) (duty.NodeStatus, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.status, nil
}

func (*fakeNode) GetUpcoming(context.Context, []string) (duty.Upcoming, error) {
	return duty.Upcoming{}, errors.ErrUnsupported
}

func (n *fakeNode) OpenSubscription(_ context.Context, options duty.SubscribeOptions) (duty.Subscription, error) {
	n.changeStatus(func(status *duty.NodeStatus) {
		status.Subscribers = append(status.Subscribers, duty.SubscriberStatus{Name: options.Name})
	})
	return fakeSubscription{n, options.Name}, nil
}

func (fakeSubscription) Next(ctx context.Context) (duty.Event, error) {
	<-ctx.Done()
	return duty.Event{}, ctx.Err()
}

func (s fakeSubscription) Close() {
	s.node.changeStatus(func(status *duty.NodeStatus) {
		status.Subscribers = slices.DeleteFunc(status.Subscribers, func(other duty.SubscriberStatus) bool {
			return other.Name == s.name
		})
	})
}

func newReplicaPlanner(t *testing.T, gateway *fakeNode, replicaID string) *Planner {
	planner, err := NewPlanner(t.Context(), Config{
		Options: Options{Duration: time.Minute}, Node: &fakeNode{status: duty.NodeStatus{ReplicaID: replicaID}},
		Gateway: gateway, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	return planner
}

func TestReplicaCanStopWhileTheOtherTwoVote(t *testing.T) {
	gateway := newFakeGateway()
	fetchPlan := func(replicaID string) Plan {
		plan, err := newReplicaPlanner(t, gateway, replicaID).FetchPlan(t.Context())
		require.NoError(t, err)
		return plan
	}
	gateway.setReplicaState(0, duty.ReplicaNotReady)
	if plan := fetchPlan("a"); !plan.IsSafe || plan.WaitSeconds != 0 || len(plan.Window.LostDuties) > 0 {
		t.Errorf("the plan is %+v, expected a stop now at no cost", plan)
	}
	assertObstacle(t, fetchPlan("b"), "would have 1 of the 2 replicas", "url-a is not_ready")
	assertObstacle(t, fetchPlan("d"), "none has this node's replica ID d")
}

func TestReplicasThatWaitTogetherStopOneAtATime(t *testing.T) {
	for _, startGap := range []time.Duration{0, time.Millisecond, 1500 * time.Millisecond, 2500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			gateway := newFakeGateway()
			var commands sync.WaitGroup
			for index, replicaID := range []string{"a", "b", "c"} {
				commands.Go(func() {
					_, err := newReplicaPlanner(t, gateway, replicaID).WaitForWindow(t.Context())
					require.NoError(t, err)
					time.Sleep(second) // The caller takes this long to stop the replica.
					if status, _ := gateway.GetStatus(t.Context()); status.CountVotingReplicas() < 3 {
						t.Errorf("start gap %s: replica %s stops beside %+v", startGap, replicaID, status.Replicas)
					}
					gateway.setReplicaState(index, duty.ReplicaUnreachable)
					time.Sleep(time.Minute)
					gateway.setReplicaState(index, duty.ReplicaVoting)
				})
				time.Sleep(startGap)
			}
			commands.Wait()
		})
	}
}

// secondGateway shows the announcements of its replicas, and only those subscriptions that it has received.
type secondGateway struct {
	*fakeNode
	nodes []*fakeNode
}

func (g secondGateway) GetStatus(ctx context.Context) (duty.NodeStatus, error) {
	for index, node := range g.nodes {
		nodeStatus, _ := node.GetStatus(ctx)
		g.changeStatus(
			func(status *duty.NodeStatus) { status.Replicas[index].Announcements = nodeStatus.ListAnnouncements() },
		)
	}
	return g.fakeNode.GetStatus(ctx)
}

func TestReplicasTakeTurnsThroughDifferentGateways(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := []*fakeNode{{status: duty.NodeStatus{ReplicaID: "a"}}, {status: duty.NodeStatus{ReplicaID: "b"}}}
		var returnedAt [2]time.Time
		var commands sync.WaitGroup
		for index, node := range nodes {
			commands.Go(func() {
				planner, err := NewPlanner(t.Context(), Config{
					Node: node, Gateway: secondGateway{newFakeGateway(), nodes}, Logger: slog.New(slog.DiscardHandler),
				})
				require.NoError(t, err)
				_, err = planner.WaitForWindow(t.Context())
				require.NoError(t, err)
				returnedAt[index] = time.Now()
			})
		}
		commands.Wait()
		if gap := returnedAt[1].Sub(returnedAt[0]); gap < announcementHold-pollInterval {
			t.Errorf("the second command has returned %s after the first, expected about %s", gap, announcementHold)
		}
	})
}
