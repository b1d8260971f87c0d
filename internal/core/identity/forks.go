package identity

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/quorum"
)

// voteGetter returns the spec that an upstream votes for, or nil if it has no vote.
type voteGetter func(upstream int) *duty.ChainSpec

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

// canRemoveForks is true if voted has each fork that has had a block, or a majority of the configured upstreams lacks
// one. A minority needs a current head, because an upstream that has missed the fork would otherwise exclude the others
// while they restart. It must also have outvoted an upstream with the fork, or have left the fork's last block behind.
func (t *Tracker) canRemoveForks(voted *duty.ChainSpec, getVote voteGetter, now *clock.Reading) bool {
	provenEpoch := min(t.epoch, t.reported.EpochOf(t.newestForkSlot))
	lacksFork := func(spec *duty.ChainSpec) bool {
		return countStartedForks(spec, provenEpoch) < countStartedForks(t.reported, provenEpoch)
	}
	if !lacksFork(voted) {
		return true
	}
	var lackingCount int
	var hasVoteForFork, hasCurrentHead, hasOvertakenFork bool
	for upstream := range t.nodes {
		switch n, spec := &t.nodes[upstream], getVote(upstream); {
		case spec == nil:
		case !lacksFork(spec):
			hasVoteForFork = true
		default:
			lackingCount++
			isInSync := n.hasCurrentHead(now) && t.epoch >= n.laggingUntil
			forkEnd := t.reported.SlotStart(t.newestForkSlot + quorum.OutOfSyncSlots)
			hasCurrentHead = hasCurrentHead || isInSync
			hasOvertakenFork = hasOvertakenFork || isInSync && n.head.followsClosely && n.head.slot >= spec.SlotAt(forkEnd)
		}
	}
	return t.isMajority(lackingCount) || hasVoteForFork && hasCurrentHead || hasOvertakenFork
}

// GetPossibleGloasEpoch returns the first epoch that can have payload attestations. If it precedes the Gloas epoch of
// the spec in use, either the fork has been postponed or the winners of the vote have missed it.
func (t *Tracker) GetPossibleGloasEpoch() duty.Epoch { return t.possibleGloasEpoch }

// findConflictingGloasEpoch returns the earliest Gloas epoch of a voter that the other voters have not refuted, or
// FarFutureEpoch. They refute it by a block of that epoch or later, if they are more, or if there are two upstreams.
func (t *Tracker) findConflictingGloasEpoch(getVote voteGetter) duty.Epoch {
	earliest := duty.FarFutureEpoch
	for upstream := range t.nodes {
		vote := getVote(upstream)
		if vote == nil || vote.GloasForkEpoch >= min(earliest, t.reported.GloasForkEpoch) {
			continue
		}
		lacksFork := func(spec *duty.ChainSpec) bool { return spec.GloasForkEpoch > vote.GloasForkEpoch }
		margin := 0
		for voter := range t.nodes {
			if spec := getVote(voter); spec != nil && lacksFork(spec) {
				margin++
			} else if spec != nil {
				margin--
			}
		}
		isOutvoted := margin > 0 || len(t.nodes) == 2
		if !isOutvoted || !t.hasBlockSince(vote.GloasForkEpoch, lacksFork) {
			earliest = vote.GloasForkEpoch
		}
	}
	return earliest
}

// hasBlockSince reports whether an upstream of this chain whose spec passes filter has shown a head of epoch or later.
func (t *Tracker) hasBlockSince(epoch duty.Epoch, filter func(*duty.ChainSpec) bool) bool {
	return slices.ContainsFunc(t.nodes, func(n node) bool {
		isOfThisChain := n.spec != nil && NewChain(n.spec) == NewChain(t.spec)
		return isOfThisChain && filter(n.spec) && n.spec.EpochOf(n.getNewestSlot()) >= epoch
	})
}
