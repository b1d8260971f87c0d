package schedule

import (
	"math/bits"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/chainview"
	"bifrost.internal/dutyd/internal/core/quorum"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

// A dependent root does not prove the rows of its response, so the upstreams also vote on those. Most votes win, and a
// tie goes to the earliest upstream. A set comes into use once no expected response can outvote it, and is confirmed
// once no response at all can. So the rows of a sole upstream, or of the first of two, need no further request.

// rowVotes holds the responses for one endpoint and epoch that are not in use.
type rowVotes struct {
	// responses has at most one element per upstream.
	responses []*rowVote
	// failed holds the upstreams that have answered an attempt without rows under the expected root.
	failed quorum.UpstreamSet
	// agreements caches dutyset.Set.AgreesWith for the sets of responses and the set in use.
	agreements map[[2]*dutyset.Set]bool
}

type rowVote struct {
	*keyedSet
	timeoutAt clock.Instant
	// isSample is true if the set covers only a sample of the validators, so that it can only support another.
	isSample bool
	// isConfirmation is true for a vote on the set in use, and not on its missing validators.
	isConfirmation bool
	// sample is what the other upstreams are asked for, or nil for the whole request.
	sample []duty.ValidatorIndex
	// base is the set that the response was merged with, or nil.
	base *dutyset.Set
}

// AddRowVote records the response to request, which must not be for a sync committee. isProposerV1 says that set names
// the root that this endpoint does. ElectSets puts the winner into use.
func (s *Schedule) AddRowVote(request *exchange.Request, set *dutyset.Set, isProposerV1 bool, now clock.Instant) {
	duties := s.findEpochDuties(request.Endpoint, request.Epoch)
	if duties == nil {
		return
	}
	v, voter := &duties.rowVotes, quorum.UpstreamSet(1)<<request.Upstream
	added := &rowVote{
		keyedSet:  &keyedSet{Set: set, isUnkeyed: isProposerV1 && duties.Boundary < request.Epoch, voters: voter},
		timeoutAt: now.Add(chainview.AnswerTimeout), base: request.Base,
		isSample: request.IsSample, isConfirmation: s.needsConfirmation(duties),
	}
	s.keySet(duties, added.keyedSet)
	if isDecisive(voter, s.upstreamCount) && !request.IsSample && !s.hasUnconfirmedSet(duties) {
		s.addKeyedSet(duties, added.keyedSet)
		if !added.isUnkeyed && added.DependentRoot == s.getVotedRoot(duties) {
			*v = rowVotes{}
		}
		return
	}
	if !request.IsSample {
		added.sample = selectSample(request.Registry, request.Indices, duties)
	}
	// The repeated answers of one upstream must not extend the wait for the others.
	if index := slices.IndexFunc(v.responses, func(r *rowVote) bool { return r.voters == voter }); index >= 0 {
		if previous := v.responses[index]; previous.DependentRoot == set.DependentRoot {
			added.timeoutAt = previous.timeoutAt
		}
		v.responses = slices.Delete(v.responses, index, index+1)
		v.agreements = nil
	}
	v.responses = append(v.responses, added)
}

// selectSample returns the validators on which a response for indices, or for all of registry if that is nil, is
// compared. It returns nil unless that saves rows. Few validators have a duty at the other endpoints.
func selectSample(
	registry *dutyset.Registry, indices []duty.ValidatorIndex, duties *epochDuties,
) []duty.ValidatorIndex {
	if indices == nil {
		indices = registry.GetIndices()
	}
	if duties.endpoint != dutyset.AttesterEndpoint || len(indices) <= dutyset.SampleCount {
		return nil
	}
	if sample := registry.SelectSample(indices, duties.epoch); len(sample) > 0 {
		return sample
	}
	return nil
}

// RecordMissingRows records that request has failed, or was answered under another root, so that no set waits for its
// upstream.
func (s *Schedule) RecordMissingRows(request *exchange.Request) {
	if duties := s.findEpochDuties(request.Endpoint, request.Epoch); duties != nil {
		duties.rowVotes.failed |= 1 << request.Upstream
	}
}

func (s *Schedule) hasUnconfirmedSet(duties *epochDuties) bool {
	return duties.activeSet != nil && duties.activeSet.isUnconfirmed
}

// needsConfirmation reports whether the vote is on the set in use. A vote on added validators goes first.
func (s *Schedule) needsConfirmation(duties *epochDuties) bool {
	return s.hasUnconfirmedSet(duties) && duties.activeSet.CoversRegistry(s.getRequestRegistry())
}

func (v *rowVotes) isAgreement(a, b *keyedSet) bool {
	key := [2]*dutyset.Set{a.Set, b.Set}
	agrees, isCached := v.agreements[key]
	if !isCached {
		if v.agreements == nil {
			v.agreements = map[[2]*dutyset.Set]bool{}
		}
		agrees = a == b || a.AgreesWith(b.Set)
		v.agreements[key] = agrees
	}
	return agrees
}

// rowCount is the state of the vote under one root.
type rowCount struct {
	// leader has most votes. It is nil if nobody has voted.
	leader *rowVote
	// votesFor holds the upstreams that agree with leader, and voters all that have voted.
	votesFor, voters quorum.UpstreamSet
	// sampleVoters is the part of voters that has not supplied a whole set.
	sampleVoters quorum.UpstreamSet
	// timeoutAt is chainview.AnswerTimeout after the last response, at which the next upstream was asked.
	timeoutAt clock.Instant
}

// outvotes reports whether a has more upstreams than b, or as many and the earliest one.
func outvotes(a, b quorum.UpstreamSet) bool {
	if lead := bits.OnesCount32(uint32(a)) - bits.OnesCount32(uint32(b)); lead != 0 {
		return lead > 0
	}
	return bits.TrailingZeros32(uint32(a)) < bits.TrailingZeros32(uint32(b))
}

// isOvertakenBy reports whether candidate replaces the leader. A payload committee without rows loses a tie, because a
// server that lacks the committee gives that answer too.
func (c *rowCount) isOvertakenBy(candidate *rowVote, votesFor quorum.UpstreamSet, endpoint dutyset.Endpoint) bool {
	if votesFor == c.votesFor {
		return !candidate.isSample && (c.leader.isSample || candidate.GetDutyCount() > c.leader.GetDutyCount())
	}
	isTie := bits.OnesCount32(uint32(votesFor)) == bits.OnesCount32(uint32(c.votesFor))
	hasRows, hasLeaderRows := candidate.GetDutyCount() > 0, c.leader.GetDutyCount() > 0
	if isTie && endpoint == dutyset.PTCEndpoint && hasRows != hasLeaderRows {
		return hasRows
	}
	return outvotes(votesFor, c.votesFor)
}

// countRowVotes counts the responses under root. An unconfirmed set in use has the votes that have elected it, unless
// validators have been added since. Among equal sets, the leader is the first whole one with most rows.
func (s *Schedule) countRowVotes(duties *epochDuties, root duty.Root) (count rowCount) {
	v := &duties.rowVotes
	var votes []*rowVote
	if k := duties.activeSet; s.needsConfirmation(duties) {
		votes = append(votes, &rowVote{keyedSet: k, sample: k.sample})
	}
	votes = slices.DeleteFunc(append(votes, v.responses...), func(r *rowVote) bool {
		return r.isUnkeyed || r.DependentRoot != root
	})
	for _, candidate := range votes {
		var votesFor quorum.UpstreamSet
		for _, other := range votes {
			if v.isAgreement(candidate.keyedSet, other.keyedSet) {
				votesFor |= other.voters
			}
		}
		if count.leader == nil || count.isOvertakenBy(candidate, votesFor, duties.endpoint) {
			count.leader = candidate
			count.votesFor = votesFor
		}
		if candidate.isSample {
			count.sampleVoters |= candidate.voters
		}
		count.voters |= candidate.voters
		count.timeoutAt = max(count.timeoutAt, candidate.timeoutAt)
	}
	return count
}

// getVotedRoot returns the root under which the rows of duties are counted: the one in use, or until there is one, that
// of the first response.
func (s *Schedule) getVotedRoot(duties *epochDuties) duty.Root {
	if choice := s.chain.GetChoice(duties.Boundary); choice != nil && !choice.Root.IsZero() {
		return choice.Root
	}
	if len(duties.rowVotes.responses) == 0 {
		return duty.Root{}
	}
	return duties.rowVotes.responses[0].DependentRoot
}

// ElectSets adds the winner of each vote on rows. listSources returns the upstreams that can be expected to answer a
// request, and those that have answered it with a payload committee without rows. Each of the former is waited for
// until chainview.AnswerTimeout after the last vote. It returns when that next ends.
func (s *Schedule) ElectSets(
	now clock.Instant, listSources func(request *exchange.Request) (sources, emptySources quorum.UpstreamSet),
) (nextDeadline clock.Instant) {
	nextDeadline = clock.Never
	for _, duties := range s.duties {
		v := &duties.rowVotes
		if len(v.responses) == 0 || duties.epoch < s.epoch {
			v.responses, v.agreements = nil, nil
			continue
		}
		if duties.activeSet != nil && !s.needsConfirmation(duties) {
			v.responses = slices.DeleteFunc(v.responses, func(r *rowVote) bool { return r.isConfirmation })
		}
		for _, r := range v.responses {
			s.keySet(duties, r.keyedSet)
		}
		sources, emptySources := listSources(&exchange.Request{
			Kind: exchange.FetchDuties, Endpoint: duties.endpoint, Epoch: duties.epoch,
		})
		count := s.countRowVotes(duties, s.getVotedRoot(duties))
		if count.leader != nil && count.leader.isSample && count.votesFor&sources == 0 { // Nobody can complete it.
			v.responses = slices.DeleteFunc(v.responses, func(r *rowVote) bool { return r.voters&count.votesFor != 0 })
			count = s.countRowVotes(duties, s.getVotedRoot(duties))
		}
		if count.leader == nil {
			continue
		}
		opponents := (count.voters | emptySources) &^ count.votesFor
		if now < count.timeoutAt {
			expected := sources &^ (count.voters | emptySources | v.failed)
			if expected != 0 && outvotes(opponents|expected, count.votesFor) {
				nextDeadline = min(nextDeadline, count.timeoutAt)
				continue
			}
		}
		s.addRowWinner(duties, &count)
	}
	return nextDeadline
}

// addRowWinner puts the leader into use, in place of an unconfirmed set that it has outvoted. The firer knows an
// attestation by its validator, so the new rows cannot repeat one.
func (s *Schedule) addRowWinner(duties *epochDuties, count *rowCount) {
	winner, existing, v := count.leader.keyedSet, duties.activeSet, &duties.rowVotes
	voters := count.votesFor
	if s.hasUnconfirmedSet(duties) && existing.DependentRoot == winner.DependentRoot {
		if existing.Set == count.leader.base {
			voters = existing.voters // The vote has been on the added validators only.
		} else if !v.isAgreement(winner, existing) {
			duties.sets = slices.DeleteFunc(duties.sets, func(k *keyedSet) bool { return k == existing })
		}
	}
	if count.leader.isSample {
		return // One of its voters is asked for all validators.
	}
	if winner != existing {
		winner = s.addKeyedSet(duties, &keyedSet{Set: winner.Set})
		v.responses, v.agreements = nil, nil
	}
	if winner == nil || (winner == existing && !existing.isUnconfirmed) {
		return
	}
	winner.voters = voters
	winner.isUnconfirmed = !isDecisive(voters, s.upstreamCount)
	if !winner.isUnconfirmed {
		*v = rowVotes{}
	} else if winner.sample == nil {
		winner.sample = selectSample(s.getRequestRegistry(), nil, duties)
	}
}

// addressRowVoters restricts fetch to the upstreams that have not voted, and to a sample while that can decide.
func (s *Schedule) addressRowVoters(duties *epochDuties, fetch *Fetch, now clock.Instant) {
	if len(duties.rowVotes.responses) == 0 && !s.hasUnconfirmedSet(duties) {
		return
	}
	count := s.countRowVotes(duties, s.getVotedRoot(duties))
	fetch.IsConfirmation = s.needsConfirmation(duties)
	if count.timeoutAt > now {
		fetch.DueAt = min(fetch.DueAt, count.timeoutAt) // A slow prefetch is hedged before the wait ends.
	}
	switch {
	case count.leader == nil:
	case count.leader.isSample:
		fetch.Answered = count.voters &^ (count.votesFor & count.sampleVoters)
	default:
		fetch.Answered = count.voters
		if count.leader.sample != nil {
			fetch.Request.Indices, fetch.Request.Base = count.leader.sample, nil
			fetch.Request.IsSample = true
		}
		fetch.Request.MayReadCommittees = false
	}
}
