package beaconapi

import (
	"context"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/beaconhttp"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/core/quorum"
	"bifrost.internal/dutyd/internal/record"
)

// voteTimeout is how long a request waits for the vote. It is the time in which a healthy upstream answers a probe.
const voteTimeout = 3 * time.Second

// Node is what the handler needs of a scheduler. Its methods are safe for concurrent use.
type Node interface {
	// GetView does not wait for the actor.
	GetView() View
	OpenSubscription(context.Context, duty.SubscribeOptions) (duty.Subscription, error)
	// ListFiredValidators returns, sorted, the validators whose duty has fired in slot so far.
	ListFiredValidators(duty.Type, duty.Slot) ([]duty.ValidatorIndex, error)
	// AddSignatures returns the status of each signature, and keeps the first of each duty across a restart.
	AddSignatures([]record.Signature) ([]record.SignatureStatus, error)
}

// View is the scheduler's state at one instant.
type View struct {
	*core.Snapshot
	// Clock.Elapsed is the time at which to check the leases of Snapshot.
	Clock clock.Reading
	Head  duty.Block
	// Upstreams is in the order of preference.
	Upstreams []Upstream
	// Superseded is closed once a later view can differ.
	Superseded <-chan struct{}
}

// SelectHead returns View.Head after status, whose winning head can fall back to an ancestor while upstreams catch up.
// previous then stays for as long as a healthy upstream of the winning branch has reached it.
func SelectHead(previous duty.Block, status *duty.NodeStatus) duty.Block {
	isBehind := !status.Head.Root.IsZero() && status.Head.Slot < previous.Slot
	if isBehind && slices.ContainsFunc(status.Upstreams, func(u duty.UpstreamStatus) bool {
		return u.State == duty.UpstreamVoting && u.OnWinningBranch && u.HeadSlot >= previous.Slot
	}) {
		return previous
	}
	return status.Head
}

// Upstream is a beacon node and its standing in the vote.
type Upstream struct {
	duty.UpstreamStatus
	core.UpstreamDetails
	Client *beaconhttp.Client
}

// upstreamRank orders the upstreams by how well they can answer.
type upstreamRank int

const (
	rankAtHead    upstreamRank = iota // It is on the winning branch, answers, and has the winning head.
	rankLagging                       // It is on the winning branch, answers, and is under quorum.OutOfSyncSlots slots behind.
	rankOnBranch                      // It is like rankLagging, but slow, unreachable, optimistic or frozen.
	rankOtherHead                     // It answers and has the winning dependent root, but its head is beside the winning one.
	rankSameChain                     // It has shown this chain.
	rankUnusable
)

func (v *View) getRank(upstream *Upstream) upstreamRank {
	switch {
	case upstream.State == duty.UpstreamOtherChain, upstream.Spec == nil && upstream.DependentRoot.IsZero():
		return rankUnusable
	case !upstream.OnWinningBranch && v.hasOtherHead(upstream):
		return rankOtherHead
	case !upstream.OnWinningBranch, upstream.HeadSlot+quorum.OutOfSyncSlots <= v.Head.Slot:
		return rankSameChain
	case upstream.State != duty.UpstreamVoting:
		return rankOnBranch
	case upstream.HeadSlot < v.Head.Slot:
		return rankLagging
	}
	return rankAtHead
}

// hasOtherHead is true for the only upstream that has seen a reorg, while a hung one still wins the tie on the head. It
// is false beside a majority that answers.
func (v *View) hasOtherHead(upstream *Upstream) bool {
	hasWinningRoot, votingCount := false, 0
	for index := range v.Upstreams {
		if other := &v.Upstreams[index]; other.OnWinningBranch {
			hasWinningRoot = hasWinningRoot || other.DependentRoot == upstream.DependentRoot
			if other.State == duty.UpstreamVoting {
				votingCount++
			}
		}
	}
	isCurrent := upstream.State == duty.UpstreamVoting && upstream.HeadSlot+1 >= v.Head.Slot
	return isCurrent && hasWinningRoot && votingCount <= 1
}

// listUpstreams returns the upstreams of lastRank or better, by rank and then by preference.
func (v *View) listUpstreams(lastRank upstreamRank) (upstreams []*Upstream) {
	for rank := rankAtHead; rank <= lastRank; rank++ {
		for index := range v.Upstreams {
			if upstream := &v.Upstreams[index]; v.getRank(upstream) == rank {
				upstreams = append(upstreams, upstream)
			}
		}
	}
	return upstreams
}

// findUpstream returns nil for an upstream that a reload has removed.
func (v *View) findUpstream(client *beaconhttp.Client) *Upstream {
	if index := slices.IndexFunc(v.Upstreams, func(u Upstream) bool { return u.Client == client }); index >= 0 {
		return &v.Upstreams[index]
	}
	return nil
}

func (v *View) isOnWinningBranch(client *beaconhttp.Client) bool {
	upstream := v.findUpstream(client)
	return upstream != nil && upstream.OnWinningBranch
}

// isOptimistic reports whether every upstream of the winning branch has an unverified head.
func (v *View) isOptimistic() bool {
	upstreams := v.listUpstreams(rankOnBranch)
	isVerified := func(u *Upstream) bool { return u.State != duty.UpstreamSyncing }
	return len(upstreams) > 0 && !slices.ContainsFunc(upstreams, isVerified)
}

// findRoot returns R(boundary) while it is verified, and otherwise zero.
func (v *View) findRoot(boundary duty.Epoch) duty.Root { return v.FindRoot(v.Clock.Elapsed, boundary) }

// getHedgeDelay returns how long an upstream has a request to itself: 1 s of a 12 s slot. It requires a spec.
func (v *View) getHedgeDelay() time.Duration { return v.Spec.SlotDuration / 12 }

// getEpochDuration requires a spec.
func (v *View) getEpochDuration() time.Duration {
	return time.Duration(v.Spec.SlotsPerEpoch) * v.Spec.SlotDuration
}

// waitForView returns the first view that isExpected accepts, or false after timeout or the end of ctx.
func (h *handler) waitForView(ctx context.Context, timeout time.Duration, isExpected func(*View) bool) (View, bool) {
	expired := time.After(timeout)
	for {
		view := h.Node.GetView()
		if isExpected(&view) {
			return view, true
		}
		select {
		case <-view.Superseded:
		case <-expired:
			return view, false
		case <-ctx.Done():
			return view, false
		}
	}
}
