package schedule

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/quorum"
	"bifrost.internal/dutyd/internal/dutyset"
)

// syncVotes holds each upstream's sync committee of one epoch, or nil. A committee names no root, so only a comparison
// of the rows lets a majority override the first upstream.
type syncVotes []*dutyset.Set

// findWinner returns the committee of most upstreams, or in a tie that of the earliest.
func (v syncVotes) findWinner() (winner *dutyset.Set, winnerCount int) {
	for _, set := range v {
		count := 0
		for _, other := range v {
			if set != nil && other != nil && set.HasSameSyncCommittee(other) {
				count++
			}
		}
		if count > winnerCount {
			winner, winnerCount = set, count
		}
	}
	return winner, winnerCount
}

// listVoters returns the upstreams that have answered, unless the others cannot outvote the winner.
func (v syncVotes) listVoters() (voters quorum.UpstreamSet) {
	if _, winnerCount := v.findWinner(); 2*winnerCount >= len(v) {
		return 0
	}
	for upstream, set := range v {
		if set != nil {
			voters |= 1 << upstream
		}
	}
	return voters
}

// AddSyncSet adds the sync committee of epoch from one of upstreamCount upstreams.
func (s *Schedule) AddSyncSet(epoch duty.Epoch, set *dutyset.Set, upstream, upstreamCount int) {
	duties, registry := s.findEpochDuties(dutyset.SyncEndpoint, epoch), s.validators.registry
	if duties == nil {
		return
	}
	if len(duties.syncVotes) != upstreamCount || slices.ContainsFunc(duties.syncVotes, func(vote *dutyset.Set) bool {
		return vote != nil && len(vote.ListUncovered(registry)) > len(set.ListUncovered(registry))
	}) {
		duties.syncVotes = make(syncVotes, upstreamCount)
	}
	duties.syncVotes[upstream] = set
	winner, _ := duties.syncVotes.findWinner()
	if held := duties.activeSet; held != nil && !held.HasSameSyncCommittee(winner) && len(held.ListUncovered(registry)) >= len(winner.ListUncovered(registry)) {
		duties.sets = nil
		if next := s.findEpochDuties(dutyset.SyncEndpoint, epoch+1); next != nil && next.activeSet != nil && next.activeSet.Set == held.Set {
			next.sets = nil
		}
	}
	s.AddSet(dutyset.SyncEndpoint, epoch, winner, false)
}
