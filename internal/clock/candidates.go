package clock

import (
	"cmp"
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
	// followsWall marks the wall clock minus one large step. It advances by the short suspends that the boot clock
	// records.
	followsWall bool
	// assumesPause marks a clock that is correct only if a known step followed a pause of the virtual machine, which
	// the boot clock does not record.
	assumesPause bool
	// createdAt is the monotonic time of the step that led to this setting.
	createdAt time.Duration
	// age is the time since the wall clock left this setting. The error grows with it, at maxRateError.
	age time.Duration
}

// addSuspend advances the clock by a time for which the monotonic clock was stopped.
func (c *candidate) addSuspend(duration time.Duration) {
	c.offset, c.age = c.offset+duration, c.age+duration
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
	// The last of candidates is the wall clock.
	candidates []candidate
	// lowest and highest are the wall clock's extremes since the last unexplained step. They detect a series of
	// small steps in one direction.
	lowest, highest timedOffset
	// updatedAt is the monotonic time at which the candidates' ages hold.
	updatedAt time.Duration
}

func (s *candidateSet) getWall() *candidate { return &s.candidates[len(s.candidates)-1] }

func (s *candidateSet) getMaxExplainedStep() time.Duration { return 2*s.maxDrift + stepTolerance }

// resetWall sets the wall clock's offset and discards its extremes.
func (s *candidateSet) resetWall(current timedOffset) {
	s.getWall().offset, s.getWall().createdAt = current.offset, current.observedAt
	s.lowest, s.highest, s.updatedAt = current, current, current.observedAt
}

// addPrevious reports whether the wall clock has stepped away from the clock of an earlier process. It adds that clock
// unless its rate error alone explains the step.
func (s *candidateSet) addPrevious(offset, age time.Duration) (stepped bool) {
	previous := candidate{offset: offset, followsWall: true, age: age}
	stepped = (s.getWall().offset - offset).Abs() > s.getMaxExplainedStep()
	if stepped && !s.getBounds(previous).overlaps(s.getBounds(*s.getWall())) {
		s.candidates = slices.Insert(s.candidates, 0, previous)
	}
	return stepped
}

// updateWall records the wall clock's offset and reports whether it stepped further than drift explains.
// knownStep is the part of the step that is not a suspend.
func (s *candidateSet) updateWall(current timedOffset, knownStep time.Duration) (stepped bool) {
	for index := range s.candidates {
		s.candidates[index].age += current.observedAt - s.updatedAt
	}
	step := current.offset - s.getWall().offset
	if stepped = step.Abs() > s.getMaxExplainedStep(); stepped {
		s.applyLargeStep(step, current, knownStep.Abs() <= stepTolerance)
	} else {
		stepped = s.applySmallStep(step, knownStep, current)
	}
	s.getWall().age, s.updatedAt = 0, current.observedAt
	s.mergeIntoWall()
	return stepped
}

// applyLargeStep keeps the accepted candidates and adds the wall clock's new setting.
func (s *candidateSet) applyLargeStep(step time.Duration, current timedOffset, isKnownSuspend bool) {
	reference := s.getReference()
	wallWasAccepted := s.getWall().accepted
	referenceIsWall := reference == *s.getWall()
	s.getWall().followsWall = true
	s.candidates = slices.DeleteFunc(s.candidates, func(c candidate) bool { return !c.accepted })
	correctsWall := !isKnownSuspend && (current.offset-reference.offset).Abs() <= s.getMaxExplainedStep()
	if !referenceIsWall && step > 0 && !correctsWall {
		// If the step is a suspend, the earlier clocks are behind and the wall clock may still be wrong.
		var earlier [maxCandidateCount]candidate
		for _, c := range earlier[:copy(earlier[:], s.candidates)] {
			if c == reference || !wallWasAccepted || isKnownSuspend {
				c.addSuspend(step)
				c.createdAt, c.assumesPause = current.observedAt, c.assumesPause || !isKnownSuspend
				s.appendCandidate(c)
			}
		}
	}
	s.appendCandidate(candidate{accepted: reference.accepted})
	s.resetWall(current)
}

// applySmallStep moves the wall clock, and reports whether its small steps add up to more than drift explains.
func (s *candidateSet) applySmallStep(step, knownStep time.Duration, current timedOffset) (stepped bool) {
	for index := range s.candidates {
		if c := &s.candidates[index]; c == s.getWall() {
			c.offset += step
		} else if c.followsWall && step-knownStep >= minForwardStep {
			c.addSuspend(step - knownStep)
		}
	}
	aboveLowest := current.offset - s.lowest.offset - s.lowest.getRateMargin(current.observedAt)
	belowHighest := s.highest.offset - current.offset - s.highest.getRateMargin(current.observedAt)
	if aboveLowest <= 0 {
		s.lowest = current
	}
	if belowHighest <= 0 {
		s.highest = current
	}
	wall := *s.getWall()
	switch {
	case belowHighest > s.getMaxExplainedStep():
		s.getWall().offset, s.getWall().age = s.highest.offset, current.observedAt-s.highest.observedAt
	case aboveLowest > s.getMaxExplainedStep():
		// Short suspends of a correct clock also add up. The earlier setting is used only if the wall clock is rejected.
		*s.getWall() = candidate{offset: s.lowest.offset, createdAt: wall.createdAt, age: current.observedAt - s.lowest.observedAt}
	default:
		return false
	}
	s.appendCandidate(wall)
	s.resetWall(current)
	return true
}

// appendCandidate evicts a candidate other than the first and the reference if the set is full.
func (s *candidateSet) appendCandidate(c candidate) {
	if len(s.candidates) == maxCandidateCount {
		index := 1
		if s.candidates[index] == s.getReference() {
			index++
		}
		s.candidates = slices.Delete(s.candidates, index, index+1)
	}
	s.candidates = append(s.candidates, c)
}

// mergeIntoWall removes the candidates to which the wall clock has returned. It inherits their acceptance and age.
func (s *candidateSet) mergeIntoWall() {
	for index := len(s.candidates) - 2; index >= 0; index-- {
		wall, earlier := s.getWall(), s.candidates[index]
		if (wall.offset - earlier.offset).Abs() <= s.getMaxExplainedStep() {
			wall.accepted, wall.createdAt = wall.accepted || earlier.accepted, min(wall.createdAt, earlier.createdAt)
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
	reference := *s.getWall()
	for _, c := range slices.Backward(s.candidates) {
		if c.accepted && (!reference.accepted || c.createdAt <= reference.createdAt) {
			reference = c
		}
	}
	return reference
}

// getPreferredIndex returns the index of the last accepted candidate, preferring those without assumesPause, or -1.
func (s *candidateSet) getPreferredIndex() int {
	preferredIndex := -1
	for index, c := range s.candidates {
		if c.accepted && (preferredIndex < 0 || !c.assumesPause || s.candidates[preferredIndex].assumesPause) {
			preferredIndex = index
		}
	}
	return preferredIndex
}

// getMaxOffset returns the offset of the candidate that is furthest ahead.
func (s *candidateSet) getMaxOffset() time.Duration {
	return slices.MaxFunc(s.candidates, func(a, b candidate) int { return cmp.Compare(a.offset, b.offset) }).offset
}

func (s *candidateSet) getBounds(c candidate) interval {
	return newInterval(c.offset, s.maxDrift+scaleDuration(c.age, maxRateError))
}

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
