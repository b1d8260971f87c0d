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
	// answerTimeout is how long an upstream that has not answered counts as pending.
	answerTimeout = 3 * time.Second
	// minUpstreamDrift is the error that an upstream's clock may have even if MaxDrift is smaller.
	minUpstreamDrift = 500 * time.Millisecond
	// dateProbeBurst is the number of probes without a pause between them. Each halves the bounds on a Date's clock.
	dateProbeBurst = 3
	// dateResolution is the part of those bounds that may stay outside the allowed range without a further probe.
	dateResolution = 100 * time.Millisecond
)

// GetMaxHeadAge returns the greatest age of a current head.
func GetMaxHeadAge(spec *duty.ChainSpec) time.Duration { return 2*spec.SlotDuration + maxHeadDelay }

// HeadReport is the head of one event or probe response, received at the last Read.
type HeadReport struct {
	Upstream int
	Slot     duty.Slot
	// SentAt is when the probe was sent. It is zero for an event.
	SentAt Instant
	// Date is the response's Date header, or zero.
	Date time.Time
	// BufferedDuration is how long before the last Read the process received Date, by the counter.
	BufferedDuration time.Duration
}

// head is a block that an upstream has reported. No clock can produce blocks, so it bounds true time from below.
type head struct {
	slot duty.Slot
	// offset is that of a clock which showed the slot's start when the head first arrived. It is zero for no head.
	offset    time.Duration
	arrivedAt Instant
}

// isEarly reports whether the head arrived too long before its slot on a clock with these bounds. It is false for the
// genesis block, which upstreams also report before genesis.
func (h head) isEarly(bounds interval) bool {
	return h.slot > 0 && h.offset-bounds.upper > earlyTolerance
}

// upstream is the evidence of one upstream.
type upstream struct {
	head, previousHead head
	// offsetLowerBound is the greatest offset that two consecutive heads have shown on an accepted clock.
	offsetLowerBound timedBounds
	reportedAt       Counter
	// hasFailed is true from a failed request until the next report.
	hasFailed bool

	// hasAnswered is true once a probe that was sent since requestDates has been answered.
	hasAnswered bool
	// date bounds the clock that writes the Date headers of those answers. It is empty if none had one.
	date           timedBounds
	dateProbeCount int
	// isDateUndecided is true if a further probe can show that date does not fit the wall clock.
	isDateUndecided bool
	// pendingUntil ends the wait for the first answer, or for a second one if the first took over answerTimeout.
	pendingUntil Instant
	// probeAt is when the next probe is needed.
	probeAt Instant
}

func (u *upstream) hasHead() bool { return u.head.offset != 0 }

func (u *upstream) discardReports() {
	*u = upstream{offsetLowerBound: u.offsetLowerBound, probeAt: u.probeAt, hasFailed: true}
}

// getOlderHead returns that of the last two heads which arrived longer after its slot's start. It is the evidence
// against an accepted clock, because one early block can be its proposer's fault.
func (u *upstream) getOlderHead() head {
	if u.previousHead.slot == 0 || u.previousHead.offset < u.head.offset {
		return u.previousHead
	}
	return u.head
}

func (u *upstream) raiseOffsetLowerBound(now Counter) {
	older := u.getOlderHead()
	if older.slot > 0 && (u.offsetLowerBound.isEmpty() || older.offset > u.offsetLowerBound.widenByAge(now).lower) {
		u.offsetLowerBound = timedBounds{newInterval(older.offset, 0), now}
	}
}

// wasEarly reports whether the last head, or any two consecutive earlier ones, were early on bounds.
func (u *upstream) wasEarly(bounds interval, now Counter) bool {
	return u.head.isEarly(bounds) ||
		!u.offsetLowerBound.isEmpty() && u.offsetLowerBound.widenByAge(now).lower-bounds.upper > earlyTolerance
}

// upstreamSet holds the evidence of all upstreams.
type upstreamSet struct {
	spec *duty.ChainSpec
	// maxDrift bounds the error of a right upstream's clock.
	maxDrift time.Duration
	members  []upstream
	// requestedAt is the last requestDates.
	requestedAt Instant
}

func (s *upstreamSet) countMembers(predicate func(*upstream) bool) (memberCount int) {
	for index := range s.members {
		if predicate(&s.members[index]) {
			memberCount++
		}
	}
	return memberCount
}

func (s *upstreamSet) requestDates(now Instant) {
	s.requestedAt = now
	for index := range s.members {
		u := &s.members[index]
		u.hasAnswered = false
		u.date = timedBounds{}
		u.dateProbeCount = 0
		u.probeAt = now
	}
	s.extendWait(now.Add(answerTimeout))
}

func (s *upstreamSet) extendWait(until Instant) {
	for index := range s.members {
		if u := &s.members[index]; !u.hasFailed {
			u.pendingUntil = max(u.pendingUntil, until)
		}
	}
}

// expireFailures discards the reports of each failed upstream whose head can no longer be current.
func (s *upstreamSet) expireFailures(now Counter) {
	for index := range s.members {
		if u := &s.members[index]; u.hasFailed && now.Sub(u.reportedAt) > GetMaxHeadAge(s.spec) {
			u.discardReports()
		}
	}
}

func (s *upstreamSet) addHead(u *upstream, report HeadReport, now *Reading) {
	slot := min(report.Slot, duty.Slot(maxUnixTime/s.spec.SlotDuration))
	// A probe that was sent before an early head arrived can return its parent. If that replaced the head, the next
	// probe would count as the head's first arrival, when it is no longer early, and would accept a slow clock.
	isOutdated := report.SentAt != 0 && report.SentAt < u.head.arrivedAt && slot < u.head.slot
	if !u.hasHead() || u.head.slot != slot && !isOutdated {
		u.previousHead = u.head
		u.head = head{slot, computeOffset(s.spec.SlotStart(slot), now.Counter), now.Elapsed}
	}
	u.reportedAt = now.Counter
	u.hasFailed = false
}

// addAnswer narrows the bounds on the upstream's clock by a probe's Date. That is truncated to seconds, so one header
// hides an error of 1.2 s four times in five. While the bounds leave such an error open, the next probe is timed to
// reach the upstream when a clock with that error starts a second.
func (s *upstreamSet) addAnswer(u *upstream, report HeadReport, now *Reading, wall interval) {
	isFirstAnswer := s.countMembers(func(u *upstream) bool { return u.hasAnswered }) == 0
	if isFirstAnswer && now.Elapsed > s.requestedAt.Add(answerTimeout) {
		// The first upstream that returns from an outage must not decide alone.
		for index := range s.members {
			s.members[index].hasFailed = false
		}
		s.extendWait(now.Elapsed.Add(answerTimeout))
	}
	u.hasAnswered = true
	u.pendingUntil = 0
	if report.SentAt >= u.probeAt {
		u.probeAt = Never
	}
	if report.Date.IsZero() {
		return
	}
	latency := now.Elapsed.Sub(report.SentAt) - report.BufferedDuration
	if latency > answerTimeout && u.date.isEmpty() {
		u.pendingUntil = now.Elapsed.Add(answerTimeout)
		u.probeAt = min(u.probeAt, now.Elapsed)
	}
	offset := computeOffset(report.Date, now.Counter.Add(-report.BufferedDuration))
	bounds := interval{offset, offset + time.Second + latency}
	if earlier := u.date.widenByAge(now.Counter); earlier.overlaps(bounds) {
		bounds = bounds.intersect(earlier)
	}
	u.date = timedBounds{bounds, now.Counter}

	allowed := wall.widen(s.maxDrift)
	outside := interval{max(bounds.lower, allowed.upper), bounds.upper}
	if outside.isEmpty() {
		outside = interval{bounds.lower, min(bounds.upper, allowed.lower)}
	}
	// A probe can only exclude what exceeds its latency. During the vote on a holdover, the next one can be faster.
	u.isDateUndecided = outside.getWidth() >= dateResolution+latency
	if now.Ambiguous && u.dateProbeCount < dateProbeBurst {
		u.isDateUndecided = outside.getWidth() >= dateResolution
	}
	if u.probeAt != Never || allowed.overlaps(bounds) && !u.isDateUndecided {
		return
	}
	delay := time.Second - (time.Duration(now.Counter)+outside.getMidpoint()+latency/2)%time.Second
	u.dateProbeCount++
	switch {
	case u.dateProbeCount <= dateProbeBurst:
	case allowed.overlaps(bounds):
		delay += (time.Duration(s.spec.SlotsPerEpoch) * s.spec.SlotDuration).Round(time.Second)
	default: // A Date that disagrees delays duties or lengthens fences, so it is probed every slot.
		delay += s.spec.SlotDuration.Round(time.Second)
	}
	u.probeAt = now.Elapsed.Add(delay)
}

// getDateBounds returns the bounds on true time if the upstream's clock is right. They are empty without a Date.
func (s *upstreamSet) getDateBounds(u *upstream, now Counter) interval {
	if u.date.isEmpty() {
		return interval{}
	}
	return u.date.widenByAge(now).widen(s.maxDrift)
}

// getHeadAge returns the time since the start of the head's slot, on a clock with these bounds.
func (s *upstreamSet) getHeadAge(u *upstream, bounds interval, now Counter) time.Duration {
	return bounds.getMidpoint() - computeOffset(s.spec.SlotStart(u.head.slot), now)
}

func (s *upstreamSet) hasCurrentHead(u *upstream, bounds interval, now Counter) bool {
	age := s.getHeadAge(u, bounds, now)
	isRecent := -age <= earlyTolerance+bounds.getWidth()/2 && age <= GetMaxHeadAge(s.spec)
	return u.hasHead() && isRecent && !u.head.isEarly(bounds)
}

// hasTimelyHeads reports whether the upstream's last two blocks arrived before their attestations were due on wall.
// On a clock that is fast by more than that, they do not, even if the upstream shares its error.
func (s *upstreamSet) hasTimelyHeads(u *upstream, wall interval, now Counter) bool {
	older := u.getOlderHead()
	timely := interval{wall.lower - s.spec.SlotDuration/3, wall.upper + s.maxDrift}
	return older.slot > 0 && timely.contains(older.offset) && !u.wasEarly(wall, now)
}

// isTimely reports whether the upstream has timely heads, and no Date that disagrees with wall.
func (s *upstreamSet) isTimely(u *upstream, wall interval, now Counter) bool {
	date := s.getDateBounds(u, now)
	return s.hasTimelyHeads(u, wall, now) && (date.isEmpty() || date.overlaps(wall))
}
