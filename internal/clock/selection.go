package clock

import "bifrost.internal/dutyd/duty"

// tally is the upstreams' vote between the wall clock and the kept clock, from their answers since the step.
type tally struct {
	// wallHead and keptHead are the slot after the newest head of each clock's supporters, or zero.
	wallHead, keptHead duty.Slot
	// objectorCount counts the kept clock's supporters, and the upstreams whose head is early on the wall clock.
	supporterCount, objectorCount, pendingCount int
}

// countVotes counts an upstream for a clock on which its head is current. The kept clock also needs a Date that fits it
// alone: after a virtual machine's pause or a correction it is slow, and an old head is current on it.
func (e *Estimator) countVotes() (t tally) {
	s, wallBounds, keptBounds := &e.heads, e.getWallBounds(), e.getKeptBounds()
	for index := range s.upstreams {
		u := &s.upstreams[index]
		fitsOnlyKept := s.fitsDate(u, keptBounds, u.reportedAt) && !s.fitsDate(u, wallBounds, u.reportedAt)
		switch {
		case s.isPending(u, e.reading.Elapsed):
			t.pendingCount++
		case !s.hasAnsweredSinceStep(u):
		case s.isCurrent(u, keptBounds) && fitsOnlyKept:
			t.keptHead, t.objectorCount = max(t.keptHead, u.slot+1), t.objectorCount+1
		case s.isEarly(u, wallBounds):
			t.objectorCount++
		case fitsOnlyKept && wallBounds.upper < keptBounds.upper, u.wereHeadsEarly(wallBounds, e.reading.Counter):
			// The head of a frozen or lagging upstream is current on a slow clock.
		case s.isCurrent(u, wallBounds):
			t.wallHead, t.supporterCount = max(t.wallHead, u.slot+1), t.supporterCount+1
		}
	}
	return t
}

// selectClock compares the two clocks after a step, once the pending upstreams cannot change the outcome: what fires on a
// clock cannot be undone. A tie goes to the newer head, then to the wall clock, unless that is far ahead.
func (e *Estimator) selectClock() {
	if !e.hasTwoClocks() || e.heads.spec == nil {
		return
	}
	t := e.countVotes()
	lead := t.supporterCount - t.objectorCount
	switch {
	case e.reading.Elapsed >= e.selectionEnd && !e.canReviseSelection(t):
		return
	case t.keptHead > 0 && (-lead > t.pendingCount || lead == 0 && t.pendingCount == 0 && t.keptHead > t.wallHead):
		if e.state = keptSelected; !e.heads.areMostDatesOff(e.getKeptBounds(), e.reading.Counter) {
			e.kept.LaggingOffset = 0
		}
	case t.supporterCount > 0 && (lead > t.pendingCount || lead == t.pendingCount && !e.isWallFarAhead()):
		// The Date headers were behind the kept clock, and this vote ignores one that fits neither clock.
		if e.state = wallSelected; e.kept.LaggingOffset != 0 {
			e.state, e.wall.LaggingOffset, e.wall.HasCurrentHead = provisional, e.kept.LaggingOffset, true
		}
	default:
		return
	}
	e.selectionEnd = min(e.selectionEnd, e.reading.Elapsed.Add(answerTimeout))
}

// isSelectionDoubtful reports whether most Date headers fit the kept clock, and exclude the wall clock or await a probe that
// can. One header hides a wrong step of 1.2 s four times in five, and what fires on that clock cannot be undone. Pending
// upstreams count toward a doubt that another has raised.
func (e *Estimator) isSelectionDoubtful() bool {
	s, wallBounds, keptBounds := &e.heads, e.getWallBounds(), e.getKeptBounds()
	doubtCount := s.countUpstreams(func(u *upstreamHead) bool {
		mayExcludeWall := !s.fitsDate(u, wallBounds, u.reportedAt) || u.isDateUndecided
		return mayExcludeWall && s.fitsDate(u, keptBounds, u.reportedAt) && s.isCurrent(u, keptBounds)
	})
	pendingCount := e.countVotes().pendingCount
	return doubtCount > 0 && isMajority(doubtCount+pendingCount, s.countDates()+pendingCount)
}

// canReviseSelection reports whether a final selection of the kept clock ends. It stands even if its heads grow old. It ends
// if the heads are early on that clock, or if the newest head and the Date headers fit the wall clock: the kept clock may have
// been wrong together with upstreams that have been corrected since. A slewing wall clock may only be passing true time, so
// the headers must then also contradict the kept clock, as they do if the counter's rate is wrong.
func (e *Estimator) canReviseSelection(t tally) bool {
	s, now, wallBounds, keptBounds := &e.heads, e.reading.Counter, e.getWallBounds(), e.getKeptBounds()
	// The Date of a probe that has hung fits both clocks, so it must not outweigh one that fits only the kept clock.
	fitsDates := !s.areMostDatesOff(wallBounds, now) && s.countFittingDates(wallBounds, now) >= max(s.countFittingDates(keptBounds, now), 1)
	isWallPreferred := t.wallHead > s.newestSlot && fitsDates && (e.isWallSteady || s.areMostDatesOff(keptBounds, now))
	return isWallPreferred || s.areMostEarly(keptBounds, e.reading.Elapsed, s.isEarly)
}

// isWallFarAhead reports whether the wall clock is further ahead than the kept clock can be slow without early heads. A block
// reaches this node by a third of its slot plus maxHeadDelay.
func (e *Estimator) isWallFarAhead() bool {
	return e.getWallBounds().lower-e.getKeptBounds().upper > e.heads.spec.SlotDuration/3+maxHeadDelay
}

// refuteWall sets isWallRefuted if heads exclude the wall clock. Date headers alone do not: most upstreams may have kept an
// error that the step has corrected on this host.
func (e *Estimator) refuteWall() {
	s, wallBounds, t := &e.heads, e.getWallBounds(), e.countVotes()
	if sources := e.sources.getMajorityBounds(e.reading.Counter); e.isWallFarAhead() && sources.overlaps(wallBounds) && !sources.overlaps(e.getKeptBounds()) {
		e.isWallRefuted = false // The upstreams can hold back each block until their slow clocks reach its slot.
		return
	}
	if e.isWallFarAhead() {
		// Until the selection is final, one newer head on the wall clock suffices: a pause may have stopped the other upstreams too.
		e.isWallRefuted = t.wallHead <= t.keptHead || e.isWallRefuted && e.reading.Elapsed >= e.selectionEnd
		return
	}
	// A head that is early on both clocks does not show that the kept one is right.
	earlyCount := s.countUpstreams(func(u *upstreamHead) bool { return s.isEarly(u, wallBounds) && !s.isEarly(u, e.getKeptBounds()) })
	e.isWallRefuted = e.isWallRefuted || earlyCount > 0 && earlyCount >= t.supporterCount || s.isBeforeSlot(e.reading.Counter, s.newestSlot, wallBounds)
}
