package identity

import (
	"cmp"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
)

// UpdateParameters takes each parameter that can differ within one chain from most of the upstreams that have a vote.
// One that has not given its spec yet votes for the spec in use.
//
// A minority of the configured upstreams cannot take back a fork that has started by epoch. An upstream that has missed
// the fork would otherwise, while the others restart, make them count as being on another fork.
func (t *Tracker) UpdateParameters(epoch duty.Epoch, hasVote func(upstream int) bool) {
	isDisputed := slices.ContainsFunc(t.nodes, func(n node) bool { return n.spec != nil && *n.spec != *t.reported })
	if !isDisputed {
		return
	}
	voterCount, knowsForks := 0, false
	voted := t.voteOnParameters(t.reported, func(upstream int) *duty.ChainSpec {
		if !hasVote(upstream) || t.GetState(upstream) == Foreign {
			return nil
		}
		spec := cmp.Or(t.nodes[upstream].spec, t.reported)
		voterCount, knowsForks = voterCount+1, knowsForks || countStartedForks(spec, epoch) >= countStartedForks(t.reported, epoch)
		return spec
	})
	if knowsForks || 2*voterCount > len(t.nodes) {
		_ = t.adoptSpec(voted) // A spec that leaves no window does not replace one that works.
	}
}

// voteOnParameters returns base with the parameters of most voters of its chain. A tie goes to the earlier fork
// schedule, because an upstream that has not been upgraded does not know the next fork at all.
func (t *Tracker) voteOnParameters(base *duty.ChainSpec, getVote func(upstream int) *duty.ChainSpec) *duty.ChainSpec {
	var votes []*duty.ChainSpec
	for upstream := range t.nodes {
		if spec := getVote(upstream); spec != nil && NewChain(spec) == NewChain(base) {
			votes = append(votes, spec)
		}
	}
	if votes == nil {
		return base
	}
	slices.SortStableFunc(votes, func(a, b *duty.ChainSpec) int {
		return cmp.Or(cmp.Compare(a.AltairForkEpoch, b.AltairForkEpoch), cmp.Compare(a.FuluForkEpoch, b.FuluForkEpoch), cmp.Compare(a.GloasForkEpoch, b.GloasForkEpoch))
	})
	type offsets = [duty.TypeCount]time.Duration
	voted := *base
	voted.EpochsPerSyncCommitteePeriod = selectValue(votes, func(s *duty.ChainSpec) uint64 { return s.EpochsPerSyncCommitteePeriod })
	voted.AltairForkEpoch = selectValue(votes, func(s *duty.ChainSpec) duty.Epoch { return s.AltairForkEpoch })
	voted.FuluForkEpoch = selectValue(votes, func(s *duty.ChainSpec) duty.Epoch { return s.FuluForkEpoch })
	voted.GloasForkEpoch = selectValue(votes, func(s *duty.ChainSpec) duty.Epoch { return s.GloasForkEpoch })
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
func findPlurality[T comparable](votes []*duty.ChainSpec, getValue func(*duty.ChainSpec) T) (winner *duty.ChainSpec, winnerCount int) {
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

// countStartedForks counts the forks that change a dependent root and, according to spec, have started by epoch.
func countStartedForks(spec *duty.ChainSpec, epoch duty.Epoch) (forkCount int) {
	for _, forkEpoch := range [...]duty.Epoch{spec.FuluForkEpoch, spec.GloasForkEpoch} {
		if epoch >= forkEpoch {
			forkCount++
		}
	}
	return forkCount
}
