package chainview

import (
	"cmp"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
)

// probeStep is a set of the answers that lead to a lease. Each can be followed by another request.
type probeStep uint8

// The steps of a probe. The views hold two boundaries, and each can need its own proof of the chain and second probe.
const (
	// stepHeader is shifted by the number of candidates, and those of roots by the parity of their boundary.
	stepHeader       probeStep = 1 << 0
	stepBufferedRoot probeStep = 1 << 3
	stepAppliedRoot  probeStep = 1 << 5
	stepProof        probeStep = 1 << 7
	// stepRefusal has no bit, so it counts each time: the next variant waits for the hedges of the refused one.
	stepRefusal probeStep = 0
)

// Probe describes the probe that one view needs.
type Probe struct {
	// IsNeeded is true if a lease has ended or is about to, or if the stream may have lost events.
	IsNeeded bool
	// InvalidatedAt changes when the header requests in flight have become too old to serve, and HeaderReceivedAt does
	// for the others.
	InvalidatedAt, HeaderReceivedAt clock.Instant
	// DueAt is when the first lease ends.
	DueAt clock.Instant
	// Boundaries holds those whose roots the last header did not determine. A one-index request completes each.
	Boundaries []duty.Epoch
	// UnconfirmedBoundaries holds those of them whose request is sent several times at once, to reach every backend.
	UnconfirmedBoundaries []duty.Epoch
	// ExtraRequestCount is the number of further requests at once for each of those. It is nonzero after a round has
	// agreed and minAgreeingCount responses are needed, which would otherwise take a slow upstream four more rounds.
	ExtraRequestCount int
	// IsHeaderNeeded is true if the probe is at its first request.
	IsHeaderNeeded bool
}

// GetProbe returns the probe that the upstream needs. If isLate is true, its leases are renewed only once they end,
// or once those of the first upstream are about to.
func (s *Views) GetProbe(upstream int, isLate bool) Probe {
	v := &s.views[upstream]
	lead := v.probeLead
	if isLate && !slices.ContainsFunc(s.views[0].evidence, func(e evidence) bool {
		return e.leaseEnd <= s.now.Add(failoverLead)
	}) {
		lead = 0
	}
	// Until a head has accepted the clock there is no boundary, and without a stream only a probe can show such a head.
	probe := Probe{InvalidatedAt: v.invalidatedAt, HeaderReceivedAt: v.headerReceivedAt, DueAt: clock.Never}
	probe.IsNeeded = v.headObservedAt < max(v.headRequestedAt, 1) || len(v.evidence) == 0
	for index := range v.evidence {
		e := &v.evidence[index]
		probe.DueAt = min(probe.DueAt, e.leaseEnd)
		if s.needsRenewal(v, e, lead) {
			probe.IsNeeded = true
			if s.isRootPending(v, e) {
				probe.Boundaries = append(probe.Boundaries, e.boundary)
				if e.isUnconfirmed && e.agreeingCount < minAgreeingCount {
					probe.UnconfirmedBoundaries = append(probe.UnconfirmedBoundaries, e.boundary)
					if e.agreeingCount >= minRepeatedCount {
						probe.ExtraRequestCount = s.getRepeatedCount(v) - minRepeatedCount
					}
				}
			}
		}
	}
	// An event of the same burst can make the probe unnecessary.
	probe.IsHeaderNeeded = probe.IsNeeded && (probe.Boundaries == nil || v.mayHaveMovedSinceHeader()) &&
		s.now >= v.invalidatedAt.Add(BurstDuration)
	return probe
}

// mayHaveMovedSinceHeader reports whether a round of responses since the last header has reported one candidate root
// that does not fit it. The node can have restarted behind or have reorged since, which only a new header can show.
func (v *view) mayHaveMovedSinceHeader() bool {
	return slices.ContainsFunc(v.evidence, func(e evidence) bool {
		isUnpaired := e.candidate.Root == e.servedRoot && e.candidate.MayBeOldHead && !e.candidate.IsProvisional
		return isUnpaired && e.agreeingCount >= minRepeatedCount && v.headObservedAt < e.servedSince
	})
}

func (s *Views) needsRenewal(v *view, e *evidence, lead time.Duration) bool {
	isDue := s.getCatchUpProbeTime(v, e) <= s.now
	neededSince := max(v.invalidatedAt, v.probeRequestedAt, s.getVoteAgainstTimeout(e))
	for _, scheduledAt := range [...]clock.Instant{e.inconsistentUntil, v.probeScheduledAt} {
		if scheduledAt <= s.now {
			neededSince = max(neededSince, scheduledAt)
		}
	}
	return e.leaseEnd <= s.now.Add(lead) || e.observedAt < neededSince || isDue
}

// getVoteAgainstTimeout returns when the probe of an expired view with another final root than that of e has timed out,
// or zero. That view keeps its vote until another upstream answers, so the answer is requested at once.
func (s *Views) getVoteAgainstTimeout(e *evidence) (timeoutAt clock.Instant) {
	for index := 0; index < len(s.views) && e.isFinal; index++ {
		v := &s.views[index]
		other := v.findEvidence(e.boundary)
		hasVoteAgainst := other.root != e.root && other.isFinal && other.getLeaseState(s.now, false) == Expired
		if hasVoteAgainst && v.getProbeTimeout(other) <= s.now {
			timeoutAt = max(timeoutAt, v.getProbeTimeout(other))
		}
	}
	return timeoutAt
}

// getProbeTimeout returns by when a healthy upstream has sent the next response of the probe that renews e.
func (v *view) getProbeTimeout(e *evidence) clock.Instant {
	return max(e.leaseEnd.Add(-v.probeLead), v.headerReceivedAt).Add(AnswerTimeout)
}

// isRootPending reports whether a probe is at its one-index request. One that keeps failing starts again at the header.
func (s *Views) isRootPending(v *view, e *evidence) bool {
	isHeaderCurrent := v.headerReceivedAt >= max(v.invalidatedAt, 1) &&
		s.now < v.headerReceivedAt.Add(s.GetLeaseDuration())
	return e.isRootPending && isHeaderCurrent && s.getHeadRoot(v, e.boundary).IsZero()
}

// RecordProof records that the upstream has shown this chain for a buffered input. The proof for a buffered root
// follows it.
func (s *Views) RecordProof(upstream int) {
	v := &s.views[upstream]
	if slices.ContainsFunc(v.evidence, func(e evidence) bool { return !e.candidate.Root.IsZero() }) {
		s.extendDefaultVotes(v, stepProof)
	}
}

// RecordRefusedVariant records an answer that selects another variant of a probe's request, which follows at once.
func (s *Views) RecordRefusedVariant(upstream int) {
	s.extendDefaultVotes(&s.views[upstream], stepRefusal)
}

// IsFlagProbed reports whether a probe has shown the optimistic flag, so that later ones must show whether it lasts,
// or whether only events have shown it for a lease, since a reorg or during a split. Some servers flag every event,
// so events never show its start or its end.
func (s *Views) IsFlagProbed(upstream int) bool {
	v := &s.views[upstream]
	if v.optimism == Flagged && (v.optimisticSince != 0 || v.isBranchUnvalidated || s.isSplit(v)) {
		return true
	}
	return v.optimism != Validated && s.now >= v.flagCheckedAt.Add(s.GetLeaseDuration())
}

// CountFlagProbes returns how many headers to request at once from an upstream whose flag delays a vote. The end of the
// flag can need minAgreeingCount answers. A load balancer can keep the flag for good, so the rounds end one lease
// duration after its last change of a root.
func (s *Views) CountFlagProbes(upstream int) int {
	v := &s.views[upstream]
	hasNewRoot := slices.ContainsFunc(v.evidence, func(e evidence) bool {
		return s.now < e.adoptedAt.Add(s.GetLeaseDuration())
	})
	if !hasNewRoot || v.unflaggedCount == 0 || v.unflaggedCount >= minAgreeingCount {
		return 1
	}
	return minRepeatedCount
}

// isSplit reports whether a view that is not unreachable holds another final root than v.
func (s *Views) isSplit(v *view) bool {
	return slices.ContainsFunc(s.views, func(other view) bool {
		return slices.ContainsFunc(other.evidence, func(e evidence) bool {
			return e.isFinal && e.defaultVoteEnd > s.now && e.root != cmp.Or(v.findEvidence(e.boundary).root, e.root)
		})
	})
}

// NeedsLagProbe reports whether the view is about to count as lagging, or does, although only its stream may be
// silent.
func (s *Views) NeedsLagProbe(upstream int) bool {
	v := &s.views[upstream]
	mayBeOldHead := s.now >= v.missedBlock.at.Add(propagationTime/2) &&
		v.headObservedAt < v.missedBlock.at.Add(propagationTime)
	deadline := s.getImportDeadline(v)
	return v.missedBlock.at != 0 && (mayBeOldHead || (s.now >= deadline && v.headObservedAt < deadline))
}

// RequestProbe asks for a probe without ending a lease.
func (s *Views) RequestProbe(upstream int) { s.views[upstream].probeRequestedAt = s.now }

// ScheduleProbe asks for a probe that is sent at sendAt or later, without ending a lease.
func (s *Views) ScheduleProbe(upstream int, sendAt clock.Instant) {
	v := &s.views[upstream]
	v.probeScheduledAt = max(v.probeScheduledAt, sendAt)
}

// RequestHead asks for a header, and for the rest of a probe only if that shows another head.
func (s *Views) RequestHead(upstream int) { s.views[upstream].headRequestedAt = s.now }

// RecordStreamChange asks for a probe, because the stream has opened or closed and has no replay.
func (s *Views) RecordStreamChange(upstream int, hasClosed bool) {
	v := &s.views[upstream]
	v.streamChangedAt = s.now
	for index := range v.evidence {
		e := &v.evidence[index]
		if hasClosed {
			v.interruptedSlot = max(v.interruptedSlot, e.headSlot)
		}
		if e.streamChangedAt < max(e.adoptedAt, v.reorg.at) {
			e.streamChangedAt = s.now
		}
	}
	s.RequestProbe(upstream)
}

// MarkProbeRefused records a failure that a rate limit can have caused. The upstream's pending votes wait for the
// retry. Only a retry right after the header is paired with it, because a proxy gives the same status while its node
// restarts.
func (s *Views) MarkProbeRefused(upstream int) {
	v := &s.views[upstream]
	v.isFailing = true
	if s.now >= v.headerReceivedAt.Add(propagationTime) {
		v.restartProbe()
	}
}

// restartProbe makes the next request a header. A node that has failed since the last one can have restarted behind.
func (v *view) restartProbe() {
	for index := range v.evidence {
		v.evidence[index].isRootPending = false
	}
}

// MarkProbeFailed ends the upstream's pending votes, unless no other upstream has answered either. The first one to
// return from an outage of all would otherwise decide alone.
func (s *Views) MarkProbeFailed(upstream int) {
	v := &s.views[upstream]
	v.isFailing, v.probeFailedAt = true, s.now
	v.restartProbe()
	for index := range v.evidence {
		if e := &v.evidence[index]; e.defaultVoteEnd != clock.Never {
			e.defaultVoteEnd = 0
		}
	}
}
