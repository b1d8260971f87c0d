package chainview

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
)

// minAgreeingCount is the number of consecutive responses that must report an unconfirmed root. With two evenly used
// backends, the probability that all come from one given backend is 2^-20.
const minAgreeingCount = 20

// minRepeatedCount replaces minAgreeingCount for any other root that replaces a final one: the first probe, and one
// round of requests.
const minRepeatedCount = 5

// ApplyServedRoot applies the dependent root of a duty response whose request was sent at sentAt. isProbe is true
// for a one-index request. Any other only confirms the view's root or becomes its candidate root, unless a probe waits
// for this root. finalRoot is the root in use if that is final, or else zero.
//
// The header and the duties can come from different backends of a load balancer. Where the two may not fit, the probe
// repeats only this request, which another backend may answer.
func (s *Views) ApplyServedRoot(
	upstream int, boundary duty.Epoch, root, finalRoot duty.Root, sentAt clock.Instant, isProbe bool,
) {
	v := &s.views[upstream]
	e := v.findEvidence(boundary)
	if e == nil {
		return
	}
	e.recordServedRoot(root, sentAt)
	s.recordReportedRoot(e, root, sentAt)
	e.agreeingCount++
	if s.isIncorrectRoot(v, e) {
		return
	}
	s.requestOtherRoot(v, e)
	if v.isRootOrphaned(boundary, root, sentAt) {
		s.setServedCandidate(v, e, root, sentAt)
		return
	}
	if isPending := s.isRootPending(v, e) && v.headerReceivedAt <= sentAt; !isProbe && !isPending {
		s.applyRoot(v, e, root, false, sentAt, fromDuties)
		return
	}
	if sentAt < e.observedAt && root != e.root {
		s.applyRoot(v, e, root, false, sentAt, fromProbe)
		return
	}
	isFinal := v.head.Slot >= s.spec.FirstSlot(boundary)
	differsFromFinalRoot := !finalRoot.IsZero() && root != finalRoot
	isCandidate := isFinal && differsFromFinalRoot && !e.isOrphaned
	isKnownAsFinal := root == finalRoot || (root == e.root && e.isFinal)
	announcedRoot := s.getHeaderRoot(v, e)
	mayBeOldHead := s.isPossibleOldHead(v, e, root) || (finalRoot.IsZero() && s.hasSeenLaterBlock(v, boundary, root))
	isConfirmedFinal := isKnownAsFinal || root == announcedRoot
	isOldHead := isFinal && !isConfirmedFinal && mayBeOldHead
	isUnpaired := isCandidate && announcedRoot == finalRoot
	// A provisional root is the head.
	differsFromHead := !v.head.Block.IsZero() && root != v.head.Block
	isViewRootCurrent := root == e.root && !e.isSupersededBy(&v.head)
	isOfOtherHead := !isFinal && !isViewRootCurrent && differsFromHead
	// A root that is leased as provisional needs the extra probes only after a contradiction.
	confirmsViewRoot := !isCandidate && root == e.root
	isSampled := e.agreeingCount >= minAgreeingCount || (confirmsViewRoot && s.getRepeatedCount(v) < minAgreeingCount)
	e.isUnconfirmed = true
	needsSamples := false
	switch {
	case isOfOtherHead && s.isKnownBefore(root, v.head.Slot):
		fallthrough
	case !isFinal && root == v.regressedHead:
		e.isRootPending = e.isRootPending &&
			s.now < v.headerReceivedAt.Add(AnswerTimeout) // Only a later header can make the root final.
		return
	case isOfOtherHead, !isFinal && root != e.root && v.head.Slot < v.probedSlot:
		s.setServedCandidate(v, e, root, sentAt)
		e.isRootPending, e.isUnconfirmed = false, false
		return
	case !isOldHead && !isUnpaired, s.hasPersisted(e, root, sentAt) && isSampled:
	case root == v.refutedHead && sentAt < e.probedRootSince.Add(AnswerTimeout):
		return
	case isUnpaired, isCandidate, root == v.regressedHead, root != e.root && s.hasSeenLaterBlock(v, boundary, root):
		s.setServedCandidate(v, e, root, sentAt)
		return
	default:
		if isFinal = false; !isSampled && root == e.root {
			v.probeRequestedAt, needsSamples = s.now, true
		}
	}
	s.extendDefaultVotes(v, stepAppliedRoot<<(boundary%2))
	// An unknown old head looks like a final root, so without a chain_reorg a second probe must name a new one
	// repeatedly, or else another upstream.
	needsRepetition := isCandidate && root != e.root && !s.isLeasedAsFinal(boundary, root)
	// An event can be wrong, so one that gives the header's block another root only causes a round of requests.
	// So does a header that would end the lag of a losing root.
	contradictsAnnouncedRoot := isFinal && !announcedRoot.IsZero() && root != announcedRoot
	repeatsLosingRoot := isCandidate && root == e.root && root != announcedRoot
	isContradicted := contradictsAnnouncedRoot || (repeatsLosingRoot && e.headSlot+OutOfSyncSlots <= v.head.Slot)
	e.isUnconfirmed = (isContradicted || needsRepetition) && e.agreeingCount < s.getRepeatedCount(v)
	if e.isUnconfirmed && (!needsRepetition || root == e.probedRoot) {
		return
	}
	waitsForLaterRoot := needsRepetition && root == e.probedRoot && v.waitsForLaterRoot(e)
	if waitsForLaterRoot && (!s.hasPersisted(e, root, sentAt) || !isSampled) {
		return
	}
	e.isRootPending, v.isFailing = e.isRootPending && sentAt < v.headerReceivedAt, false
	if needsSamples {
		e.isRootPending, e.isUnconfirmed = true, true // The probe goes on in rounds, instead of one response per header.
	}
	if needsRepetition && root != e.probedRoot {
		e.probedRoot, e.probedRootSince = root, sentAt
		s.setServedCandidate(v, e, root, sentAt)
		s.leaveRoot(v, e, fromProbe)
		s.endLeases(v, s.now)
		return
	}
	s.applyRoot(v, e, root, isFinal, sentAt, fromProbe)
}

// hasPersisted sets e.probedRoot to root, and reports whether all responses have reported it for one lease duration. If
// another backend had another root, one of the responses would have come from it in that time.
func (s *Views) hasPersisted(e *evidence, root duty.Root, sentAt clock.Instant) bool {
	if root != e.probedRoot {
		e.probedRoot, e.probedRootSince = root, sentAt
	}
	return sentAt >= e.probedRootSince.Add(s.GetLeaseDuration())
}

// waitsForLaterRoot reports whether isIncorrectRoot still needs a response for the later boundary to check
// e.probedRoot.
func (v *view) waitsForLaterRoot(e *evidence) bool {
	later := &v.evidence[len(v.evidence)-1]
	return e != later && e.isFinal && later.servedAt < e.probedRootSince
}

func (s *Views) isLeasedAsFinal(boundary duty.Epoch, root duty.Root) bool {
	return slices.ContainsFunc(s.views, func(v view) bool {
		e := v.findEvidence(boundary)
		return e.root == root && e.isFinal && e.leaseEnd > s.now
	})
}

// isPossibleOldHead reports whether root can be the head of a backend that has not reached the boundary of e.
func (s *Views) isPossibleOldHead(v *view, e *evidence, root duty.Root) bool {
	if v.isReportedForBoth(e, root) || s.hasBeenBehind(v, e) || s.mayBeOldHead(e.boundary, root) {
		return true
	}
	return slices.ContainsFunc(s.views, func(other view) bool {
		return other.regressedHead == root || (other.head.Block == root && other.head.Slot+1 < s.spec.FirstSlot(e.boundary))
	})
}

// isReportedForBoth reports whether the upstream has served root for both boundaries. That holds for as long as root is
// the candidate root of e, because a node that catches up names another old head in some responses.
func (v *view) isReportedForBoth(e *evidence, root duty.Root) bool {
	isServedForBoth := len(v.evidence) > 1 && v.evidence[0].servedRoot == root && v.evidence[1].servedRoot == root
	return isServedForBoth || (root == e.candidate.Root && e.candidate.wasReportedForBoth)
}

// getRepeatedCount returns the number of consecutive responses that must report a root before it replaces a final one.
// An upstream that has contradicted itself in the last epoch does so at many probes, and one of them would reach
// minRepeatedCount by chance.
func (s *Views) getRepeatedCount(v *view) int {
	contradictedAt := max(v.refutedAt, v.regression.at)
	if contradictedAt != 0 && s.now < contradictedAt.Add(time.Duration(s.spec.SlotsPerEpoch)*s.spec.SlotDuration) {
		return minAgreeingCount
	}
	return minRepeatedCount
}

// hasSeenLaterBlock reports whether root is known, and the view has had a later head in the epoch before boundary.
func (s *Views) hasSeenLaterBlock(v *view, boundary duty.Epoch, root duty.Root) bool {
	highestSlot := v.highestSlots[(boundary-1)%2]
	header, hasHeader := s.tree.FindHeader(root)
	isEarlier := s.isKnownBefore(root, highestSlot) || (hasHeader && header.Slot < highestSlot)
	return s.spec.EpochOf(highestSlot)+1 == boundary && isEarlier
}

// hasBeenBehind reports whether a header of the last lease duration has moved the view's head back before the boundary
// of e.
func (s *Views) hasBeenBehind(v *view, e *evidence) bool {
	isRecent := v.regression.at != 0 && s.now < v.regression.at.Add(s.GetLeaseDuration())
	isRootRegressedHead := !e.root.IsZero() && e.root == v.regressedHead
	return isRecent && !isRootRegressedHead && v.regression.slot < s.spec.FirstSlot(e.boundary)
}

// recordServedRoot records the root of a response whose request was sent at sentAt. A root that differs from the last
// one resets agreeingCount.
func (e *evidence) recordServedRoot(root duty.Root, sentAt clock.Instant) {
	e.wasServed = e.wasServed || root == e.root
	e.wasContradicted = e.wasContradicted || (e.isFinal && root != e.root)
	if root != e.servedRoot {
		e.agreeingCount, e.isUnconfirmed, e.servedSince = 0, false, sentAt
	}
	e.servedRoot, e.servedAt = root, sentAt
	if root != e.probedRoot {
		e.probedRoot = duty.Root{}
	}
}

// requestOtherRoot adds the other boundary to the probe if isIncorrectRoot needs its response to check e.servedRoot.
// That boundary's lease can last longer than the repeated requests for e, so it would not be probed otherwise.
func (s *Views) requestOtherRoot(v *view, e *evidence) {
	earlier, other := &v.evidence[0], &v.evidence[0]
	if e == earlier {
		other = &v.evidence[len(v.evidence)-1]
	}
	affectsEarlierRoot := e == earlier || e.servedRoot == earlier.root
	mayBeIncorrectRoot := earlier.isFinal && e.servedRoot != e.root && affectsEarlierRoot
	if mayBeIncorrectRoot && other.servedAt < e.servedSince && !other.isRootPending {
		other.isRootPending, v.probeRequestedAt = true, s.now
	}
}

// isIncorrectRoot reports whether e.servedRoot is impossible on any chain. Some servers report R(b-1) for boundary b.
// R(b) equals R(b-1) only if epoch b-1 is empty, so that is impossible if the upstream also serves another root for
// b-1, or if its head is in epoch b-1.
func (s *Views) isIncorrectRoot(v *view, e *evidence) bool {
	earlier, later := &v.evidence[0], &v.evidence[len(v.evidence)-1]
	servesEarlierRootForLater := earlier.isFinal && later.servedRoot == earlier.root && later.root != earlier.root
	if !servesEarlierRootForLater || e.servedRoot == e.root {
		return false
	}
	hasOtherEarlierRoot := !earlier.servedRoot.IsZero() && earlier.servedRoot != earlier.root
	isHeadBetween := v.head.Slot > 0 &&
		s.spec.EpochOf(v.head.Slot) == earlier.boundary // The genesis block is R(0) itself.
	return hasOtherEarlierRoot || (e == later && isHeadBetween)
}

// isIncorrectByOtherView reports whether other views serve the later root of v as final for the earlier boundary, and
// are no fewer than those that agree with v. A block before both boundaries is the root of both or of only the earlier
// one, so v then fits no chain unless its roots are equal.
func (s *Views) isIncorrectByOtherView(v *view) bool {
	earlier, later := &v.evidence[0], &v.evidence[len(v.evidence)-1]
	if v.isHeadAnnounced || earlier.leaseEnd == 0 || earlier.root == later.servedRoot {
		return false
	}
	balance := 0
	for index := range s.views {
		other := &s.views[index].evidence[0]
		if other.isFinal && other.root == later.servedRoot && other.servedRoot == other.root {
			balance++
		} else if other.root == earlier.root {
			balance--
		}
	}
	return balance >= 0
}
