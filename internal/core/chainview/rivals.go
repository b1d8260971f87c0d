package chainview

import (
	"cmp"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/exchange"
)

// Rival is a root that an upstream has named instead of its view's, by evidence that cannot change the view yet: it
// awaits the proof of the chain, a probe or a repetition. The view has no lease meanwhile, so probes go on until one
// confirms either root.
type Rival struct {
	// Root is zero if there is no rival.
	Root duty.Root
	// IsProvisional is true if the upstream's head precedes the boundary.
	IsProvisional bool
	// MayBeOldHead is true if Root can come from a backend that is behind, or that has not served the header.
	MayBeOldHead bool
	// Slot is when Root was first named, and HeadSlot is the slot of the upstream's head when it last was.
	Slot, HeadSlot duty.Slot
	// firstFinalSlot is when the first of the final rivals in a row was named. Their roots can differ.
	firstFinalSlot duty.Slot
	// wasNamedForBoth is true if Root has been the last served root of both boundaries at once.
	wasNamedForBoth bool
	// followsLastingRival is true if such a root has replaced final rivals that were named before and after a new block,
	// or if a rival in this row cannot be an old head by its slot.
	followsLastingRival bool
}

func (r *Rival) isFinal() bool { return !r.Root.IsZero() && !r.IsProvisional && !r.MayBeOldHead }

// noteOldHead precedes a change of the rival to a provisional one, for oldHead, which can be zero. If final rivals have
// been named before and after a new block, no restart explains them, and the root is withdrawn.
func (e *evidence) noteOldHead(oldHead duty.Root) {
	if e.hasLastingRival(oldHead) || e.rival.followsLastingRival {
		e.isWithdrawn = true
	}
}

// extendRivals precedes the move to header. A child of the head that a final rival was named with has that rival too.
func (v *view) extendRivals(header *exchange.HeadHeader) {
	for index := range v.evidence {
		r := &v.evidence[index].rival
		if isChild := header.Parent == v.head.Block && !header.Parent.IsZero(); isChild && r.isFinal() {
			r.HeadSlot = header.Slot
		}
	}
}

func (e *evidence) hasLastingRival(oldHead duty.Root) bool {
	r := &e.rival
	return r.isFinal() && r.firstFinalSlot < r.HeadSlot && e.isFinal && r.Root != e.root &&
		(r.Root != oldHead || r.firstFinalSlot < r.Slot)
}

// setRival records that the upstream named root at namedAt, from a head in headSlot. namedAt is zero for an event,
// whose roots are those of its own block. The other views are probed, unless they are a majority: the rival can be of
// another chain.
func (s *Views) setRival(v *view, e *evidence, root duty.Root, headSlot duty.Slot, namedAt clock.Instant) {
	rival := Rival{
		root, headSlot < s.spec.FirstSlot(e.boundary), namedAt != 0 && s.isOldHeadSuspected(v, e, root), s.slot, headSlot,
		s.slot, v.isNamedForBoth(e, root), false,
	}
	isLasting := e.rival.followsLastingRival || (rival.wasNamedForBoth && e.hasLastingRival(root))
	rival.followsLastingRival = !rival.IsProvisional && (isLasting || s.isSiblingOrLater(root, e))
	if rival.IsProvisional {
		e.noteOldHead(cmp.Or(v.head.Block, root)) // A response that was held can precede that head.
	} else if e.rival.isFinal() && e.rival.Root != e.root {
		rival.firstFinalSlot = e.rival.firstFinalSlot
	}
	if named := s.getNamedRoot(v.head.Block, e.boundary); !v.isHeadAnnounced && !named.IsZero() && named != root {
		rival.MayBeOldHead = true // Another upstream's event shows that the header is of another branch.
	}
	if root == e.rival.Root {
		rival.Slot = e.rival.Slot
	} else if !rival.IsProvisional && !rival.MayBeOldHead && root != e.root &&
		2*s.countLeases(v, e.boundary, e.root) <= len(s.views) {
		s.leaveRoot(v, e, fromDuties)
	}
	e.rival, e.rivalAt, e.leaseEnd = rival, namedAt, 0
	if rival.MayBeOldHead && s.countLeases(v, e.boundary, e.root) > 0 {
		s.limitPendingVotes(e.boundary, s.now) // The other views are not probed, so their leases are their answers.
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

// setServedRival records the root of a response whose request was sent at sentAt, unless newer evidence exists.
func (s *Views) setServedRival(v *view, e *evidence, root duty.Root, sentAt clock.Instant) {
	headSlot := v.head.Slot
	if v.headObservedAt == 0 {
		headSlot = s.slot
	}
	// A withdrawn root comes from an endpoint that lags, unless the stream can have missed the return to it.
	// So can any stream once the endpoints have caught up with it.
	mayLag := !e.wasServed && (e.streamChangedAt < e.adoptedAt || sentAt < e.streamChangedAt)
	isLagging := v.isRootWithdrawn(e.boundary, root, sentAt) && (root == e.root || mayLag)
	if sentAt >= max(e.observedAt, e.rivalAt) && !isLagging {
		s.setRival(v, e, root, headSlot, sentAt)
		e.rivalReceivedAt = s.now
		if e.isFinal && root != e.root && !e.rival.MayBeOldHead && s.now < v.announcedAt.Add(BurstDuration) {
			v.flushEnd = s.now.Add(BurstDuration) // The last event can be the first of several old ones.
		}
	}
}

// contradictProvisionalRoots makes the head that a probe has shown at sentAt the rival of each provisional root that an
// earlier head has supplied. It becomes a root only once a duty response has named it.
func (s *Views) contradictProvisionalRoots(v *view, sentAt clock.Instant) {
	for index := range v.evidence {
		e := &v.evidence[index]
		if e.isPassedBy(&v.head) && v.head.Slot < s.spec.FirstSlot(e.boundary) {
			s.setServedRival(v, e, v.head.Block, sentAt)
		}
	}
}

// isPassedBy reports whether the root is provisional, and head is a later block than the one that has supplied it.
func (e *evidence) isPassedBy(head *Head) bool {
	return !e.isFinal && !e.root.IsZero() && e.headSlot < head.Slot && !head.Block.IsZero() && head.Block != e.root
}

// isRivalNewer reports whether the response that has named the rival can be newer than evidence dated observedAt. An
// event is dated by its arrival, and a response can overtake it. A server can handle overlapping requests in either
// order.
func (e *evidence) isRivalNewer(observedAt clock.Instant, from evidenceSource) bool {
	isMerelyBehind := e.rival.IsProvisional && e.isFinal
	isOverlapping := e.rivalAt != 0 && !e.rival.IsProvisional && !e.rival.MayBeOldHead && observedAt < e.rivalReceivedAt
	return observedAt < e.rivalAt || isOverlapping ||
		(from == fromEvent && e.rivalAt != 0 && !isMerelyBehind && observedAt < e.rivalReceivedAt.Add(BurstDuration))
}

// ApplyHeldRoot applies a response that was sent at sentAt and whose root cannot be applied yet. If the lease of
// boundary has lapsed, the late response to an earlier request must not renew it meanwhile.
func (s *Views) ApplyHeldRoot(upstream int, boundary duty.Epoch, root duty.Root, sentAt clock.Instant) {
	v := &s.views[upstream]
	e := v.findEvidence(boundary)
	if e == nil {
		return
	}
	e.noteServedRoot(root, sentAt)
	switch {
	case e.root.IsZero():
	case e.leaseEnd > s.now:
		s.endLeases(v, sentAt)
	default:
		e.observedAt = max(e.observedAt, sentAt)
	}
	s.setServedRival(v, e, root, sentAt)
	s.extendPendingVotes(v, stepHeldRoot<<(boundary%2))
}

// ApplyHeldEvent applies a head or chain_reorg event that cannot be applied yet.
func (s *Views) ApplyHeldEvent(event *exchange.Event) {
	v := &s.views[event.Upstream]
	s.EndLeases(event.Upstream, s.now)
	if event.Kind == exchange.ChainReorg && event.Block == v.heldBlock {
		return // Its head event has named the roots.
	}
	if event.Kind == exchange.Head {
		v.heldBlock = event.Block
	}
	for index := range v.evidence {
		e := &v.evidence[index]
		if root, headSlot := s.getEventRoot(event, e.boundary); !root.IsZero() {
			// A stream delivers its events in order, so the next one overrides this rival whatever its date.
			s.setRival(v, e, root, headSlot, 0)
		}
	}
}

// ApplyEarlyEvent applies an event of this chain that arrived at receivedAt, and whose slot has not started. It moves
// no head and grants no lease. Another root than the view's becomes its rival, and the other views may be about to
// follow.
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
		case root != e.rival.Root:
			s.leaveRoot(v, e, fromDuties)
			s.setRival(v, e, root, s.slot, 0)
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
