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
}

// upstreamHead is the last report of one upstream.
type upstreamHead struct {
	isAnswering bool
	slot        duty.Slot
	// arrivedAt and reportedAt are the first and the last report of slot.
	arrivedAt, reportedAt Counter
	// changedAt is arrivedAt on the clock that orders the requests.
	changedAt Instant
	// date bounds the clock that writes the Date headers. It is empty if no response since the last large step had one.
	date           timedBounds
	dateProbeCount int
	// probedAt is when the last answered probe was sent, and probeAt when the next one is needed.
	probedAt, probeAt Instant
}

func (u *upstreamHead) reset() { *u = upstreamHead{probeAt: u.probeAt} }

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
}

func (s *headSet) requestProbes(steppedAt Instant) {
	s.steppedAt = steppedAt
	for index := range s.upstreams {
		s.upstreams[index].date, s.upstreams[index].probeAt = timedBounds{}, steppedAt
	}
}

func (s *headSet) addReport(report HeadReport, now *Reading, clockBounds interval) (isEarly bool) {
	u, slot := &s.upstreams[report.Upstream], min(report.Slot, duty.Slot(maxUnixTime/s.spec.SlotDuration))
	// A probe that was sent before an early head arrived can return its parent. If that replaced the head, the next
	// probe would count as the head's first arrival, when it is no longer early, and would accept a slow clock.
	isOvertaken := report.SentAt != 0 && report.SentAt < u.changedAt && slot < u.slot
	if !u.isAnswering || (u.slot != slot && !isOvertaken) {
		u.isAnswering, u.slot, u.arrivedAt, u.changedAt = true, slot, now.Counter, now.Elapsed
	}
	u.reportedAt, u.probedAt = now.Counter, max(u.probedAt, report.SentAt)
	if report.SentAt != 0 && report.SentAt >= u.probeAt {
		u.probeAt = Never
	}
	if !report.Date.IsZero() {
		s.addDate(u, report, now, clockBounds)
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
	latency, offset := now.Elapsed.Sub(report.SentAt), computeOffset(report.Date, now.Counter)
	bounds := interval{offset, offset + time.Second + latency}
	if earlier := u.date.widenByAge(now.Counter); earlier.overlaps(bounds) {
		bounds = bounds.intersect(earlier)
	}
	u.date = timedBounds{bounds, now.Counter}

	allowed := clockBounds.widen(s.upstreamDrift)
	outside := interval{max(bounds.lower, allowed.upper), bounds.upper}
	if outside.isEmpty() {
		outside = interval{bounds.lower, min(bounds.upper, allowed.lower)}
	}
	if u.probeAt != Never || (allowed.overlaps(bounds) && outside.getWidth() < dateResolution+latency) {
		return
	}
	delay := time.Second - (time.Duration(now.Counter)+outside.getMidpoint()+latency/2)%time.Second
	if u.dateProbeCount++; u.dateProbeCount > dateProbeBurst {
		delay += (time.Duration(s.spec.SlotsPerEpoch) * s.spec.SlotDuration).Round(time.Second)
	}
	u.probeAt = now.Elapsed.Add(delay)
}

// getLead returns how long before its slot, by the clock's Latest, the head first arrived.
func (s *headSet) getLead(u *upstreamHead, clockBounds interval) time.Duration {
	return computeOffset(s.spec.SlotStart(u.slot), u.arrivedAt) - clockBounds.upper
}

// isEarly is false for the genesis block, which upstreams also report before genesis.
func (s *headSet) isEarly(u *upstreamHead, clockBounds interval) bool {
	return u.slot > 0 && s.getLead(u, clockBounds) > earlyTolerance
}

func (s *headSet) getMaxHeadAge() time.Duration { return 2*s.spec.SlotDuration + maxHeadDelay }

func (s *headSet) isCurrent(u *upstreamHead, clockBounds interval) bool {
	return u.isAnswering && s.getLead(u, clockBounds) <= earlyTolerance &&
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

func (s *headSet) hasCurrentHead(clockBounds interval) bool {
	return s.countUpstreams(func(u *upstreamHead) bool { return s.isCurrent(u, clockBounds) }) > 0
}

func (s *headSet) areMostEarly(clockBounds interval) bool {
	return isMajority(s.countUpstreams(func(u *upstreamHead) bool { return s.isEarly(u, clockBounds) }), s.countAnswering())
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

// getProvisionalEnd returns the end of the epoch after the newest head.
func (s *headSet) getProvisionalEnd() time.Time {
	return s.spec.EpochStart(s.spec.EpochOf(s.newestSlot) + 2)
}

// isPlausible reports whether a clock can be used before a head has accepted it. A chain that waits for this node's
// proposal shows no current head.
func (s *headSet) isPlausible(clockBounds interval, now Counter) bool {
	hasEvidence := s.newestSlot > 0 || !s.lastCommitEarliest.IsZero() || s.countAnswering() > 0
	plausible := interval{computeOffset(s.lastCommitEarliest, now), computeOffset(s.getProvisionalEnd(), now) - 1}
	return hasEvidence && plausible.contains(clockBounds.upper) && !s.areMostDatesOff(clockBounds.widen(s.getMaxHeadAge()), now)
}

// findSupport returns, for each clock, the slot after the newest head that is current on it, or zero. It counts only the
// upstreams that have answered a probe since the step. The kept clock also needs a Date that fits it alone: after a
// virtual machine's pause or a correction it is slow, and an old head is current on it.
func (s *headSet) findSupport(wallBounds, keptBounds interval) (wall, kept duty.Slot) {
	for index := range s.upstreams {
		u := &s.upstreams[index]
		if u.probedAt < s.steppedAt {
			continue
		}
		if s.isCurrent(u, wallBounds) {
			wall = max(wall, u.slot+1)
		}
		if s.isCurrent(u, keptBounds) && s.fitsDate(u, keptBounds, u.reportedAt) && !s.fitsDate(u, wallBounds, u.reportedAt) {
			kept = max(kept, u.slot+1)
		}
	}
	return wall, kept
}
