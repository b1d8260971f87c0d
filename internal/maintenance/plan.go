// Package maintenance finds the next time at which a node can stop, for "dutyd maintenance". It reads the HTTP API.
package maintenance

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/capacity"
)

// MaxDuration bounds Options.Duration. Far shorter downtimes already end beyond the known duties.
const MaxDuration = 24 * time.Hour

// startWarnings show that the next start would not have the validators and settings that are in use.
var startWarnings = []duty.WarningKind{duty.WarningUnlistedValidators, duty.WarningPollFailed, duty.WarningReloadFailed}

// Options describes the planned downtime.
type Options struct {
	// Duration lasts from the stop until the next process has loaded its store.
	Duration time.Duration
	// IsRestartOnly is true if the host keeps running and runtime-dir is kept. Otherwise the plan covers a reboot too.
	IsRestartOnly bool
	// MaxProposals is the number of proposals, and of slots with an unknown proposer, that a safe window can have.
	MaxProposals int
}

// Plan is the next safe window, or else the cheapest one and why it is not safe.
type Plan struct {
	IsSafe bool `json:"safe"`
	// Obstacles is empty if IsSafe is true.
	Obstacles []string `json:"obstacles"`
	// Window is nil if the node's duties cannot be predicted.
	Window *Window `json:"window,omitempty"`
	// WaitSeconds is the time until Window.StopAt, or 0 if that has come.
	WaitSeconds float64 `json:"wait_seconds"`
	// QuorumCheck says what was read to exclude a lost quorum.
	QuorumCheck QuorumCheck `json:"quorum_check"`
}

// QuorumCheck names the source of a plan's statement on the quorum.
type QuorumCheck string

// The values of QuorumCheck.
const (
	CheckedNothing   QuorumCheck = "none"
	CheckedOperators QuorumCheck = "operators"
	CheckedReplicas  QuorumCheck = "replicas"
)

// CheckSafety returns an error unless the plan is safe.
func (p *Plan) CheckSafety() error {
	if p.IsSafe {
		return nil
	}
	return errors.New("no safe time to stop is known")
}

func (p *Plan) addObstacles(obstacles ...string) {
	p.Obstacles = append(p.Obstacles, obstacles...)
	p.IsSafe = len(p.Obstacles) == 0
}

func newPlan() Plan { return Plan{IsSafe: true, Obstacles: []string{}, QuorumCheck: CheckedNothing} }

// newNodePlan returns the plan of a node whose duties no replica takes over.
func newNodePlan(node *nodeState, options *Options) Plan {
	plan, status := newPlan(), &node.status
	// A stop does not make a disabled type or a fence of some validators worse.
	if !capacity.CanFireEnabledTypes(status, status.Epoch) {
		plan.addObstacles("this node is not ready: " + strings.Join(status.NotReadyReasons, "; "))
	} else if status.Store.Error != "" { // A node that cannot save its duty sets stays ready.
		plan.addObstacles("the next start can lack duty sets: " + status.Store.Error)
	}
	if status.Store.HasUnsavedList {
		plan.addObstacles("the next start can fence or lack validators: the last change of the list is not stored yet")
	}
	if status.Clock.Suspect != "" {
		plan.addObstacles("the next start can reject this node's clock: " + status.Clock.Suspect)
	}
	if isBranchOutvoted(status.Upstreams) {
		plan.addObstacles("the next start can follow another branch: the one in use would not win a vote")
	}
	for _, warning := range status.Warnings {
		if slices.Contains(startWarnings, warning.Kind) {
			plan.addObstacles(fmt.Sprintf("the next start can fail or lack validators: %s: %s", warning.Kind, warning.Message))
		}
	}
	if status.Chain == nil {
		return plan
	}
	windows := node.listWindows(options)
	if len(windows) == 0 {
		plan.addObstacles("this node is fenced beyond the next epoch")
		return plan
	}
	// MinFunc returns the first of equal elements, which is the next safe window if there is one.
	countExcess := func(w *Window) int { return max(w.countPossibleProposals()-options.MaxProposals, 0) }
	window := slices.MinFunc(windows, func(a, b Window) int {
		if a.FencesEpoch == b.FencesEpoch {
			return cmp.Compare(countExcess(&a), countExcess(&b))
		} else if a.FencesEpoch {
			return 1
		}
		return -1
	})
	plan.Window = &window
	plan.WaitSeconds = max(window.StopAt.Sub(status.Clock.Estimate), 0).Seconds()
	if window.FencesEpoch {
		plan.addObstacles("each stop would fence the rest of an epoch's attestations: " +
			cmp.Or(status.Store.RebootCost, "the downtime would contain the start of an epoch"))
	}
	if countExcess(&window) > 0 {
		plan.addObstacles(node.describeProposals(&window))
		if cost := status.Store.RebootCost; cost != "" && !options.IsRestartOnly {
			plan.addObstacles("a reboot must end with its epoch: " + cost)
		}
	}
	return plan
}

// isBranchOutvoted reports whether the branch in use lacks the most votes, where only the first upstream's vote wins a
// tie. Only evidence that a restart discards then keeps it in use.
func isBranchOutvoted(upstreams []duty.UpstreamStatus) bool {
	votesFor, votesAgainst, hasFirstVote := 0, 0, false
	for index, upstream := range upstreams {
		if upstream.State == duty.UpstreamVoting && upstream.OnWinningBranch {
			votesFor++
			hasFirstVote = hasFirstVote || index == 0
		} else if upstream.State == duty.UpstreamVoting {
			votesAgainst++
		}
	}
	return votesAgainst > votesFor || votesAgainst > 0 && votesAgainst == votesFor && !hasFirstVote
}

func (n *nodeState) describeProposals(window *Window) string {
	knownCount, proposalCount := 0, 0
	for _, duties := range n.upcoming.Slots {
		if count, isKnown := duties.Counts[duty.Proposer]; isKnown {
			knownCount++
			proposalCount += count
		}
	}
	return fmt.Sprintf("this node proposes in %d of the %d slots whose proposer is known; the cheapest stop has %d "+
		"proposals and %d slots whose proposer is not known yet, so it needs --max-proposals %d",
		proposalCount, knownCount, window.LostDuties[duty.Proposer], window.UnknownSlots[duty.Proposer],
		window.countPossibleProposals())
}
