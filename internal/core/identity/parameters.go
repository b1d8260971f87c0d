package identity

import (
	"cmp"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
)

// UpdateParameters takes each parameter that can differ within one chain from a vote. An upstream that has not given
// its spec yet votes for the spec in use.
//
// The upstreams that have a vote decide the forks, because the only one that answers may announce the next. All
// configured upstreams decide the parameters that are in effect, each with the last spec that it gave.
//
// A minority of the configured upstreams cannot remove a fork that has had a block. An upstream that has missed
// the fork would otherwise, while the others restart, make them count as being on another fork.
func (t *Tracker) UpdateParameters(epoch duty.Epoch, hasVote func(upstream int) bool) {
	t.epoch, t.possibleGloasEpoch = epoch, duty.FarFutureEpoch
	hasConflict := t.reported != nil && slices.ContainsFunc(t.nodes, func(n node) bool {
		return n.spec != nil && *n.spec != *t.reported
	})
	if !hasConflict {
		return
	}
	getLastSpec := func(upstream int) *duty.ChainSpec {
		if t.GetState(upstream) == Foreign {
			return nil
		}
		return cmp.Or(t.nodes[upstream].spec, t.reported)
	}
	getVote := func(upstream int) *duty.ChainSpec {
		if !hasVote(upstream) {
			return nil
		}
		return getLastSpec(upstream)
	}
	voted := *t.voteOnParameters(t.reported, getVote)
	if t.removesForkByMinority(&voted, getVote) {
		return
	}
	configured := t.voteOnParameters(t.reported, getLastSpec)
	t.possibleGloasEpoch = configured.GloasForkEpoch
	voted.Offsets, voted.EpochsPerSyncCommitteePeriod = configured.Offsets, configured.EpochsPerSyncCommitteePeriod
	if epoch >= t.reported.AltairForkEpoch {
		voted.AltairForkEpoch = configured.AltairForkEpoch
	}
	if epoch >= t.reported.GloasForkEpoch {
		voted.GloasOffsets = configured.GloasOffsets
	}
	_ = t.adoptSpec(&voted) // A spec that leaves no window does not replace one that works.
}

// MayGiveSpec is false for an upstream that has failed without giving its spec.
func (t *Tracker) MayGiveSpec(upstream int) bool {
	return t.nodes[upstream].spec != nil || !t.nodes[upstream].hasFailed
}

// UpdateSlotDuration sets SlotDuration of the spec in use to that at instant, so that timeouts follow a fork.
func (t *Tracker) UpdateSlotDuration(instant time.Time) {
	if t.spec == nil || t.spec.SlotSchedule[0].SlotDuration == 0 {
		return
	}
	if duration := t.spec.GetSlotDuration(t.spec.EpochOf(t.spec.SlotAt(instant))); duration != t.spec.SlotDuration {
		t.spec = new(*t.spec)
		t.spec.SlotDuration = duration
	}
}

// GetPossibleGloasEpoch returns the Gloas epoch that would win if the upstreams without a vote still had their last
// spec. If it precedes that of the spec in use, either the fork has been postponed or the voters have missed it.
func (t *Tracker) GetPossibleGloasEpoch() duty.Epoch { return t.possibleGloasEpoch }

// removesForkByMinority reports whether voted lacks a fork that has had a block, while no majority of the configured
// upstreams does.
func (t *Tracker) removesForkByMinority(voted *duty.ChainSpec, getVote func(upstream int) *duty.ChainSpec) bool {
	provenEpoch := min(t.epoch, t.reported.EpochOf(t.newestForkSlot))
	lacksFork := func(spec *duty.ChainSpec) bool {
		return spec != nil && countStartedForks(spec, provenEpoch) < countStartedForks(t.reported, provenEpoch)
	}
	lackingCount := 0
	for upstream := range t.nodes {
		if lacksFork(getVote(upstream)) {
			lackingCount++
		}
	}
	return lacksFork(voted) && !t.isMajority(lackingCount)
}

// voteOnParameters returns base with the parameters of most voters of its chain. A tie goes to the earliest upstream
// that has not lagged lately. One that has missed a fork falls behind, and an occasional block of its own must not
// restore it.
func (t *Tracker) voteOnParameters(base *duty.ChainSpec, getVote func(upstream int) *duty.ChainSpec) *duty.ChainSpec {
	var votes, laggingVotes []*duty.ChainSpec
	for upstream := range t.nodes {
		switch spec := getVote(upstream); {
		case spec == nil || NewChain(spec) != NewChain(base):
		case t.epoch < t.nodes[upstream].laggingUntil:
			laggingVotes = append(laggingVotes, spec)
		default:
			votes = append(votes, spec)
		}
	}
	if votes = append(votes, laggingVotes...); votes == nil {
		return base
	}
	type offsets = [duty.TypeCount]time.Duration
	voted := *base
	voted.EpochsPerSyncCommitteePeriod = selectValue(votes, func(s *duty.ChainSpec) uint64 {
		return s.EpochsPerSyncCommitteePeriod
	})
	voted.AltairForkEpoch = selectValue(votes, func(s *duty.ChainSpec) duty.Epoch { return s.AltairForkEpoch })
	voted.FuluForkEpoch = selectValue(votes, func(s *duty.ChainSpec) duty.Epoch { return s.FuluForkEpoch })
	voted.GloasForkEpoch = selectValue(votes, func(s *duty.ChainSpec) duty.Epoch { return s.GloasForkEpoch })
	voted.SlotSchedule = selectValue(votes, func(s *duty.ChainSpec) duty.SlotSchedule { return s.SlotSchedule })
	voted.Offsets = selectValue(votes, func(s *duty.ChainSpec) offsets { return s.Offsets })
	voted.GloasOffsets = selectValue(votes, func(s *duty.ChainSpec) offsets { return s.GloasOffsets })
	return &voted
}

// selectValue returns the value of most votes, or in a tie the first one.
func selectValue[T comparable](votes []*duty.ChainSpec, getValue func(*duty.ChainSpec) T) T {
	winner, _ := findPlurality(votes, getValue)
	return getValue(winner)
}

// findPlurality returns the first vote with the most frequent value, or nil if votes is empty.
func findPlurality[T comparable](
	votes []*duty.ChainSpec, getValue func(*duty.ChainSpec) T,
) (winner *duty.ChainSpec, winnerCount int) {
	for _, vote := range votes {
		count := 0
		for _, other := range votes {
			if getValue(other) == getValue(vote) {
				count++
			}
		}
		if count > winnerCount {
			winner, winnerCount = vote, count
		}
	}
	return winner, winnerCount
}

// IsOnOtherFork reports whether the upstream disagrees on which forks have started by epoch, so that its blocks are
// not those of this chain.
func (t *Tracker) IsOnOtherFork(upstream int, epoch duty.Epoch) bool {
	spec := t.nodes[upstream].spec
	return spec != nil && countStartedForks(spec, epoch) != countStartedForks(t.spec, epoch)
}

// countStartedForks counts the forks that change a dependent root or the slot duration and, according to spec, have
// started by epoch.
func countStartedForks(spec *duty.ChainSpec, epoch duty.Epoch) (forkCount int) {
	for _, forkEpoch := range [...]duty.Epoch{spec.FuluForkEpoch, spec.GloasForkEpoch} {
		if epoch >= forkEpoch {
			forkCount++
		}
	}
	return forkCount + len(spec.SlotSchedule.ListStartedChanges(epoch))
}
