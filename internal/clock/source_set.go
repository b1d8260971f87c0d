package clock

import "time"

// holdoverRate is how fast the interval widens after the sources lose their majority. Jumping to the plain
// interval would advance Latest by up to twice MaxDrift, past the whole window of a duty.
const holdoverRate = 0.05

// sourceSet holds the configured time sources.
type sourceSet struct {
	members []source
	// buffer is scratch space for intersectBounds.
	buffer []interval
	// lastAgreed is the last majority intersection that overlapped the clock in use. It is initially empty.
	lastAgreed timedBounds
}

func newSourceSet(names []string) sourceSet {
	set := sourceSet{buffer: make([]interval, len(names)), lastAgreed: timedBounds{interval: newEmptyInterval()}}
	for _, name := range names {
		set.members = append(set.members, source{name: name})
	}
	return set
}

// intersectBounds returns the offsets on which a strict majority of the configured sources agrees.
func (s *sourceSet) intersectBounds(now time.Duration, getBounds func(*source, time.Duration) interval) interval {
	for index := range s.members {
		s.buffer[index] = getBounds(&s.members[index], now)
	}
	return intersectMajority(s.buffer, len(s.members))
}

// getHoldoverBounds returns lastAgreed, widened by its age.
func (s *sourceSet) getHoldoverBounds(now time.Duration) interval {
	if s.lastAgreed.isEmpty() {
		return s.lastAgreed.interval
	}
	return s.lastAgreed.extrapolate(now, rateBounds{-holdoverRate, holdoverRate})
}

// allowSuspend raises the upper bounds, because the monotonic clock may have stopped for duration.
func (s *sourceSet) allowSuspend(duration time.Duration) {
	for index := range s.members {
		s.members[index].suspendMargin = addSaturating(s.members[index].suspendMargin, duration)
	}
	if !s.lastAgreed.isEmpty() {
		s.lastAgreed.upper = addSaturating(s.lastAgreed.upper, duration)
	}
}
