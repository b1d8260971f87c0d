package chainview

import (
	"cmp"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/exchange"
)

// Candidate is a root that an upstream has reported and that differs from its view's root, but cannot replace that yet:
// the message waits for the upstream to prove its chain identity again, for a probe, or for repeated responses. The
// view has no lease meanwhile, so it is probed until a response confirms either root.
type Candidate struct {
	// Root is zero if there is no candidate root.
	Root duty.Root
	// IsProvisional is true if the upstream's head precedes the boundary.
	IsProvisional bool
	// MayBeOldHead is true if Root can come from a backend that is behind, or that has not served the header.
	MayBeOldHead bool
	// Slot is when Root was first reported, and HeadSlot is the slot of the upstream's head when it last was.
	Slot, HeadSlot duty.Slot
	// firstFinalSlot is when the first of the consecutive final candidate roots was reported. Their roots can differ.
	firstFinalSlot duty.Slot
	// wasReportedForBoth is true if Root has been the last served root of both boundaries at once.
	wasReportedForBoth bool
	// followsPersistentCandidate is true if a root with wasReportedForBoth has replaced a candidate for which
	// hasPersistentCandidate held, or if isSiblingOrLater held for one of the consecutive candidate roots.
	followsPersistentCandidate bool
}

func (r *Candidate) isFinal() bool { return !r.Root.IsZero() && !r.IsProvisional && !r.MayBeOldHead }

// recordOldHead must be called before a provisional root replaces e.candidate. oldHead is the upstream's head, or zero.
// If the upstream has reported final candidate roots before and after a new block, it had left e.root before its head
// moved back, so e.root is marked as orphaned.
func (e *evidence) recordOldHead(oldHead duty.Root) {
	if e.hasPersistentCandidate(oldHead) || e.candidate.followsPersistentCandidate {
		e.isOrphaned = true
	}
}

// extendCandidates must be called before the head moves to header. If header is a child of the head, it has the same
// dependent roots, so the HeadSlot of each final candidate root advances.
func (v *view) extendCandidates(header *exchange.HeadHeader) {
	for index := range v.evidence {
		r := &v.evidence[index].candidate
		if isChild := header.Parent == v.head.Block && !header.Parent.IsZero(); isChild && r.isFinal() {
			r.HeadSlot = header.Slot
		}
	}
}

func (e *evidence) hasPersistentCandidate(oldHead duty.Root) bool {
	r := &e.candidate
	contradictsFinalRoot := r.isFinal() && e.isFinal && r.Root != e.root
	precedesNewBlock := r.firstFinalSlot < r.HeadSlot
	isExplainedByRestart := r.Root == oldHead && r.firstFinalSlot >= r.Slot
	return contradictsFinalRoot && precedesNewBlock && !isExplainedByRestart
}

// setCandidate records that the upstream reported root at reportedAt, with a head in headSlot. reportedAt is zero for
// an event, whose roots belong to its own block. It ends the other views' leases on e.root, which can precede a reorg.
// Those of a majority end only once for each root, because a load balancer can keep returning to it.
func (s *Views) setCandidate(v *view, e *evidence, root duty.Root, headSlot duty.Slot, reportedAt clock.Instant) {
	candidate := Candidate{
		Root:               root,
		IsProvisional:      headSlot < s.spec.FirstSlot(e.boundary),
		MayBeOldHead:       reportedAt != 0 && s.isPossibleOldHead(v, e, root),
		Slot:               s.slot,
		HeadSlot:           headSlot,
		firstFinalSlot:     s.slot,
		wasReportedForBoth: v.isReportedForBoth(e, root),
	}
	isPersistent := e.candidate.followsPersistentCandidate ||
		(candidate.wasReportedForBoth && e.hasPersistentCandidate(root))
	candidate.followsPersistentCandidate = !candidate.IsProvisional && (isPersistent || s.isSiblingOrLater(root, e))
	if candidate.IsProvisional {
		e.recordOldHead(cmp.Or(v.head.Block, root)) // A response that was buffered can precede that head.
	} else if e.candidate.isFinal() && e.candidate.Root != e.root {
		candidate.firstFinalSlot = e.candidate.firstFinalSlot
	}
	announcedRoot := s.getAnnouncedRoot(v.head.Block, e.boundary)
	if isResponse := reportedAt != 0; isResponse && !v.isHeadAnnounced && cmp.Or(announcedRoot, root) != root {
		candidate.MayBeOldHead = true // Another upstream's event shows that the header is of another branch.
	}
	isOtherFinalRoot := !candidate.IsProvisional && !candidate.MayBeOldHead && root != e.root
	if root == e.candidate.Root {
		candidate.Slot = e.candidate.Slot
	}
	isNewDissent := isOtherFinalRoot && root != e.candidate.Root &&
		(root != e.dissentingRoot || 2*s.countLeases(v, e.boundary, e.root) <= len(s.views))
	// The header that shows a root to be no old head can arrive after the first response with that root.
	isNewBranch := !candidate.IsProvisional && root != e.dissentingRoot && s.isSiblingOrLater(root, e)
	if isNewDissent || isNewBranch {
		e.dissentingRoot = root
		s.leaveRoot(v, e, fromDuties)
	}
	e.candidate, e.candidateAt, e.leaseEnd = candidate, reportedAt, 0
	if candidate.MayBeOldHead && s.countLeases(v, e.boundary, e.root) > 0 {
		s.limitDefaultVotes(e.boundary, s.now) // The other views are not probed, so their leases are their answers.
	}
}

// isSiblingOrLater reports whether the header of root shows that it is no old head of the final branch of e.
func (s *Views) isSiblingOrLater(root duty.Root, e *evidence) bool {
	header, isKnown := s.tree.FindHeader(root)
	endSlot := s.tree.FindEndSlot(e.root)
	isOtherRoot := e.isFinal && root != e.root
	return isOtherRoot && isKnown && header.Slot+1 >= cmp.Or(endSlot, s.spec.FirstSlot(e.boundary))
}

// countLeases returns the number of views besides v that have a lease on root.
func (s *Views) countLeases(v *view, boundary duty.Epoch, root duty.Root) (count int) {
	for index := range s.views {
		if e := s.views[index].findEvidence(boundary); &s.views[index] != v && e.root == root && e.leaseEnd > s.now {
			count++
		}
	}
	return count
}

// setServedCandidate records the root of a response whose request was sent at sentAt, unless newer evidence exists.
func (s *Views) setServedCandidate(v *view, e *evidence, root duty.Root, sentAt clock.Instant) {
	headSlot := v.head.Slot
	if v.headObservedAt == 0 {
		headSlot = s.slot
	}
	// A root that the stream has just left is attributed to an endpoint that lags behind the stream. That does not
	// apply if the stream has reconnected, and so can have missed a reorg back, or if a response has already confirmed
	// e.root.
	mayBeLaggingEndpoint := !e.wasServed && (e.streamChangedAt < e.adoptedAt || sentAt < e.streamChangedAt)
	isFromLaggingEndpoint := v.isRootOrphaned(e.boundary, root, sentAt) && (root == e.root || mayBeLaggingEndpoint)
	if sentAt >= max(e.observedAt, e.candidateAt) && !isFromLaggingEndpoint {
		s.setCandidate(v, e, root, headSlot, sentAt)
		e.candidateReceivedAt = s.now
		contradictsFinalRoot := e.isFinal && root != e.root && !e.candidate.MayBeOldHead
		if contradictsFinalRoot && s.now < v.announcedAt.Add(BurstDuration) {
			v.flushEnd = s.now.Add(BurstDuration) // The last event can be the first of several old ones.
		}
	}
}

// contradictProvisionalRoots makes the head that a probe has shown at sentAt the candidate root of each provisional
// root that an earlier head has supplied. It becomes a root only once a duty response has reported it.
func (s *Views) contradictProvisionalRoots(v *view, sentAt clock.Instant) {
	for index := range v.evidence {
		e := &v.evidence[index]
		if e.isSupersededBy(&v.head) && v.head.Slot < s.spec.FirstSlot(e.boundary) {
			s.setServedCandidate(v, e, v.head.Block, sentAt)
		}
	}
}

// isSupersededBy reports whether the root is provisional, and head is a later block than the one that has supplied it.
func (e *evidence) isSupersededBy(head *Head) bool {
	isProvisional := !e.isFinal && !e.root.IsZero()
	isLaterBlock := e.headSlot < head.Slot && !head.Block.IsZero() && head.Block != e.root
	return isProvisional && isLaterBlock
}

// isCandidateNewer reports whether the response that has reported the candidate root can be newer than evidence
// timestamped observedAt. An event is timestamped by its arrival, and a response can overtake it. A server can handle
// overlapping requests in either order.
func (e *evidence) isCandidateNewer(observedAt clock.Instant, from evidenceSource) bool {
	isOnlyBehind := e.candidate.IsProvisional && e.isFinal
	isServed := e.candidateAt != 0
	isFinal := !e.candidate.IsProvisional && !e.candidate.MayBeOldHead
	isOverlapping := isServed && isFinal && observedAt < e.candidateReceivedAt
	isEventOfBurst := from == fromEvent && observedAt < e.candidateReceivedAt.Add(BurstDuration)
	mayHaveOvertakenEvent := isServed && isEventOfBurst && !isOnlyBehind
	return observedAt < e.candidateAt || isOverlapping || mayHaveOvertakenEvent
}

// ApplyBufferedRoot applies a response that was sent at sentAt and whose root cannot be applied yet. If the lease of
// boundary has expired, the late response to an earlier request must not renew it meanwhile.
func (s *Views) ApplyBufferedRoot(upstream int, boundary duty.Epoch, root duty.Root, sentAt clock.Instant) {
	v := &s.views[upstream]
	e := v.findEvidence(boundary)
	if e == nil {
		return
	}
	e.recordServedRoot(root, sentAt)
	switch {
	case e.root.IsZero():
	case e.leaseEnd > s.now:
		s.endLeases(v, sentAt)
	default:
		e.observedAt = max(e.observedAt, sentAt)
	}
	s.setServedCandidate(v, e, root, sentAt)
	s.extendDefaultVotes(v, stepBufferedRoot<<(boundary%2))
}

// ApplyBufferedEvent applies a head or chain_reorg event that cannot be applied yet.
func (s *Views) ApplyBufferedEvent(event *exchange.Event) {
	v := &s.views[event.Upstream]
	s.EndLeases(event.Upstream, s.now)
	if event.Kind == exchange.ChainReorg && event.Block == v.bufferedBlock {
		return // Its head event has reported the roots.
	}
	if event.Kind == exchange.Head {
		v.bufferedBlock = event.Block
	}
	for index := range v.evidence {
		e := &v.evidence[index]
		if root, headSlot := s.getEventRoot(event, e.boundary); !root.IsZero() {
			// A stream delivers its events in order, so the next one overrides this candidate root whatever its
			// timestamp.
			s.setCandidate(v, e, root, headSlot, 0)
			if cmp.Or(e.root, root) != root {
				e.observedAt = s.now // An older response can be buffered too, and must not renew the lease.
			}
		}
	}
}

// ApplyEarlyEvent applies an event of this chain that arrived at receivedAt, and whose slot has not started. It moves
// no head and grants no lease. Another root than the view's becomes its candidate root, and the other views may be
// about to follow.
func (s *Views) ApplyEarlyEvent(event *exchange.Event, receivedAt clock.Instant) {
	v := &s.views[event.Upstream]
	s.EndLeases(event.Upstream, receivedAt)
	for index := range v.evidence {
		e := &v.evidence[index]
		switch root, _ := s.getEventRoot(event, e.boundary); {
		case root.IsZero(), e.root.IsZero(), root == e.root:
		case event.Kind == exchange.ChainReorg: // The head event names the roots.
			s.leaveRoot(v, e, fromDuties)
		case root != e.candidate.Root:
			s.leaveRoot(v, e, fromDuties)
			s.setCandidate(v, e, root, s.slot, 0)
		}
	}
}

// getEventRoot returns the R(boundary) that event names, or zero, and the slot of its head. The block of a chain_reorg
// stands for its unknown roots.
func (s *Views) getEventRoot(event *exchange.Event, boundary duty.Epoch) (root duty.Root, headSlot duty.Slot) {
	if event.Kind != exchange.ChainReorg {
		head := Head{event.Slot, event.Block, event.PreviousRoot, event.CurrentRoot}
		return head.getRoot(s.spec, boundary), event.Slot
	}
	return event.Block, s.slot
}
