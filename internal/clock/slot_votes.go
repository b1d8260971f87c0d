package clock

import (
	"cmp"
	"slices"
	"time"
)

const (
	// voteTimeout is how long after a step the choice between clocks waits for upstreams that have not answered.
	voteTimeout = 5 * time.Second
	// tieBreakSlots is how long slot checks try to separate clocks that differ by little more than the drift bounds.
	tieBreakSlots = 4
	// checkResolution is the precision with which tieBreakSlots of checks are assumed to locate a slot boundary.
	checkResolution = time.Second
)

// slotVotes accepts and rejects candidate clocks by the upstreams' slot checks.
type slotVotes struct {
	upstreamDrift time.Duration
	upstreams     []upstreamClock
	// validFrom is the earliest send time of a check that no step has invalidated. A start without a matching
	// History counts as a step.
	validFrom time.Duration
	// firstCheckAt is when the first check since the last unexplained step was received, or 0.
	firstCheckAt time.Duration
	// slotDuration is that of the last check.
	slotDuration time.Duration
	// slotZeroEnd is zero until an upstream has reported slot 0 without a contradicting date.
	slotZeroEnd time.Time
	// hasPassedSlotZero is true once an upstream has reported a later slot.
	hasPassedSlotZero bool
	// buffer backs the result of collectVotes.
	buffer []interval
}

func (v *slotVotes) addCheck(check SlotCheck, set *candidateSet) {
	v.slotDuration, v.firstCheckAt = check.SlotDuration, cmp.Or(v.firstCheckAt, check.ReceivedAt)
	upstream := &v.upstreams[check.Upstream]
	upstream.addCheck(check, v.upstreamDrift)
	if !check.Date.IsZero() && set.countAccepted() == 0 && !v.agreesWithDate(set, check) {
		upstream.hasContradictingDate = true
	}
	if !check.SlotStart.IsZero() {
		v.hasPassedSlotZero = true
	} else if !upstream.hasContradictingDate {
		v.slotZeroEnd = check.SlotEnd
	}
}

// agreesWithDate reports whether some candidate agrees with check.Date.
func (v *slotVotes) agreesWithDate(set *candidateSet, check SlotCheck) bool {
	bounds := interval{computeOffset(check.Date, check.ReceivedAt), computeOffset(check.Date.Add(time.Second), check.SentAt)}
	return slices.ContainsFunc(set.candidates, func(c candidate) bool { return set.getBounds(c).overlaps(bounds.widen(v.upstreamDrift)) })
}

func (v *slotVotes) setNeedsBoundary(needsBoundary bool) {
	for index := range v.upstreams {
		upstream := &v.upstreams[index]
		upstream.needsBoundary, upstream.needsSlotStart, upstream.hasContradictingDate, upstream.allowsLateHead = needsBoundary, false, false, false
	}
}

// allowLateHeads lets a head that is behind support the wall clock, until a clock is accepted or the wall clock steps.
func (v *slotVotes) allowLateHeads() {
	for index := range v.upstreams {
		v.upstreams[index].allowsLateHead = true
	}
}

// discardBounds discards the checks received so far.
func (v *slotVotes) discardBounds() {
	v.firstCheckAt = 0
	for index := range v.upstreams {
		upstream := &v.upstreams[index]
		upstream.hasBounds, upstream.hasRetained, upstream.hasContradictingDate, upstream.allowsLateHead = false, false, false, false
	}
}

// allowSuspend raises the upper bounds, because the monotonic clock may have stopped for duration.
func (v *slotVotes) allowSuspend(duration time.Duration) {
	for index := range v.upstreams {
		upstream := &v.upstreams[index]
		for _, upper := range [...]*time.Duration{&upstream.bounds.upper, &upstream.secondUpper, &upstream.lastUpper, &upstream.previousSlotUpper, &upstream.retained.upper} {
			*upper = addSaturating(*upper, duration)
		}
	}
}

// collectVotes returns each voting upstream's bounds on the true offset. The result is valid until the next call.
func (v *slotVotes) collectVotes(now time.Duration, getBounds func(*upstreamClock) interval) []interval {
	votes := v.buffer[:0]
	for index := range v.upstreams {
		if upstream := &v.upstreams[index]; upstream.hasVote(now) {
			votes = append(votes, getBounds(upstream).widen(v.getMargin(upstream, now)))
		}
	}
	return votes
}

// updateCandidates applies the current votes to set.
func (v *slotVotes) updateCandidates(set *candidateSet, now time.Duration) {
	getRejectingBounds := (*upstreamClock).getCorroboratedBounds
	if !v.hasPassedSlotZero {
		getRejectingBounds = (*upstreamClock).getTightestBounds // No second slot can corroborate them.
	}
	if isMajority(countDissenters(set, v.collectVotes(now, getRejectingBounds)), len(v.upstreams)) {
		for index := range set.candidates {
			set.candidates[index].accepted = false
		}
	}
	if set.countAccepted() == 0 {
		v.acceptSupported(set, now)
	}
	if set.countAccepted() > 1 {
		v.rejectOutvoted(set, now)
		v.breakTie(set, now)
	}
}

// breakTie prefers the wall clock's last accepted setting, as a restart would, to the candidates that are too close
// to it for slot checks, and to all others if checks around a slot boundary support it.
func (v *slotVotes) breakTie(set *candidateSet, now time.Duration) {
	lastIndex := set.getPreferredIndex()
	last, votes := set.candidates[lastIndex], v.collectVotes(now, (*upstreamClock).getBounds)
	if now-v.firstCheckAt < tieBreakSlots*v.slotDuration || !isMajority(countOverlaps(set.getBounds(last), votes), len(votes)) {
		return
	}
	isLocated := isMajority(countOverlaps(set.getBounds(last), v.collectVotes(now, (*upstreamClock).getLocatedBounds)), len(v.upstreams))
	for index, c := range set.candidates {
		isTooClose := (c.offset - last.offset).Abs() <= 2*(set.maxDrift+v.upstreamDrift)+checkResolution
		if index != lastIndex && (isTooClose || isLocated) {
			set.candidates[index].accepted = false
		}
	}
}

// countPending returns the number of upstreams whose first answer since validFrom is still awaited.
func (v *slotVotes) countPending(now time.Duration) (pendingCount int) {
	if now-v.validFrom >= voteTimeout {
		return 0
	}
	for index := range v.upstreams {
		if v.upstreams[index].lastCheck.SentAt < v.validFrom {
			pendingCount++
		}
	}
	return pendingCount
}

// isDisputed reports whether most voting upstreams contradict every accepted candidate.
func (v *slotVotes) isDisputed(set *candidateSet, now time.Duration, getBounds func(*upstreamClock) interval) bool {
	votes := v.collectVotes(now, getBounds)
	return isMajority(countDissenters(set, votes), len(votes))
}

// isContradicted reports whether most voting upstreams contradict each candidate, accepted or not.
func (v *slotVotes) isContradicted(set *candidateSet, now time.Duration) bool {
	getBounds := (*upstreamClock).getRetainedBounds
	return len(v.collectVotes(now, getBounds)) > 0 && !v.supportsAny(set, now, getBounds)
}

// supportsAny reports whether the votes support some candidate, accepted or not.
func (v *slotVotes) supportsAny(set *candidateSet, now time.Duration, getBounds func(*upstreamClock) interval) bool {
	votes := v.collectVotes(now, getBounds)
	return slices.ContainsFunc(set.candidates, func(c candidate) bool { return isSupported(set.getBounds(c), votes, 0) })
}

// acceptSupported accepts each candidate that the votes support. Awaited upstreams count against it, because the
// first to answer may share this host's clock.
func (v *slotVotes) acceptSupported(set *candidateSet, now time.Duration) {
	votes := v.collectVotes(now, (*upstreamClock).getSupportedBounds)
	for index, c := range set.candidates {
		set.candidates[index].accepted = isSupported(set.getBounds(c), votes, v.countPending(now))
	}
	if set.countAccepted() > 0 {
		v.setNeedsBoundary(false)
	}
}

// isSupported reports whether at least one vote overlaps bounds, and at least half do if pendingCount more do not.
func isSupported(bounds interval, votes []interval, pendingCount int) bool {
	supporterCount := countOverlaps(bounds, votes)
	return supporterCount > 0 && 2*supporterCount >= len(votes)+pendingCount
}

// rejectOutvoted rejects each candidate that a majority contradicts in favor of another one, newest first.
func (v *slotVotes) rejectOutvoted(set *candidateSet, now time.Duration) {
	for index, c := range slices.Backward(set.candidates) {
		if c.accepted && v.isOutvoted(set, c, now) {
			set.candidates[index].accepted = false
		}
	}
}

// isOutvoted counts an upstream that agrees with no accepted candidate as an abstention, so that a clock is never
// selected only because the others are wrong.
func (v *slotVotes) isOutvoted(set *candidateSet, c candidate, now time.Duration) bool {
	getOpposingBounds := (*upstreamClock).getBounds
	if c == set.getReference() {
		getOpposingBounds = (*upstreamClock).getCorroboratedBounds
	}
	voterCount, opponentCount := v.countPending(now), 0
	for index := range v.upstreams {
		upstream := &v.upstreams[index]
		margin := v.getMargin(upstream, now)
		if upstream.hasVote(now) && !set.spanAcceptedWithin(upstream.getBounds().widen(margin)).isEmpty() {
			voterCount++
			if !getOpposingBounds(upstream).widen(margin).overlaps(set.getBounds(c)) {
				opponentCount++
			}
		}
	}
	return isMajority(opponentCount, voterCount)
}

// getMargin returns how far true time may be outside the bounds on an upstream's clock.
func (v *slotVotes) getMargin(upstream *upstreamClock, now time.Duration) time.Duration {
	return v.upstreamDrift + upstream.getRateMargin(now)
}

// countDissenters returns the number of votes that agree with no accepted candidate.
func countDissenters(set *candidateSet, votes []interval) (dissenterCount int) {
	for _, vote := range votes {
		if set.spanAcceptedWithin(vote).isEmpty() {
			dissenterCount++
		}
	}
	return dissenterCount
}
