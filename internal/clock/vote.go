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
	// voteUnreachable is the vote of an upstream without a report.
	voteUnreachable vote = iota
	votePending
	// voteNoDate is the vote of an upstream without a Date, or with one that other evidence refutes.
	voteNoDate
	voteFits
	voteBehind
	voteAhead
	voteKindCount
)

// voteTally is the result of the upstreams' votes.
type voteTally struct {
	counts [voteKindCount]int
	// firstVote is the vote of the first upstream that has a Date or is pending. It breaks a tie in isLeadingMajority.
	firstVote vote
	// dates covers the Date headers that are behind or ahead.
	dates [voteKindCount]interval
	// votesFor and votesAgainst count the upstreams for and against the acceptance of the wall clock.
	// fittingDateCount counts the others whose Date fits it.
	votesFor, votesAgainst, fittingDateCount int
	// dateCount includes the refuted Date headers.
	dateCount int
	// farAheadCount counts the Date headers that are refuted because they are far ahead.
	farAheadCount int
	// farAheadOffset is the latest of those on which their upstream's head is not stale, or zero.
	farAheadOffset time.Duration
	// undatedCount counts the upstreams that have answered without a Date, and whose heads are not early.
	undatedCount int
	// undecidedCount counts the Date headers that fit until a timed probe shows otherwise.
	undecidedCount int
	// pendingUntil is the end of the last wait for an answer.
	pendingUntil Instant

	hasTimelyUpstream bool
	// hasRecentCommit is true if the store's last commit is as recent as a current head.
	hasRecentCommit bool
	// isWallUnsupported is true without an accepted record or a recent commit, as at a standby's start. The first
	// upstream often shares the host's clock, so it then breaks no tie in isLeadingMajority.
	isWallUnsupported bool
	// hasSyncedVoteAgainst is true if a head is current on a Date that is behind, and stale on the wall clock.
	hasSyncedVoteAgainst bool
	areMostHeadsEarly    bool
	// hasRecentHead is true if a head is not stale on the wall clock.
	hasRecentHead bool
}

func (e *Estimator) countVotes() (t voteTally) {
	s, wall, now := &e.upstreams, e.getWallBounds(), e.reading.Counter
	t.hasTimelyUpstream = s.countMembers(e.isTimelyForWall) > 0
	t.hasRecentCommit = e.wallOffset-computeOffset(e.lastCommit, e.startedAt) <= GetMaxHeadAge(s.spec)
	t.isWallUnsupported = e.record.State != Accepted && !t.hasRecentCommit
	earlyCount := 0
	for index := range s.members {
		u := &s.members[index]
		v := e.getVote(u, &t)
		t.counts[v]++
		if t.firstVote == voteUnreachable && v != voteNoDate {
			t.firstVote = v
		}
		if v == voteBehind || v == voteAhead {
			t.dates[v] = t.dates[v].union(u.date.widenByAge(now))
		}
		if !u.date.isEmpty() {
			t.dateCount++
		}
		if date := s.getDateBounds(u, now); v == voteNoDate && !date.isEmpty() && date.lower > wall.upper {
			t.farAheadCount++
			if s.getHeadAge(u, date, now) <= staleSlotCount*s.spec.SlotDuration {
				t.farAheadOffset = max(t.farAheadOffset, date.upper)
			}
		}
		if u.hasAnswered && u.date.isEmpty() && !u.wasEarly(wall, now) {
			t.undatedCount++
		}
		if v == voteFits && u.isDateUndecided {
			t.undecidedCount++
		}
		isStale := s.getHeadAge(u, wall, now) > staleSlotCount*s.spec.SlotDuration
		t.hasRecentHead = t.hasRecentHead || u.hasHead() && !isStale
		if v == voteBehind && isStale {
			t.hasSyncedVoteAgainst = t.hasSyncedVoteAgainst || s.hasCurrentHead(u, s.getDateBounds(u, now), now)
		}
		if e.hasEarlyHeads(u, t.hasTimelyUpstream) {
			earlyCount++
		}
		t.pendingUntil = max(t.pendingUntil, u.pendingUntil)
		switch {
		case v == votePending:
		case e.votesAgainstWall(u, v):
			t.votesAgainst++
		case e.votesForWall(u, v):
			t.votesFor++
		case v == voteFits:
			t.fittingDateCount++
		}
	}
	t.areMostHeadsEarly = isMajority(earlyCount, len(s.members)-t.counts[voteUnreachable])
	return t
}

// isTimelyForWall reports whether the upstream is timely on the wall clock. After a forward step of under a third of a
// slot, its heads are timely on the holdover clock too. Its Date must then exclude that clock, or be precise enough
// to confirm the wall clock, unless it sends none.
func (e *Estimator) isTimelyForWall(u *upstream) bool {
	s, now := &e.upstreams, e.reading.Counter
	fitsHoldover := e.isInHoldover && s.hasTimelyHeads(u, e.getHoldoverBounds(), now) && !e.excludesHoldover(u)
	allowed := e.getWallBounds().widen(s.maxDrift + dateResolution)
	isDecided := u.date.isEmpty() || allowed.contains(u.date.lower) && allowed.contains(u.date.upper)
	return s.isTimely(u, e.getWallBounds(), now) && (!fitsHoldover || u.hasAnswered && isDecided)
}

// excludesHoldover reports whether the upstream's Date or its last head contradicts the holdover clock. It requires a
// holdover.
func (e *Estimator) excludesHoldover(u *upstream) bool {
	holdover, date := e.getHoldoverBounds(), e.upstreams.getDateBounds(u, e.reading.Counter)
	return !date.isEmpty() && !date.overlaps(holdover) || u.head.isEarly(holdover)
}

// mayEndSlewAtHoldover reports whether the slew of the wall clock can be its return to the holdover clock. After a
// right step, a time daemon slews away a remainder of up to MaxDrift, in either direction.
func (e *Estimator) mayEndSlewAtHoldover() bool {
	isRemainder := e.maxHoldoverGap-e.getHoldoverGap() <= e.config.MaxDrift
	return e.isSlewingToHoldover && (!isRemainder || e.upstreams.countMembers(e.excludesHoldover) == 0)
}

func (e *Estimator) getVote(u *upstream, t *voteTally) vote {
	wall, date := e.getWallBounds(), e.upstreams.getDateBounds(u, e.reading.Counter)
	switch {
	case date.isEmpty() || date.overlaps(wall):
	case date.upper < wall.lower && !e.isSlowDateRefuted(u, date, t):
		return voteBehind
	case date.lower > wall.upper && !e.isFastDateRefuted(date):
		return voteAhead
	default:
		return voteNoDate
	}
	switch {
	case e.isPending(u, date):
		return votePending
	case !date.isEmpty():
		return voteFits
	case u.hasHead():
		return voteNoDate
	}
	return voteUnreachable
}

// isPending reports whether an answer that can contradict the wall clock is outstanding. date is empty or fits it.
func (e *Estimator) isPending(u *upstream, date interval) bool {
	now := e.reading.Elapsed
	switch {
	case now < u.pendingUntil:
		return true
	case !u.hasAnswered:
		return e.isInheritedOffsetRecent() && e.areDatesBehind()
	}
	return u.isDateUndecided && date.overlaps(e.getHoldoverBounds()) && now < e.getDateWaitEnd(u)
}

// getDateWaitEnd returns when a Date that fits both clocks counts for the wall clock. What its bounds exceed a second
// by is a request's latency, which each timed probe can take too.
func (e *Estimator) getDateWaitEnd(u *upstream) Instant {
	return e.steppedAt.Add(answerTimeout + dateProbeBurst*max(u.date.getWidth()-time.Second, 0))
}

// isInheritedOffsetRecent is true for as long after the loss of the Date headers as a failed upstream keeps its vote.
func (e *Estimator) isInheritedOffsetRecent() bool {
	return e.isDateOffsetInherited && e.reading.Elapsed.Sub(e.upstreams.requestedAt) < GetMaxHeadAge(e.upstreams.spec)
}

// isSlowDateRefuted reports whether true time is known to be after a Date that is behind, as it is after a cache's.
func (e *Estimator) isSlowDateRefuted(u *upstream, date interval, t *voteTally) bool {
	precedesLastCommit := !e.isInHoldover && date.upper < computeOffset(e.lastCommit, e.startedAt)
	return t.hasTimelyUpstream || u.head.isEarly(date) || precedesLastCommit
}

// isFastDateRefuted reports whether a Date leads by more than a clock can be slow while a head is current on it.
func (e *Estimator) isFastDateRefuted(date interval) bool {
	isFarAhead := date.lower-e.getWallBounds().upper > GetMaxHeadAge(e.upstreams.spec)
	return isFarAhead && !date.overlaps(e.getHoldoverBounds())
}

// hasEarlyHeads reports whether the upstream's heads show that Latest is slow. Beside a timely upstream, they count
// only together with a Date that is ahead, and only without hasTimelyImport.
func (e *Estimator) hasEarlyHeads(u *upstream, hasTimelyUpstream bool) bool {
	bounds, evidence := e.getHoldoverBounds().union(e.getWallBounds()), u.head
	if e.record.State == Accepted {
		evidence = u.getOlderHead()
	}
	date := e.upstreams.getDateBounds(u, e.reading.Counter)
	return evidence.isEarly(bounds) && (!hasTimelyUpstream || date.lower > bounds.upper && !e.hasTimelyImport(u))
}

// hasTimelyImport reports whether, on an accepted wall clock, a timely upstream has reached the previous head of early.
// A frozen upstream stays timely, and says nothing about the blocks after its head.
func (e *Estimator) hasTimelyImport(early *upstream) bool {
	return e.isWallAccepted() && e.upstreams.countMembers(func(u *upstream) bool {
		return e.isTimelyForWall(u) && u.head.slot >= early.previousHead.slot
	}) > 0
}

// votesAgainstWall is false for a Date that is ahead, unless that fits the holdover clock: a slow wall clock is
// detected by early heads instead.
func (e *Estimator) votesAgainstWall(u *upstream, v vote) bool {
	now := e.reading.Counter
	fitsHoldover := v == voteAhead && e.upstreams.getDateBounds(u, now).overlaps(e.getHoldoverBounds())
	return v == voteBehind || fitsHoldover || u.wasEarly(e.getWallBounds(), now)
}

// votesForWall requires a current head, because an upstream often shares the host's clock.
func (e *Estimator) votesForWall(u *upstream, v vote) bool {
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
func (t *voteTally) countVoters() int {
	return t.counts[votePending] + t.counts[voteFits] + t.counts[voteBehind] + t.counts[voteAhead]
}

// mayBeFast reports whether the Date headers that are behind are a majority together with the pending ones. A tie
// counts for the wall clock, unless hasSyncedVoteAgainst is true and votesFor is zero.
func (t *voteTally) mayBeFast() bool {
	behindCount, voterCount := t.counts[voteBehind]+t.counts[votePending], t.countVoters()
	winsTie := t.hasSyncedVoteAgainst && t.votesFor == 0
	return isMajority(behindCount, voterCount) || 2*behindCount == voterCount && winsTie
}

// isLeadingMajority reports whether the Date headers that are ahead win, together with the votes of includedKind.
func (t *voteTally) isLeadingMajority(includedKind vote) bool {
	leadingCount := t.counts[voteAhead]
	if includedKind != voteAhead {
		leadingCount += t.counts[includedKind]
	}
	winsTie := t.isWallUnsupported || t.firstVote == voteAhead || t.firstVote == includedKind
	return isMajority(leadingCount, t.countVoters()) || 2*leadingCount == t.countVoters() && winsTie
}

// updateDateOffset keeps the Date headers that win the vote if all pending ones join them. A restart, a reload, a step
// and an outage discard the headers, so the offset is retained until new answers outvote it.
func (e *Estimator) updateDateOffset(t voteTally) {
	mayBeFast, mayBeSlow := !e.isWallAccepted() && t.mayBeFast(), t.isLeadingMajority(votePending)
	switch {
	case mayBeFast && t.counts[voteBehind] > 0:
		e.record.DateOffset = t.dates[voteBehind].lower
	case mayBeSlow && t.counts[voteAhead] > 0:
		e.record.DateOffset = t.dates[voteAhead].upper
	case mayBeFast && e.areDatesBehind(), mayBeSlow && e.areDatesAhead():
	case t.dateCount > 0, t.hasTimelyUpstream, e.isWallAccepted() && !e.isInheritedOffsetRecent():
		e.record.DateOffset = 0
	}
}

// areDatesBehind reports whether DateOffset is behind a wall clock that neither heads nor time sources confirm.
func (e *Estimator) areDatesBehind() bool {
	offset := e.record.DateOffset
	isBehind := offset != 0 && offset+e.upstreams.maxDrift < e.getWallBounds().lower
	return isBehind && !e.isWallAccepted() && !e.doSourcesConfirmWall()
}

// doDatesFitRecordOnly reports whether DateOffset contradicts the wall clock, and fits the record.
func (e *Estimator) doDatesFitRecordOnly() bool {
	dates := newInterval(e.record.DateOffset, e.upstreams.maxDrift)
	fitsRecord := dates.overlaps(e.record.getBounds(e.reading.Counter, e.config.MaxDrift))
	return e.record.DateOffset != 0 && fitsRecord && !dates.overlaps(e.getWallBounds())
}

func (e *Estimator) areDatesAhead() bool {
	return e.record.DateOffset != 0 && e.record.DateOffset-e.upstreams.maxDrift > e.getWallBounds().upper
}

// areDatesFarBehind reports whether DateOffset stops a wall clock that is not accepted. The interval then omits it,
// because the rest of the core takes the current slot from the interval.
func (e *Estimator) areDatesFarBehind() bool {
	return e.areDatesBehind() && e.wallOffset-e.record.DateOffset > GetMaxHeadAge(e.upstreams.spec)
}

// coversDateHeaders reports whether the interval extends to the Date headers. A head is current on a clock that is two
// slots fast, and no successor's fence covers a slot that has not begun.
func (e *Estimator) coversDateHeaders() bool {
	return e.upstreams.spec != nil && e.areDatesBehind() && !e.areDatesFarBehind()
}

// acceptWallClock accepts the wall clock once the pending upstreams cannot outvote votesFor. A holdover ends in a
// tie only beside a timely upstream.
func (e *Estimator) acceptWallClock(t voteTally) {
	margin := t.votesFor + t.fittingDateCount - t.votesAgainst - t.counts[votePending]
	winsTie := !e.isInHoldover || t.hasTimelyUpstream
	hasWon := margin > 0 || margin == 0 && winsTie
	if e.isWallAccepted() || t.votesFor == 0 || !hasWon {
		return
	}
	if e.mayEndSlewAtHoldover() || e.areDatesBehind() || e.isBeyondProvenTime() {
		return
	}
	// A head is current on both clocks after a small step, so one pending Date can outvote any number of heads.
	if e.isInHoldover && t.counts[votePending] > 0 && t.dateCount == 0 {
		return
	}
	if e.isInHoldover {
		e.replaceRecord()
	} else if e.hasOpenVotes(t) {
		return
	}
	e.record.State = Accepted
}

// hasOpenVotes reports whether the acceptance after a boot waits for a pending answer, for the timed probes of
// an undecided Date, or for the early head that would confirm a leading one. The clock is provisional meanwhile.
func (e *Estimator) hasOpenVotes(t voteTally) bool {
	openCount := t.counts[votePending] + t.undecidedCount + t.counts[voteAhead]
	return openCount > 0 && e.reading.Elapsed < e.steppedAt.Add(voteDuration)
}

// canDiscardHoldover reports whether a step has left a clock that was never accepted, and each upstream is unreachable
// or does not contradict the wall clock. That has the same evidence as after a reboot. A slew shows that it is
// still wrong.
func (e *Estimator) canDiscardHoldover(t voteTally) bool {
	hasStepped := e.isInHoldover && e.steppedAt == e.upstreams.requestedAt && !e.mayEndSlewAtHoldover()
	isUncontradicted := e.record.DateOffset == 0 &&
		t.counts[voteUnreachable]+t.counts[voteFits]+t.undatedCount == len(e.upstreams.members)
	return hasStepped && e.record.State != Accepted && isUncontradicted
}

// mustWaitForVotes reports whether the process's first firing waits for answers that can outvote the wall clock.
func (e *Estimator) mustWaitForVotes(t voteTally) bool {
	now := e.reading.Elapsed
	if e.isInHoldover {
		return e.usedUntil == e.startedAt && now < t.pendingUntil // The slot cursor starts at Latest, which can move back.
	}
	// Beside heads that are all stale, a pending upstream can be the synced vote against the wall clock that wins a
	// tie.
	t.hasSyncedVoteAgainst = t.hasSyncedVoteAgainst || t.counts[votePending] > 0 && !t.hasRecentHead
	if e.record.State != Unused || !t.mayBeFast() || now >= t.pendingUntil {
		return false
	}
	// With either evidence the clock is no further ahead than a current head allows.
	hasEvidence := t.hasRecentCommit || t.votesFor > 0 && t.counts[voteFits] > 0
	return !hasEvidence || now < e.getShortWaitEnd()
}

// getShortWaitEnd returns the end of a wait that costs no duty, because the fence of a reboot lasts as long.
func (e *Estimator) getShortWaitEnd() Instant {
	return e.upstreams.requestedAt.Add(2 * e.config.MaxDrift)
}

// getDateLead returns the reading's DateLead and DatesPendingUntil.
func (e *Estimator) getDateLead(t voteTally) (lead time.Duration, pendingUntil Instant) {
	// Date headers that are far ahead do not vote on the wall clock. But after empty slots they are the only evidence of
	// a slow one, so they give a lead in which the next block can arrive. Without that block, they give their own lead.
	if leadingCount := t.farAheadCount + t.counts[voteAhead]; t.farAheadCount > 0 && !t.hasTimelyUpstream &&
		isMajority(leadingCount, t.countVoters()+t.farAheadCount) {
		lead = GetMaxHeadAge(e.upstreams.spec)
		if t.farAheadOffset != 0 && e.lacksBlockOnTime() {
			lead = max(lead, t.farAheadOffset-e.bounds.upper)
		}
		return lead, 0
	}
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

// lacksBlockOnTime reports whether the vote is two slots old, and no upstream has a new block that was not early.
func (e *Estimator) lacksBlockOnTime() bool {
	s := &e.upstreams
	hasBlockOnTime := func(u *upstream) bool { return u.previousHead.offset != 0 && !u.head.isEarly(e.bounds) }
	return e.reading.Elapsed.Sub(s.requestedAt) >= 2*s.spec.SlotDuration && s.countMembers(hasBlockOnTime) == 0
}
