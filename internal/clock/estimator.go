package clock

import "time"

// holdoverRate is how fast the interval returns to the plain one after the sources lose their majority or the wall
// clock steps within the drift bound. A jump would advance Latest by up to twice MaxDrift, past a duty's window.
const holdoverRate = 0.05

// Config configures an Estimator.
type Config struct {
	// MaxDrift bounds the error of the wall clock.
	MaxDrift time.Duration
	// SourceNames lists the time sources in the order of Measurement.Source.
	SourceNames []string
	// UpstreamCount is the exclusive upper limit of SlotCheck.Upstream.
	UpstreamCount int
	// CheckPhase is in [0, 1). It lengthens the period of routine slot checks by that fraction, so that processes
	// that start together do not check together.
	CheckPhase float64
	// History describes the clock before this process started.
	History History
}

// Estimator combines clock samples, slot checks and time source measurements into readings.
// It is deterministic and not safe for concurrent use.
type Estimator struct {
	set        candidateSet
	votes      slotVotes
	schedule   checkSchedule
	sources    sourceSet
	checkPhase float64
	history    History
	// hasStepped is true once the wall clock has stepped further than drift explains, also before the start.
	hasStepped bool
	// synchronized is true if the sources narrowed the last reading.
	synchronized bool
	// holdover is the last interval from the sources or from before a small forward step. It is initially empty.
	holdover timedBounds
	// lastBounds is the interval of reading.
	lastBounds timedBounds
	reading    Reading
}

// NewEstimator returns an estimator whose readings are unconfirmed until a slot check agrees with the wall clock.
func NewEstimator(config Config) *Estimator {
	return &Estimator{
		set: candidateSet{maxDrift: config.MaxDrift, candidates: make([]candidate, 1, maxCandidateCount)},
		votes: slotVotes{
			upstreamDrift: max(config.MaxDrift, minUpstreamDrift),
			upstreams:     make([]upstreamClock, config.UpstreamCount),
			buffer:        make([]interval, config.UpstreamCount),
		},
		sources:    newSourceSet(config.SourceNames),
		holdover:   timedBounds{interval: newEmptyInterval()},
		checkPhase: config.CheckPhase,
		history:    config.History,
	}
}

// Read returns the reading for sample, which must not precede that of the last call. It does not allocate.
func (e *Estimator) Read(sample Sample) Reading {
	beforeStep := sample.removeKnownSteps(e.reading.Sample)
	if !e.reading.Wall.IsZero() && beforeStep.GetForwardStep(e.reading.Sample) > 0 {
		e.updateReading(beforeStep) // A suspend and a step in one sample are two events.
	}
	e.updateReading(sample)
	return e.reading
}

func (e *Estimator) updateReading(sample Sample) {
	e.observeSample(sample)
	if e.set.countAccepted() > 1 {
		e.votes.updateCandidates(&e.set, sample.Monotonic) // voteTimeout may have expired.
	}
	bounds, estimate := e.computeBounds(sample.Monotonic)
	e.lastBounds = timedBounds{bounds, sample.Monotonic}
	wallOffset := e.set.getWall().offset
	e.reading.Estimate = sample.Wall.Add(estimate - wallOffset)
	e.reading.Earliest = sample.Wall.Add(bounds.lower - wallOffset)
	e.reading.Latest = sample.Wall.Add(bounds.upper - wallOffset)
	// An interval that spans a slot leaves no firing window and does not identify the current slot.
	acceptedCount := e.set.countAccepted()
	e.reading.Confirmed = acceptedCount > 0 && bounds.getWidth() < e.votes.slotDuration
	e.reading.Ambiguous = acceptedCount > 1 && bounds.getWidth() > 2*e.set.maxDrift
	e.reading.Contradicted = acceptedCount == 0 && e.votes.isContradicted(&e.set, sample.Monotonic)
	if acceptedCount == 0 && !e.reading.Contradicted {
		e.reading.Confirmed = e.isExemptUntilSlotOne()
	}
}

// isExemptUntilSlotOne reports whether the wall clock is used although no check has accepted it. Upstreams also report
// slot 0 before genesis, so only a date can reveal a fast clock until slot 1.
func (e *Estimator) isExemptUntilSlotOne() bool {
	return !e.hasStepped && e.reading.Earliest.Before(e.votes.slotZeroEnd)
}

// observeSample advances the reading to sample and handles a step of the wall clock.
func (e *Estimator) observeSample(sample Sample) {
	current := timedOffset{computeOffset(sample.Wall, sample.Monotonic), sample.Monotonic}
	if e.reading.Wall.IsZero() {
		e.reading = Reading{Sample: sample, Elapsed: sample.Monotonic}
		e.set.resetWall(current)
		e.schedule.restart(sample.Monotonic, 0)
		previous := e.history.Previous
		e.hasStepped = !previous.Wall.IsZero() && e.set.addPrevious(computeOffset(previous.Wall, previous.Monotonic), e.history.Age)
		if e.hasStepped || e.history.IsLost {
			e.votes.setNeedsBoundary(true)
			e.votes.validFrom = sample.Monotonic
		} else if e.history.IsConfirmed {
			e.votes.allowLateHeads()
		}
	}
	forwardStep, knownStep := sample.GetForwardStep(e.reading.Sample), sample.StepTotal-e.reading.StepTotal
	e.reading = e.reading.Advance(sample)
	if forwardStep > 0 {
		e.allowSuspend(forwardStep, knownStep)
	}
	if e.set.updateWall(current, knownStep) {
		e.hasStepped = true
		e.votes.discardBounds()
		e.schedule.restart(sample.Monotonic, e.set.countAccepted())
		e.discardChecksInFlight()
	}
}

// allowSuspend raises the bounds that are kept on the monotonic clock by as long as it may have stopped.
// knownStep is the part of forwardStep that is not a suspend.
func (e *Estimator) allowSuspend(forwardStep, knownStep time.Duration) {
	now, duration := e.reading.Monotonic, max(forwardStep-knownStep, 0)
	if forwardStep > e.set.getMaxExplainedStep() {
		// A paused virtual machine records no suspend, and its wall clock is then set anywhere within the drift bound.
		duration = addSaturating(max(forwardStep, duration), e.set.getMaxExplainedStep())
	} else if knownStep > 0 && e.reading.Confirmed {
		e.holdover = timedBounds{e.lastBounds.widenByAge(now, maxRateError).widen(stepTolerance), now}
	}
	duration = addSaturating(duration, scaleDuration(duration, maxRateError))
	e.sources.allowSuspend(duration)
	e.votes.allowSuspend(max(duration, forwardStep))
	if !e.holdover.isEmpty() {
		e.holdover.upper = addSaturating(e.holdover.upper, duration)
	}
	e.discardChecksInFlight()
}

func (e *Estimator) discardChecksInFlight() {
	// A check with the current monotonic time as its send time may have been sent before a suspend.
	e.votes.validFrom = e.reading.Monotonic + 1
	e.schedule.nextCheckAt = max(e.schedule.nextCheckAt, e.votes.validFrom)
}

// computeBounds returns the bounds on the true offset at now and its estimate.
func (e *Estimator) computeBounds(now time.Duration) (bounds interval, estimate time.Duration) {
	reference := e.set.getReference()
	bounds, estimate = e.set.spanAccepted(), reference.offset
	// Sources never select a stepped wall clock: the host's time daemon may have followed the same wrong servers.
	referenceBounds, agreed := e.set.getBounds(reference), e.sources.intersectBounds(now, (*source).getBounds)
	if e.synchronized = agreed.overlaps(referenceBounds); e.synchronized {
		e.holdover = timedBounds{agreed, now}
		if nominal := e.sources.intersectBounds(now, (*source).getNominalBounds); !nominal.isEmpty() {
			estimate = nominal.getMidpoint()
		}
	}
	if limit := e.holdover.widenByAge(now, holdoverRate); limit.overlaps(referenceBounds) {
		if bounds = bounds.intersect(limit); reference.accepted {
			bounds = e.set.spanAcceptedWithin(bounds)
		}
	}

	// At most MaxDrift before Latest, the estimate keeps every firing window as long as it is without sources. At most
	// MaxDrift after Earliest, it makes no duty due earlier than drift explains. In a wider interval the second rule wins.
	return bounds, bounds.clamp(min(max(estimate, bounds.upper-e.set.maxDrift), bounds.lower+e.set.maxDrift))
}

// AddSlotCheck records an upstream's answer. It must follow the first Read, and the next Read reflects it.
func (e *Estimator) AddSlotCheck(check SlotCheck) {
	if check.SentAt < e.votes.validFrom {
		return
	}
	e.votes.addCheck(check, &e.set)
	e.votes.updateCandidates(&e.set, check.ReceivedAt)
	e.scheduleCheck(check)
}

// AddHead records that upstream had the block of the slot that begins at slotStart by the time of the last Read.
// The next Read reflects it. It has an effect only while no clock is accepted.
func (e *Estimator) AddHead(upstream int, slotStart time.Time) {
	if now := e.reading.Monotonic; e.set.countAccepted() == 0 {
		e.votes.upstreams[upstream].addHead(computeOffset(slotStart, now))
		e.votes.updateCandidates(&e.set, now)
	}
}

// GetNextCheckTime returns the monotonic time at or after which each upstream is to be sent a slot check.
// The time moves on when one such check has been answered. ok is false before the first Read.
func (e *Estimator) GetNextCheckTime() (monotonic time.Duration, ok bool) {
	return e.schedule.nextCheckAt, !e.reading.Wall.IsZero()
}

// AddMeasurement records the result of a poll. It must follow the first Read, and the next Read reflects it.
// After a failed poll the source's earlier measurements stay in use, widened by their age. A measurement that
// precedes a forward step is discarded, because the step triggers another poll.
func (e *Estimator) AddMeasurement(measurement Measurement) {
	source := &e.sources.members[measurement.Source]
	source.lastError = measurement.Err
	measuredAt := measurement.Sample.Monotonic
	precedesStep := measuredAt <= e.reading.Monotonic && e.reading.MayFollowSuspend(measurement.Sample)
	if measurement.Err != nil || precedesStep {
		return
	}
	if measurement.Filtered {
		source.history = source.history[:0]
	}
	bounds := interval{computeOffset(measurement.Earliest, measuredAt), computeOffset(measurement.Latest, measuredAt)}
	source.addBounds(timedBounds{bounds.widen(scaleDuration(measurement.Duration, maxRateError)), measuredAt})
}
