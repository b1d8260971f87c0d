package clock

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A settled clock is checked in settledRoundCount consecutive rounds, then at most once in settledPeriodSlots slots.
	settledRoundCount  = 3
	settledPeriodSlots = 32
	// The same for a clock that is rejected, ambiguous or disputed.
	unsettledRoundCount  = 16
	unsettledPeriodSlots = 4
	// checkMargin allows for a check that is sent late or answered more slowly than the last one.
	checkMargin = 20 * time.Millisecond
	// maxChecksPerSlot limits the request rate to each upstream, except in a boundary search.
	maxChecksPerSlot = 8
	// maxSearchSpacing puts two checks of a boundary search within checkResolution of each side of any boundary.
	maxSearchSpacing = checkResolution / 2
)

// checkSchedule times slot checks. A check tells on which side of a slot boundary the upstream's clock is, so one
// that is sent when a clock with a target offset reaches a boundary compares the upstream's offset with that target.
// A round sends one check for each of its targets.
type checkSchedule struct {
	nextCheckAt time.Duration
	targets     []time.Duration
	roundCount  int
	// acceptedCount is the number of accepted candidates at the last restart.
	acceptedCount int
	// sweepEnd is the time until which checks are sent at the maximum rate, without targets.
	sweepEnd time.Duration
}

// restart requests a check at checkAt and consecutive rounds after it.
func (s *checkSchedule) restart(checkAt time.Duration, acceptedCount int) {
	*s = checkSchedule{nextCheckAt: checkAt, acceptedCount: acceptedCount}
}

// startRound counts a round and returns the number of slots to wait before its first check.
func (s *checkSchedule) startRound(settled bool, phase float64) (delaySlots int) {
	s.roundCount++
	switch {
	case settled && s.roundCount > settledRoundCount:
		return int((1 + phase) * settledPeriodSlots)
	case s.roundCount > unsettledRoundCount:
		return unsettledPeriodSlots
	}
	return 0
}

// scheduleNextTarget consumes the target that first reaches a slot boundary at or after notBefore.
func (s *checkSchedule) scheduleNextTarget(notBefore time.Duration, check SlotCheck) {
	getDelay := func(target time.Duration) time.Duration {
		return computeModulo(computeOffset(check.SlotEnd, notBefore)-target, check.SlotDuration)
	}
	slices.SortFunc(s.targets, func(a, b time.Duration) int { return cmp.Compare(getDelay(a), getDelay(b)) })
	s.nextCheckAt = notBefore + getDelay(s.targets[0])
	s.targets = slices.Delete(s.targets, 0, 1)
}

// scheduleCheck sets the time of the next check, given the one that was just answered.
func (e *Estimator) scheduleCheck(check SlotCheck) {
	now := check.ReceivedAt
	acceptedCount := e.set.countAccepted()
	if previousCount := e.schedule.acceptedCount; acceptedCount != previousCount {
		e.schedule.restart(check.SentAt, acceptedCount)
		if previousCount == 0 {
			// One agreeing check leaves the true slot boundary anywhere in the next slot.
			e.schedule.sweepEnd = check.SentAt + check.SlotDuration
		}
	}
	isFirstSlot := now-e.votes.firstCheckAt < check.SlotDuration
	if (acceptedCount == 0 || !e.votes.hasPassedSlotZero) && (isFirstSlot || e.votes.supportsAny(&e.set, now, (*upstreamClock).getTightestBounds)) {
		e.scheduleBoundarySearch(check)
		return
	}
	if check.SentAt < e.schedule.nextCheckAt {
		return
	}
	notBefore := max(now, check.SentAt+check.SlotDuration/maxChecksPerSlot)
	if notBefore < e.schedule.sweepEnd {
		e.schedule.nextCheckAt = notBefore
		return
	}
	if len(e.schedule.targets) == 0 {
		settled := acceptedCount == 1 && !e.votes.isDisputed(&e.set, now, (*upstreamClock).getTightestBounds)
		notBefore += time.Duration(e.schedule.startRound(settled, e.checkPhase)) * check.SlotDuration
		e.schedule.targets = e.computeTargets(now, settled)
	}
	e.schedule.scheduleNextTarget(notBefore, check)
}

// scheduleBoundarySearch requests evenly spaced checks while the upstreams agree with a clock that has yet to be
// tested at a slot boundary. It keeps no state, so any boundary after a pause or an outage completes the search.
func (e *Estimator) scheduleBoundarySearch(check SlotCheck) {
	// One check is sent as soon as every upstream that agrees with the wall clock has passed the boundary.
	passedAt := computeOffset(check.SlotEnd, 0) - e.set.getBounds(*e.set.getWall()).lower + e.votes.upstreamDrift + checkMargin
	findCheckTime := func(notBefore time.Duration) time.Duration {
		if !e.votes.hasPassedSlotZero {
			notBefore = max(notBefore, computeOffset(check.SlotEnd, check.SlotDuration)-e.set.getMaxOffset())
		}
		return notBefore + computeModulo(passedAt-notBefore, min(check.SlotDuration/maxChecksPerSlot, maxSearchSpacing))
	}
	e.schedule.targets = nil
	if check.SentAt >= e.schedule.nextCheckAt {
		e.schedule.nextCheckAt = findCheckTime(check.SentAt + 1)
	} else {
		e.schedule.nextCheckAt = min(e.schedule.nextCheckAt, findCheckTime(check.ReceivedAt+1))
	}
}

// computeModulo returns duration modulo period, in [0, period).
func computeModulo(duration, period time.Duration) time.Duration {
	return (duration%period + period) % period
}

// computeTargets returns the targets of one round: the nearest upstream offsets that would contradict each accepted
// candidate. A clock that is not settled adds targets that bisect and corroborate each upstream's bounds.
// A lower bound is dated at the response, so the check for it is sent one latency earlier.
func (e *Estimator) computeTargets(now time.Duration, settled bool) (targets []time.Duration) {
	var latencies []time.Duration
	for index := range e.votes.upstreams {
		if upstream := &e.votes.upstreams[index]; upstream.hasVote(now) {
			latency := upstream.lastCheck.ReceivedAt - upstream.lastCheck.SentAt
			latencies = append(latencies, latency)
			if !settled {
				targets = append(targets, upstream.bounds.getMidpoint()+latency/2, upstream.bounds.upper)
			}
		}
	}
	for _, c := range e.set.candidates {
		if c.accepted {
			compatible := e.set.getBounds(c).widen(e.votes.upstreamDrift + checkMargin)
			targets = append(targets, compatible.lower, compatible.upper+computeMedian(latencies))
		} else if e.set.countAccepted() == 0 {
			// These contradict outdated bounds once the wall clock or an upstream has been corrected gradually.
			compatible := e.set.getBounds(c).widen(e.votes.upstreamDrift - checkMargin)
			lowerTarget := compatible.lower + computeMedian(latencies)
			targets = append(targets, lowerTarget, lowerTarget-e.votes.slotDuration/timelyBlockDivisor, compatible.upper)
		}
	}
	return targets
}

// computeMedian sorts durations and returns their upper median, or 0 if there are none.
func computeMedian(durations []time.Duration) time.Duration {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return durations[len(durations)/2]
}
