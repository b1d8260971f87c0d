package chainview

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dutytable"
)

// maxBlockCount bounds Blocks. It holds 16 slots of four upstreams on different branches.
const maxBlockCount = 64

// Head is a block with its dependent roots.
type Head struct {
	Slot  duty.Slot
	Block duty.Root
	// PreviousRoot is R(h-1) and CurrentRoot is R(h), where h is the epoch of Slot. Zero means unknown.
	PreviousRoot, CurrentRoot duty.Root
}

// getRoot returns R(boundary) on the head's branch, or zero if the head does not determine it.
func (h *Head) getRoot(spec *duty.ChainSpec, boundary duty.Epoch) duty.Root {
	switch epoch := spec.EpochOf(h.Slot); {
	case boundary > epoch:
		return h.Block
	case boundary == epoch:
		return h.CurrentRoot
	case boundary+1 == epoch:
		return h.PreviousRoot
	default:
		return duty.Root{}
	}
}

// Blocks holds the recently used blocks whose dependent roots an event has named. A block's roots never change, so
// all views share it.
type Blocks struct {
	spec *duty.ChainSpec
	// heads is in the order of last use.
	heads []Head
}

func (b *Blocks) addHead(head Head) {
	if index := b.findIndex(head.Block); index >= 0 {
		b.heads = slices.Delete(b.heads, index, index+1)
	} else if len(b.heads) == maxBlockCount {
		b.heads = slices.Delete(b.heads, 0, 1)
	}
	b.heads = append(b.heads, head)
}

func (b *Blocks) findIndex(block duty.Root) int {
	for index := len(b.heads) - 1; index >= 0; index-- {
		if b.heads[index].Block == block {
			return index
		}
	}
	return -1
}

// resolveHead returns block with its roots, if it or its parent is known. parent can be zero.
func (b *Blocks) resolveHead(slot duty.Slot, block, parent duty.Root) (head Head, isKnown bool) {
	head = Head{Slot: slot, Block: block}
	if index := b.findIndex(block); index >= 0 {
		head = b.heads[index]
	} else if index = b.findIndex(parent); index >= 0 {
		epoch, known := b.spec.EpochOf(slot), &b.heads[index]
		head.PreviousRoot, head.CurrentRoot = known.getRoot(b.spec, dutytable.GetPreviousEpoch(epoch)), known.getRoot(b.spec, epoch)
	} else {
		return head, false
	}
	b.addHead(head)
	return head, true
}

// hasRoot reports whether root is a known block or a dependent root of one.
func (b *Blocks) hasRoot(root duty.Root) bool {
	return !root.IsZero() && slices.ContainsFunc(b.heads, func(h Head) bool {
		return h.Block == root || h.CurrentRoot == root || h.PreviousRoot == root
	})
}

// mayBeOldHead reports whether root is known, but not as the last block before boundary: no known block beyond the
// boundary has it as R(boundary), and slots are left between it and the boundary.
func (b *Blocks) mayBeOldHead(boundary duty.Epoch, root duty.Root) bool {
	return b.hasRoot(root) && !slices.ContainsFunc(b.heads, func(h Head) bool {
		return h.Slot+1 >= b.spec.FirstSlot(boundary) && h.getRoot(b.spec, boundary) == root
	})
}

// HasDescendant reports whether an event has named root as R(boundary) of a block that is past the next boundary.
func (b *Blocks) HasDescendant(boundary duty.Epoch, root duty.Root) bool {
	return slices.ContainsFunc(b.heads, func(h Head) bool { return b.spec.EpochOf(h.Slot) == boundary+1 && h.PreviousRoot == root })
}

// FindAncestor returns R(boundary) on the branch of descendant, which is a known block or is R(boundary+1) of one.
// It returns zero if no event has named both.
func (b *Blocks) FindAncestor(boundary duty.Epoch, descendant duty.Root) duty.Root {
	for index := len(b.heads) - 1; index >= 0 && !descendant.IsZero(); index-- {
		if head := &b.heads[index]; head.Block == descendant || head.getRoot(b.spec, boundary+1) == descendant {
			if root := head.getRoot(b.spec, boundary); !root.IsZero() {
				return root
			}
		}
	}
	return duty.Root{}
}
