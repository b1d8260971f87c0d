package clock

import (
	"fmt"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dutytable"
)

const (
	// maxReadInterval bounds how long a step or a change of the kernel's state goes unnoticed.
	maxReadInterval = time.Second
	// readPhase is the point in each second of the wall clock at which the kernel source is read: just before the kernel
	// raises maxerror, which would add 0.5 ms to the root distance of an update in that second.
	readPhase = 990 * time.Millisecond
	// minWindow is the shortest firing window that is enough for a commit.
	minWindow = 100 * time.Millisecond
)

// state says which clock is in use. Its values are those of duty.ClockStatus.State.
//
//	provisional --current head--> accepted --large step--> spanning --probes--> wallSelected --3 s--> accepted
//	                                                                 '--------> keptSelected <--> wallReturned
//
// From the last four, a step that ends near the kept clock leads to accepted, and any other large step to spanning.
// From keptSelected and wallReturned, so does a slew that ends near it. If the kept clock has a LaggingOffset, the probes and
// such a step lead to provisional instead of wallSelected and accepted.
type state string

const (
	// provisional uses the wall clock, which no head has accepted, while the store and the heads make it plausible.
	provisional state = "provisional"
	// accepted uses the wall clock.
	accepted state = "accepted"
	// spanning uses the span of the wall clock and the kept clock, which is the accepted one from before a step.
	spanning state = "spanning"
	// wallSelected uses the wall clock until the selection is final, and the span of both while the Date headers leave a doubt.
	wallSelected state = "wall_selected"
	// keptSelected uses the kept clock, and the span of both until heads have refuted the wall clock.
	keptSelected state = "kept_selected"
	// wallReturned uses a rejected wall clock while it is inside the kept interval. A time daemon's slew can overshoot.
	wallReturned state = "wall_returned"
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
//
// Invariant: a confirmed interval is shorter than a slot and lies inside a clock that a head has accepted, in this
// process or an earlier one, or else inside one that was before getProvisionalEnd at a use since the newest head.
type Estimator struct {
	config Config
	state  state
	// wall is the wall clock's current setting, and wallOffset its offset at the last Read.
	wall       Record
	wallOffset time.Duration
	// kept is the last accepted clock. It is unused in the states provisional and accepted.
	kept Record
	// lastRateCheck is the wall clock when its rate was last checked. isWallSteady is false if it was slewing.
	lastRateCheck Record
	isWallSteady  bool
	// isWallRefuted is true if heads have excluded the wall clock since its last step or slew.
	isWallRefuted bool
	// isAwaitingVotes is true while pending upstreams can reject a provisional clock.
	isAwaitingVotes bool
	// mayBeFast is true while most Date headers are or can be behind a provisional clock.
	mayBeFast bool
	// hasDiscardedLag is true if a restart, a reload or a large step has discarded the Date headers of a LaggingOffset.
	hasDiscardedLag bool
	// selectionEnd is when the selection between wall and kept becomes final.
	selectionEnd Instant
	heads        headSet
	sources      sourceSet

	// used is the clock of the last confirmed reading, or before that the accepted one of Config.Record.
	used             usedClock
	hasBeenConfirmed bool
	former           FormerClock
	startedAt        Counter
	// inheritedLeadEnd is the first confirmed reading, or Never before it, after a restart, a reload or a large step has ended the vote on a lead.
	inheritedLeadEnd Instant

	reading Reading
	// clockBounds is the reading's Accepted.
	clockBounds interval
}

type usedClock struct {
	FormerClock
	id ID
}

// NewEstimator returns an estimator whose readings are unconfirmed at least until SetChain.
func NewEstimator(config Config) *Estimator {
	e := &Estimator{config: config, state: provisional, wall: config.Record, former: config.Record.Former, sources: newSourceSet(config.SourceNames)}
	e.heads.upstreamDrift = max(config.MaxDrift, minUpstreamDrift)
	e.ResetUpstreams(config.UpstreamCount)
	if config.Record.IsAccepted {
		e.state = accepted
	}
	if config.Record.HasUndecidedLead {
		e.inheritedLeadEnd = Never
	}
	return e
}

// Read returns the reading for sample, which must not precede that of the last call. It does not allocate.
func (e *Estimator) Read(sample Sample) Reading {
	wallOffset := computeOffset(sample.Wall, sample.Counter)
	if e.reading.Elapsed == 0 {
		e.startReading(sample)
	}
	hasStepped, step := sample.HasSteppedSince(e.reading.Sample), wallOffset-e.wallOffset
	if hasStepped {
		e.sources.observeStep(step, sample.Counter)
		e.wall.WallLead, e.isWallRefuted = e.wallOffset-e.wall.Offset, false
		e.lastRateCheck.Offset += step // Otherwise the next two checks would see a slew and its end.
	}
	e.reading, e.wallOffset = e.reading.Advance(sample), wallOffset
	e.sources.observeKernel(sample, wallOffset)
	if e.wall.ID == 0 || !e.canExplainWall(e.wall) {
		e.applyLargeStep(hasStepped, step)
	}
	if hasStepped && e.hasTwoClocks() && e.canExplainWall(e.kept) {
		e.state, e.wall = accepted, e.kept
	}
	e.updateState()
	e.updateReading()
	if e.reading.SmallStep = 0; hasStepped && IsSmallStep(step, e.config.MaxDrift) {
		e.reading.SmallStep = step
	}
	return e.reading
}

func (e *Estimator) startReading(sample Sample) {
	e.reading, e.startedAt = Reading{Sample: sample, Elapsed: Instant(sample.Monotonic)}, sample.Counter
	e.heads.pendingUntil = e.reading.Elapsed.Add(answerTimeout)
	if e.wall.IsAccepted {
		e.used = usedClock{FormerClock{e.wall.getKeptBounds(sample.Counter, e.config.MaxDrift).upper, sample.Counter}, e.wall.ID}
	}
}

// canExplainWall reports whether the wall clock and the recorded clock can both be within MaxDrift of true time.
func (e *Estimator) canExplainWall(record Record) bool {
	return record.getBounds(e.reading.Counter, 2*e.config.MaxDrift+minStep).contains(e.wallOffset)
}

// applyLargeStep starts a new setting of the wall clock. hasStepped is false if a slew has led to it, or if no process ran.
func (e *Estimator) applyLargeStep(hasStepped bool, step time.Duration) {
	if e.state == provisional && e.wall.HasCurrentHead && !e.wall.IsRejected {
		e.state, e.wall.IsAccepted = accepted, true
	}
	if e.state == accepted {
		e.kept = e.wall
	}
	// A forward step can end a pause of the counter, which outdates the Date headers. Any other leaves a rejection standing.
	keepsDates := e.state == provisional && (!hasStepped || step < 0)
	if e.heads.requestProbes(e.reading.Elapsed, keepsDates); !keepsDates {
		e.abortDateVote()
	}
	isRejected := e.wall.IsRejected && !hasStepped && e.reading.Counter != e.startedAt
	laggingOffset := e.wall.LaggingOffset
	e.hasDiscardedLag = laggingOffset != 0 || e.hasTwoClocks() && e.kept.LaggingOffset != 0
	e.wall = Record{ID: ID(e.wallOffset | 1), Offset: e.wallOffset, ValidAt: e.reading.Counter, IsRejected: isRejected}
	e.isWallRefuted = false
	if e.state == provisional {
		e.wall.LaggingOffset = laggingOffset
	} else {
		e.state, e.selectionEnd = spanning, Never
	}
}

func (e *Estimator) hasTwoClocks() bool { return e.state != provisional && e.state != accepted }

// updateState makes the transitions that need no new head.
func (e *Estimator) updateState() {
	now := e.reading.Counter
	e.wall = e.wall.followWall(e.wallOffset, now)
	e.heads.expireFailedUpstreams(now, e.state == provisional)
	isSteady := e.checkRate()
	switch e.state {
	case provisional:
	case accepted:
		if isSteady {
			e.wall.WallLead = e.wallOffset - e.wall.Offset
		}
	case wallSelected:
		if e.reading.Elapsed >= e.selectionEnd {
			e.state, e.wall.IsAccepted = accepted, true
		}
	case spanning:
		e.wall.Offset = e.wallOffset // A slew of a doubtful clock is no new step.
		e.selectClock()
	case keptSelected, wallReturned:
		e.wall.Offset, e.state = e.wallOffset, keptSelected
		if e.getKeptBounds().contains(e.wallOffset) {
			e.state = wallReturned
		}
		if isSteady && e.canExplainWall(e.kept) {
			e.state, e.wall = accepted, e.kept
		}
	}
	if e.state == keptSelected {
		e.refuteWall()
	}
	if e.state == accepted && e.wall.LaggingOffset != 0 {
		e.state, e.wall.IsAccepted = provisional, false
	}
	if e.state == provisional {
		e.judgeProvisionalClock()
	}
}

// checkRate reports whether the wall clock has kept the counter's rate since the last check, if the next one is due. A slew
// has then ended, which counts like a step.
func (e *Estimator) checkRate() bool {
	now, wasSteady := e.reading.Counter, e.isWallSteady
	if now.Sub(e.lastRateCheck.ValidAt).Abs() < maxReadInterval {
		return false
	}
	e.isWallSteady, e.lastRateCheck = e.lastRateCheck.getBounds(now, 0).contains(e.wallOffset), Record{Offset: e.wallOffset, ValidAt: now}
	e.isWallRefuted = e.isWallRefuted && (wasSteady || !e.isWallSteady)
	return e.isWallSteady
}

func (e *Estimator) getKeptBounds() interval {
	return e.kept.getKeptBounds(e.reading.Counter, e.config.MaxDrift)
}

// isAmbiguous reports whether either clock can be the right one.
func (e *Estimator) isAmbiguous() bool {
	return e.state == spanning || e.state == keptSelected && !e.isWallRefuted || e.state == wallSelected && e.isSelectionDoubtful()
}

func (e *Estimator) getWallBounds() interval { return newInterval(e.wallOffset, e.config.MaxDrift) }

// getClockInUse returns the bounds and the identity of the clock in use, and the record for the next process.
func (e *Estimator) getClockInUse() (interval, ID, Record) {
	if e.isAmbiguous() {
		return e.kept.spanLaggingDates(e.getKeptBounds().span(e.getWallBounds())), e.kept.ID, e.kept
	}
	if e.isSpanningDates() {
		return e.wall.spanLaggingDates(e.getWallBounds()), e.wall.ID, e.wall
	}
	switch e.state {
	case keptSelected:
		return e.kept.spanLaggingDates(e.getKeptBounds()), e.kept.ID, e.kept
	case wallReturned:
		return e.kept.spanLaggingDates(e.getWallBounds()), e.kept.ID, e.kept
	case wallSelected:
		return e.getWallBounds(), e.wall.ID, e.kept
	}
	return e.getWallBounds(), e.wall.ID, e.wall
}

func (e *Estimator) updateReading() {
	r := &e.reading
	clockBounds, id, record := e.getClockInUse()
	earliest, estimate := e.applySources(clockBounds)
	e.clockBounds = clockBounds
	r.Estimate, r.Earliest, r.Latest = e.getTime(estimate), e.getTime(earliest), e.getTime(clockBounds.upper)
	r.Accepted, r.Record = AcceptedClock{id, e.getTime(clockBounds.lower), e.getTime(clockBounds.upper), 0}, record
	r.Ambiguous = e.isAmbiguous()
	r.IsSelecting = r.Ambiguous && e.state != keptSelected
	// An interval of a whole slot leaves no firing window and does not identify the current slot.
	r.Confirmed = e.heads.spec != nil && clockBounds.upper-earliest < e.heads.spec.SlotDuration && e.isUsable()
	e.updateUsedClock(id)
	r.Record.Former, r.Record.HasUndecidedLead, r.Record.UndecidedSince = e.former, e.inheritedLeadEnd == Never, e.config.Record.UndecidedSince
	if e.heads.spec != nil {
		e.updateDateLead()
	}
}

// isUsable reports whether the evidence permits the use of clockBounds. It requires a spec.
func (e *Estimator) isUsable() bool {
	switch {
	case e.isProvenSlow():
		return false
	case e.state == provisional:
		return e.isPlausible() && (!e.isAwaitingVotes || e.isWallInUse() || e.isAdmittedAtOnce())
	case e.state == spanning && !e.hasBeenConfirmed:
		// The slot cursor starts at Latest, which a selection can move back.
		return e.countVotes().pendingCount == 0
	}
	return true
}

// isProvenSlow reports whether most heads are early on clockBounds. One early block can be its proposer's fault, so a clock
// that a head has accepted needs two in a row.
func (e *Estimator) isProvenSlow() bool {
	if e.state == provisional {
		return e.heads.areMostEarly(e.clockBounds, e.reading.Elapsed, e.heads.isEarly)
	}
	return e.heads.areMostEarly(e.clockBounds, e.reading.Elapsed, e.heads.isEarlyAgain)
}

// updateUsedClock keeps the latest time that a clock of this boot has shown while duties could fire on it.
func (e *Estimator) updateUsedClock(id ID) {
	r := &e.reading
	if e.used.id != 0 && e.used.id != id {
		if e.used.getLatestAt(r.Counter).After(e.former.getLatestAt(r.Counter)) {
			e.former = e.used.FormerClock
		}
		e.used = usedClock{}
	}
	if !r.Confirmed {
		return
	}
	e.hasBeenConfirmed, e.used = true, usedClock{FormerClock{e.clockBounds.upper, r.Counter}, id}
	if e.state == provisional {
		e.wall.IsAdmitted, r.Record.IsAdmitted = true, true
	}
	if r.Ambiguous {
		e.used.LatestOffset = e.getKeptBounds().upper // No duty is due on a later wall clock yet.
	}
}

func (e *Estimator) getTime(offset time.Duration) time.Time {
	return e.reading.Wall.Add(offset - e.wallOffset)
}

// applySources returns the reading's Earliest and Estimate for the bounds of the clock in use. Latest is always their
// upper end: a source can be wrong, and a forward step of any size can be the end of a pause of the counter.
func (e *Estimator) applySources(bounds interval) (earliest, estimate time.Duration) {
	maxDrift := e.config.MaxDrift
	estimate = bounds.getMidpoint()
	if agreed := e.getAgreedBounds(bounds); !agreed.isEmpty() {
		widened := e.sources.intersectMajority(func(s *source) interval { return s.getBoundsOnBothClocks(e.reading.Sample) })
		bounds.lower, estimate = max(bounds.lower, widened.lower), agreed.getMidpoint()
	}
	// On a wall clock that is MaxDrift fast, Latest is 2 × MaxDrift after the sources' estimate. If that closes the last
	// duty's window, the sources do not delay the estimate.
	if e.getWindowSlack() < 2*maxDrift {
		estimate = max(estimate, bounds.upper-maxDrift)
	}
	// In a wider interval, no duty is due earlier than drift explains.
	return bounds.lower, bounds.clamp(min(estimate, bounds.lower+maxDrift))
}

// getAgreedBounds returns the bounds of the sources' majority if they overlap clockBounds. Sources never select a clock
// after a step: the host's time daemon may have followed the same wrong servers.
func (e *Estimator) getAgreedBounds(clockBounds interval) interval {
	agreed := e.sources.getMajorityBounds(e.reading.Counter)
	if e.isAmbiguous() || !agreed.overlaps(clockBounds) {
		return interval{}
	}
	return agreed
}

// getWindowSlack returns how far Latest can be after Estimate before the last duty of a slot has less than minWindow.
func (e *Estimator) getWindowSlack() time.Duration {
	spec := e.heads.spec
	if spec == nil {
		return maxUnixTime
	}
	var lastOffset time.Duration
	epoch := spec.EpochOf(spec.SlotAt(e.reading.Latest))
	for dutyType := range duty.TypeCount {
		exists := dutyType != duty.PayloadAttester || epoch >= spec.GloasForkEpoch
		if exists && dutytable.HasWindow(spec, dutyType, epoch, e.config.MaxDrift) {
			lastOffset = max(lastOffset, spec.Offset(dutyType, epoch))
		}
	}
	return spec.SlotDuration - lastOffset - minWindow
}

// SetChain sets the spec, which includes the host's duty offsets, and what the chain's store holds: the newest head,
// and Accepted.Earliest at the last commit. Both are zero if unknown.
func (e *Estimator) SetChain(spec *duty.ChainSpec, storedHead duty.Slot, lastCommitEarliest time.Time) {
	s := &e.heads
	if s.spec != nil && (!s.spec.GenesisTime.Equal(spec.GenesisTime) || s.spec.SlotDuration != spec.SlotDuration) {
		s.newestSlot, e.hasBeenConfirmed, e.wall.IsRejected, e.wall.IsAdmitted, e.wall.HasCurrentHead = 0, false, false, false, false
		e.ResetUpstreams(len(s.upstreams))
	}
	if s.spec == nil {
		s.pendingUntil = max(s.pendingUntil, e.reading.Elapsed.Add(time.Millisecond)) // The heads that waited for the spec arrive at this instant.
	}
	s.spec, s.newestSlot, s.lastCommitEarliest = spec, max(s.newestSlot, storedHead), lastCommitEarliest
}

// AddHead records a head of an upstream of this chain, and reports whether it first arrived too long before its slot.
// Such a head must not be stored.
func (e *Estimator) AddHead(report HeadReport) (isEarly bool) {
	newestSlot := e.heads.newestSlot
	isEarly = e.heads.addReport(report, &e.reading, e.clockBounds)
	if !report.Date.IsZero() {
		testedBounds := e.clockBounds
		if e.state == spanning || e.state == wallSelected {
			testedBounds = e.getWallBounds()
		}
		e.heads.addDate(&e.heads.upstreams[report.Upstream], report, &e.reading, testedBounds)
	}
	e.wall.IsAdmitted = e.wall.IsAdmitted && e.heads.newestSlot == newestSlot
	if e.state == accepted {
		e.heads.updateHeadFloor(&e.heads.upstreams[report.Upstream], e.clockBounds, e.reading.Counter)
	}
	e.selectClock()
	// An event has no Date, and the kept clock needs one to be selected or refuted, and a provisional one to be accepted.
	if report.SentAt == 0 && (isEarly || e.state == spanning || e.state == keptSelected || e.state == provisional && e.mayBeFast) {
		e.heads.upstreams[report.Upstream].requestProbe(e.reading.Elapsed)
	}
	return isEarly
}

// ResetUpstreams replaces the upstreams by upstreamCount that have not answered. The newest head stays.
func (e *Estimator) ResetUpstreams(upstreamCount int) {
	e.abortDateVote()
	e.hasDiscardedLag = e.hasDiscardedLag || e.wall.LaggingOffset != 0
	e.heads.upstreams, e.heads.pendingUntil = make([]upstreamHead, upstreamCount), e.reading.Elapsed.Add(answerTimeout)
}

// RemoveUpstream discards the reports of an upstream that has left the chain.
func (e *Estimator) RemoveUpstream(upstream int) {
	u := &e.heads.upstreams[upstream]
	*u = upstreamHead{probeAt: u.probeAt, hasFailed: true}
}

// MarkUpstreamFailed ends the wait for an upstream. Its reports count until its head can no longer be current, so that one
// failed request does not hand the majority to the others.
func (e *Estimator) MarkUpstreamFailed(upstream int) { e.heads.upstreams[upstream].hasFailed = true }

// NeedsProbe reports whether the clock waits for a probe of upstream. It is true until AddHead gets one that was sent
// since it became true.
func (e *Estimator) NeedsProbe(upstream int) bool {
	return e.heads.upstreams[upstream].probeAt <= e.reading.Elapsed
}

// AddMeasurement records the result of a poll of an NTP source. After a failed poll the source's earlier measurements
// stay in use, widened by their age.
func (e *Estimator) AddMeasurement(measurement Measurement) { e.sources.addMeasurement(measurement) }

// NextDeadline returns when Read is to be called next.
func (e *Estimator) NextDeadline() Instant {
	now := e.reading.Elapsed
	deadline := now.Add(maxReadInterval)
	if e.state == provisional || e.state == spanning {
		deadline = deadline.GetNext(now, e.heads.pendingUntil, e.getVoteDeadline())
	}
	if e.reading.Kernel != nil {
		deadline = deadline.GetNext(now, now.Add(time.Second-time.Duration(e.reading.Wall.Add(-readPhase).Nanosecond())))
	}
	for index := range e.heads.upstreams {
		deadline = deadline.GetNext(now, e.heads.upstreams[index].probeAt)
	}
	return deadline
}

// CheckInvariants returns an error if the last reading breaks the Estimator's invariant.
func (e *Estimator) CheckInvariants() error {
	r := &e.reading
	switch {
	case r.Earliest.Before(r.Accepted.Earliest) || r.Estimate.Before(r.Earliest) || r.Latest.Before(r.Estimate) || !r.Latest.Equal(r.Accepted.Latest):
		return fmt.Errorf("clock: estimate %s and interval [%s, %s] are not nested in the accepted clock %+v", r.Estimate, r.Earliest, r.Latest, r.Accepted)
	case !r.Confirmed:
		return nil
	case r.Latest.Sub(r.Earliest) >= e.heads.spec.SlotDuration:
		return fmt.Errorf("clock: confirmed interval [%s, %s] spans a slot", r.Earliest, r.Latest)
	case !r.Record.IsAccepted && (e.state != provisional || r.Record.IsRejected):
		return fmt.Errorf("clock: confirmed record %+v in state %s is neither accepted nor provisional", r.Record, e.state)
	}
	return nil
}
