package beacontest

import (
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"bifrost.internal/dutyd/duty"
)

// Block is a node of the block tree. Compare blocks by Root.
type Block struct {
	Slot duty.Slot
	Root duty.Root

	branch *branch
}

// branch is an unbounded sequence of blocks. It grows whether or not it is canonical.
type branch struct {
	id uint64
	// Slots before firstSlot belong to parent.
	parent    *branch
	firstSlot duty.Slot
	// Slots in [emptyStart, emptyEnd) have no block.
	emptyStart, emptyEnd duty.Slot
	emptyProbability     float64
	// A minority branch ignores ChainConfig.Periods, and has too few votes to justify an epoch.
	isMinority bool
}

func (b *branch) getOwner(slot duty.Slot) *branch {
	for slot < b.firstSlot {
		b = b.parent
	}
	return b
}

// A root has four words: the block's hash, the hash of R(the block's epoch), its branch's ID and its slot.
// So the duties under a root follow from the root alone.
const rootHashOffset, rootBoundaryHashOffset, rootBranchOffset, rootSlotOffset = 0, 8, 16, 24

func encodeRoot(hash, boundaryHash, branchID uint64, slot duty.Slot) (root duty.Root) {
	for index, word := range [...]uint64{hash, boundaryHash, branchID, uint64(slot)} {
		binary.BigEndian.PutUint64(root[8*index:], word)
	}
	return root
}

// GetRootSlot returns the slot of the block with the given root.
func GetRootSlot(root duty.Root) duty.Slot {
	return duty.Slot(binary.BigEndian.Uint64(root[rootSlotOffset:]))
}

// FindBlock returns the block with the given root, if it is on a branch that is canonical at any time.
func (c *Chain) FindBlock(root duty.Root) (Block, bool) {
	for _, candidate := range c.canonical {
		if candidate.id == binary.BigEndian.Uint64(root[rootBranchOffset:]) {
			block := c.getLastBlock(candidate, GetRootSlot(root))
			return block, block.Root == root
		}
	}
	return Block{}, false
}

// findLastBlock returns the owner and the slot of the last block of b at or before slot.
func (c *Chain) findLastBlock(b *branch, slot duty.Slot) (*branch, duty.Slot) {
	for ; ; slot-- {
		if b = b.getOwner(slot); c.hasBlock(b, slot) {
			return b, slot
		}
	}
}

func (c *Chain) getLastBlock(b *branch, slot duty.Slot) Block {
	b, slot = c.findLastBlock(b, slot)
	boundaryBranch, boundarySlot := c.findLastBlock(b, max(c.GetFirstSlot(c.GetEpoch(slot)), 1)-1)
	hash, boundaryHash := computeHash(domainRoot, b.id, uint64(slot)), computeHash(domainRoot, boundaryBranch.id,
		uint64(boundarySlot))
	return Block{Slot: slot, Root: encodeRoot(hash, boundaryHash, b.id, slot), branch: b}
}

func (c *Chain) hasBlock(owner *branch, slot duty.Slot) bool {
	if isEmpty := slot >= owner.emptyStart && slot < owner.emptyEnd; isEmpty || slot == owner.firstSlot {
		return !isEmpty
	}
	for _, period := range c.config.Periods {
		isInPeriod := !owner.isMinority && period.StartSlot <= slot && slot < period.EndSlot
		if isInPeriod && (period.BlockInterval == 0 || uint64(slot-period.StartSlot+1)%period.BlockInterval != 0) {
			return false
		}
	}
	return owner.emptyProbability == 0 ||
		computeFraction(domainEmptySlot, owner.id, uint64(slot)) >= owner.emptyProbability
}

// getArrivalTime returns the time from which owner's block of slot exists. The latest arrival (1.1 slots) precedes the
// next slot's earliest (0.12 slots), so a block arrives before its child.
func (c *Chain) getArrivalTime(owner *branch, slot duty.Slot) time.Duration {
	minBasisPoints, rangeBasisPoints := uint64(1200), uint64(1800)
	if computeFraction(domainLateBlock, owner.id, uint64(slot)) < c.config.LateBlockProbability {
		minBasisPoints, rangeBasisPoints = 4000, 7000
	}
	basisPoints := minBasisPoints + computeHash(domainBlockDelay, owner.id, uint64(slot))%rangeBasisPoints
	return c.GetSlotStart(slot) + c.config.GetSlotDuration(slot)/10000*time.Duration(basisPoints)
}

// findHeadSlot returns the slot of the head of b, which must exist at time at. A branch is created with its first
// block and all ancestors of that block.
func (c *Chain) findHeadSlot(b *branch, at time.Duration) duty.Slot {
	owner, slot := c.findLastBlock(b, c.GetSlot(at))
	for slot > b.firstSlot && c.getArrivalTime(owner, slot) > at {
		owner, slot = c.findLastBlock(owner, slot-1)
	}
	return slot
}

// countReorgs returns the number of reorgs up to and including time at.
func (c *Chain) countReorgs(at time.Duration) int {
	return sort.Search(len(c.config.Reorgs), func(index int) bool { return c.config.Reorgs[index].At > at })
}

// GetHead returns the canonical head at time at.
func (c *Chain) GetHead(at time.Duration) Block {
	current := c.canonical[c.countReorgs(at)]
	return c.getLastBlock(current, c.findHeadSlot(current, at))
}

// GetNextHeadTime returns the first time after at when a block arrives or a reorg happens.
// The head, and so every canonical root, is constant in [at, result).
func (c *Chain) GetNextHeadTime(at time.Duration) time.Duration {
	reorgCount := c.countReorgs(at)
	current := c.canonical[reorgCount]
	slot := c.findHeadSlot(current, at) + 1
	for !c.hasBlock(current.getOwner(slot), slot) {
		slot++
	}
	arrivalTime := c.getArrivalTime(current.getOwner(slot), slot)
	if reorgCount < len(c.config.Reorgs) {
		return min(arrivalTime, c.config.Reorgs[reorgCount].At)
	}
	return arrivalTime
}

// GetAncestor returns the last block at or before slot among block and its ancestors.
func (c *Chain) GetAncestor(block Block, slot duty.Slot) Block {
	if slot >= block.Slot {
		return block
	}
	return c.getLastBlock(block.branch, slot)
}

// GetParent returns the parent of block. The genesis block is its own parent.
func (c *Chain) GetParent(block Block) Block { return c.GetAncestor(block, max(block.Slot, 1)-1) }

// GetCommonAncestor returns the last block that a and b both equal or descend from.
func (c *Chain) GetCommonAncestor(a, b Block) Block {
	for a.Root != b.Root && max(a.Slot, b.Slot) > 0 {
		if a.Slot < b.Slot {
			a, b = b, a
		}
		a = c.GetAncestor(a, min(a.Slot-1, b.Slot))
	}
	return a
}

// GetBoundaryRoot returns R(epoch) as seen from head: the root of the last block before the epoch's first slot, or
// the genesis block root for epoch 0. It is provisional (head's own root) while head is before that slot.
func (c *Chain) GetBoundaryRoot(head Block, epoch duty.Epoch) duty.Root {
	return c.GetAncestor(head, max(c.GetFirstSlot(epoch), 1)-1).Root
}

// GetJustifiedEpoch returns the epoch of the current justified checkpoint in the state of head. An epoch is justified
// in the descendants that are in later epochs, if a block of a canonical branch is in its last third and so holds two
// thirds of its votes. A minority fork therefore justifies only an epoch whose votes it inherited.
func (c *Chain) GetJustifiedEpoch(head Block) duty.Epoch {
	return c.findJustifiedEpoch(head, c.GetEpoch(head.Slot))
}

// findJustifiedEpoch returns the last epoch before endEpoch that the ancestors of head justify, or 0.
func (c *Chain) findJustifiedEpoch(head Block, endEpoch duty.Epoch) duty.Epoch {
	for ; endEpoch > 1; endEpoch-- {
		firstSlot, endSlot := c.GetFirstSlot(endEpoch-1), c.GetFirstSlot(endEpoch)
		if index := slices.IndexFunc(c.config.Periods, func(period Period) bool {
			return period.Unjustified && period.StartSlot < endSlot && firstSlot < period.EndSlot
		}); index >= 0 {
			endEpoch = c.GetEpoch(c.config.Periods[index].StartSlot) + 1
			continue
		}
		owner, slot := c.findLastBlock(head.branch, endSlot-1)
		if owner.isMinority {
			_, slot = c.findLastBlock(owner.parent, owner.firstSlot-1)
		}
		if slot >= firstSlot+duty.Slot(2*c.config.SlotsPerEpoch/3) {
			return endEpoch - 1
		}
	}
	return 0
}

// getFinalizedEpoch returns the last justified epoch whose successor is justified too, or 0.
func (c *Chain) getFinalizedEpoch(head Block) duty.Epoch {
	for epoch := c.GetJustifiedEpoch(head); epoch > 0; {
		previous := c.findJustifiedEpoch(head, epoch)
		if previous == epoch-1 {
			return previous
		}
		epoch = previous
	}
	return 0
}
