package deterministic

import (
	"slices"
	"time"
)

// awaitsSlotOne reports whether no clock can be confirmed at instant: without a date, slot 0 gives no lower bound.
func (s *simulation) awaitsSlotOne(instant time.Time) bool {
	return instant.Before(s.chain.GetSlotStart(1)) && slices.ContainsFunc(s.scenario.Upstreams, func(u Upstream) bool { return u.OmitsDate })
}

// getExcessUncertainty returns how much wider than the drift bound a clock step has made the interval.
func (p *process) getExcessUncertainty() time.Duration {
	reading := p.readClock()
	return max(reading.Latest.Sub(reading.Earliest)-2*MaxDrift, 0)
}

// checkReading checks that a confirmed interval contains true time.
func (p *process) checkReading() {
	p.hasConfirmedClock = p.hasConfirmedClock || p.reading.Confirmed && !p.awaitsSlotOne(p.reading.Earliest)
	if r := &p.reading; r.Confirmed && (p.now.Before(r.Earliest) || p.now.After(r.Latest)) {
		p.reportViolation("P2 clock interval", "the interval is [%s, %s] relative to true time", r.Earliest.Sub(p.now), r.Latest.Sub(p.now))
	}
}
