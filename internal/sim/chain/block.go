package chain

import (
	"encoding/binary"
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
}

func (b *branch) getOwner(slot duty.Slot) *branch {
	for slot < b.firstSlot {
		b = b.parent
	}
	return b
}

// encodeRoot returns 16 pseudorandom bytes followed by branchID and slot, which FindBlock decodes.
func encodeRoot(branchID uint64, slot duty.Slot) (root duty.Root) {
	hash := computeHash(domainRoot, branchID, uint64(slot))
	for index, word := range [...]uint64{hash, mixBits(hash), branchID, uint64(slot)} {
		binary.BigEndian.PutUint64(root[8*index:], word)
	}
	return root
}

// FindBlock returns the block with the given root, if it is on a branch that is canonical at any time.
func (c *Chain) FindBlock(root duty.Root) (Block, bool) {
	branchID, slot := binary.BigEndian.Uint64(root[16:]), duty.Slot(binary.BigEndian.Uint64(root[24:]))
	for _, candidate := range c.canonical {
		if candidate.id == branchID {
			block := c.getLastBlock(candidate, slot)
			return block, block.Root == root
		}
	}
	return Block{}, false
}

// getLastBlock returns the last block of b at or before slot.
func (c *Chain) getLastBlock(b *branch, slot duty.Slot) Block {
	for ; ; slot-- {
		if b = b.getOwner(slot); c.hasBlock(b, slot) {
			return Block{Slot: slot, Root: encodeRoot(b.id, slot), branch: b}
		}
	}
}

func (c *Chain) hasBlock(owner *branch, slot duty.Slot) bool {
	if slot >= owner.emptyStart && slot < owner.emptyEnd {
		return false
	}
	return slot == owner.firstSlot || computeFraction(domainEmptySlot, owner.id, uint64(slot)) >= c.config.EmptySlotProbability
}

// getArrivalTime returns the true time from which block exists. The latest arrival (1.1 slots) precedes the next
// slot's earliest (0.12 slots), so a block arrives before its child.
func (c *Chain) getArrivalTime(block Block) time.Time {
	minBasisPoints, rangeBasisPoints := uint64(1200), uint64(1800)
	if computeFraction(domainLateBlock, block.branch.id, uint64(block.Slot)) < c.config.LateBlockProbability {
		minBasisPoints, rangeBasisPoints = 4000, 7000
	}
	basisPoints := minBasisPoints + computeHash(domainBlockDelay, block.branch.id, uint64(block.Slot))%rangeBasisPoints
	return c.GetSlotStart(block.Slot).Add(c.config.SlotDuration / 10000 * time.Duration(basisPoints))
}

// getBranchHead returns the head of b, which must exist at instant. A branch is created with its first block and
// all ancestors of that block.
func (c *Chain) getBranchHead(b *branch, instant time.Time) Block {
	block := c.getLastBlock(b, c.GetSlot(instant))
	for block.Slot > b.firstSlot && c.getArrivalTime(block).After(instant) {
		block = c.GetParent(block)
	}
	return block
}

// countReorgs returns the number of reorgs at or before instant.
func (c *Chain) countReorgs(instant time.Time) int {
	return sort.Search(len(c.config.Reorgs), func(index int) bool { return c.config.Reorgs[index].Time.After(instant) })
}

// GetHead returns the canonical head at the true time instant.
func (c *Chain) GetHead(instant time.Time) Block {
	return c.getBranchHead(c.canonical[c.countReorgs(instant)], instant)
}

// GetNextHeadTime returns the first true time after instant at which a block arrives or a reorg happens.
// The head, and so every canonical root, is constant in [instant, result).
func (c *Chain) GetNextHeadTime(instant time.Time) time.Time {
	reorgCount := c.countReorgs(instant)
	current := c.canonical[reorgCount]
	slot := c.getBranchHead(current, instant).Slot + 1
	for !c.hasBlock(current.getOwner(slot), slot) {
		slot++
	}
	arrivalTime := c.getArrivalTime(c.getLastBlock(current, slot))
	if reorgCount < len(c.config.Reorgs) && c.config.Reorgs[reorgCount].Time.Before(arrivalTime) {
		return c.config.Reorgs[reorgCount].Time
	}
	return arrivalTime
}

// GetAncestor returns the last block at or before slot among block and its ancestors.
func (c *Chain) GetAncestor(block Block, slot duty.Slot) Block {
	return c.getLastBlock(block.branch, min(slot, block.Slot))
}

// GetParent returns the parent of block. The genesis block is its own parent.
func (c *Chain) GetParent(block Block) Block { return c.GetAncestor(block, max(block.Slot, 1)-1) }

// GetCommonAncestor returns the last block that a and b both equal or descend from.
func (c *Chain) GetCommonAncestor(a, b Block) Block {
	for a.Root != b.Root && max(a.Slot, b.Slot) > 0 {
		if a.Slot < b.Slot {
			a, b = b, a
		}
		a = c.GetParent(a)
	}
	return a
}

// GetBoundaryRoot returns R(epoch) as seen from head: the root of the last block before the epoch's first slot, or
// the genesis block root for epoch 0. It is provisional (head's own root) while head is before that slot.
func (c *Chain) GetBoundaryRoot(head Block, epoch duty.Epoch) duty.Root {
	return c.GetAncestor(head, max(c.GetFirstSlot(epoch), 1)-1).Root
}
