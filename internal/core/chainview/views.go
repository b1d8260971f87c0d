// Package chainview holds each upstream's view of the chain: its head, and its root of each epoch boundary under a
// lease.
//
// R(e), the root of the last block before epoch e, is the root of boundary e. Events and probes are evidence for it.
// A probe reads the head's header, and then one validator's attester duties if no event has reported that block's
// roots.
//
// Invariant: only evidence that is newer than a view's own changes or confirms its root, and a lease ends at most one
// lease duration after that evidence.
package chainview

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/blocktree"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/record/stored"
)

const (
	// AnswerTimeout is the time in which a healthy upstream answers a probe. A lease lasts one slot plus this.
	AnswerTimeout = 3 * time.Second
	// BurstDuration is the time in which the events arrive that an upstream has sent together, such as a chain_reorg
	// and its head event, or those that were buffered during a pause.
	BurstDuration = 50 * time.Millisecond
	// OutOfSyncSlots is the number of slots from which a view is behind another.
	OutOfSyncSlots = 8
	// propagationTime is how much later than another a healthy upstream may import a block.
	propagationTime = time.Second
	// failoverLead is how long before its end a lease that has not been renewed lets the fallback be probed.
	failoverLead = time.Second
	// maxImportCount bounds a view's imports. A view that is further behind loses its vote anyway.
	maxImportCount = 16
)

// Views holds the views of all upstreams, for the boundaries of the current and the previous epoch.
type Views struct {
	Blocks
	tree  *blocktree.Tree
	views []view
	now   clock.Instant
	slot  duty.Slot
	// laggingBranches outlasts the views.
	laggingBranches []stored.LaggingBranch
}

type view struct {
	head Head
	// isHeadAnnounced is false if only a header has shown head. Nothing then shows that the block is of this chain.
	isHeadAnnounced bool
	// isLastHeaderUnnamed is true if the last header came from the sync status. The block of head is then only a guess,
	// whose ancestry cannot refute a response.
	isLastHeaderUnnamed bool
	// headObservedAt is the timestamp of the evidence for head. headerReceivedAt is when the last header arrived.
	headObservedAt, headerReceivedAt clock.Instant
	// headerAnsweredAt is when the last header of any timestamp arrived. isHeaderSlow is true if that took over
	// AnswerTimeout.
	headerAnsweredAt clock.Instant
	isHeaderSlow     bool
	// headMovedAt is when head last changed.
	headMovedAt clock.Instant
	// probeMovedHeadAt is when a probe was sent that has moved the head since the last event, or zero.
	probeMovedHeadAt clock.Instant
	// formerHead is the previous head, for a chain_reorg that follows its head event, and formerObservedAt is its
	// timestamp.
	formerHead       Head
	formerObservedAt clock.Instant
	// unannouncedSince is when a probe first showed a new head that the stream has not named, or zero after an event.
	unannouncedSince clock.Instant
	// flushEnd is when the events end that a proxy may have buffered since then.
	flushEnd clock.Instant
	// highestHead is the highest head since the last reorg that was no replay.
	highestHead duty.Block
	// highestSlots holds the highest slot of a head in an even and in an odd epoch.
	highestSlots [2]duty.Slot
	// probedSlot is the highest slot of a header since the last reorg. A lower head is behind, so it is no provisional
	// root.
	probedSlot duty.Slot
	// announcedSlot is the slot of the last head event, and announcedAt is when that was applied.
	announcedSlot duty.Slot
	announcedAt   clock.Instant
	// bufferedBlock is that of the last head event that had to wait for a proof of the chain.
	bufferedBlock duty.Root
	// reorg is the last chain_reorg. It timestamps the head event of the same block.
	reorg observedBlock
	// lastLeaseStart is the start of the newest lease on any root. reorgLeaseStart is the latest start of a lease by
	// the events for the block of reorg.
	lastLeaseStart, reorgLeaseStart clock.Instant
	// reorgShownAt is when a header first showed the head of that chain_reorg, or zero.
	reorgShownAt clock.Instant
	// missedBlock is a block of the branch of head that the view has not imported in time, or zero.
	missedBlock importedBlock
	// imports holds the last moves of head to a child.
	imports []blockImport
	// gaps holds the last moves over unseen blocks. openGap is such a move to head, or zero.
	gaps    []headGap
	openGap headGap
	// firstHeadAt is when the view first had a head, or zero.
	firstHeadAt clock.Instant
	// caughtUpAt is the timestamp from which a header shows that the upstream is not importing old blocks.
	caughtUpAt clock.Instant
	// formerCaughtUpAt is its value before the last head event, whose chain_reorg can follow it.
	formerCaughtUpAt clock.Instant
	// probeFailedAt is when a probe last failed for another reason than a rate limit, or zero.
	probeFailedAt clock.Instant
	// regressedHead is an old head that a probe has returned to, as a frozen backend of a load balancer causes.
	regressedHead duty.Root
	// regression is the last header with a lower slot than the view's head.
	regression struct {
		slot duty.Slot
		at   clock.Instant
	}
	// refutedHead is an old head that has been a candidate root, until the upstream confirmed the view's root again. It
	// shows a frozen backend, so it becomes a candidate root again only once all responses have reported it for
	// AnswerTimeout.
	refutedHead duty.Root
	// refutedAt is when a probe last confirmed the view's root against a candidate root, or zero.
	refutedAt clock.Instant

	optimism Optimism
	// optimisticSince is when a probe first showed the flag, or zero.
	optimisticSince clock.Instant
	// flagCheckedAt is when the flag appeared, or when the last header arrived if that is later.
	flagCheckedAt clock.Instant
	// flaggedBlock is the last head that had the flag. flaggedEventAt is when an event last had it, or zero once it has
	// ended.
	flaggedBlock   duty.Root
	flaggedEventAt clock.Instant
	// isBranchUnvalidated is true if the flag has begun with a reorg, as it does on a branch with an invalid payload,
	// or if the view has had it since a first root that was unknown.
	isBranchUnvalidated bool
	// unflaggedCount is the number of headers in a row without the flag since it appeared.
	unflaggedCount int

	evidence      []evidence
	orphanedRoots []orphanedRoot
	// replacedHeads holds the old heads of the chain_reorg events of the last lease duration.
	replacedHeads []observedBlock

	// probeLead is how long before its end a lease is renewed.
	probeLead time.Duration
	// invalidatedAt is when a lease last ended early. The probes in flight then cannot renew it.
	invalidatedAt clock.Instant
	// resumedAt is when the process last resumed from a pause, or zero.
	resumedAt clock.Instant
	// probeRequestedAt is the timestamp from which evidence is needed although the leases go on, as after a reconnect.
	probeRequestedAt clock.Instant
	// probeScheduledAt is the same for a timestamp that can be in the future.
	probeScheduledAt clock.Instant
	// headRequestedAt is the same for a header that needs no duty response if it repeats head.
	headRequestedAt clock.Instant
	// streamChangedAt is when the stream last closed or opened again, or zero.
	streamChangedAt clock.Instant
	// interruptedSlot is the highest headSlot of evidence when the stream closed, or zero once a chain_reorg has left a
	// head from that slot on. A lower head can be that of a node that has restarted behind, and replays old blocks and
	// reorgs.
	interruptedSlot duty.Slot
	// isFailing is true if the last probe has failed.
	isFailing bool
}

type observedBlock struct {
	block duty.Root
	at    clock.Instant
}

// orphanedRoot is a root that the stream has left. The upstream's other endpoints can still serve it.
type orphanedRoot struct {
	boundary duty.Epoch
	root     duty.Root
	until    clock.Instant
}

// New returns views without a head or a boundary. Only the slot duration and the slots per epoch of spec are used.
func New(spec *duty.ChainSpec, tree *blocktree.Tree, upstreamCount int, random *rand.Rand) *Views {
	s := &Views{Blocks: Blocks{spec: spec}, tree: tree, views: make([]view, upstreamCount)}
	for index := range s.views {
		// The lead is random, so that processes that share an upstream do not probe it together.
		s.views[index].probeLead = AnswerTimeout - time.Duration(random.Int64N(int64(time.Second)))
	}
	return s
}

// ResetViews replaces the views by upstreamCount new ones, and keeps the known blocks. SetEpoch must follow.
func (s *Views) ResetViews(upstreamCount int, random *rand.Rand) {
	s.laggingBranches = s.GetLaggingBranches()
	s.views = New(s.spec, s.tree, upstreamCount, random).views
	for index := range s.heads {
		s.heads[index].upstreams = formerUpstreams
	}
}

// RemoveCandidate follows a response whose root the upstream's headers have refuted, and which ApplyBufferedRoot has
// applied.
func (s *Views) RemoveCandidate(upstream int, boundary duty.Epoch, root duty.Root) {
	if e := s.views[upstream].findEvidence(boundary); e != nil && e.candidate.Root == root {
		e.candidate, e.candidateAt = Candidate{}, 0
	}
}

// RemoveEvents forgets the roots that the upstream's events have reported, and the view that was built from them.
func (s *Views) RemoveEvents(upstream int) {
	for index := range s.heads {
		s.heads[index].upstreams &^= 1 << upstream
	}
	s.heads = slices.DeleteFunc(s.heads, func(h announcedHead) bool { return h.upstreams == 0 })
	s.RemoveView(upstream)
}

// SetSpec replaces the spec by one of the same chain. A shorter slot duration also shortens the current leases.
func (s *Views) SetSpec(spec *duty.ChainSpec) {
	s.spec = spec
	for index := range s.views {
		for boundaryIndex := range s.views[index].evidence {
			e := &s.views[index].evidence[boundaryIndex]
			e.leaseEnd = min(e.leaseEnd, e.observedAt.Add(s.GetLeaseDuration()))
		}
	}
}

// GetLeaseDuration returns how long evidence confirms a root.
func (s *Views) GetLeaseDuration() time.Duration { return s.spec.SlotDuration + AnswerTimeout }

// SetTime sets the instant and the slot that later calls refer to. The slot moves back when a clock step is
// rejected, and the slots that were recorded meanwhile move with it.
func (s *Views) SetTime(now clock.Instant, slot duty.Slot) {
	for index := 0; index < len(s.views) && slot < s.slot; index++ {
		for evidenceIndex := range s.views[index].evidence {
			e := &s.views[index].evidence[evidenceIndex]
			e.adoptedSlot, e.candidate.Slot = min(e.adoptedSlot, slot), min(e.candidate.Slot, slot)
		}
	}
	s.now, s.slot = now, slot
}

// SetEpoch moves the boundaries forward to those of epoch and the one before. A view's head supplies its new roots.
func (s *Views) SetEpoch(epoch duty.Epoch) {
	s.laggingBranches = slices.DeleteFunc(s.laggingBranches, func(b stored.LaggingBranch) bool {
		return b.Boundary+1 < epoch
	})
	for index := range s.views {
		v := &s.views[index]
		// An upstream that is unreachable stays unreachable, and evidence from before a pause stays outdated.
		inherited := evidence{
			createdAt: s.now, defaultVoteEnd: clock.Never, isRootPending: s.now < v.headerReceivedAt.Add(propagationTime),
		}
		if len(v.evidence) > 0 {
			last := &v.evidence[len(v.evidence)-1]
			inherited.defaultVoteEnd = last.defaultVoteEnd
			inherited.inconsistentUntil = last.inconsistentUntil
			if last.leaseEnd == 0 {
				inherited.observedAt = last.observedAt
			}
		}
		v.evidence = slices.DeleteFunc(v.evidence, func(e evidence) bool { return e.boundary+1 < epoch })
		for inherited.boundary = dutytable.GetPreviousEpoch(epoch); inherited.boundary <= epoch; inherited.boundary++ {
			if v.findEvidence(inherited.boundary) == nil {
				v.evidence = append(v.evidence, inherited)
			}
		}
	}
	for index := range s.views {
		v := &s.views[index]
		for evidenceIndex := range v.evidence {
			if e := &v.evidence[evidenceIndex]; e.root.IsZero() {
				s.applyHeadRoot(v, e, &v.head, v.headObservedAt, fromProbe)
				e.movedAt = v.headMovedAt
			}
		}
	}
}

func (v *view) findEvidence(boundary duty.Epoch) *evidence {
	for index := range v.evidence {
		if v.evidence[index].boundary == boundary {
			return &v.evidence[index]
		}
	}
	return nil
}

// GetUpstreamRoot returns the upstream's report on boundary. It is Unreachable if the views do not hold that boundary.
func (s *Views) GetUpstreamRoot(upstream int, boundary duty.Epoch) UpstreamRoot {
	v := &s.views[upstream]
	e := v.findEvidence(boundary)
	if e == nil {
		return UpstreamRoot{}
	}
	candidate, rootAfterReorg := e.candidate, duty.Root{}
	if v.reorgShownAt != 0 && e.servedAt >= v.reorgShownAt {
		rootAfterReorg = e.servedRoot
	}
	if candidate.Root == e.servedRoot && s.isIncorrectRoot(v, e) {
		candidate = Candidate{}
	}
	report := UpstreamRoot{
		LeaseState: e.getLeaseState(s.now, v.isFailing), Root: e.root, IsFinal: e.isFinal, IsReorged: e.isReorged,
		IsOrphaned:  e.isOrphaned,
		AdoptedSlot: e.adoptedSlot, Candidate: candidate, RootAfterReorg: rootAfterReorg, LeaseEnd: e.leaseEnd,
		HeadSlot:       e.headSlot,
		Optimism:       v.optimism,
		WasNeverLeased: e.wasNeverLeased, IsFailing: v.isFailing, InvalidatedAt: v.invalidatedAt,
		IsOfHead:            e.leaseEnd > s.now && e.observedAt >= v.headObservedAt,
		IsAnswering:         !v.isFailing && s.now < v.headerAnsweredAt.Add(AnswerTimeout) && v.head.Slot <= e.headSlot,
		HasFailedSinceLease: v.isFailing && (e.leaseEnd <= s.now || e.observedAt < v.probeFailedAt),
		MayBeInvalid:        v.optimism == Optimistic && v.isBranchUnvalidated && !e.wasValidated,
		IsFlagUnchecked:     v.optimism == Flagged && s.now >= v.getFlagTimeout(e),
		IsCandidateRecent:   e.candidateAt != 0 && s.now < e.candidateAt.Add(s.GetLeaseDuration()),
		HasNeverPassed: v.firstHeadAt < min(v.headMovedAt, e.createdAt) &&
			max(v.highestSlots[0], v.highestSlots[1]) < s.spec.FirstSlot(boundary),
		IsLastBlock:           !e.isFinal && e.headSlot+1 == s.spec.FirstSlot(boundary),
		IsReplacement:         e.isReplacement,
		OrphanedHead:          v.getOrphanedHead(),
		IsFirstRootPending:    e.root.IsZero() && (v.firstHeadAt == 0 || v.firstHeadAt >= e.createdAt),
		RewoundRoot:           s.getRewoundRoot(v, e),
		ReportsIncorrectRoots: s.isIncorrectByOtherView(v),
		IsInconsistent:        e.inconsistentUntil != 0,
		WasContradicted:       e.wasContradicted,
		WasValidated:          e.wasValidated,
		MovedAt:               e.movedAt,
		ObservedAt:            e.observedAt,
		DivergentRoot:         s.findDivergentRoot(e),
		IsCatchingUp:          s.isCatchingUp(v, e),
	}
	s.reportLag(v, e, &report)
	return report
}

// findDivergentRoot returns the first root of a view that does not descend from the provisional root of e, or zero. A
// view that is OutOfSyncSlots ahead is omitted, because the branch of e then has no vote against it.
func (s *Views) findDivergentRoot(e *evidence) duty.Root {
	for index := 0; index < len(s.views) && !e.isFinal; index++ {
		other := s.views[index].findEvidence(e.boundary)
		if other.headSlot <= e.headSlot || e.headSlot+OutOfSyncSlots <= other.headSlot {
			continue
		}
		if verdict, _ := s.tree.CheckAncestor(e.root, other.root, blocktree.HeadersOnly); verdict == blocktree.Refuted {
			return other.root
		}
	}
	return duty.Root{}
}

func (v *view) getOrphanedHead() duty.Root {
	if len(v.replacedHeads) == 0 {
		return duty.Root{}
	}
	return v.replacedHeads[len(v.replacedHeads)-1].block
}

// getFlagTimeout returns by when a header must show whether the optimistic flag on the root of e lasts.
func (v *view) getFlagTimeout(e *evidence) clock.Instant {
	return max(v.flagCheckedAt, e.adoptedAt).Add(AnswerTimeout)
}

// IsRootKnown reports whether an event has reported root or a view holds it or has it as a candidate, so that it is a
// block of this chain.
func (s *Views) IsRootKnown(root duty.Root) bool {
	return s.hasRoot(root) || (!root.IsZero() && slices.ContainsFunc(s.views, func(v view) bool {
		return slices.ContainsFunc(v.evidence, func(e evidence) bool { return e.root == root || e.probedRoot == root })
	}))
}

// HasHead reports whether the upstream has reported a head.
func (s *Views) HasHead(upstream int) bool { return s.views[upstream].headObservedAt != 0 }

// IsFirstHeadPending reports whether the upstream's first head is under a lease duration old, and another upstream has
// shown none yet. That one can serve headers by root, and any open stream has an event in that time unless a slot is
// empty.
func (s *Views) IsFirstHeadPending(upstream int) bool {
	return s.now < s.views[upstream].firstHeadAt.Add(s.GetLeaseDuration()) &&
		slices.ContainsFunc(s.views, func(v view) bool { return v.firstHeadAt == 0 })
}

// GetHead returns an upstream's head, which is zero until one is known.
func (s *Views) GetHead(upstream int) Head { return s.views[upstream].head }

// GetNextDeadline returns the next instant at which a report or a needed probe changes without an input.
func (s *Views) GetNextDeadline() clock.Instant {
	next := clock.Never
	for index := range s.views {
		v := &s.views[index]
		next = next.GetNext(s.now, v.missedBlock.at.Add(propagationTime/2), v.missedBlock.at.Add(propagationTime),
			v.invalidatedAt.Add(BurstDuration))
		next = next.GetNext(s.now, v.getStableTime(), v.probeScheduledAt)
		if s.IsFirstHeadPending(index) {
			next = next.GetNext(s.now, v.firstHeadAt.Add(s.GetLeaseDuration()))
		}
		if v.missedBlock.at != 0 {
			next = next.GetNext(s.now, s.getImportDeadline(v), getLagProbeTimeout(v.getLagStart()),
				getLagProbeTimeout(v.invalidatedAt))
		}
		if v.optimism != Validated {
			next = next.GetNext(s.now, v.flagCheckedAt.Add(s.GetLeaseDuration()))
		}
		for evidenceIndex := range v.evidence {
			e := &v.evidence[evidenceIndex]
			next = next.GetNext(s.now, e.leaseEnd.Add(-v.probeLead), e.leaseEnd.Add(-failoverLead), e.leaseEnd, e.defaultVoteEnd,
				s.getCatchUpProbeTime(v, e))
			next = next.GetNext(s.now, e.inconsistentUntil, v.getProbeTimeout(e))
			if v.optimism == Flagged {
				next = next.GetNext(s.now, v.getFlagTimeout(e))
			}
			if e.candidateAt != 0 {
				next = next.GetNext(s.now, e.candidateAt.Add(s.GetLeaseDuration()))
			}
		}
	}
	return next
}

// CheckInvariants returns an error if a lease is not backed by evidence.
func (s *Views) CheckInvariants() error {
	for index := range s.views {
		for _, e := range s.views[index].evidence {
			if e.leaseEnd != 0 &&
				(e.root.IsZero() || e.observedAt > s.now || e.leaseEnd > e.observedAt.Add(s.GetLeaseDuration())) {
				return fmt.Errorf("chainview: upstream %d holds root %s of boundary %d until %d, by evidence dated %d, at %d",
					index, e.root, e.boundary, e.leaseEnd, e.observedAt, s.now)
			}
		}
	}
	return nil
}
