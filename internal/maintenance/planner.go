package maintenance

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/inspect"
	"bifrost.internal/dutyd/internal/replicas"
)

// pollInterval separates the plans of WaitForWindow.
const pollInterval = time.Second

// Node is the part of client.Client that a planner uses.
type Node interface {
	GetStatus(context.Context) (duty.NodeStatus, error)
	GetUpcoming(ctx context.Context, clusterIDs []string) (duty.Upcoming, error)
	OpenSubscription(context.Context, duty.SubscribeOptions) (duty.Subscription, error)
}

// Config configures NewPlanner. Node and Logger are required.
type Config struct {
	Options
	Node Node
	// Gateway is set if Node is a replica. Operators is then not read, because the gateway keeps running.
	Gateway Node
	// Operators is empty, or ends with Node. An earlier one can be Node too.
	Operators     []inspect.Target
	QuorumOptions inspect.QuorumOptions
	Logger        *slog.Logger
}

// Planner plans one stop of one node. It is not safe for concurrent use.
type Planner struct {
	Config
	identity      string
	announcements *announcements
	// monitor is nil without Operators.
	monitor *inspect.Monitor
	// ownURLs has a key for each of Operators that is Node.
	ownURLs sync.Map
}

// NewPlanner returns an error if the node does not answer.
func NewPlanner(ctx context.Context, config Config) (*Planner, error) {
	status, err := config.Node.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	if len(status.Clusters) > 0 {
		return nil, errors.New("the token is limited to some clusters, but a stop affects all; use one without clusters")
	}
	p := &Planner{Config: config, identity: getIdentity(&status)}
	p.announcements = newAnnouncements(p.identity)
	if len(config.Operators) > 0 {
		config.QuorumOptions.IsStopping = func(url string, status *duty.NodeStatus) bool {
			identity := getIdentity(status)
			if url == config.Operators[len(config.Operators)-1].URL || identity == p.identity {
				p.ownURLs.Store(url, true)
				return true
			}
			return p.announcements.isStoppingFirst(status.ListAnnouncements(), identity)
		}
		p.monitor = inspect.NewMonitor(config.Operators, config.QuorumOptions)
	}
	return p, nil
}

// FetchPlan reads the other operators or the gateway first, so that the plan's times are current.
func (p *Planner) FetchPlan(ctx context.Context) (Plan, error) {
	return p.fetchNodePlan(ctx, p.checkQuorum(ctx), &nodeState{})
}

func (p *Planner) checkQuorum(ctx context.Context) quorumObstacles {
	if p.Gateway != nil {
		return p.checkReplicas(ctx)
	} else if p.monitor != nil {
		return p.checkOperators(ctx)
	}
	return quorumObstacles{source: CheckedNothing}
}

// fetchNodePlan updates node, and adds the result of checkQuorum to its plan.
func (p *Planner) fetchNodePlan(ctx context.Context, checked quorumObstacles, node *nodeState) (Plan, error) {
	plan := newPlan()
	if p.Gateway != nil { // The other two replicas fire every duty.
		plan.Window = new(newWindow(time.Now().Round(0), p.Duration))
	} else {
		if err := node.fetchChanges(ctx, p.Node); err != nil {
			return Plan{}, err
		}
		plan = newNodePlan(node, &p.Options)
		if inspect.IsReplica(&node.status) {
			plan.addObstacles("a gateway reads this node, so its other replicas decide; set --gateway")
		}
	}
	checked.applyToPlan(&plan)
	return plan, nil
}

// fetchChanges reads the upcoming duties only if the status shows that they can have changed. A gateway needs several
// round trips per slot for them, which can exceed stopTolerance.
func (n *nodeState) fetchChanges(ctx context.Context, node Node) error {
	var err error
	n.status, err = node.GetStatus(ctx)
	if err != nil || n.status.Chain == nil { // A node without a chain has no duties, and its status says why.
		return err
	}
	if len(n.upcoming.Slots) > 0 && n.dutyVersion == formatDutyVersion(&n.status) {
		return nil
	}
	n.dutyVersion = formatDutyVersion(&n.status)
	n.upcoming, err = node.GetUpcoming(ctx, nil)
	if err != nil {
		return err
	}
	n.status, err = node.GetStatus(ctx) // The status comes last for its clock.
	return err
}

// formatDutyVersion identifies what the upcoming duties depend on.
func formatDutyVersion(status *duty.NodeStatus) string {
	return fmt.Sprint(status.Epoch, status.SnapshotVersion, status.Validators, status.Epochs)
}

// WaitForWindow returns a safe plan at its StopAt. It plans again every second, and once more at that time, so it
// follows reorgs. When ctx ends, it returns the last plan, marked as not safe, and the error of ctx.
func (p *Planner) WaitForWindow(ctx context.Context) (last Plan, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Every gateway shows a replica's own announcement. One of release 0.4.0 shows only those that it has received.
	for _, target := range []Node{p.Node, p.Gateway} {
		if target == nil {
			continue
		}
		if err := p.announcements.announceStop(ctx, target); err != nil {
			return Plan{}, fmt.Errorf("announce the stop: %w", err)
		}
	}
	last = newPlan()
	for description := ""; ctx.Err() == nil; sleep(ctx, pollInterval) {
		plan, isDue := p.pollPlan(ctx)
		if ctx.Err() != nil {
			break
		} else if isDue {
			return plan, nil
		}
		if next := describeWait(&plan); next != description {
			description = next
			p.Logger.Info("waiting", "for", description)
		}
		last = plan
	}
	if last.IsSafe {
		last.addObstacles("the wait has ended before the next window")
	}
	return last, ctx.Err()
}

// pollPlan waits for a window that opens before the next poll could have finished, which takes the quorum's timeout
// while an operator hangs. It then reads only this node's changes, because the window is open for just stopTolerance.
func (p *Planner) pollPlan(ctx context.Context) (plan Plan, isDue bool) {
	startedAt := time.Now()
	checked := p.checkQuorum(ctx)
	delay := announcementDelay
	if p.Gateway != nil {
		delay += replicas.PollInterval
	}
	isAnnounced := checked.source == CheckedNothing || startedAt.Sub(p.announcements.startedAt) >= delay
	var node nodeState
	plan = p.fetchPlanOrObstacle(ctx, checked, &node)
	if !plan.IsSafe || !isAnnounced {
		return plan, false
	}
	if wait := convertSeconds(plan.WaitSeconds); wait > 0 && wait < pollInterval+2*time.Since(startedAt) {
		sleep(ctx, wait+time.Millisecond) // The node's clock can run slightly slower than this one.
		plan = p.fetchPlanOrObstacle(ctx, checked, &node)
	}
	return plan, plan.IsSafe && plan.WaitSeconds == 0 && !plan.Window.AssumesLock
}

// fetchPlanOrObstacle lets a wait continue after a failed request.
func (p *Planner) fetchPlanOrObstacle(ctx context.Context, checked quorumObstacles, node *nodeState) Plan {
	plan, err := p.fetchNodePlan(ctx, checked, node)
	if err != nil {
		plan = newPlan()
		checked.applyToPlan(&plan)
		plan.addObstacles("this node is unreadable: " + err.Error())
	}
	return plan
}

func describeWait(plan *Plan) string {
	switch {
	case !plan.IsSafe:
		return strings.Join(plan.Obstacles, "; ")
	case plan.QuorumCheck == CheckedReplicas:
		return "announcements of the other replicas"
	}
	return "the window at " + plan.Window.StopAt.UTC().Format(time.RFC3339)
}

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}
