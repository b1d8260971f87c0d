package schedule

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/chainview"
	"bifrost.internal/dutyd/internal/core/quorum"
	"bifrost.internal/dutyd/internal/dutyset"
)

// minSyncVoterCount is the number of upstreams from which the others can outvote the first.
const minSyncVoterCount = 3

// recheckGrowth multiplies the delay between the requests for a committee without rows. Two epochs then have four.
const recheckGrowth = 4

// syncVotes is the vote on one sync committee. A committee has no dependent root, so only a comparison of the rows lets
// a majority override the first upstream. An entry that reuses a committee shares its vote.
type syncVotes struct {
	// sets holds each upstream's committee, or nil. It is empty until the first vote.
	sets []*dutyset.Set
	// votedAt is the time of the last vote. It is zero once the winner is in use.
	votedAt clock.Instant
	// isConfirmed is true if the upstreams that have not voted for the committee in use can neither outvote nor
	// complete it.
	isConfirmed bool
	// isUndecidable is true if the last count has elected no committee, so that the voters are asked again.
	isUndecidable bool
	// hasSeenReorg is true if the root of the attestations has changed while the committee was in use.
	hasSeenReorg bool
	// A committee without rows has no public key that shows its chain, so a proxy can have misrouted its request. While
	// only soleVoter has served it, that upstream is asked again at recheckAt, which is recheckDelay after its response.
	soleVoter    quorum.UpstreamSet
	recheckAt    clock.Instant
	recheckDelay time.Duration
	// isRecheckDue is true from then until it answers. Its earlier vote still counts.
	isRecheckDue bool
}

func newSyncVotes(endpoint dutyset.Endpoint) *syncVotes {
	if endpoint != dutyset.SyncEndpoint {
		return nil
	}
	return &syncVotes{}
}

// isDecisive reports whether voters win against all other upstreams together. A tie goes to the first upstream.
func isDecisive(voters quorum.UpstreamSet, upstreamCount int) bool {
	count := bits.OnesCount32(uint32(voters))
	return 2*count > upstreamCount || (2*count == upstreamCount && voters.Contains(0))
}

// findWinner returns the committee of most upstreams, or in a tie the earliest one, with those upstreams. Only the
// responses that cover most validators of registry count. isUndecidable is true if winner has no rows, and ties with a
// committee that has: an upstream that lacks the committee and a later one with a wrong committee give that same input.
func (v *syncVotes) findWinner(
	registry *dutyset.Registry,
) (winner *dutyset.Set, votesFor quorum.UpstreamSet, isUndecidable bool) {
	minUncoveredCount := math.MaxInt
	for _, set := range v.sets {
		if set != nil {
			minUncoveredCount = min(minUncoveredCount, len(set.ListUncovered(registry)))
		}
	}
	isCounted := func(set *dutyset.Set) bool {
		return set != nil && len(set.ListUncovered(registry)) == minUncoveredCount
	}
	for _, set := range v.sets {
		var agreeing quorum.UpstreamSet
		for upstream, other := range v.sets {
			if isCounted(set) && isCounted(other) && set.AgreesOnSyncCommittee(other) {
				agreeing |= 1 << upstream
			}
		}
		lead := bits.OnesCount32(uint32(agreeing)) - bits.OnesCount32(uint32(votesFor))
		if lead > 0 {
			winner, votesFor, isUndecidable = set, agreeing, false
		} else if lead == 0 && agreeing != votesFor {
			isUndecidable = winner.GetDutyCount() == 0
		}
	}
	return winner, votesFor, isUndecidable
}

// completeWinner returns the first committee of winners that cannot lack an exited member, or else winner.
func (s *Schedule) completeWinner(v *syncVotes, winner *dutyset.Set, winners quorum.UpstreamSet) *dutyset.Set {
	for upstream, set := range v.sets {
		if winners.Contains(upstream) && s.mayLackExitedMember(winner) && !s.mayLackExitedMember(set) {
			return set
		}
	}
	return winner
}

func (s *Schedule) mayLackExitedMember(set *dutyset.Set) bool {
	return set.MayLackExitedMember(s.spec, s.validators.registry, 0)
}

// listVoters returns the upstreams whose committee covers registry.
func (v *syncVotes) listVoters(registry *dutyset.Registry) (voters quorum.UpstreamSet) {
	for upstream, set := range v.sets {
		if set != nil && set.CoversRegistry(registry) {
			voters |= 1 << upstream
		}
	}
	return voters
}

// isOpen reports whether further votes are needed. v is nil for the endpoints that name a root.
func (v *syncVotes) isOpen() bool {
	return v != nil && (!v.isConfirmed || v.votedAt != 0 || v.isRecheckDue)
}

// AddSyncVote records an upstream's sync committee of epoch. ElectSyncCommittees puts the winner into use.
func (s *Schedule) AddSyncVote(epoch duty.Epoch, set *dutyset.Set, upstream int, now clock.Instant) {
	duties := s.findEpochDuties(dutyset.SyncEndpoint, epoch)
	if duties == nil || set.HasKeyMismatch(s.validators.registry) {
		return
	}
	v := duties.syncVotes
	if v.sets == nil {
		v.sets = make([]*dutyset.Set, s.upstreamCount)
	}
	// The repeated answers of an upstream that rejects a validator must not extend the wait for the others.
	if v.sets[upstream] == nil || v.votedAt == 0 {
		v.votedAt = now
	}
	v.sets[upstream] = set
	v.isRecheckDue = v.isRecheckDue && !v.soleVoter.Contains(upstream)
}

// NeedsSyncRepetition reports whether set, a sync committee of epoch, would be confirmed by no other response.
func (s *Schedule) NeedsSyncRepetition(epoch duty.Epoch, set *dutyset.Set) bool {
	return !s.isSyncVoteOfAll(epoch, set) && !s.isSyncCommitteeInUse(epoch, set)
}

// isSyncVoteOfAll reports whether each upstream is asked before set, which can be nil, is used. The second of two is
// asked only after the first has failed, or has answered without rows.
func (s *Schedule) isSyncVoteOfAll(epoch duty.Epoch, set *dutyset.Set) bool {
	if s.upstreamCount != minSyncVoterCount-1 {
		return s.upstreamCount >= minSyncVoterCount
	}
	return set != nil && set.GetDutyCount() == 0 && !s.isSyncCommitteeInUse(epoch, set)
}

// isSyncCommitteeInUse reports whether a committee in use in the period of epoch has the rows of set and covers the
// list.
func (s *Schedule) isSyncCommitteeInUse(epoch duty.Epoch, set *dutyset.Set) bool {
	periodLength := duty.Epoch(s.spec.EpochsPerSyncCommitteePeriod)
	return slices.ContainsFunc(s.duties, func(duties *epochDuties) bool {
		existing := duties.activeSet
		isOfPeriod := duties.syncVotes != nil && existing != nil && duties.epoch/periodLength == epoch/periodLength
		return isOfPeriod && existing.CoversRegistry(s.validators.registry) && existing.HasSameSyncCommittee(set)
	})
}

// RestoreSyncSet adds a stored sync committee. Unless isConfirmed, the upstreams vote on it again while it is in use.
func (s *Schedule) RestoreSyncSet(epoch duty.Epoch, set *dutyset.Set, isConfirmed bool) {
	if duties := s.findEpochDuties(dutyset.SyncEndpoint, epoch); duties != nil {
		s.AddSet(dutyset.SyncEndpoint, epoch, set, false)
		duties.syncVotes.isConfirmed = isConfirmed
	}
}

// ElectSyncCommittees adds the winner of each vote that has a new response, once no expected response can change it.
// One is expected from each of pending, whose roots are unknown, and for chainview.AnswerTimeout from each of votesFor.
// It returns when that timeout next ends.
func (s *Schedule) ElectSyncCommittees(
	now clock.Instant, votesFor, pending quorum.UpstreamSet,
) (nextDeadline clock.Instant) {
	nextDeadline = clock.Never
	for _, duties := range s.duties {
		v, registry := duties.syncVotes, s.validators.registry
		if v != nil && v.recheckAt != 0 && now >= v.recheckAt {
			v.recheckAt = 0
			v.isRecheckDue = true
		}
		existing := duties.activeSet
		waitsForFirstVote := v.isOpen() && v.votedAt == 0 && duties.epoch >= s.epoch
		isIncomplete := waitsForFirstVote && existing != nil && !existing.CoversRegistry(registry)
		if isIncomplete && v.listVoters(registry) != 0 {
			v.votedAt = now // An earlier vote covers the list again, so its upstream is not asked.
		}
		if v == nil || v.votedAt == 0 {
			continue
		}
		winner, winners, isUndecidable := v.findWinner(registry)
		isConfirmed, expected, timeoutAt := isDecisive(winners,
			s.upstreamCount), pending, v.votedAt.Add(chainview.AnswerTimeout)
		if now < timeoutAt {
			expected |= votesFor
		}
		isVoteOfAll := s.isSyncVoteOfAll(duties.epoch, winner)
		if isVoteOfAll && winner != nil && winner.GetDutyCount() == 0 {
			isConfirmed = 2*bits.OnesCount32(uint32(winners)) > s.upstreamCount // It would not win a tie.
		}
		if !isConfirmed && isVoteOfAll && expected&^(winners|v.listVoters(registry)) != 0 {
			nextDeadline = nextDeadline.GetNext(now, timeoutAt)
			continue
		}
		v.votedAt = 0
		v.isUndecidable = isUndecidable
		if isUndecidable {
			s.removeSyncCommittee(v)
		} else if winner != nil {
			// An upstream that has not answered may serve an exited member that the winners reject.
			winner = s.completeWinner(v, winner, winners)
			canBeCompleted := s.mayLackExitedMember(winner) && slices.Contains(v.sets, nil)
			v.isConfirmed = isConfirmed && !canBeCompleted
			v.scheduleRecheck(winner, winners, s.isSyncCommitteeInUse(duties.epoch, winner), now)
			s.addSyncWinner(v, winner)
		}
	}
	for _, duties := range s.duties {
		if duties.syncVotes != nil {
			nextDeadline = nextDeadline.GetNext(now, duties.syncVotes.recheckAt)
		}
	}
	return nextDeadline
}

// scheduleRecheck follows an election. A renewal of the committee in use starts no further requests.
func (v *syncVotes) scheduleRecheck(winner *dutyset.Set, winners quorum.UpstreamSet, isInUse bool, now clock.Instant) {
	isRenewal := isInUse && v.recheckDelay == 0
	if winner.GetDutyCount() > 0 || bits.OnesCount32(uint32(winners)) > 1 || isRenewal {
		v.recheckAt, v.recheckDelay = 0, 0
		v.isRecheckDue = false
	} else if v.recheckAt == 0 && !v.isRecheckDue {
		v.soleVoter = winners
		v.recheckDelay = max(v.recheckDelay*recheckGrowth, chainview.AnswerTimeout)
		v.recheckAt = now.Add(v.recheckDelay)
	}
}

// removeSyncCommittee removes the committee of the current and future entries that share v.
func (s *Schedule) removeSyncCommittee(v *syncVotes) {
	v.isConfirmed = false
	for _, duties := range s.duties {
		if duties.syncVotes == v && duties.epoch >= s.epoch {
			duties.sets = []*keyedSet{} // With nil, reuseSyncSet would restore the previous epoch's committee.
		}
	}
}

// addSyncWinner gives winner to the current and future entries that share v.
func (s *Schedule) addSyncWinner(v *syncVotes, winner *dutyset.Set) {
	registry := s.validators.registry
	for _, duties := range s.duties {
		if duties.syncVotes != v || duties.epoch < s.epoch {
			continue
		}
		existing := duties.activeSet
		if existing != nil && len(existing.ListUncovered(registry)) >= len(winner.ListUncovered(registry)) {
			isMoreComplete := s.mayLackExitedMember(winner) && !s.mayLackExitedMember(existing.Set) &&
				existing.AgreesOnSyncCommittee(winner)
			addsExitedMember := s.mayLackExitedMember(existing.Set) && !s.mayLackExitedMember(winner)
			if (!existing.HasSameSyncCommittee(winner) && !isMoreComplete) || addsExitedMember {
				duties.sets = nil
			}
		}
		s.AddSet(dutyset.SyncEndpoint, duties.epoch, winner, false)
	}
}

// removeSyncVotes removes the votes of upstreams, and schedules a recount of the others.
func (s *Schedule) removeSyncVotes(upstreams quorum.UpstreamSet, now clock.Instant) {
	for _, duties := range s.duties {
		v := duties.syncVotes
		for upstream := 0; v != nil && upstream < len(v.sets); upstream++ {
			if v.sets[upstream] != nil && upstreams.Contains(upstream) {
				v.sets[upstream], v.votedAt, v.isConfirmed = nil, now, false
			}
		}
	}
}

// RemoveSyncVoters makes the voters of each confirmed committee unknown, because upstream can have been repaired or
// replaced. On an unconfirmed one that is in use, upstream votes again.
func (s *Schedule) RemoveSyncVoters(upstream int) {
	for _, duties := range s.duties {
		if v := duties.syncVotes; v != nil && !v.isOpen() {
			v.sets = nil
		} else if v != nil && v.votedAt == 0 && v.sets != nil && !v.isUndecidable {
			v.sets[upstream] = nil
		}
	}
}

// ReopenSyncVotes must be called after a change of the root of the current epoch's attestations. The committees whose
// voters are unknown, as after a start, can be of another branch. Each stays in use until its new vote ends.
func (s *Schedule) ReopenSyncVotes() {
	for _, duties := range s.duties {
		if v := duties.syncVotes; v != nil {
			v.isConfirmed = v.isConfirmed && v.sets != nil
			v.hasSeenReorg = v.hasSeenReorg || duties.activeSet != nil
		}
	}
}

// RepeatSyncVotes requests each committee from upstream again, because a reorg may have changed its answer.
func (s *Schedule) RepeatSyncVotes(upstream int, now clock.Instant) {
	s.removeSyncVotes(1<<upstream, now)
	s.ReopenSyncVotes()
}

// appendSyncFetches appends the requests for a sync committee. If the first upstream can be outvoted, all that have not
// voted are asked at once, so that a hung one delays nothing.
func (s *Schedule) appendSyncFetches(fetches []Fetch, fetch Fetch, v *syncVotes) []Fetch {
	if v.isOpen() && !v.isUndecidable {
		fetch.Answered = v.listVoters(s.validators.registry)
	}
	if v.isRecheckDue {
		fetch.Answered &^= v.soleVoter
	}
	if s.upstreamCount < minSyncVoterCount {
		return append(fetches, fetch)
	}
	for upstream := range s.upstreamCount {
		if own := fetch; !fetch.Answered.Contains(upstream) {
			own.Upstream, own.Answered = upstream, quorum.AllUpstreams&^(1<<upstream)
			fetches = append(fetches, own)
		}
	}
	return fetches
}

// sharesEarlierVote reports whether an entry that precedes duties, and is not past, has the same sync vote.
func (s *Schedule) sharesEarlierVote(duties *epochDuties) bool {
	return duties.syncVotes != nil && slices.ContainsFunc(s.duties, func(other *epochDuties) bool {
		return other.syncVotes == duties.syncVotes && other.epoch >= s.epoch && other.epoch < duties.epoch
	})
}
