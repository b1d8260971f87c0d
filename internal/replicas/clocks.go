package replicas

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dutytable"
)

// Each status has the replica's clock, which the gateway extrapolates with its own counter. That serves two rules, both
// of which experiments/replicamodel checks:
//
//   - If a duty's window is too short for three clock errors, true time is also bounded by the second slowest
//     replica's clock. One wrong clock cannot make that too slow, and the second vote comes from no slower one.
//   - Two attestations are no quorum while their replicas' clocks conflict. A wiped replica with a wrong clock can
//     fence the wrong epoch, and so be the common member of two quorums.

// maxRateErrorDivisor bounds the rate error of the gateway's counter by 1/2,000, the largest that NTP corrects.
const maxRateErrorDivisor = 2000

// Clocks converts a sample of the gateway's clock to an interval that contains true time. It is immutable.
type Clocks struct {
	maxDrift time.Duration
	// hasShortWindow is true if clocks within maxDrift can put a second vote after the gateway's own deadline.
	hasShortWindow bool
	replicas       [Count]replicaClock
}

// replicaClock is the interval of a replica's last status, at the time of that step.
type replicaClock struct {
	Voter
	clock.Reading
}

// GetClocks returns the clocks as of the last step.
func (m *Machine) GetClocks() Clocks { return m.clocks }

// setReplicaClock ignores a status that is not the answer to a recent request, or has no clock.
func (c *Clocks) setReplicaClock(report *StatusReport, now clock.Sample) {
	if report.Status == nil || report.Status.Clock.Latest.IsZero() ||
		now.Counter.Sub(report.SentAt.Counter) > maxStatusAge {
		return
	}
	// The replica has read its clock between the request and this step.
	reading := clock.Reading{Sample: report.SentAt, Latest: report.Status.Clock.Latest}.Advance(now)
	reading.Earliest = report.Status.Clock.Earliest
	reading.Confirmed = report.Status.Clock.Confirmed
	c.replicas[report.Index] = replicaClock{Voter{report.Index, report.ID}, reading}
}

func (c *Clocks) setWindows(spec *duty.ChainSpec, slot duty.Slot) {
	c.hasShortWindow = false
	for dutyType := range duty.TypeCount {
		hasWindow := dutytable.HasWindow(spec, dutyType, spec.EpochOf(slot), 3*c.maxDrift+duty.LateThreshold)
		c.hasShortWindow = c.hasShortWindow || (!hasWindow && dutytable.CanFire(spec, dutyType, slot, 0))
	}
}

// readReplicaClock returns the interval of the replica at index, unless its status is too old.
func (c *Clocks) readReplicaClock(index int, now clock.Sample) (earliest, latest time.Time, isKnown bool) {
	known := &c.replicas[index]
	age := now.Counter.Sub(known.Counter)
	if known.Latest.IsZero() || age > maxStatusAge {
		return earliest, latest, false
	}
	reading, rateError := known.Advance(now), maxStatusAge/maxRateErrorDivisor
	return reading.Earliest.Add(-rateError), reading.Latest.Add(rateError), true
}

// Read returns the gateway's interval. Latest never leaves the wall clock's own, so two wrong replicas can delay a
// deadline by 2 × maxDrift at most.
func (c *Clocks) Read(now clock.Sample) clock.Reading {
	reading := ReadClock(now.Wall, c.maxDrift)
	reading.Sample = now
	if !c.hasShortWindow {
		return reading
	}
	bound, isKnown := c.findSecondSlowestClock(now)
	if !isKnown || !bound.Before(reading.Latest) || reading.Earliest.Sub(bound) > duty.LateThreshold {
		return reading
	}
	reading.Latest = slices.MaxFunc([]time.Time{bound, reading.Earliest}, time.Time.Compare)
	reading.Estimate = slices.MinFunc([]time.Time{reading.Estimate, reading.Latest}, time.Time.Compare)
	return reading
}

// findSecondSlowestClock returns the least time that the confirmed clocks of two distinct replicas cannot have passed.
func (c *Clocks) findSecondSlowestClock(now clock.Sample) (latest time.Time, isKnown bool) {
	bounds := make([]Answer[time.Time], 0, Count)
	for index := range c.replicas {
		if _, bound, isRecent := c.readReplicaClock(index, now); isRecent && c.replicas[index].Confirmed {
			bounds = append(bounds, Answer[time.Time]{c.replicas[index].Voter, bound})
		}
	}
	slices.SortFunc(bounds, func(a, b Answer[time.Time]) int { return a.Value.Compare(b.Value) })
	for _, bound := range bounds {
		if bound.isDistinctFrom(bounds[0].Voter) {
			return bound.Value, true
		}
	}
	return latest, false
}

// listConflictingClocks returns the replicas whose interval has no time in common with that of the replica at index.
func (c *Clocks) listConflictingClocks(index int, now clock.Sample) (conflicting replicaSet) {
	earliest, latest, isKnown := c.readReplicaClock(index, now)
	for other := 0; other < Count && isKnown; other++ {
		otherEarliest, otherLatest, isOtherKnown := c.readReplicaClock(other, now)
		if isOtherKnown && max(earliest.Sub(otherLatest), otherEarliest.Sub(latest)) > duty.LateThreshold {
			conflicting.add(other)
		}
	}
	return conflicting
}
