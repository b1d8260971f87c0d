// Package clock turns raw clock samples into an interval that contains true time. It performs no I/O.
package clock

import "time"

// minForwardStep separates forward steps from sampling noise.
const minForwardStep = time.Millisecond

// Sample is one raw reading of the host's two clocks.
type Sample struct {
	// Wall carries no monotonic reading.
	Wall time.Time
	// Monotonic is positive and counts from an arbitrary origin. It stops during a suspend.
	Monotonic time.Duration
	// StepTotal is the sum of the wall clock's steps, without the suspends that the boot clock records.
	StepTotal time.Duration
	// Counter is the host's unadjusted counter.
	Counter Counter
}

// GetForwardStep returns how much further the wall clock has advanced since earlier than the monotonic clock: a
// forward step or a suspend. A difference below 1 ms is sampling noise and returned as 0.
func (s Sample) GetForwardStep(earlier Sample) time.Duration {
	if step := s.Wall.Sub(earlier.Wall.Add(s.Monotonic - earlier.Monotonic)); step >= minForwardStep {
		return step
	}
	return 0
}

// MayFollowSuspend reports whether the monotonic clock may have stopped since earlier.
func (s Sample) MayFollowSuspend(earlier Sample) bool {
	return s.GetForwardStep(earlier) > 0 || s.GetKnownSuspend(earlier) > 0
}

// GetKnownSuspend returns the duration of the suspends since earlier by the boot clock.
func (s Sample) GetKnownSuspend(earlier Sample) time.Duration {
	return s.removeKnownSteps(earlier).GetForwardStep(earlier)
}

// removeKnownSteps returns the sample as it would be without the known steps since earlier.
func (s Sample) removeKnownSteps(earlier Sample) Sample {
	return Sample{s.Wall.Add(earlier.StepTotal - s.StepTotal), s.Monotonic, earlier.StepTotal, s.Counter}
}

// Reading is a sample, an estimate of true time and an interval that contains true time.
type Reading struct {
	Sample
	Estimate, Earliest, Latest time.Time
	// Elapsed advances by the larger of the two clocks' increments, so it never undercounts a suspend.
	// Leases are measured on it.
	Elapsed time.Duration
	// Confirmed is false while the interval cannot be relied on. Nothing is emitted then.
	Confirmed bool
	// Ambiguous is true if the interval spans several clocks. It narrows again once the upstreams select one.
	Ambiguous bool
	// Contradicted is true if the reading is unconfirmed because the upstreams contradict every known clock.
	Contradicted bool
}

// Advance extrapolates the reading to a later sample without the estimator's state, for goroutines other than
// the actor. If the two clocks disagree on the increment, the interval spans both.
func (r Reading) Advance(sample Sample) Reading {
	wallIncrement, monotonicIncrement := sample.Wall.Sub(r.Wall), sample.Monotonic-r.Monotonic
	maxIncrement := max(wallIncrement, monotonicIncrement, sample.removeKnownSteps(r.Sample).Wall.Sub(r.Wall))
	minIncrement := min(wallIncrement, monotonicIncrement)
	r.Sample, r.Ambiguous = sample, r.Ambiguous || maxIncrement-minIncrement >= minForwardStep
	r.Estimate = r.Estimate.Add(monotonicIncrement)
	r.Earliest = r.Earliest.Add(minIncrement)
	r.Latest = r.Latest.Add(maxIncrement)
	r.Elapsed += maxIncrement
	return r
}

// GetDeadline returns the wall clock time at which Latest reaches slotEnd.
func (r Reading) GetDeadline(slotEnd time.Time) time.Time {
	return slotEnd.Add(r.Wall.Sub(r.Latest))
}

// SlotCheck is an upstream's current slot, read between two instants of the monotonic clock.
type SlotCheck struct {
	Upstream           int
	SentAt, ReceivedAt time.Duration
	// SlotStart is the zero time for slot 0, which upstreams also report before genesis.
	SlotStart, SlotEnd time.Time
	SlotDuration       time.Duration
	// HeadOnly is true if the slot may come from the upstream's head instead of its clock: the sync distance is 0 or
	// the upstream is syncing. A synced Teku always reports a distance of 0.
	HeadOnly bool
	// Date is the response's Date header, which is truncated to seconds, or zero.
	Date time.Time
}
