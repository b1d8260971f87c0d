package clock

import (
	"errors"
	"slices"
	"time"
)

// KernelSourceName names the source that takes its bound from Sample.Kernel.
const KernelSourceName = "kernel"

const (
	// kernelErrorRate is how fast the kernel raises maxerror between a time daemon's updates, once a second.
	kernelErrorRate = 500e-6
	// kernelErrorTolerance is how far maxerror can be from that trend without an update: two of those increments.
	kernelErrorTolerance = time.Millisecond
)

var errKernelStepped = errors.New("the wall clock was stepped forward by more than the time daemon's error bound")

// KernelState is what the host's time daemon has told the kernel about the wall clock.
type KernelState struct {
	// MaxError is the daemon's root distance at its last update, plus 500 ppm of the time since.
	MaxError time.Duration
	// PendingCorrection is what the kernel has yet to add to the wall clock by slewing it.
	PendingCorrection time.Duration
	// Err is the reason why the clock does not count as synchronized.
	Err error
}

// observeKernel ages the daemon's root distance at maxRateWander instead of kernelErrorRate, which adds 512 ms over
// chrony's longest poll interval. The kernel does not timestamp an update, so it is recognized by leaving that trend.
func (s *sourceSet) observeKernel(sample Sample, wallOffset time.Duration) {
	index := slices.IndexFunc(s.members, func(member source) bool { return member.name == KernelSourceName })
	if index < 0 || sample.Kernel == nil {
		return
	}
	member := &s.members[index]
	member.lastError = sample.Kernel.Err
	if member.lastError != nil {
		member.combined, member.update = timedBounds{}, Sample{}
		return
	}
	age := sample.Monotonic - member.update.Monotonic
	if member.update.Kernel == nil ||
		(sample.Kernel.MaxError-member.update.Kernel.MaxError-scaleDuration(age,
			kernelErrorRate)).Abs() > kernelErrorTolerance {
		member.update, age = sample, 0
	}
	// A pending correction widens one end only: a clock that is behind already delays a proposal by that much.
	corrected := newInterval(wallOffset, 0).union(newInterval(wallOffset+sample.Kernel.PendingCorrection, 0))
	member.combined = timedBounds{
		corrected.widen(member.update.Kernel.MaxError + scaleDuration(age, maxRateWander)), sample.Counter,
	}
	// After another program's step, NTPsec can report its old root distance again without having corrected the
	// clock. A bound that lies after the one from before the step would then make proposals early.
	if !member.beforeStep.isEmpty() && sample.Counter.Sub(member.beforeStep.measuredAt) <= maxMeasurementAge &&
		member.combined.lower > member.beforeStep.widenByAge(sample.Counter).upper {
		member.combined, member.lastError = timedBounds{}, errKernelStepped
	} else {
		member.beforeStep = timedBounds{}
	}
}
