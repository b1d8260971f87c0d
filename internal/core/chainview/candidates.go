package chainview

import (
	"cmp"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/exchange"
)

// Candidate is a root that an upstream has reported instead of its view's, by evidence that cannot change the view yet:
// it waits for the proof of the chain, a probe or a repetition. The view has no lease meanwhile, so probes go on until
// one confirms either root.
type Candidate struct {
	// Root is zero if there is no candidate root.
	Root duty.Root
	// IsProvisional is true if the upstream's head precedes the boundary.
	IsProvisional bool
	// MayBeOldHead is true if Root can come from a backend that is behind, or that has not served the header.
	MayBeOldHead bool
	// Slot is when Root was first reported, and HeadSlot is the slot of the upstream's head when it last was.
	Slot, HeadSlot duty.Slot
	// firstFinalSlot is when the first of the final candidate roots in a row was reported. Their roots can differ.
	firstFinalSlot duty.Slot
	// wasReportedForBoth is true if Root has been the last served root of both boundaries at once.
	wasReportedForBoth bool
	// followsPersistentCandidate is true if such a root has replaced final candidate roots that were reported before
	// and after a new block, or if a candidate root in this row cannot be an old head by its slot.
	followsPersistentCandidate bool
}

func (r *Candidate) isFinal() bool { return !r.Root.IsZero() && !r.IsProvisional && !r.MayBeOldHead }

// recordOldHead precedes a change of the candidate root to a provisional one, for oldHead, which can be zero. If final
// candidate roots have been reported before and after a new block, no restart explains them, and the root is orphaned.
func (e *evidence) recordOldHead(oldHead duty.Root) {
	if e.hasPersistentCandidate(oldHead) || e.candidate.followsPersistentCandidate {
		e.isOrphaned = true
	}
}

// extendCandidates precedes the move to header. A child of the head that a final candidate root was reported with has
// that candidate root too.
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
	return r.isFinal() && r.firstFinalSlot < r.HeadSlot && e.isFinal && r.Root != e.root &&
		(r.Root != oldHead || r.firstFinalSlot < r.Slot)
}

// setCandidate records that the upstream named root at reportedAt, from a head in headSlot. reportedAt is zero for an
// event, whose roots are those of its own block. The other views are probed, unless they are a majority: the candidate
// root can be of another chain.
func (s *Views) setCandidate(v *view, e *evidence, root duty.Root, headSlot duty.Slot, reportedAt clock.Instant) {
	candidate := Candidate{
		root, headSlot < s.spec.FirstSlot(e.boundary), reportedAt != 0 && s.isPossibleOldHead(v, e, root), s.slot, headSlot,
		s.slot, v.isReportedForBoth(e, root), false,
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
	if !v.isHeadAnnounced && !announcedRoot.IsZero() && announcedRoot != root {
		candidate.MayBeOldHead = true // Another upstream's event shows that the header is of another branch.
	}
	if root == e.candidate.Root {
		candidate.Slot = e.candidate.Slot
	} else if !candidate.IsProvisional && !candidate.MayBeOldHead && root != e.root &&
		2*s.countLeases(v, e.boundary, e.root) <= len(s.views) {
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
	// An orphaned root comes from an endpoint that lags, unless the stream can have missed the return to it.
	// So can any stream once the endpoints have caught up with it.
	mayBeLaggingEndpoint := !e.wasServed && (e.streamChangedAt < e.adoptedAt || sentAt < e.streamChangedAt)
	isFromLaggingEndpoint := v.isRootOrphaned(e.boundary, root, sentAt) && (root == e.root || mayBeLaggingEndpoint)
	if sentAt >= max(e.observedAt, e.candidateAt) && !isFromLaggingEndpoint {
		s.setCandidate(v, e, root, headSlot, sentAt)
		e.candidateReceivedAt = s.now
		if e.isFinal && root != e.root && !e.candidate.MayBeOldHead && s.now < v.announcedAt.Add(BurstDuration) {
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
	return !e.isFinal && !e.root.IsZero() && e.headSlot < head.Slot && !head.Block.IsZero() && head.Block != e.root
}

// isCandidateNewer reports whether the response that has reported the candidate root can be newer than evidence
// timestamped observedAt. An event is timestamped by its arrival, and a response can overtake it. A server can handle
// overlapping requests in either order.
func (e *evidence) isCandidateNewer(observedAt clock.Instant, from evidenceSource) bool {
	isOnlyBehind := e.candidate.IsProvisional && e.isFinal
	isOverlapping := e.candidateAt != 0 && !e.candidate.IsProvisional && !e.candidate.MayBeOldHead &&
		observedAt < e.candidateReceivedAt
	return observedAt < e.candidateAt || isOverlapping ||
		(from == fromEvent && e.candidateAt != 0 && !isOnlyBehind && observedAt < e.candidateReceivedAt.Add(BurstDuration))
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
		case root.IsZero() || e.root.IsZero():
		case root == e.root:
			e.earlyEventSlot = s.slot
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
