package clock

import "time"

// minStep separates steps from sampling noise.
const minStep = time.Millisecond

// Sample is one raw reading of the host's clocks.
type Sample struct {
	// Wall carries no monotonic reading.
	Wall time.Time
	// Monotonic is positive. It is slewed with Wall, never steps, and stops during a suspend.
	Monotonic time.Duration
	Counter   Counter
	// Kernel is set only for an Estimator with the kernel source.
	Kernel *KernelState
}

// HasSteppedSince reports whether the wall clock was set, or the host was suspended, since earlier.
func (s Sample) HasSteppedSince(earlier Sample) bool {
	return (s.Wall.Sub(earlier.Wall) - (s.Monotonic - earlier.Monotonic)).Abs() >= minStep
}

// IsSmallStep reports whether step is a forward step that an error of maxDrift explains.
func IsSmallStep(step, maxDrift time.Duration) bool { return step > 0 && step <= 2*maxDrift+minStep }

// getSlew returns a value whose increments are what a time daemon adds to the monotonic clock, less any suspend.
func (s Sample) getSlew() time.Duration { return s.Monotonic - time.Duration(s.Counter) }

// Reading is a sample, an estimate of true time and an interval that contains true time.
type Reading struct {
	Sample
	Estimate, Earliest, Latest time.Time
	// Elapsed follows the counter, plus each forward step: that can be the end of a virtual machine's pause.
	Elapsed Instant
	// SmallStep is the part of Elapsed since the last Read that is a forward step of up to 2 × MaxDrift.
	SmallStep time.Duration
	// Confirmed is true while the evidence permits the use of the interval. Nothing is emitted otherwise.
	Confirmed bool
	// HasNoWindow is true while a Confirmed interval covers a whole slot. Slots are then delivered, but no duty fires.
	HasNoWindow bool
	// Ambiguous is true while the interval is the union of the wall clock and the holdover clock. Latest can move back
	// at its end.
	Ambiguous bool
	// EarliestLag is how far other clocks in the interval put Earliest before the wall clock - MaxDrift.
	EarliestLag time.Duration
	Accepted    AcceptedClock
	// DatesPendingUntil is after Elapsed while the duties that a DateLead would fence must wait for outstanding
	// answers.
	DatesPendingUntil Instant
	// Record is what the next process of this boot needs.
	Record Record
}

// CanFire reports whether the reading is Confirmed and leaves a window. The status calls only such a clock confirmed.
func (r Reading) CanFire() bool { return r.Confirmed && !r.HasNoWindow }

// AcceptedClock is the interval without the time sources, which can be wrong.
type AcceptedClock struct {
	ID               ID
	Earliest, Latest time.Time
	// DateLead is how far true time can be after Latest by the Date headers. It is zero unless most of them show that
	// the clock is slow, and exceeds GetMaxHeadAge only without a new block. Until DatesPendingUntil, the outstanding
	// answers count among them.
	DateLead time.Duration
}

// Advance extrapolates the reading to a later sample without the estimator's state, for goroutines other than
// the actor. If the wall clock and the counter disagree on the increment, the interval is the union of both.
func (r Reading) Advance(sample Sample) Reading {
	wallIncrement, counterIncrement := sample.Wall.Sub(r.Wall), max(sample.Counter.Sub(r.Counter), 0)
	minIncrement, maxIncrement := min(wallIncrement, counterIncrement), max(wallIncrement, counterIncrement)
	if sample.HasSteppedSince(r.Sample) {
		r.Elapsed = r.Elapsed.Add(maxIncrement)
	} else {
		r.Elapsed = r.Elapsed.Add(counterIncrement)
	}
	r.Sample, r.Estimate = sample, r.Estimate.Add(counterIncrement)
	r.Earliest, r.Accepted.Earliest = r.Earliest.Add(minIncrement), r.Accepted.Earliest.Add(minIncrement)
	r.Latest, r.Accepted.Latest = r.Latest.Add(maxIncrement), r.Accepted.Latest.Add(maxIncrement)
	return r
}

// GetInstant returns when current, which is Estimate, Earliest or Latest, shows target. That can be in the past.
func (r Reading) GetInstant(current, target time.Time) Instant {
	return r.Elapsed.Add(target.Sub(current))
}

// GetDeadline returns the wall clock time at which Latest reaches slotEnd.
func (r Reading) GetDeadline(slotEnd time.Time) time.Time {
	return slotEnd.Add(r.Wall.Sub(r.Latest))
}

// GetLatestAt returns the latest time at an earlier value of this boot's counter, on the accepted clock or on a former
// one that was ahead of it: duties can have fired on either.
func (r Reading) GetLatestAt(earlier Counter) time.Time {
	latest := r.Accepted.Latest.Add(-max(r.Counter.Sub(earlier), 0))
	return latest.Add(max(r.Record.Former.getLatestAt(earlier).Sub(latest), 0))
}
