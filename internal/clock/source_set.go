package clock

import "time"

// sourceSet holds the configured time sources.
type sourceSet struct {
	members []source
	// buffer is scratch space for intersectBounds.
	buffer []interval
}

func newSourceSet(names []string) sourceSet {
	set := sourceSet{buffer: make([]interval, len(names))}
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
	return intersectMajority(s.buffer)
}

// allowSuspend raises the upper bounds, because the monotonic clock may have stopped for duration.
func (s *sourceSet) allowSuspend(duration time.Duration) {
	for index := range s.members {
		s.members[index].suspendMargin = addSaturating(s.members[index].suspendMargin, duration)
	}
}
