package clock

import "time"

const (
	// staleSlotCount is an age of a head that empty slots rarely explain.
	staleSlotCount = 8
	// voteDuration is the time for an upstream's first answer and its timed probes.
	voteDuration = answerTimeout + dateProbeBurst*time.Second
)

// vote is what one upstream's Date headers say about the wall clock.
type vote uint8

const (
	// voteAbsent is that of an upstream without a report.
	voteAbsent vote = iota
	votePending
	// voteUndated is that of an upstream without a Date, or with one that other evidence refutes.
	voteUndated
	voteFits
	voteBehind
	voteAhead
	voteCount
)

// tally is the result of the upstreams' votes.
type tally struct {
	counts [voteCount]int
	// firstVote is that of the first upstream that has a Date or is pending. It breaks a tie on a lead.
	firstVote vote
	// dates covers the Date headers that are behind or ahead.
	dates [voteCount]interval
	// supportCount and objectionCount count the upstreams for and against the acceptance of the wall clock.
	// consentCount counts the others whose Date fits it.
	supportCount, objectionCount, consentCount int
	// dateCount includes the refuted Date headers.
	dateCount int
	// undecidedCount counts the Date headers that fit until a timed probe shows otherwise.
	undecidedCount int
	// pendingUntil is the end of the last wait for an answer.
	pendingUntil Instant

	hasTimelyUpstream bool
	// hasSyncedObjector is true if a head is current on a Date that is behind, and stale on the wall clock.
	hasSyncedObjector bool
	areMostHeadsEarly bool
	// hasRecentHead is true if a head is not stale on the wall clock.
	hasRecentHead bool
}

func (e *Estimator) countVotes() (t tally) {
	s, wall, now := &e.upstreams, e.getWallBounds(), e.reading.Counter
	t.hasTimelyUpstream = s.countMembers(func(u *upstream) bool { return s.isTimely(u, wall, now) }) > 0
	earlyCount := 0
	for index := range s.members {
		u := &s.members[index]
		v := e.getVote(u, &t)
		t.counts[v]++
		if t.firstVote == voteAbsent && v != voteUndated {
			t.firstVote = v
		}
		if v == voteBehind || v == voteAhead {
			t.dates[v] = t.dates[v].span(u.date.widenByAge(now))
		}
		if !u.date.isEmpty() {
			t.dateCount++
		}
		if v == voteFits && u.isDateUndecided {
			t.undecidedCount++
		}
		isStale := s.getHeadAge(u, wall, now) > staleSlotCount*s.spec.SlotDuration
		t.hasRecentHead = t.hasRecentHead || u.hasHead() && !isStale
		if v == voteBehind && isStale {
			t.hasSyncedObjector = t.hasSyncedObjector || s.hasCurrentHead(u, s.getDateBounds(u, now), now)
		}
		if e.hasEarlyHeads(u, t.hasTimelyUpstream) {
			earlyCount++
		}
		t.pendingUntil = max(t.pendingUntil, u.pendingUntil)
		switch {
		case v == votePending:
		case e.objectsToWall(u, v):
			t.objectionCount++
		case e.supportsWall(u, v):
			t.supportCount++
		case v == voteFits:
			t.consentCount++
		}
	}
	t.areMostHeadsEarly = isMajority(earlyCount, len(s.members)-t.counts[voteAbsent])
	return t
}

func (e *Estimator) getVote(u *upstream, t *tally) vote {
	wall, date := e.getWallBounds(), e.upstreams.getDateBounds(u, e.reading.Counter)
	switch {
	case date.isEmpty() || date.overlaps(wall):
	case date.upper < wall.lower && !e.isSlowDateRefuted(u, date, t):
		return voteBehind
	case date.lower > wall.upper && !e.isFastDateRefuted(date):
		return voteAhead
	default:
		return voteUndated
	}
	switch {
	case e.isPending(u, date):
		return votePending
	case !date.isEmpty():
		return voteFits
	case u.hasHead():
		return voteUndated
	}
	return voteAbsent
}

// isPending reports whether an answer that can contradict the wall clock is outstanding. date is empty or fits it.
func (e *Estimator) isPending(u *upstream, date interval) bool {
	now := e.reading.Elapsed
	switch {
	case now < u.pendingUntil:
		return true
	case !u.hasAnswered:
		return e.isInheritedDateRecent() && e.areDatesBehind()
	}
	return u.isDateUndecided && date.overlaps(e.getHoldoverBounds()) && now < e.steppedAt.Add(answerTimeout)
}

// isInheritedDateRecent is true for as long after the loss of the Date headers as a failed upstream keeps its vote.
func (e *Estimator) isInheritedDateRecent() bool {
	return e.isDateInherited && e.reading.Elapsed.Sub(e.upstreams.requestedAt) < GetMaxHeadAge(e.upstreams.spec)
}

// isSlowDateRefuted reports whether true time is known to be after a Date that is behind, as it is after a cache's.
func (e *Estimator) isSlowDateRefuted(u *upstream, date interval, t *tally) bool {
	precedesLastCommit := !e.isInHoldover && date.upper < computeOffset(e.lastCommit, e.startedAt)
	return t.hasTimelyUpstream || u.head.isEarly(date) || precedesLastCommit
}

// isFastDateRefuted reports whether a Date leads by more than a clock can be slow while a head is current on it.
func (e *Estimator) isFastDateRefuted(date interval) bool {
	isDistant := date.lower-e.getWallBounds().upper > GetMaxHeadAge(e.upstreams.spec)
	return isDistant && !date.overlaps(e.getHoldoverBounds())
}

// hasEarlyHeads reports whether the upstream's heads show that Latest is slow. Beside a timely upstream, they count
// only together with a Date that is ahead.
func (e *Estimator) hasEarlyHeads(u *upstream, hasTimelyUpstream bool) bool {
	bounds, evidence := e.getHoldoverBounds().span(e.getWallBounds()), u.head
	if e.record.State == Accepted {
		evidence = u.getOlderHead()
	}
	date := e.upstreams.getDateBounds(u, e.reading.Counter)
	return evidence.isEarly(bounds) && (!hasTimelyUpstream || date.lower > bounds.upper)
}

// objectsToWall is false for a Date that is ahead, unless that fits the holdover clock: heads expose a slow clock.
func (e *Estimator) objectsToWall(u *upstream, v vote) bool {
	now := e.reading.Counter
	fitsHoldover := v == voteAhead && e.upstreams.getDateBounds(u, now).overlaps(e.getHoldoverBounds())
	return v == voteBehind || fitsHoldover || u.wasEarly(e.getWallBounds(), now)
}

// supportsWall requires a current head, because an upstream often shares the host's clock.
func (e *Estimator) supportsWall(u *upstream, v vote) bool {
	s, wall, now := &e.upstreams, e.getWallBounds(), e.reading.Counter
	isCurrent := s.hasCurrentHead(u, wall, now)
	switch {
	case !e.isInHoldover:
		return isCurrent
	case v == voteFits:
		// After a smaller step, the next head would be current anyway. After a larger one, the chain or the
		// upstreams have stalled once each head is too old for both clocks, by as much as they differ.
		step, maxAge := e.wallOffset-e.record.Offset, GetMaxHeadAge(s.spec)
		isRecent := func(u *upstream) bool { return u.hasHead() && s.getHeadAge(u, wall, now) <= maxAge+2*step }
		return isCurrent || step <= maxAge-s.spec.SlotDuration || s.countMembers(isRecent) == 0
	case !isCurrent || !u.hasAnswered:
		return false
	}
	// After the first answers, the loss of the Date headers that have contradicted the wall clock must not accept it.
	isFirstVote := e.reading.Elapsed < s.requestedAt.Add(answerTimeout)
	return isFirstVote || s.hasTimelyHeads(u, wall, now) || u.head.isEarly(e.getHoldoverBounds())
}

// countVoters returns the number of upstreams with a Date that counts, or with a pending answer.
func (t *tally) countVoters() int {
	return t.counts[votePending] + t.counts[voteFits] + t.counts[voteBehind] + t.counts[voteAhead]
}

// mayBeFast reports whether the Date headers that are behind are a majority together with the pending ones. A tie
// counts for the wall clock, unless only an objector's clock explains the heads.
func (t *tally) mayBeFast() bool {
	behindCount, voterCount := t.counts[voteBehind]+t.counts[votePending], t.countVoters()
	winsTie := t.hasSyncedObjector && t.supportCount == 0
	return isMajority(behindCount, voterCount) || 2*behindCount == voterCount && winsTie
}

// isLeadingMajority reports whether the Date headers that are ahead win, together with the votes of kind ally.
func (t *tally) isLeadingMajority(ally vote) bool {
	leadingCount := t.counts[voteAhead]
	if ally != voteAhead {
		leadingCount += t.counts[ally]
	}
	winsTie := t.firstVote == voteAhead || t.firstVote == ally
	return isMajority(leadingCount, t.countVoters()) || 2*leadingCount == t.countVoters() && winsTie
}

// updateDateOffset keeps the Date headers that win the vote if all pending ones join them. A restart, a reload, a step
// and an outage discard the headers, so the offset stands until new answers outvote it.
func (e *Estimator) updateDateOffset(t tally) {
	mayBeFast, mayBeSlow := !e.isWallAccepted() && t.mayBeFast(), t.isLeadingMajority(votePending)
	switch {
	case mayBeFast && t.counts[voteBehind] > 0:
		e.record.DateOffset = t.dates[voteBehind].lower
	case mayBeSlow && t.counts[voteAhead] > 0:
		e.record.DateOffset = t.dates[voteAhead].upper
	case mayBeFast && e.areDatesBehind(), mayBeSlow && e.areDatesAhead():
	case t.dateCount > 0, t.hasTimelyUpstream, e.isWallAccepted() && !e.isInheritedDateRecent():
		e.record.DateOffset = 0
	}
}

// areDatesBehind reports whether DateOffset is behind a wall clock that neither heads nor time sources confirm.
func (e *Estimator) areDatesBehind() bool {
	offset := e.record.DateOffset
	isBehind := offset != 0 && offset+e.upstreams.maxDrift < e.getWallBounds().lower
	return isBehind && !e.isWallAccepted() && !e.doSourcesConfirmWall()
}

func (e *Estimator) areDatesAhead() bool {
	return e.record.DateOffset != 0 && e.record.DateOffset-e.upstreams.maxDrift > e.getWallBounds().upper
}

// areDatesDistant reports whether DateOffset stops a wall clock that is not accepted. The interval then omits it,
// because the rest of the core takes the current slot from the interval.
func (e *Estimator) areDatesDistant() bool {
	return e.areDatesBehind() && e.wallOffset-e.record.DateOffset > GetMaxHeadAge(e.upstreams.spec)
}

// isSpanningDates reports whether the interval extends to the Date headers. A head is current on a clock that is two
// slots fast, and no successor's fence covers a slot that has not begun.
func (e *Estimator) isSpanningDates() bool {
	return e.upstreams.spec != nil && e.areDatesBehind() && !e.areDatesDistant()
}

// acceptWallClock accepts the wall clock once the pending upstreams cannot outvote its supporters. A holdover ends in a
// tie only beside a timely upstream.
func (e *Estimator) acceptWallClock(t tally) {
	margin := t.supportCount + t.consentCount - t.objectionCount - t.counts[votePending]
	hasWon := margin > 0 || margin == 0 && (!e.isInHoldover || t.hasTimelyUpstream)
	if e.isWallAccepted() || t.supportCount == 0 || !hasWon {
		return
	}
	if e.isReturning || e.areDatesBehind() || e.isBeyondProvenTime() {
		return
	}
	if e.isInHoldover {
		e.replaceRecord()
	} else if e.mayBecomeContradicted(t) {
		return
	}
	e.record.State = Accepted
}

// mayBecomeContradicted reports whether the acceptance after a boot waits for a pending answer, for the timed probes of
// an undecided Date, or for the early head that would confirm a leading one. The clock is provisional meanwhile.
func (e *Estimator) mayBecomeContradicted(t tally) bool {
	openCount := t.counts[votePending] + t.undecidedCount + t.counts[voteAhead]
	return openCount > 0 && e.reading.Elapsed < e.steppedAt.Add(voteDuration)
}

// isHoldoverUnsupported reports whether a step has left a clock that was never accepted, and each upstream is absent or
// agrees with the wall clock. That has the same evidence as after a reboot. A slew shows that it is still wrong.
func (e *Estimator) isHoldoverUnsupported(t tally) bool {
	hasStepped := e.isInHoldover && e.steppedAt == e.upstreams.requestedAt && !e.isReturning
	isUncontradicted := e.record.DateOffset == 0 && t.counts[voteAbsent]+t.counts[voteFits] == len(e.upstreams.members)
	return hasStepped && e.record.State != Accepted && isUncontradicted
}

// mustAwaitVotes reports whether the process's first firing waits for answers that can outvote the wall clock.
func (e *Estimator) mustAwaitVotes(t tally) bool {
	now := e.reading.Elapsed
	if e.isInHoldover {
		return e.usedUntil == e.startedAt && now < t.pendingUntil // The cursor starts at Latest, which can move back.
	}
	// Beside heads that are all stale, a pending upstream can be the synced objector that wins a tie.
	t.hasSyncedObjector = t.hasSyncedObjector || t.counts[votePending] > 0 && !t.hasRecentHead
	if e.record.State != Unused || !t.mayBeFast() || now >= t.pendingUntil {
		return false
	}
	// With either evidence the clock is no further ahead than a current head allows.
	hasRecentCommit := e.wallOffset-computeOffset(e.lastCommit, e.startedAt) <= GetMaxHeadAge(e.upstreams.spec)
	hasEvidence := hasRecentCommit || t.supportCount > 0 && t.counts[voteFits] > 0
	return !hasEvidence || now < e.getShortWaitEnd()
}

// getShortWaitEnd returns the end of a wait that costs no duty, because the fence of a reboot lasts as long.
func (e *Estimator) getShortWaitEnd() Instant {
	return e.upstreams.requestedAt.Add(2 * e.config.MaxDrift)
}

// getDateLead returns the reading's DateLead and DatesPendingUntil.
func (e *Estimator) getDateLead(t tally) (lead time.Duration, pendingUntil Instant) {
	if !e.areDatesAhead() {
		if !e.isWallAccepted() && t.dateCount == 0 {
			pendingUntil = min(t.pendingUntil, e.getShortWaitEnd())
		}
		return 0, pendingUntil
	}
	isPrecise := t.dates[voteAhead].getWidth() <= time.Second+answerTimeout
	if !isPrecise || !t.isLeadingMajority(voteAhead) {
		pendingUntil = t.pendingUntil
	}
	lead = e.record.DateOffset + e.upstreams.maxDrift - e.bounds.upper
	return min(max(lead, 0), GetMaxHeadAge(e.upstreams.spec)), pendingUntil
}
