package clock

// The estimator keeps three invariants. An upstream is timely if its last two blocks arrived in the first third of
// their slots. The proven time is the latest time that a head, the store or the time sources have shown.
//
//  1. The interval always covers the wall clock ± MaxDrift. Evidence can widen it, which narrows the firing window, or
//     stop firing. Only time sources raise Earliest, and never beyond that range.
//  2. A clock that stays within MaxDrift is not stopped by the chain, nor by faulty upstreams beside a timely one.
//  3. No clock is used or accepted more than two epochs after the proven time.
//
// Each Read runs the same steps:
//
//   - updateRecord: the Record continues the clock in use on the counter. If the wall clock leaves it by over
//     2 × MaxDrift, one of the two is wrong, and the Record becomes the holdover clock.
//   - countVotes: each upstream votes on the wall clock with its Date headers and its heads.
//   - updateDateOffset: the Record keeps the time of the Date headers that outvote the wall clock.
//   - acceptWallClock: a majority with current heads makes the wall clock the accepted Record. From then on, Date
//     headers can only lengthen fences and raise an alert.
//   - updateReading: the interval is the union of the wall clock, the holdover clock and, before the acceptance, the
//     Date headers that are behind. findUnconfirmedReason decides Reading.Confirmed.
//
// journal/wall-clock.md has the counterexample behind each rule.

import (
	"fmt"
	"time"

	"bifrost.internal/dutyd/duty"
)

const (
	// maxReadInterval bounds how long a step or a change of the kernel's state goes unnoticed.
	maxReadInterval = time.Second
	// readPhase is the point in each second of the wall clock at which the kernel source is read: just before the
	// kernel raises maxerror, which would add 0.5 ms to the root distance of an update in that second.
	readPhase = 990 * time.Millisecond
	// maxLeadEpochs is how far a clock that is not accepted can be ahead of the proven time.
	maxLeadEpochs = 2
)

// Config configures an Estimator.
type Config struct {
	// MaxDrift bounds the error of the wall clock.
	MaxDrift time.Duration
	// SourceNames lists the time sources in the order of Measurement.Source.
	SourceNames []string
	// UpstreamCount is the exclusive upper limit of HeadReport.Upstream.
	UpstreamCount int
	// Record is the last Reading.Record of an earlier process of this boot, or zero.
	Record Record
}

// Estimator combines clock samples, heads and time source measurements into readings. Each other method must follow a
// Read, and the next Read reflects it. It is deterministic and not safe for concurrent use.
type Estimator struct {
	config Config
	record Record
	// wallOffset is the wall clock's offset at the last Read.
	wallOffset time.Duration
	// isInHoldover is true while the record does not explain the wall clock.
	isInHoldover bool
	// isSlewingToHoldover is true while a time daemon slews the wall clock towards the holdover clock. slewCheck is the
	// wall clock when that was last tested.
	isSlewingToHoldover bool
	slewCheck           timedBounds
	// maxHoldoverGap is the greatest distance between the two clocks since the last step of a holdover.
	maxHoldoverGap time.Duration
	// provenOffset is the latest offset that a head, the store or the time sources have shown, or zero.
	provenOffset time.Duration
	// lastCommit is Accepted.Earliest at the last commit of an earlier process, or zero.
	lastCommit time.Time
	// startedAt is the first Read, and usedUntil the last one with a window, or startedAt before it.
	startedAt, usedUntil Counter
	// steppedAt is the start or the last large step.
	steppedAt Instant
	// isDateOffsetInherited is true if the record had a DateOffset when the Date headers were last discarded.
	isDateOffsetInherited bool

	upstreams upstreamSet
	sources   sourceSet

	reading Reading
	// bounds is the reading's Accepted, and unconfirmedReason the reason why it is not Confirmed.
	bounds            interval
	unconfirmedReason string
}

// NewEstimator returns an estimator whose readings are unconfirmed at least until SetChain.
func NewEstimator(config Config) *Estimator {
	return &Estimator{
		config: config, record: config.Record, sources: newSourceSet(config.SourceNames),
		upstreams: upstreamSet{
			maxDrift: max(config.MaxDrift, minUpstreamDrift), members: make([]upstream, config.UpstreamCount),
		},
	}
}

// Read returns the reading for sample, which must not precede that of the last call. It does not allocate.
func (e *Estimator) Read(sample Sample) Reading {
	wallOffset := computeOffset(sample.Wall, sample.Counter)
	if e.reading.Elapsed == 0 {
		e.startReading(sample)
	}
	var step time.Duration
	if sample.HasSteppedSince(e.reading.Sample) {
		step = wallOffset - e.wallOffset
		e.sources.observeStep(step, sample.Counter)
	}
	e.reading = e.reading.Advance(sample)
	e.wallOffset = wallOffset
	e.sources.observeKernel(sample, wallOffset)
	e.updateRecord(step)
	var votes voteTally
	if e.upstreams.spec != nil {
		e.upstreams.expireFailures(sample.Counter)
		if e.doSourcesConfirmWall() {
			e.raiseProvenOffset(wallOffset)
		}
		votes = e.countVotes()
		e.updateDateOffset(votes)
		e.updateEarlyHeadOffset(votes)
		e.acceptWallClock(votes)
		if e.canDiscardHoldover(votes) {
			e.replaceRecord()
		}
	}
	e.updateReading(votes)
	e.reading.SmallStep = 0
	if IsSmallStep(step, e.config.MaxDrift) {
		e.reading.SmallStep = step
	}
	return e.reading
}

func (e *Estimator) startReading(sample Sample) {
	e.reading = Reading{Sample: sample, Elapsed: Instant(sample.Monotonic)}
	e.startedAt = sample.Counter
	e.usedUntil = sample.Counter
	e.steppedAt = e.reading.Elapsed
	if e.record.State != Unused {
		e.provenOffset = e.record.Offset
	}
	e.restartVote()
}

// updateRecord follows the wall clock, or starts or ends a holdover. step is the wall clock's step since the last Read.
func (e *Estimator) updateRecord(step time.Duration) {
	now, maxMovement := e.reading.Counter, 2*e.config.MaxDrift+minStep
	e.updateSlewDirection(step)
	tolerance := maxMovement
	if e.isSlewingToHoldover {
		tolerance = e.config.MaxDrift // The slew shows that the wall clock is still wrong.
	}
	hasMoved := !e.record.getBounds(now, tolerance).contains(e.wallOffset)
	// The bounds widen with the record's age, and reach any wall clock in the end. That is no evidence for it.
	hasMoved = hasMoved || e.getHoldoverGap() > tolerance && e.doDatesFitRecordOnly()
	if step.Abs() > maxMovement {
		e.steppedAt = e.reading.Elapsed
		e.restartVote()
	} else if hasMoved && !e.isInHoldover {
		e.restartVote()
	}
	if e.record.State == Unused && (hasMoved || e.record.ID == 0) {
		e.replaceRecord()
	}
	e.isInHoldover = hasMoved && e.record.State != Unused
	if !e.isInHoldover {
		e.record = e.record.followWall(e.wallOffset, now)
	}
}

// updateSlewDirection sets isSlewingToHoldover once per maxReadInterval, and clears it at a step and outside a
// holdover.
func (e *Estimator) updateSlewDirection(step time.Duration) {
	now, last, gap := e.reading.Counter, &e.slewCheck, e.getHoldoverGap()
	e.maxHoldoverGap = max(e.maxHoldoverGap, gap)
	switch {
	case step != 0 || !e.isInHoldover:
		e.isSlewingToHoldover = false
		e.maxHoldoverGap = gap
	case now.Sub(last.measuredAt) < maxReadInterval:
		return
	default:
		e.isSlewingToHoldover = gap < (last.lower-e.record.Offset).Abs() && !last.widenByAge(now).contains(e.wallOffset)
	}
	*last = timedBounds{newInterval(e.wallOffset, 0), now}
}

func (e *Estimator) getHoldoverGap() time.Duration { return (e.wallOffset - e.record.Offset).Abs() }

// replaceRecord makes the wall clock the record. Duties can have fired on the replaced one, so fences still cover it.
func (e *Estimator) replaceRecord() {
	r, now := &e.record, e.reading.Counter
	replaced := FormerClock{r.getBounds(e.usedUntil, e.config.MaxDrift).upper, e.usedUntil}
	if r.State != Unused && replaced.getLatestAt(now).After(r.Former.getLatestAt(now)) {
		r.Former = replaced
	}
	id := ID(e.wallOffset | 1)
	*r = Record{
		ID: id, Offset: e.wallOffset, ValidAt: now, DateOffset: r.DateOffset, Former: r.Former, SlotTime: r.SlotTime,
		EarlyHeadOffset: r.EarlyHeadOffset,
	}
	e.isInHoldover = false
}

// restartVote discards the Date headers and requests new ones. They are measured on the counter, and a movement of the
// wall clock can be the end of a pause in which that stood still.
func (e *Estimator) restartVote() {
	e.upstreams.requestDates(e.reading.Elapsed)
	e.isDateOffsetInherited = e.record.DateOffset != 0
}

// isWallAccepted reports whether the record is accepted and explains the wall clock.
func (e *Estimator) isWallAccepted() bool { return e.record.State == Accepted && !e.isInHoldover }

func (e *Estimator) getWallBounds() interval { return newInterval(e.wallOffset, e.config.MaxDrift) }

// getHoldoverBounds is empty outside a holdover.
func (e *Estimator) getHoldoverBounds() interval {
	if !e.isInHoldover {
		return interval{}
	}
	return e.record.getBounds(e.reading.Counter, e.config.MaxDrift)
}

// raiseProvenOffset raises the proven time, but not beyond the wall clock: the genesis block is reported before its
// slot.
func (e *Estimator) raiseProvenOffset(offset time.Duration) {
	if offset = min(offset, e.wallOffset); e.provenOffset == 0 || offset > e.provenOffset {
		e.provenOffset = offset
	}
}

// isBeyondProvenTime reports whether the wall clock is over maxLeadEpochs after the proven time. That time advances
// with the counter, so a halt of the chain adds nothing to the lead. Only a downtime across a reboot, or a step, does.
func (e *Estimator) isBeyondProvenTime() bool {
	spec := e.upstreams.spec
	maxLead := maxLeadEpochs * time.Duration(spec.SlotsPerEpoch) * spec.SlotDuration
	return e.getWallBounds().upper-e.provenOffset > maxLead
}

func (e *Estimator) getTime(offset time.Duration) time.Time {
	return e.reading.Wall.Add(offset - e.wallOffset)
}

func (e *Estimator) updateReading(votes voteTally) {
	r, wall := &e.reading, e.getWallBounds()
	e.bounds = e.getHoldoverBounds().union(wall)
	estimate := e.bounds.lower + e.config.MaxDrift
	if e.coversDateHeaders() {
		// No slot opens before the Date headers reach it. In it, they delay a duty only by what neither drift nor
		// their truncation to seconds explains.
		e.bounds.lower = min(e.bounds.lower, e.record.DateOffset)
		estimate = min(estimate, e.record.DateOffset+time.Second+e.upstreams.maxDrift+e.config.MaxDrift)
	}
	earliest, estimate := e.applySources(estimate)
	r.Estimate = e.getTime(estimate)
	r.Earliest = e.getTime(earliest)
	r.Latest = e.getTime(e.bounds.upper)
	r.EarliestLag = max(wall.lower-earliest, 0)
	r.Ambiguous = e.isInHoldover
	r.Accepted = AcceptedClock{ID: e.record.ID, Earliest: e.getTime(e.bounds.lower), Latest: r.Latest}
	e.unconfirmedReason = pendingReason
	if e.upstreams.spec != nil {
		e.unconfirmedReason = e.findUnconfirmedReason(votes)
		r.Accepted.DateLead, r.DatesPendingUntil = e.getDateLead(votes)
	}
	r.Confirmed = e.unconfirmedReason == ""
	r.HasNoWindow = r.Confirmed && r.Latest.Sub(r.Earliest) >= e.upstreams.spec.SlotDuration
	if r.CanFire() {
		e.usedUntil = r.Counter
		e.record.State = max(e.record.State, Used)
	}
	r.Record = e.record
}

// findUnconfirmedReason returns the reason why the reading is not Confirmed, or an empty string. It requires a spec.
func (e *Estimator) findUnconfirmedReason(votes voteTally) string {
	isUnused := e.record.State == Unused
	switch {
	case votes.areMostHeadsEarly, e.wereHeadsEarly():
		return earlyHeadsReason
	case e.isWallAccepted():
		return ""
	case e.areDatesFarBehind():
		return datesFarBehindReason
	case e.bounds.getWidth() >= e.upstreams.spec.SlotDuration && (e.isInHoldover || e.mayAwaitCorrection()):
		return wideIntervalReason
	case e.provenOffset == 0 || e.mustWaitForVotes(votes):
		return pendingReason
	case isUnused && (e.isBeyondProvenTime() || e.reading.Latest.Before(e.lastCommit)):
		return unprovenTimeReason
	}
	return ""
}

// mayAwaitCorrection reports whether a clock that the Date headers refute stays unused, so that a time daemon can correct
// it before the slot cursor starts on it. The slots that follow are as late as those headers, and have no window.
func (e *Estimator) mayAwaitCorrection() bool {
	return e.record.State == Unused && e.reading.Elapsed < e.steppedAt.Add(GetMaxHeadAge(e.upstreams.spec))
}

// SetChain sets the spec, which includes the host's duty offsets, and what the chain's store holds: the newest head,
// and Accepted.Earliest at the last commit. Both are zero if unknown.
func (e *Estimator) SetChain(spec *duty.ChainSpec, storedHead duty.Slot, lastCommit time.Time) {
	s := &e.upstreams
	if s.spec != nil && !s.spec.HasSameSlots(spec, e.reading.Wall) {
		e.ResetUpstreams(len(s.members))
		e.record.EarlyHeadOffset = 0
		if e.record.State != Accepted {
			e.record.State = Unused
			e.provenOffset = 0
		}
	}
	if s.spec == nil {
		s.extendWait(e.reading.Elapsed.Add(time.Millisecond)) // The heads that waited for the spec arrive now.
	}
	s.spec = spec
	e.lastCommit = lastCommit
	if storedHead > 0 {
		e.raiseProvenOffset(computeOffset(spec.SlotStart(storedHead), e.reading.Counter))
	}
	if !lastCommit.IsZero() {
		e.raiseProvenOffset(computeOffset(lastCommit, e.startedAt))
	}
}

// AddHead records a head of an upstream of this chain, and reports whether it first arrived too long before its slot.
// Such a head must not be stored.
func (e *Estimator) AddHead(report HeadReport) (isEarly bool) {
	s := &e.upstreams
	u := &s.members[report.Upstream]
	s.addHead(u, report, &e.reading)
	if report.SentAt >= s.requestedAt {
		s.addAnswer(u, report, &e.reading, e.getWallBounds())
	}
	isEarly = u.head.isEarly(e.bounds)
	if isEarly && report.SentAt == 0 {
		u.probeAt = min(u.probeAt, e.reading.Elapsed)
	} else if !isEarly {
		e.raiseProvenOffset(u.head.offset)
	}
	if !isEarly && e.record.State == Accepted {
		u.raiseOffsetLowerBound(e.reading.Counter)
	}
	return isEarly
}

// ResetUpstreams replaces the upstreams by upstreamCount that have not answered.
func (e *Estimator) ResetUpstreams(upstreamCount int) {
	e.upstreams.members = make([]upstream, upstreamCount)
	e.restartVote()
}

// RemoveUpstream discards the reports of an upstream that has left the chain.
func (e *Estimator) RemoveUpstream(index int) { e.upstreams.members[index].discardReports() }

// MarkUpstreamFailed ends the wait for an upstream. Its reports count until its head can no longer be current, so that
// one failed request does not give the majority to the others.
func (e *Estimator) MarkUpstreamFailed(index int) {
	e.upstreams.members[index].hasFailed = true
	e.upstreams.members[index].pendingUntil = 0
}

// NeedsProbe reports whether the clock waits for a probe of an upstream. It is true until AddHead gets one that was
// sent since it became true.
func (e *Estimator) NeedsProbe(index int) bool {
	return e.upstreams.members[index].probeAt <= e.reading.Elapsed
}

// AddMeasurement records the result of a poll of an NTP source. After a failed poll the source's earlier measurements
// stay in use, widened by their age.
func (e *Estimator) AddMeasurement(measurement Measurement) { e.sources.addMeasurement(measurement) }

// NextDeadline returns when Read is to be called next.
func (e *Estimator) NextDeadline() Instant {
	now := e.reading.Elapsed
	deadline := now.Add(maxReadInterval)
	if !e.isWallAccepted() {
		deadline = deadline.GetNext(now, e.getShortWaitEnd(), e.steppedAt.Add(answerTimeout))
	}
	if e.reading.Kernel != nil {
		phase := time.Duration(e.reading.Wall.Add(-readPhase).Nanosecond())
		deadline = deadline.GetNext(now, now.Add(time.Second-phase))
	}
	for index := range e.upstreams.members {
		u := &e.upstreams.members[index]
		deadline = deadline.GetNext(now, u.probeAt, u.pendingUntil)
		if e.isInHoldover {
			deadline = deadline.GetNext(now, e.getDateWaitEnd(u))
		}
	}
	return deadline
}

// CheckInvariants returns an error if the last reading breaks the first invariant.
func (e *Estimator) CheckInvariants() error {
	r, maxDrift := &e.reading, e.config.MaxDrift
	switch {
	case r.Accepted.Earliest.After(r.Wall.Add(-maxDrift)) || r.Latest.Before(r.Wall.Add(maxDrift)):
		return fmt.Errorf("clock: interval %+v does not cover the wall clock %s ± %s", r.Accepted, r.Wall, maxDrift)
	case r.Earliest.Before(r.Accepted.Earliest) || r.Estimate.Before(r.Earliest) || r.Latest.Before(r.Estimate):
		return fmt.Errorf("clock: earliest %s and estimate %s are outside %+v", r.Earliest, r.Estimate, r.Accepted)
	}
	return nil
}
