package clock

import "time"

// countLagVotes reports whether the Date headers that are behind a provisional wall clock and the pending upstreams are a majority.
// Then laggingBounds spans those headers' clocks, and is empty if there is none yet. A head stays current on a clock that is two
// slots fast, and no successor's fence covers a slot that has not begun.
//
// A Date on which the upstream's own head is early is a cache's or a proxy's, so it does not count. One that is off by over a
// head's greatest age adds no bounds, nor does one that fits only by the latency of a hung probe. Both count like a pending upstream.
func (s *headSet) countLagVotes(wallBounds interval, now Counter, elapsed Instant, wasLagging bool) (laggingBounds interval, mayBeFast bool) {
	var laggingCount, pendingCount, otherCount int
	for index := range s.upstreams {
		u := &s.upstreams[index]
		date := u.date.widenByAge(now)
		isBehind := !date.isEmpty() && date.upper+s.upstreamDrift < wallBounds.lower
		isCached := s.isEarly(u, date.widen(s.upstreamDrift))
		fitsByLatency := date.getWidth() > time.Second+answerTimeout && date.lower+time.Second+s.upstreamDrift < wallBounds.lower
		switch {
		case (date.isEmpty() || u.isDateAcrossStep && !isBehind) && s.isPending(u, elapsed):
			pendingCount++
		case wasLagging && date.isEmpty() && !s.hasAnsweredSinceStep(u):
			// Its discarded Date can have been behind, so its heads do not count for the clock.
			if s.areDiscardedDatesRecent(elapsed) {
				pendingCount++
			}
		case !u.isAnswering && s.countAnswering() > 0:
			// The Date of an upstream that is down counts only until another one answers.
		case isBehind && s.fitsDate(u, wallBounds.widen(s.getMaxHeadAge()), now) && !isCached:
			laggingCount, laggingBounds = laggingCount+1, laggingBounds.span(date)
		case (isBehind || fitsByLatency) && !isCached:
			pendingCount++
		case u.isAnswering || !date.isEmpty():
			otherCount++
		}
	}
	if laggingCount+pendingCount <= otherCount {
		return interval{}, false
	}
	return laggingBounds, true
}

// areDiscardedDatesRecent is true for as long after the start, a reload or a large step as a failed upstream keeps its vote.
func (s *headSet) areDiscardedDatesRecent(elapsed Instant) bool {
	return elapsed < s.pendingUntil.Add(s.getMaxHeadAge()-answerTimeout)
}

// updateLaggingOffset sets mayBeFast and the LaggingOffset of a provisional clock. A restart, a reload and a step discard the
// Date headers, so the offset stands until a later probe is answered, and then while the missing answers can restore it.
func (e *Estimator) updateLaggingOffset() {
	s := &e.heads
	laggingBounds, mayBeFast := s.countLagVotes(e.getWallBounds(), e.reading.Counter, e.reading.Elapsed, e.hasDiscardedLag && e.wall.LaggingOffset != 0)
	answerCount := s.countUpstreams(s.hasAnsweredSinceStep)
	awaitsAnswers := answerCount == 0 || mayBeFast && answerCount < len(s.upstreams) && s.areDiscardedDatesRecent(e.reading.Elapsed)
	if !laggingBounds.isEmpty() || !awaitsAnswers {
		e.wall.LaggingOffset = laggingBounds.lower
	}
	e.mayBeFast = mayBeFast || e.wall.LaggingOffset != 0
}

// spanLaggingDates returns bounds, extended to the Date headers that are behind the recorded clock.
func (r Record) spanLaggingDates(bounds interval) interval {
	return interval{r.LaggingOffset, r.LaggingOffset}.span(bounds)
}

// isSpanningDates reports whether the interval spans a provisional wall clock and the earlier clocks of most Date headers.
func (e *Estimator) isSpanningDates() bool {
	return e.state == provisional && e.wall.LaggingOffset != 0
}
