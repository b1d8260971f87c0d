package identity

import (
	"cmp"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
)

// UpdateParameters takes each parameter that can differ within one chain from a vote. An upstream that has not given
// its spec yet votes for the spec in use.
//
// The upstreams that have a vote decide the forks, because the only one that answers may announce the next. All
// configured upstreams decide the parameters that are in effect, each with the last spec that it gave. The vote alone
// neither gives the current slot another time, nor removes a fork that has had a block.
func (t *Tracker) UpdateParameters(now *clock.Reading, epoch duty.Epoch, hasVote func(upstream int) bool) {
	t.epoch, t.possibleGloasEpoch = epoch, duty.FarFutureEpoch
	hasConflict := t.reported != nil && slices.ContainsFunc(t.nodes, func(n node) bool {
		return n.spec != nil && *n.spec != *t.reported
	})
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
	if hasConflict {
		configured := t.voteOnParameters(t.reported, getLastSpec)
		if voted := *t.voteOnParameters(t.reported, getVote); t.canRemoveForks(&voted, getVote, now) {
			t.adoptParameters(voted, configured, now)
		}
		t.possibleGloasEpoch = min(configured.GloasForkEpoch, t.findConflictingGloasEpoch(getVote))
	}
	if hasConflict || t.hasScheduleConflict || t.spec.SlotSchedule[0].SlotDuration != 0 {
		t.hasScheduleConflict = t.findScheduleConflict(getVote, now)
	}
}

// adoptParameters uses the forks of voted, and the parameters of configured that are in effect.
func (t *Tracker) adoptParameters(voted duty.ChainSpec, configured *duty.ChainSpec, now *clock.Reading) {
	previous := t.reported
	if !previous.HasSameSlots(&voted, now.Latest) && !t.hasProofOfSlotTimes(&voted, previous, now) {
		voted.SlotSchedule = previous.SlotSchedule
	}
	voted.Offsets, voted.EpochsPerSyncCommitteePeriod = configured.Offsets, configured.EpochsPerSyncCommitteePeriod
	if t.epoch >= previous.AltairForkEpoch {
		voted.AltairForkEpoch = configured.AltairForkEpoch
	}
	if t.epoch >= previous.GloasForkEpoch {
		voted.GloasOffsets = configured.GloasOffsets
	}
	_ = t.adoptSpec(&voted) // A spec that leaves no window does not replace one that works.
	t.newestCurrentSlot = t.reported.SlotAt(previous.SlotStart(t.newestCurrentSlot))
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
	voted.SlotSchedule = selectSchedule(slices.Clone(votes))
	voted.Offsets = selectValue(votes, func(s *duty.ChainSpec) offsets { return s.Offsets })
	voted.GloasOffsets = selectValue(votes, func(s *duty.ChainSpec) offsets { return s.GloasOffsets })
	return &voted
}

// selectSchedule votes on each difference between the schedules, the earliest first. Upstreams that differ only in a
// later change therefore do not split their votes on an earlier one. It modifies votes.
func selectSchedule(votes []*duty.ChainSpec) duty.SlotSchedule {
	for {
		epoch := duty.FarFutureEpoch
		for _, vote := range votes {
			epoch = min(epoch, findFirstDifference(vote, votes[0]))
		}
		if epoch == duty.FarFutureEpoch {
			return votes[0].SlotSchedule
		}
		duration := selectValue(votes, func(s *duty.ChainSpec) time.Duration { return s.GetSlotDuration(epoch) })
		votes = slices.DeleteFunc(votes, func(s *duty.ChainSpec) bool { return s.GetSlotDuration(epoch) != duration })
	}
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
