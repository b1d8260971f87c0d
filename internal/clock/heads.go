package clock

import (
	"time"

	"bifrost.internal/dutyd/duty"
)

const (
	// earlyTolerance is how long before its slot, by Latest, a head may arrive: the proposer's clock has an error too.
	earlyTolerance = time.Second
	// maxHeadDelay is added to two slots to give the greatest age of a current head.
	maxHeadDelay = 3 * time.Second
	// answerTimeout is how long an upstream that has not answered counts as pending, and how long slower upstreams can change
	// the first selection after a step.
	answerTimeout = 3 * time.Second
	// minUpstreamDrift is the error that an upstream's clock may have even if MaxDrift is smaller.
	minUpstreamDrift = 500 * time.Millisecond
	// dateProbeBurst is the number of probes without an epoch between them. Each halves the bounds on a Date's clock.
	dateProbeBurst = 3
	// dateResolution is the part of those bounds that may stay outside the allowed range without a further probe.
	dateResolution = 100 * time.Millisecond
)

// HeadReport is the head of one event or probe response, received at the last Read.
type HeadReport struct {
	Upstream int
	Slot     duty.Slot
	// SentAt is when the probe was sent. It is zero for an event.
	SentAt Instant
	// Date is the response's Date header, or zero.
	Date time.Time
	// HoldDuration is how long before the last Read the process received Date, by the counter.
	HoldDuration time.Duration
}

// upstreamHead is the last report of one upstream.
type upstreamHead struct {
	isAnswering bool
	// hasFailed is true from a failed request until the next report.
	hasFailed bool
	slot      duty.Slot
	// previousSlot is the head before slot, or zero, and previousArrivedAt its first report.
	previousSlot      duty.Slot
	previousArrivedAt Counter
	// arrivedAt and reportedAt are the first and the last report of slot.
	arrivedAt, reportedAt Counter
	// changedAt is arrivedAt on the clock that orders the requests.
	changedAt Instant
	// date bounds the clock that writes the Date headers. It is empty if no response since the last large step had one.
	date           timedBounds
	dateProbeCount int
	// isDateUndecided is true if a further probe can show that date does not fit the clock.
	isDateUndecided bool
	// isDateAcrossStep is true if a large step came between the last Date's request and its response. It then fits both clocks.
	isDateAcrossStep bool
	// dateImpreciseUntil ends the wait for a second Date, if the request for the first took over answerTimeout.
	dateImpreciseUntil Instant
	// headFloor has as its lower bound the greatest offset that two consecutive heads have shown on an accepted clock.
	headFloor timedBounds
	// probedAt is when the last answered probe was sent, and probeAt when the next one is needed.
	probedAt, probeAt Instant
}

func (u *upstreamHead) requestProbe(now Instant) { u.probeAt = min(u.probeAt, now) }

// headSet is the evidence against a wrong clock. An upstream often shares the host's clock and a Date header can be a
// cache's, but no clock can produce blocks, so heads decide. Its predicates take the bounds of the clock to judge.
type headSet struct {
	spec          *duty.ChainSpec
	upstreamDrift time.Duration
	upstreams     []upstreamHead
	// newestSlot is the newest head that is stored or was not early.
	newestSlot         duty.Slot
	lastCommitEarliest time.Time
	// steppedAt is the last large step. An earlier request may have been answered before a pause of unknown length.
	steppedAt Instant
	// pendingUntil is answerTimeout after the start, the last large step or the last change of the upstreams.
	pendingUntil Instant
}

func (s *headSet) requestProbes(steppedAt Instant, keepsDates bool) {
	s.steppedAt, s.pendingUntil = steppedAt, steppedAt.Add(answerTimeout)
	for index := range s.upstreams {
		if s.upstreams[index].probeAt = steppedAt; !keepsDates {
			s.upstreams[index].date, s.upstreams[index].dateProbeCount = timedBounds{}, 0
		}
	}
}

// expireFailedUpstreams discards the reports of each failed upstream whose head can no longer be current.
func (s *headSet) expireFailedUpstreams(now Counter, keepsDates bool) {
	for index := range s.upstreams {
		if u := &s.upstreams[index]; u.hasFailed && u.isAnswering && now.Sub(u.reportedAt) > s.getMaxHeadAge() {
			date := u.date
			if *u = (upstreamHead{probeAt: u.probeAt, hasFailed: true}); keepsDates {
				u.date = date
			}
		}
	}
}

func (s *headSet) hasAnsweredSinceStep(u *upstreamHead) bool {
	return u.probedAt != 0 && u.probedAt >= s.steppedAt
}

func (s *headSet) isPending(u *upstreamHead, now Instant) bool {
	return !u.hasFailed && !s.hasAnsweredSinceStep(u) && now < s.pendingUntil
}

func (s *headSet) addReport(report HeadReport, now *Reading, clockBounds interval) (isEarly bool) {
	u, slot := &s.upstreams[report.Upstream], min(report.Slot, duty.Slot(maxUnixTime/s.spec.SlotDuration))
	// A probe that was sent before an early head arrived can return its parent. If that replaced the head, the next
	// probe would count as the head's first arrival, when it is no longer early, and would accept a slow clock.
	isOvertaken := report.SentAt != 0 && report.SentAt < u.changedAt && slot < u.slot
	if !u.isAnswering || (u.slot != slot && !isOvertaken) {
		u.previousSlot, u.previousArrivedAt = u.slot, u.arrivedAt
		u.isAnswering, u.slot, u.arrivedAt, u.changedAt = true, slot, now.Counter, now.Elapsed
	}
	u.reportedAt, u.probedAt, u.hasFailed = now.Counter, max(u.probedAt, report.SentAt), false
	if report.SentAt != 0 && report.SentAt >= u.probeAt {
		u.probeAt = Never
	}
	if isEarly = s.isEarly(u, clockBounds); !isEarly {
		s.newestSlot = max(s.newestSlot, slot)
	}
	return isEarly
}

// addDate narrows the bounds on the upstream's clock. A Date is truncated to seconds, so one header hides an error of
// 1.2 s four times in five. While the bounds leave such an error open, the next probe is timed to reach the upstream
// when a clock with that error starts a second.
func (s *headSet) addDate(u *upstreamHead, report HeadReport, now *Reading, clockBounds interval) {
	latency, offset := now.Elapsed.Sub(report.SentAt)-report.HoldDuration, computeOffset(report.Date, now.Counter.Add(-report.HoldDuration))
	if latency <= answerTimeout {
		u.dateImpreciseUntil = 0
	} else if u.date.isEmpty() {
		u.dateImpreciseUntil = now.Elapsed.Add(answerTimeout)
	}
	bounds := interval{offset, offset + time.Second + latency}
	if earlier := u.date.widenByAge(now.Counter); earlier.overlaps(bounds) {
		bounds = bounds.intersect(earlier)
	}
	u.date, u.isDateAcrossStep = timedBounds{bounds, now.Counter}, report.SentAt < s.steppedAt

	allowed := clockBounds.widen(s.upstreamDrift)
	outside := interval{max(bounds.lower, allowed.upper), bounds.upper}
	if outside.isEmpty() {
		outside = interval{bounds.lower, min(bounds.upper, allowed.lower)}
	}
	u.isDateUndecided = outside.getWidth() >= dateResolution+latency
	if u.probeAt != Never || allowed.overlaps(bounds) && !u.isDateUndecided {
		return
	}
	delay := time.Second - (time.Duration(now.Counter)+outside.getMidpoint()+latency/2)%time.Second
	if u.dateProbeCount++; u.dateProbeCount > dateProbeBurst {
		delay += (time.Duration(s.spec.SlotsPerEpoch) * s.spec.SlotDuration).Round(time.Second)
	}
	u.probeAt = now.Elapsed.Add(delay)
}

// isBeforeSlot reports whether the counter value at is over earlyTolerance before slot, by the clock's Latest.
func (s *headSet) isBeforeSlot(at Counter, slot duty.Slot, clockBounds interval) bool {
	return computeOffset(s.spec.SlotStart(slot), at)-clockBounds.upper > earlyTolerance
}

// isEarly is false for the genesis block, which upstreams also report before genesis.
func (s *headSet) isEarly(u *upstreamHead, clockBounds interval) bool {
	return u.slot > 0 && s.isBeforeSlot(u.arrivedAt, u.slot, clockBounds)
}

// isEarlyAgain reports whether the upstream's last two heads were early.
func (s *headSet) isEarlyAgain(u *upstreamHead, clockBounds interval) bool {
	return s.isEarly(u, clockBounds) && u.previousSlot > 0 && s.isBeforeSlot(u.previousArrivedAt, u.previousSlot, clockBounds)
}

// updateHeadFloor takes the later-arriving of the last two heads, because one early block can be its proposer's fault.
func (s *headSet) updateHeadFloor(u *upstreamHead, clockBounds interval, now Counter) {
	if u.previousSlot == 0 || s.isEarly(u, clockBounds) {
		return
	}
	offset := min(computeOffset(s.spec.SlotStart(u.slot), u.arrivedAt), computeOffset(s.spec.SlotStart(u.previousSlot), u.previousArrivedAt))
	if floor := (timedBounds{interval{offset, offset}, u.previousArrivedAt}); floor.widenByAge(now).lower > u.headFloor.widenByAge(now).lower {
		u.headFloor = floor
	}
}

// wereHeadsEarly reports whether any two consecutive heads of the upstream were early on clockBounds.
func (u *upstreamHead) wereHeadsEarly(clockBounds interval, now Counter) bool {
	return !u.headFloor.isEmpty() && u.headFloor.widenByAge(now).lower-clockBounds.upper > earlyTolerance
}

// GetMaxHeadAge returns the greatest age of a current head.
func GetMaxHeadAge(spec *duty.ChainSpec) time.Duration { return 2*spec.SlotDuration + maxHeadDelay }

func (s *headSet) getMaxHeadAge() time.Duration { return GetMaxHeadAge(s.spec) }

func (s *headSet) isCurrent(u *upstreamHead, clockBounds interval) bool {
	return u.isAnswering && !s.isEarly(u, clockBounds) && !s.isBeforeSlot(u.reportedAt, u.slot, clockBounds) &&
		clockBounds.getMidpoint()-computeOffset(s.spec.SlotStart(u.slot), u.reportedAt) <= s.getMaxHeadAge()
}

func (s *headSet) countUpstreams(predicate func(*upstreamHead) bool) (upstreamCount int) {
	for index := range s.upstreams {
		if predicate(&s.upstreams[index]) {
			upstreamCount++
		}
	}
	return upstreamCount
}

func (s *headSet) countAnswering() int {
	return s.countUpstreams(func(u *upstreamHead) bool { return u.isAnswering })
}

// areMostEarly counts a pending upstream as not early.
func (s *headSet) areMostEarly(clockBounds interval, now Instant, isEarly func(*upstreamHead, interval) bool) bool {
	earlyCount := s.countUpstreams(func(u *upstreamHead) bool { return isEarly(u, clockBounds) })
	return isMajority(earlyCount, s.countUpstreams(func(u *upstreamHead) bool { return u.isAnswering || s.isPending(u, now) }))
}

// fitsDate reports whether the upstream's Date headers and the clock can both be right at now.
func (s *headSet) fitsDate(u *upstreamHead, clockBounds interval, now Counter) bool {
	return u.date.widenByAge(now).overlaps(clockBounds.widen(s.upstreamDrift))
}

func (s *headSet) countDates() int {
	return s.countUpstreams(func(u *upstreamHead) bool { return !u.date.isEmpty() })
}

func (s *headSet) countFittingDates(clockBounds interval, now Counter) int {
	return s.countUpstreams(func(u *upstreamHead) bool { return s.fitsDate(u, clockBounds, now) })
}

func (s *headSet) areMostDatesOff(clockBounds interval, now Counter) bool {
	return isMajority(s.countDates()-s.countFittingDates(clockBounds, now), s.countDates())
}

func (s *headSet) isDateAhead(u *upstreamHead, clockBounds interval, now Counter) bool {
	return !u.date.isEmpty() && u.date.widenByAge(now).lower > clockBounds.upper+s.upstreamDrift
}
