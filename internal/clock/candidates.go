package clock

import (
	"slices"
	"time"
)

const (
	// stepTolerance keeps a step from one end of the drift bound to the other from counting as unexplained.
	stepTolerance = 10 * time.Millisecond
	// maxCandidateCount bounds the state after repeated steps that no slot check has resolved.
	maxCandidateCount = 16
)

// candidate is a clock that may be within MaxDrift of true time: the wall clock, or an earlier setting of it that
// continues on the monotonic clock.
type candidate struct {
	offset   time.Duration
	accepted bool
}

// timedOffset is a wall clock offset and the monotonic time of its observation.
type timedOffset struct {
	offset, observedAt time.Duration
}

func (t timedOffset) getRateMargin(now time.Duration) time.Duration {
	return scaleDuration(now-t.observedAt, maxRateError)
}

// candidateSet follows the wall clock and keeps its earlier settings after steps that drift cannot explain.
type candidateSet struct {
	maxDrift time.Duration
	// candidates is ordered by age. The last one is the wall clock.
	candidates []candidate
	// lowest and highest are the wall clock's extremes since the last unexplained step. They detect a series of
	// small steps in one direction.
	lowest, highest timedOffset
}

func (s *candidateSet) getWall() *candidate { return &s.candidates[len(s.candidates)-1] }

func (s *candidateSet) getMaxExplainedStep() time.Duration { return 2*s.maxDrift + stepTolerance }

// resetWall sets the wall clock's offset and discards its extremes.
func (s *candidateSet) resetWall(current timedOffset) {
	s.getWall().offset = current.offset
	s.lowest, s.highest = current, current
}

// updateWall records the wall clock's offset and reports whether it stepped further than drift explains.
func (s *candidateSet) updateWall(current timedOffset) (stepped bool) {
	origin, stepped := s.findStepOrigin(current)
	if stepped {
		s.splitWall(origin, current)
	}
	s.getWall().offset = current.offset
	if current.offset <= s.lowest.offset+s.lowest.getRateMargin(current.observedAt) {
		s.lowest = current
	}
	if current.offset >= s.highest.offset-s.highest.getRateMargin(current.observedAt) {
		s.highest = current
	}
	s.mergeIntoWall()
	return stepped
}

// findStepOrigin returns an earlier wall clock offset that cannot be within MaxDrift of true time if current is.
func (s *candidateSet) findStepOrigin(current timedOffset) (origin time.Duration, found bool) {
	previous := timedOffset{s.getWall().offset, current.observedAt}
	for _, earlier := range [...]timedOffset{previous, s.lowest, s.highest} {
		if (current.offset - earlier.offset).Abs() > s.getMaxExplainedStep()+earlier.getRateMargin(current.observedAt) {
			return earlier.offset, true
		}
	}
	return 0, false
}

// splitWall keeps the accepted candidates, with the wall clock's former setting at origin, and adds its new setting.
func (s *candidateSet) splitWall(origin time.Duration, current timedOffset) {
	wallWasAccepted := s.getWall().accepted
	s.getWall().offset = origin
	s.candidates = slices.DeleteFunc(s.candidates, func(c candidate) bool { return !c.accepted })
	accepted := len(s.candidates) > 0
	if excess := len(s.candidates) + 2 - maxCandidateCount; excess > 0 {
		s.candidates = slices.Delete(s.candidates, 1, 1+excess)
	}
	if step := current.offset - origin; accepted && !wallWasAccepted && step > 0 {
		// Unless this step corrects the wall clock, it may be a suspend, which leaves both clocks wrong.
		if reference := s.candidates[0].offset; (current.offset - reference).Abs() > s.getMaxExplainedStep() {
			s.candidates = append(s.candidates, candidate{offset: reference + step, accepted: true})
		}
	}
	s.candidates = append(s.candidates, candidate{accepted: accepted})
	s.resetWall(current)
}

// mergeIntoWall removes the candidates to which the wall clock has returned. It inherits their acceptance.
func (s *candidateSet) mergeIntoWall() {
	for index := len(s.candidates) - 2; index >= 0; index-- {
		wall, earlier := s.getWall(), s.candidates[index]
		if (wall.offset - earlier.offset).Abs() <= s.getMaxExplainedStep() {
			wall.accepted = wall.accepted || earlier.accepted
			s.candidates = slices.Delete(s.candidates, index, index+1)
		}
	}
}

func (s *candidateSet) countAccepted() (acceptedCount int) {
	for _, c := range s.candidates {
		if c.accepted {
			acceptedCount++
		}
	}
	return acceptedCount
}

// getReference returns the oldest accepted candidate, or the wall clock if none is accepted.
func (s *candidateSet) getReference() candidate {
	for _, c := range s.candidates {
		if c.accepted {
			return c
		}
	}
	return *s.getWall()
}

func (s *candidateSet) getBounds(c candidate) interval { return newInterval(c.offset, s.maxDrift) }

// spanAccepted returns the span of the accepted candidates, or the wall clock's bounds if none is accepted.
func (s *candidateSet) spanAccepted() interval {
	result := s.getBounds(s.getReference())
	for _, c := range s.candidates {
		if c.accepted {
			result = result.span(s.getBounds(c))
		}
	}
	return result
}

// spanAcceptedWithin returns the span of those parts of the accepted candidates that lie within limit.
func (s *candidateSet) spanAcceptedWithin(limit interval) interval {
	result := newEmptyInterval()
	for _, c := range s.candidates {
		if c.accepted {
			result = result.span(s.getBounds(c).intersect(limit))
		}
	}
	return result
}
