package chainview

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
)

// ApplyServedRoot applies the dependent root of a duty response whose request was sent at sentAt. isProbe is true
// for a one-index request. Any other only confirms the view's root or becomes its rival, unless a probe awaits this root.
// finalRoot is the root in use if that is final, or else zero.
//
// The header and the duties can come from different backends of a load balancer. Where the two may not fit, the probe
// repeats only this request, which another backend may answer.
func (s *Views) ApplyServedRoot(upstream int, boundary duty.Epoch, root, finalRoot duty.Root, sentAt clock.Instant, isProbe bool) {
	v := &s.views[upstream]
	e := v.findEvidence(boundary)
	if e == nil {
		return
	}
	if e.noteServedRoot(root, sentAt); s.isMisnamed(v, e) {
		return
	}
	if v.isRootWithdrawn(boundary, root, sentAt) {
		s.setServedRival(v, e, root, sentAt)
		return
	}
	if isAwaited := s.isRootAwaited(v, e) && v.headerReceivedAt <= sentAt; !isProbe && !isAwaited {
		s.applyRoot(v, e, root, false, sentAt, fromDuties)
		return
	}
	if sentAt < e.observedAt && root != e.root {
		s.applyRoot(v, e, root, false, sentAt, fromProbe)
		return
	}
	isFinal := v.head.Slot >= s.spec.FirstSlot(boundary)
	isRival := isFinal && !finalRoot.IsZero() && root != finalRoot && !e.isWithdrawn
	isHeldAsFinal := root == finalRoot || (root == e.root && e.isFinal)
	isOldHead := isFinal && !isHeldAsFinal && s.isOldHeadSuspected(v, e, root)
	isUnpaired := isRival && s.getNamedRoot(v.head.Block, boundary) == finalRoot
	switch {
	case !isFinal && root == v.regressedHead:
		e.isRootAwaited = e.isRootAwaited && s.now < v.headerReceivedAt.Add(AnswerTimeout) // Only a later header can make the root final.
		return
	case !isOldHead && !isUnpaired, s.hasPersisted(e, root, sentAt):
	case root == v.refutedHead && sentAt < e.candidateSince.Add(AnswerTimeout):
		return
	case isUnpaired, isRival && (root != e.root || s.hasBeenBehind(v, e)), root == v.regressedHead:
		s.setServedRival(v, e, root, sentAt)
		return
	default:
		isFinal = false
	}
	s.extendPendingVotes(v, stepAppliedRoot<<(boundary%2))
	// An unknown old head looks like a final root, so without a chain_reorg two probes in a row must name a new one,
	// or else another upstream.
	needsRepetition := isRival && root != e.root && !s.isLeasedAsFinal(boundary, root)
	if needsRepetition && root == e.candidateRoot && v.awaitsLaterRoot(e) && !s.hasPersisted(e, root, sentAt) {
		return
	}
	e.isRootAwaited, v.isFailing = e.isRootAwaited && sentAt < v.headerReceivedAt, false
	if needsRepetition && root != e.candidateRoot {
		e.candidateRoot, e.candidateSince = root, sentAt
		s.setServedRival(v, e, root, sentAt)
		s.leaveRoot(v, e, fromProbe)
		s.endLeases(v, s.now)
		return
	}
	if root != e.root && v.head.Slot < s.spec.FirstSlot(boundary) && !finalRoot.IsZero() && root != finalRoot && !v.head.Block.IsZero() && root != v.head.Block {
		v.probeRequestedAt = s.now // The head has moved since the header, and can have passed the boundary.
	}
	s.applyRoot(v, e, root, isFinal, sentAt, fromProbe)
}

// hasPersisted counts a probe that names a doubtful root. It reports whether all responses have named it for one lease.
// Beside a backend that is behind or on another branch, some would have come from the other backend by then.
func (s *Views) hasPersisted(e *evidence, root duty.Root, sentAt clock.Instant) bool {
	if root != e.candidateRoot {
		e.candidateRoot, e.candidateSince = root, sentAt
	}
	return sentAt >= e.candidateSince.Add(s.GetLeaseDuration())
}

// awaitsLaterRoot reports whether the response is outstanding that would show the candidate of e as misnamed.
func (v *view) awaitsLaterRoot(e *evidence) bool {
	later := &v.evidence[len(v.evidence)-1]
	return e != later && e.isFinal && later.servedAt < e.candidateSince
}

func (s *Views) isLeasedAsFinal(boundary duty.Epoch, root duty.Root) bool {
	return slices.ContainsFunc(s.views, func(v view) bool {
		e := v.findEvidence(boundary)
		return e.root == root && e.isFinal && e.leaseEnd > s.now
	})
}

// isOldHeadSuspected reports whether root can be the head of a backend that has not reached the boundary of e.
func (s *Views) isOldHeadSuspected(v *view, e *evidence, root duty.Root) bool {
	isNamedForBoth := len(v.evidence) > 1 && v.evidence[0].servedRoot == root && v.evidence[1].servedRoot == root
	return isNamedForBoth || s.hasBeenBehind(v, e) || s.mayBeOldHead(e.boundary, root) || slices.ContainsFunc(s.views, func(other view) bool {
		return other.regressedHead == root || (other.head.Block == root && other.head.Slot+1 < s.spec.FirstSlot(e.boundary))
	})
}

// hasBeenBehind reports whether a header of the last lease duration has moved the view's head back before the boundary of e.
func (s *Views) hasBeenBehind(v *view, e *evidence) bool {
	return v.regression.at != 0 && s.now < v.regression.at.Add(s.GetLeaseDuration()) && v.regression.slot < s.spec.FirstSlot(e.boundary)
}

// noteServedRoot records the root that a response names. Another root than the last one ends a row of probes.
func (e *evidence) noteServedRoot(root duty.Root, sentAt clock.Instant) {
	if e.servedRoot, e.servedAt = root, sentAt; root != e.candidateRoot {
		e.candidateRoot = duty.Root{}
	}
}

// isMisnamed reports whether the last root that the upstream has served for e fits no chain. The view's root of the
// earlier boundary precedes both boundaries. It can only be that of the later one too if it stays that of the earlier
// one, and if the head is not between the two. Some servers name each root one boundary late.
func (s *Views) isMisnamed(v *view, e *evidence) bool {
	earlier, later := &v.evidence[0], &v.evidence[len(v.evidence)-1]
	if !earlier.isFinal || later.servedRoot != earlier.root || later.root == earlier.root || e.servedRoot == e.root {
		return false
	}
	hasOtherEarlierRoot := !earlier.servedRoot.IsZero() && earlier.servedRoot != earlier.root
	return hasOtherEarlierRoot || (e == later && s.spec.EpochOf(v.head.Slot) == earlier.boundary)
}
