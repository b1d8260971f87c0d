package chain

import (
	"errors"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
)

// Reorg changes the canonical branch.
type Reorg struct {
	// Time is the true time of the change.
	Time time.Time `json:"time"`
	// Depth is the number of slots to replace, counted back from the head's slot. The genesis block always stays.
	Depth uint64 `json:"depth,omitempty"`
	// LowerHead makes the new head's slot lower than the old head's.
	LowerHead bool `json:"lower_head,omitempty"`
	// Revert returns to the branch that the previous reorg orphaned. It excludes Depth and LowerHead.
	Revert bool `json:"revert,omitempty"`

	isMinority bool
}

// AddReorg returns a copy of the chain with one more reorg. The two are equal before reorg.Time.
func (c *Chain) AddReorg(reorg Reorg) (*Chain, error) {
	config := c.config
	config.Reorgs = append(slices.Clip(config.Reorgs), reorg)
	return New(config)
}

// CreateMinorityFork returns the view of a node that leaves the canonical chain at instant for a branch that replaces
// depth slots, and ignores all later reorgs. Equal arguments give the same branch.
func (c *Chain) CreateMinorityFork(instant time.Time, depth uint64) (*Chain, error) {
	config := c.config
	config.Reorgs = append(slices.Clip(config.Reorgs[:c.countReorgs(instant)]), Reorg{Time: instant, Depth: depth, isMinority: true})
	return New(config)
}

// GetReorgDepth returns a Depth with which a reorg at instant changes the dependent root of dutyType in epoch,
// unless that is the genesis block root or dutyType has none.
func (c *Chain) GetReorgDepth(dutyType duty.Type, epoch duty.Epoch, instant time.Time) uint64 {
	boundarySlot := c.GetFirstSlot(c.GetDependentEpoch(dutyType, epoch))
	return uint64(max(c.GetHead(instant).Slot+1, boundarySlot) - boundarySlot + 1)
}

// selectBranch returns the branch that reorg makes canonical, after the reorgs that are already applied.
func (c *Chain) selectBranch(reorg Reorg) (*branch, error) {
	reorgCount := len(c.canonical) - 1
	switch {
	case reorg.Time.Before(c.config.GenesisTime):
		return nil, errors.New("time is before genesis_time")
	case reorg.Revert && (reorg.Depth != 0 || reorg.LowerHead):
		return nil, errors.New("revert excludes depth and lower_head")
	case reorg.Revert && reorgCount == 0:
		return nil, errors.New("revert requires an earlier reorg")
	case reorg.Revert:
		return c.canonical[reorgCount-1], nil
	case reorg.Depth == 0:
		return nil, errors.New("depth is 0, expected at least 1")
	}
	domain := domainBranch
	if reorg.isMinority {
		domain = domainMinorityBranch
	}
	parent := c.canonical[reorgCount]
	headSlot := c.getBranchHead(parent, reorg.Time).Slot
	child := &branch{
		id:        computeHash(domain, parent.id, uint64(reorgCount), uint64(reorg.Time.Sub(c.config.GenesisTime)), reorg.Depth),
		parent:    parent,
		firstSlot: headSlot + 1 - min(headSlot, duty.Slot(reorg.Depth)),
	}
	// With the genesis block as head there is no block to replace, so the branch starts with empty slots.
	if reorg.LowerHead || headSlot == 0 {
		child.emptyStart, child.emptyEnd = headSlot, max(c.GetSlot(reorg.Time), child.firstSlot)+1
	}
	return child, nil
}
