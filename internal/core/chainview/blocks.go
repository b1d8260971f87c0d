package chainview

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dutytable"
)

// Values of announcedHead.upstreams. formerUpstreams stands for those that a reload has replaced.
const (
	formerUpstreams uint32 = 1 << 31
	allUpstreams           = ^uint32(0)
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

// Blocks holds the recently used blocks whose dependent roots an event has reported. An event can be wrong, so a view
// takes a block's roots only from its own upstream.
type Blocks struct {
	spec *duty.ChainSpec
	// heads is in the order of last use.
	heads []announcedHead
}

type announcedHead struct {
	Head
	// upstreams has a bit for each upstream that has reported the block with these roots.
	upstreams uint32
}

func (b *Blocks) addHead(upstream int, head Head) {
	added := announcedHead{head, 1 << upstream}
	if index := slices.IndexFunc(b.heads, func(h announcedHead) bool { return h.Head == head }); index >= 0 {
		added.upstreams |= b.heads[index].upstreams
		b.heads = slices.Delete(b.heads, index, index+1)
	} else if len(b.heads) == maxBlockCount {
		b.heads = slices.Delete(b.heads, 0, 1)
	}
	b.heads = append(b.heads, added)
}

// findIndex returns the index of the last entry for block that one of upstreams has reported, or -1.
func (b *Blocks) findIndex(upstreams uint32, block duty.Root) int {
	for index := len(b.heads) - 1; index >= 0; index-- {
		if b.heads[index].Block == block && b.heads[index].upstreams&upstreams != 0 {
			return index
		}
	}
	return -1
}

// resolveHead returns block with its roots, if the upstream has reported those of it or of its parent. parent can be
// zero.
func (b *Blocks) resolveHead(upstream int, slot duty.Slot, block, parent duty.Root) (head Head, isKnown bool) {
	head = Head{Slot: slot, Block: block}
	if index := b.findIndex(1<<upstream, block); index >= 0 {
		head = b.heads[index].Head
	} else if index = b.findIndex(1<<upstream, parent); index >= 0 {
		epoch, known := b.spec.EpochOf(slot), &b.heads[index]
		head.PreviousRoot, head.CurrentRoot = known.getRoot(b.spec, dutytable.GetPreviousEpoch(epoch)), known.getRoot(b.spec,
			epoch)
	} else {
		return head, false
	}
	b.addHead(upstream, head)
	return head, true
}

// getAnnouncedRoot returns R(boundary) on the branch of block as any upstream has last announced it, or zero.
func (b *Blocks) getAnnouncedRoot(block duty.Root, boundary duty.Epoch) duty.Root {
	if index := b.findIndex(allUpstreams, block); index >= 0 {
		return b.heads[index].getRoot(b.spec, boundary)
	}
	return duty.Root{}
}

// isKnownBefore reports whether block is known, and precedes slot.
func (b *Blocks) isKnownBefore(block duty.Root, slot duty.Slot) bool {
	index := b.findIndex(allUpstreams, block)
	return index >= 0 && b.heads[index].Slot < slot
}

// hasRoot reports whether root is a known block or a dependent root of one.
func (b *Blocks) hasRoot(root duty.Root) bool {
	return !root.IsZero() && slices.ContainsFunc(b.heads, func(h announcedHead) bool {
		return h.Block == root || h.CurrentRoot == root || h.PreviousRoot == root
	})
}

// mayBeOldHead reports whether root is known, but not as the last block before boundary: no known block beyond the
// boundary has it as R(boundary), and slots are left between it and the boundary.
func (b *Blocks) mayBeOldHead(boundary duty.Epoch, root duty.Root) bool {
	return b.hasRoot(root) && !slices.ContainsFunc(b.heads, func(h announcedHead) bool {
		return h.Slot+1 >= b.spec.FirstSlot(boundary) && h.getRoot(b.spec, boundary) == root
	})
}

// HasFirstBlock reports whether upstream has reported a block in the first slot of epoch boundary whose R(boundary) is
// root.
func (b *Blocks) HasFirstBlock(upstream int, boundary duty.Epoch, root duty.Root) bool {
	return slices.ContainsFunc(b.heads, func(h announcedHead) bool {
		return h.upstreams&(1<<upstream) != 0 && h.Slot == b.spec.FirstSlot(boundary) && h.CurrentRoot == root
	})
}
