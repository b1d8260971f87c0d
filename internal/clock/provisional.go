package clock

import "time"

// judgeProvisionalClock accepts or rejects a wall clock that has no record, and sets isAwaitingVotes while the pending
// upstreams can still reject it. The store alone admits a clock that is two epochs fast, and its first use moves the slot
// cursor for good.
//
// An upstream supports the clock by a current head, or by a Date within the greatest age of such a head. Any other Date objects.
func (e *Estimator) judgeProvisionalClock() {
	s, now, bounds := &e.heads, e.reading.Counter, e.getWallBounds()
	if s.spec == nil {
		return
	}
	var currentCount, supporterCount, objectorCount, pendingCount, outdatedCount, leadingCount int
	for index := range s.upstreams {
		switch u := &s.upstreams[index]; {
		case s.isCurrent(u, bounds):
			currentCount, supporterCount = currentCount+1, supporterCount+1
			if s.isDateAhead(u, bounds, now) {
				leadingCount++
			}
		case s.isPending(u, e.reading.Elapsed):
			pendingCount++
		case u.date.isEmpty():
		case s.fitsDate(u, bounds.widen(s.getMaxHeadAge()), now):
			supporterCount++
		case u.date.upper+s.upstreamDrift < computeOffset(s.lastCommitEarliest, e.startedAt):
			objectorCount, outdatedCount = objectorCount+1, outdatedCount+1
		default:
			objectorCount++
		}
	}
	// One upstream whose clock puts this start before the last commit contradicts the previous process's clock too.
	if objectorCount == 1 {
		objectorCount -= outdatedCount
	}
	// The pending upstreams decide whether a Date that is ahead postpones the fences, so nothing may fire on its support alone.
	isSupported := objectorCount+pendingCount <= supporterCount && (pendingCount == 0 || pendingCount <= supporterCount-leadingCount)
	e.updateLaggingOffset()
	switch {
	case isSupported && currentCount > 0 && !e.mayBeFast && !e.mayFormerClockBeRight():
		e.state, e.wall.IsAccepted, e.wall.IsRejected = accepted, true, false
	case isSupported && supporterCount > 0:
		e.wall.IsRejected, e.wall.HasCurrentHead = false, e.wall.HasCurrentHead || currentCount > 0 && !e.mayFormerClockBeRight()
	case objectorCount > supporterCount+pendingCount:
		e.wall.IsRejected = true
	}
	e.isAwaitingVotes = !isSupported && pendingCount > 0 && e.reading.Elapsed < e.getVoteDeadline()
}

// getVoteDeadline returns until when a provisional clock waits for pending upstreams. One on which the last commit is as
// recent as a current head is no further ahead than a head would accept. It waits only for the 2 × MaxDrift that the fence
// of a reboot bars anyway.
func (e *Estimator) getVoteDeadline() Instant {
	if e.hasRecentCommit() {
		return e.heads.pendingUntil.Add(min(2*e.config.MaxDrift-answerTimeout, 0))
	}
	return e.heads.pendingUntil
}

func (e *Estimator) hasRecentCommit() bool {
	s := &e.heads
	return s.spec != nil && e.wallOffset-computeOffset(s.lastCommitEarliest, e.startedAt) <= s.getMaxHeadAge()
}

// isAdmittedAtOnce reports whether the previous process has just used the provisional clock. Only the duties that a Date can
// still fence then wait for the vote.
func (e *Estimator) isAdmittedAtOnce() bool { return e.wall.IsAdmitted && e.hasRecentCommit() }

// isPlausible reports whether the wall clock can be used before a head has accepted it. A chain that waits for this node's
// proposal shows no current head. While no newer head arrives, the bound at the clock's last use stands, also in the
// next process: its error does not grow with time.
func (e *Estimator) isPlausible() bool {
	s, now, bounds := &e.heads, e.reading.Counter, e.getWallBounds()
	hasEvidence := s.newestSlot > 0 || !s.lastCommitEarliest.IsZero() || s.countAnswering() > 0
	if e.isBehindFormerClock() {
		return false
	}
	if e.wall.IsRejected || e.wall.IsAdmitted && (hasEvidence || e.isWallInUse()) {
		return !e.wall.IsRejected
	}
	return hasEvidence && interval{computeOffset(s.lastCommitEarliest, now), computeOffset(e.getProvisionalEnd(), now) - 1}.contains(bounds.upper)
}

// getProvisionalEnd returns the end of the epoch after the newest head. Where most upstreams' Date headers fit the wall clock,
// the last commit counts like a head, because the chain can have had no block for epochs.
func (e *Estimator) getProvisionalEnd() time.Time {
	s := &e.heads
	slot := s.newestSlot
	if isMajority(s.countFittingDates(e.getWallBounds(), e.reading.Counter), s.countDates()) {
		slot = max(slot, s.spec.SlotAt(s.lastCommitEarliest))
	}
	return s.spec.EpochStart(s.spec.EpochOf(slot) + 2)
}

// isWallInUse reports whether this process has had a confirmed reading of the wall clock's current setting.
func (e *Estimator) isWallInUse() bool { return e.hasBeenConfirmed && e.used.id == e.wall.ID }

// isBehindFormerClock reports whether a provisional clock has stepped back from one in use, and most Date headers are ahead of it.
func (e *Estimator) isBehindFormerClock() bool {
	return e.getFormerLead() > 0 && e.getWallDateLead() > 0
}

// mayFormerClockBeRight reports whether isBehindFormerClock holds, and those Date headers reach the former clock.
func (e *Estimator) mayFormerClockBeRight() bool {
	return e.isBehindFormerClock() && e.getWallDateLead() >= min(e.getFormerLead()-2*e.config.MaxDrift, e.heads.getMaxHeadAge())
}

// getFormerLead returns how far a clock that this boot has used and replaced is ahead of the wall clock.
func (e *Estimator) getFormerLead() time.Duration {
	latestOffset := e.former.LatestOffset
	if e.used.id != e.wall.ID {
		latestOffset = max(latestOffset, e.used.LatestOffset)
	}
	return latestOffset - e.getWallBounds().upper
}

func (e *Estimator) getWallDateLead() time.Duration {
	return e.heads.countDateVotes(e.getWallBounds(), e.reading.Counter, e.reading.Elapsed).lead
}
