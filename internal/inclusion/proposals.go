package inclusion

import (
	"fmt"

	"bifrost.internal/dutyd/duty"
)

// fetchProposer asks for the epoch's duties only if the slot is empty, because that can need an old state.
func (c *chain) fetchProposer() (result committee, err error) {
	if c.slot == 0 { // The genesis block has no proposer.
		return result, nil
	}
	blocks, err := c.fetchHeaders(c.slot, c.slot)
	if err != nil {
		return result, err
	}
	if len(blocks) > 0 {
		return committee{members: []duty.ValidatorIndex{blocks[0].proposer}}, nil
	}
	target := fmt.Sprint("/eth/v1/validator/duties/proposer/", c.spec.EpochOf(c.slot))
	definitions, err := fetchArray[duty.Definition](c, target, "data")
	for _, definition := range definitions {
		if definition.Slot == c.slot {
			result.members = append(result.members, definition.ValidatorIndex)
		}
	}
	return result, err
}

// readProposals takes several outcomes, because a reorg can change the slot's proposer.
func (c *chain) readProposals(outcomes []*duty.Outcome) error {
	blocks, err := c.fetchBranch(c.slot)
	if err != nil {
		return err
	}
	for _, outcome := range outcomes {
		outcome.Chain = c.findProposal(blocks, outcome)
		outcome.Chain.Finalized = blocks[0].isFinalized
	}
	return nil
}

func (c *chain) findProposal(blocks branch, outcome *duty.Outcome) duty.ChainOutcome {
	canonical, hasBlock := blocks.findBlock(c.slot)
	if hasBlock && canonical.proposer == *outcome.Validator {
		return duty.ChainOutcome{Status: duty.Included, Block: canonical.Block}
	}
	areOrphansKnown := c.hasFollowedEmptySlots(blocks, c.slot, c.slot)
	for _, block := range c.listOrphans(blocks, c.slot) {
		isOwnBlock := block.proposer == *outcome.Validator
		if block.isPruned { // One dependent root gives a slot one proposer.
			isOwnBlock = !block.proposerRoot.IsZero() && block.proposerRoot == outcome.Firing.DependentRoot
			areOrphansKnown = false
		}
		if isOwnBlock {
			return duty.ChainOutcome{Status: duty.Orphaned, Block: block.Block}
		}
	}
	if hasBlock {
		return duty.ChainOutcome{Status: duty.Reassigned}
	}
	return describeMissingMessage(areOrphansKnown)
}

// describeMissingMessage returns the outcome of a message that is in no canonical block and in no known orphan.
func describeMissingMessage(areOrphansKnown bool) duty.ChainOutcome {
	if areOrphansKnown {
		return duty.ChainOutcome{Status: duty.NeverSeen}
	}
	return duty.ChainOutcome{Status: duty.NotIncluded, Reason: duty.ReasonOrphansUnknown}
}
