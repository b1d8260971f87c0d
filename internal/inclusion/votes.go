package inclusion

import (
	"errors"
	"slices"

	"bifrost.internal/dutyd/duty"
)

// committee holds the validators that have one type of duty in the slot.
type committee struct {
	members []duty.ValidatorIndex
	// fetchVoters returns the members whose vote a block has. It is nil for the proposer.
	fetchVoters func(blockRoot duty.Root) ([]duty.ValidatorIndex, error)
}

// voteSearch holds the outcomes that have no status yet.
type voteSearch struct {
	committee
	remaining map[duty.ValidatorIndex]*duty.Outcome
}

// readVotes decides outcomes whose message can be in a block after c.slot, up to lastSlot.
func (c *chain) readVotes(outcomes []*duty.Outcome, voters committee, lastSlot duty.Slot) (err error) {
	search := voteSearch{committee: voters}
	search.selectMembers(outcomes)
	var blocks branch
	// Most votes are in the next block, which spares the other 62 of an attestation's window.
	for _, endSlot := range []duty.Slot{c.slot + 1, lastSlot} {
		if len(search.remaining) == 0 {
			return nil
		}
		if blocks, err = c.fetchBranch(endSlot); err != nil {
			return err
		}
		isOutside := func(block header) bool { return block.Slot == c.slot || block.Slot > lastSlot }
		if err := search.searchBlocks(slices.DeleteFunc(slices.Clone(blocks), isOutside), duty.Included); err != nil {
			return err
		}
	}
	if len(search.remaining) == 0 || c.head.Slot < lastSlot {
		setRemaining(outcomes, duty.ChainOutcome{Status: duty.Pending, LastSlot: lastSlot})
		return nil
	}
	c.readMissingVotes(&search, blocks, lastSlot)
	return nil
}

// selectMembers fills s.remaining, and marks the outcomes of other validators.
func (s *voteSearch) selectMembers(outcomes []*duty.Outcome) {
	selected := make(map[duty.ValidatorIndex]*duty.Outcome, len(outcomes))
	for _, outcome := range outcomes {
		selected[*outcome.Validator] = outcome
	}
	s.remaining = make(map[duty.ValidatorIndex]*duty.Outcome, len(outcomes))
	for _, member := range s.members {
		if outcome := selected[member]; outcome != nil {
			s.remaining[member] = outcome
		}
	}
	for validator, outcome := range selected {
		if s.remaining[validator] == nil {
			outcome.Chain = duty.ChainOutcome{Status: duty.Reassigned}
		}
	}
}

// searchBlocks gives status and the first block to each remaining outcome whose vote one of blocks has.
func (s *voteSearch) searchBlocks(blocks []header, status duty.Status) error {
	voterLists, err := mapConcurrently(blocks, func(block header) ([]duty.ValidatorIndex, error) {
		return s.fetchVoters(block.Root)
	})
	for index, block := range blocks {
		for _, voter := range voterLists[index] {
			if outcome := s.remaining[voter]; outcome != nil {
				outcome.Chain = duty.ChainOutcome{Status: status, Block: block.Block, Finalized: block.isFinalized}
				delete(s.remaining, voter)
			}
		}
	}
	if errors.Is(err, ErrNotFound) {
		return errBlockUnavailable
	}
	return err
}

// readMissingVotes decides the remaining outcomes, whose votes are in none of blocks, which reach lastSlot.
func (c *chain) readMissingVotes(search *voteSearch, blocks branch, lastSlot duty.Slot) {
	var missing []*duty.Outcome
	for _, outcome := range search.remaining {
		missing = append(missing, outcome)
	}
	orphans, isComplete := selectVoteOrphans(c.listOrphans(blocks, lastSlot), blocks, c.slot)
	err := search.searchBlocks(orphans, duty.Orphaned)
	result := describeMissingMessage(isComplete && err == nil && c.hasFollowedEmptySlots(blocks, c.slot+1, lastSlot))
	_, hasOwnBlock := blocks.findBlock(c.slot)
	hasWindowBlock := slices.ContainsFunc(blocks, func(b header) bool { return b.Slot > c.slot && b.Slot <= lastSlot })
	// A payload attestation is a vote on its own slot's block.
	if !hasWindowBlock || (missing[0].Type == duty.PayloadAttester && !hasOwnBlock) {
		result = duty.ChainOutcome{Status: duty.NotIncluded, Reason: duty.ReasonEmptySlot}
	}
	setRemaining(missing, result)
	for _, outcome := range missing {
		outcome.Chain.Finalized = blocks.getLast().isFinalized
	}
}

// selectVoteOrphans returns the orphans after slot that are known to descend from blocks or from their parent. Only
// those certainly have the committees of the canonical chain. isComplete is false if there are others.
func selectVoteOrphans(orphans []orphan, blocks branch, slot duty.Slot) (selected []header, isComplete bool) {
	isComplete = true
	isLinked := map[duty.Root]bool{}
	for _, block := range orphans {
		if !block.isPruned && (blocks.hasRoot(block.parentRoot) || isLinked[block.parentRoot]) {
			isLinked[block.Root] = true
		}
		switch {
		case block.Slot == slot:
		case isLinked[block.Root]:
			selected = append(selected, block.header)
		default:
			isComplete = false
		}
	}
	return selected, isComplete
}
