package beacontest

import (
	"errors"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
)

// AddReorg returns a copy of the chain with one more reorg. The two are equal before reorg.At.
func (c *Chain) AddReorg(reorg Reorg) (*Chain, error) {
	config := c.config
	config.Reorgs = append(slices.Clip(config.Reorgs), reorg)
	return NewChain(config)
}

// GetReorgDepth returns a Depth with which a reorg at time at changes the dependent root of dutyType in epoch,
// unless that is the genesis block root or dutyType has none.
func (c *Chain) GetReorgDepth(dutyType duty.Type, epoch duty.Epoch, at time.Duration) uint64 {
	boundarySlot := c.GetFirstSlot(c.GetDependentEpoch(dutyType, epoch))
	return uint64(max(c.GetHead(at).Slot+1, boundarySlot) - boundarySlot + 1)
}

// selectBranch returns the branch that reorg makes canonical, after the reorgs that are already applied.
func (c *Chain) selectBranch(reorg Reorg) (*branch, error) {
	reorgCount := len(c.canonical) - 1
	switch {
	case reorg.At < 0:
		return nil, errors.New("time is before genesis_time")
	case reorg.Revert && (reorg.Depth != 0 || reorg.LowerHead || reorgCount == 0):
		return nil, errors.New("revert requires an earlier reorg, and excludes depth and lower_head")
	case reorg.Revert:
		return c.canonical[reorgCount-1], nil
	case reorg.Depth == 0:
		return nil, errors.New("depth is 0, expected at least 1")
	}
	return c.createBranch(domainBranch, reorgCount, reorg), nil
}

// createBranch returns a child of the branch that is canonical after reorgCount reorgs.
func (c *Chain) createBranch(domain uint64, reorgCount int, reorg Reorg) *branch {
	parent := c.canonical[reorgCount]
	headSlot := c.findHeadSlot(parent, reorg.At)
	child := &branch{
		id:               computeHash(domain, parent.id, uint64(reorgCount), uint64(reorg.At), reorg.Depth),
		parent:           parent,
		firstSlot:        headSlot + 1 - min(headSlot, duty.Slot(reorg.Depth)),
		emptyProbability: c.config.EmptySlotProbability,
	}
	// With the genesis block as head there is no block to replace, so the branch starts with empty slots.
	if reorg.LowerHead || headSlot == 0 {
		child.emptyStart, child.emptyEnd = headSlot, max(c.GetSlot(reorg.At), child.firstSlot)+1
	}
	return child
}

// createMinorityFork returns the chain of a node that leaves the canonical chain at fault.Start and ignores all later
// reorgs. Nodes with equal Start, Depth and Probability follow the same branch.
func (c *Chain) createMinorityFork(fault *Fault) *Chain {
	reorg, reorgCount := Reorg{At: fault.Start, Depth: fault.Depth}, c.countReorgs(fault.Start)
	child := c.createBranch(computeHash(domainMinorityBranch, uint64(fault.Probability*1e9)), reorgCount, reorg)
	child.isMinority, child.emptyProbability = true, 1-fault.Probability
	fork := &Chain{config: c.config, canonical: append(slices.Clip(c.canonical[:reorgCount+1]), child)}
	fork.config.Reorgs = append(slices.Clip(c.config.Reorgs[:reorgCount]), reorg)
	return fork
}
