package clock

import "time"

// dateVote is the vote of the Date headers on whether the clock is slow.
type dateVote struct {
	lead time.Duration
	// pendingUntil is zero unless a Date is ahead, and the outstanding answers can make it a majority.
	pendingUntil Instant
}

// countDateVotes gives a lead only once a majority has it, because no fence shrinks. The first voter breaks a tie. A clock that is
// slow by more than a head's greatest age has no current head of a synced upstream, so a Date with such a lead counts as wrong.
func (s *headSet) countDateVotes(clockBounds interval, now Counter, elapsed Instant) (vote dateVote) {
	var aheadWeight, pendingWeight, totalWeight int
	hasLeadingDate := false
	for index := range s.upstreams {
		u, weight := &s.upstreams[index], 2
		if totalWeight == 0 {
			weight++
		}
		isLeading := s.isDateAhead(u, clockBounds, now) && !s.isDateAhead(u, clockBounds.widen(s.getMaxHeadAge()), now)
		switch {
		case u.date.isEmpty() && !s.isPending(u, elapsed):
			continue
		case u.date.isEmpty():
			pendingWeight, vote.pendingUntil = pendingWeight+weight, max(vote.pendingUntil, s.pendingUntil)
		case isLeading && elapsed < u.dateImpreciseUntil:
			pendingWeight, vote.pendingUntil = pendingWeight+weight, max(vote.pendingUntil, u.dateImpreciseUntil)
		case isLeading:
			aheadWeight, vote.lead = aheadWeight+weight, max(vote.lead, u.date.widenByAge(now).upper+s.upstreamDrift-clockBounds.upper)
		}
		totalWeight, hasLeadingDate = totalWeight+weight, hasLeadingDate || isLeading
	}
	if isMajority(aheadWeight, totalWeight) {
		return dateVote{lead: min(vote.lead, s.getMaxHeadAge())}
	}
	if hasLeadingDate && isMajority(aheadWeight+pendingWeight, totalWeight) {
		return dateVote{pendingUntil: vote.pendingUntil}
	}
	return dateVote{}
}

// abortDateVote accompanies the loss of the Date headers. An undecided lead then counts as the greatest one.
func (e *Estimator) abortDateVote() {
	if e.reading.Record.HasUndecidedLead {
		e.inheritedLeadEnd = Never
	}
}

// updateDateLead sets the reading's DateLead, DatesPendingUntil and Record.HasUndecidedLead. It requires a spec.
func (e *Estimator) updateDateLead() {
	r := &e.reading
	vote := e.heads.countDateVotes(e.clockBounds, r.Counter, r.Elapsed)
	r.Accepted.DateLead, r.DatesPendingUntil, r.Record.HasUndecidedLead = vote.lead, vote.pendingUntil, vote.pendingUntil != 0
	if e.state == provisional && e.isAwaitingVotes && e.isAdmittedAtOnce() {
		r.DatesPendingUntil = max(r.DatesPendingUntil, e.getVoteDeadline())
	}
	// A restart, a reload or a large step has ended the vote, and its Date is lost. The first step that can date the fences gets the greatest lead.
	if r.Elapsed <= e.inheritedLeadEnd {
		r.Accepted.DateLead, r.Record.HasUndecidedLead = e.heads.getMaxHeadAge(), true
		if r.Confirmed {
			e.inheritedLeadEnd = r.Elapsed
		}
	}
}
