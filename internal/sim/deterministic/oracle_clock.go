package deterministic

import (
	"slices"
	"time"
)

// isClockGuaranteed reports whether the process has the information to bound true time. A suspend while the wall clock
// is wrong or steps leaves the process no correct clock, unless the host has a boot clock.
func (p *process) isClockGuaranteed() bool { return !p.mayTrustWrongClock }

// recordSuspend handles the end of a suspend that began at clockBefore. Without a boot clock it looks like a step.
func (p *process) recordSuspend(clockBefore hostClock) {
	if p.hasAmbiguousSuspend = !p.clock.hasBootClock; !p.hasAmbiguousSuspend {
		return
	}
	if clockBefore.faultOffset != 0 || p.clock.faultOffset != 0 || clockBefore.offset != p.clock.offset {
		p.waiveClockGuarantee()
	}
	if !p.hasConfirmedClock && !p.liveness.fenceTime.Before(p.startedAt) {
		p.exemptForFence() // The fence is dated on the monotonic clock.
	}
}

func (p *process) waiveClockGuarantee() { p.mayTrustWrongClock, p.waivedAt = true, p.now }

// trackClockGuarantee restores the guarantee once the clock is right and the operator has recovered.
func (p *process) trackClockGuarantee() {
	if !p.hasConfirmedClock {
		p.mayTrustWrongClock = p.mayTrustWrongClock && p.clock.faultOffset != 0
	} else if p.mayTrustWrongClock && p.clock.faultOffset == 0 && p.now.After(p.liveness.exemptUntil) {
		p.mayTrustWrongClock = p.hadUpstreamFault(p.now.Add(-p.getClockRecoveryTime())) || p.mayHoldMeasurement(p.waivedAt)
	}
	p.hasAmbiguousSuspend = p.hasAmbiguousSuspend && (p.now.Before(p.liveness.clockRecoveryEnd) || p.now.Before(p.liveness.exemptUntil))
	p.hasConfirmedClock = p.hasConfirmedClock || p.reading.Confirmed && !p.awaitsSlotOne(p.reading.Earliest)
}

// awaitsSlotOne reports whether no clock can be confirmed at instant: without a date, slot 0 gives no lower bound.
func (s *simulation) awaitsSlotOne(instant time.Time) bool {
	return instant.Before(s.chain.GetSlotStart(1)) && slices.ContainsFunc(s.scenario.Upstreams, func(u Upstream) bool { return u.OmitsDate })
}

// getFenceTime returns the latest time by which the operator can date a fence that is requested now.
func (o *operator) getFenceTime() time.Time {
	if o.process == nil || o.process.isClockGuaranteed() {
		return o.now
	}
	return getLaterTime(o.now, o.process.readClock().Estimate)
}

// getExcessUncertainty returns how much wider than the drift bound an unresolved clock step has made the interval.
func (p *process) getExcessUncertainty() time.Duration {
	reading := p.readClock()
	return max(reading.Latest.Sub(reading.Earliest)-2*MaxDrift, 0)
}

// checkReading checks that a confirmed interval contains true time.
func (p *process) checkReading() {
	p.trackClockGuarantee()
	if r := &p.reading; r.Confirmed && r.Earliest.Sub(p.now) > time.Hour {
		p.reportViolation("P1 far wrong clock", "a clock that is %s ahead is confirmed", r.Earliest.Sub(p.now))
	}
	if r := &p.reading; r.Confirmed && (p.now.Before(r.Earliest) || p.now.After(r.Latest)) && p.isClockGuaranteed() {
		p.reportViolation("P2 clock interval", "the interval is [%s, %s] relative to true time", r.Earliest.Sub(p.now), r.Latest.Sub(p.now))
	}
}
