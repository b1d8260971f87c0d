// Package blocktree holds the ancestry of recent blocks, from the headers and the head events of all upstreams.
//
// A header links a block to its parent. A head event names no parent, so its two dependent roots are skip links to the
// last blocks before two epoch boundaries. An event can be wrong, so each skip link records the upstreams that have
// named it, and a caller selects whose links count. The tree does not say which branch is canonical.
//
// Invariant: two roots are linked only by headers or by one head event, and complete headers override skip links.
package blocktree

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"bifrost.internal/dutyd/duty"
)

// retainedBlockCount is the number of most recently referenced blocks that pruning retains. It covers two epochs of 32
// slots on four branches.
const retainedBlockCount = 256

// UpstreamSet has bit i set for upstream i. It selects the skip links that a search follows.
type UpstreamSet = uint32

// The selections of no and of all skip links.
const (
	HeadersOnly  UpstreamSet = 0
	AllUpstreams             = ^HeadersOnly
)

// Header is a block with its parent. Only the Parent of the genesis block is zero.
type Header struct {
	Slot          duty.Slot
	Block, Parent duty.Root
	// State is the root of the block's state, or zero.
	State duty.Root
}

// Tree is ready for use as its zero value. Its searches have no side effect.
type Tree struct {
	nodes map[duty.Root]*node
	// updateCount orders the nodes by their last update.
	updateCount uint64
}

type node struct {
	// header is zero until an upstream has served it.
	header Header
	// endSlot is a slot that the block precedes by at most an epoch, or zero. It is retained when the links are
	// removed.
	endSlot   duty.Slot
	links     []skipLink
	updatedAt uint64
}

// skipLink says that root is the last block before endSlot on the branch of its node. That can be the node itself.
type skipLink struct {
	endSlot   duty.Slot
	root      duty.Root
	upstreams UpstreamSet
}

// AddHeader adds header, unless its Block is zero, as in the sync status that replaces a head's header.
func (t *Tree) AddHeader(header Header) {
	if !header.Block.IsZero() {
		t.updateNode(header.Block).header = header
	}
}

// FindHeader returns the header of block, and reports whether an upstream has served it.
func (t *Tree) FindHeader(block duty.Root) (Header, bool) {
	if n := t.nodes[block]; n != nil {
		return n.header, !n.header.Block.IsZero()
	}
	return Header{}, false
}

// SetEndSlot records that block is in the epoch that ends at endSlot, unless a slot of it is known already.
func (t *Tree) SetEndSlot(block duty.Root, endSlot duty.Slot) {
	if !block.IsZero() {
		n := t.updateNode(block)
		n.endSlot = cmp.Or(n.endSlot, endSlot)
	}
}

// FindEndSlot returns a slot that block precedes, in or at the end of its epoch, or zero. It uses no skip link, so an
// incorrect dependent root does not change the result.
func (t *Tree) FindEndSlot(block duty.Root) duty.Slot {
	switch n := t.nodes[block]; {
	case n == nil:
		return 0
	case n.header.Block.IsZero():
		return n.endSlot
	default:
		return n.header.Slot + 1
	}
}

// RemoveLinks removes the skip links that only upstreams have reported.
func (t *Tree) RemoveLinks(upstreams UpstreamSet) {
	for _, n := range t.nodes {
		for index := range n.links {
			n.links[index].upstreams &^= upstreams
		}
		n.links = slices.DeleteFunc(n.links, func(link skipLink) bool { return link.upstreams == 0 })
	}
}

// addLink replaces the link that upstream has reported for the same block and endSlot. A zero root adds nothing.
func (t *Tree) addLink(upstream int, block duty.Root, endSlot duty.Slot, root duty.Root) {
	if block.IsZero() || root.IsZero() {
		return
	}
	n := t.updateNode(block)
	added := skipLink{endSlot: endSlot, root: root, upstreams: 1 << upstream}
	for index := range n.links {
		link := &n.links[index]
		if link.endSlot == endSlot && link.root == root {
			added.upstreams |= link.upstreams
			link.upstreams = 0
		} else if link.endSlot == endSlot {
			link.upstreams &^= 1 << upstream
		}
	}
	n.links = slices.DeleteFunc(n.links, func(link skipLink) bool { return link.upstreams == 0 })
	n.links = append(n.links[max(len(n.links)-maxLinkCount+1, 0):], added)
}

// maxLinkCount bounds the links of a block that stays a dependent root through many empty epochs.
const maxLinkCount = 16

func (t *Tree) updateNode(block duty.Root) *node {
	if t.nodes == nil {
		t.nodes = map[duty.Root]*node{}
	}
	if t.nodes[block] == nil {
		t.pruneNodes()
		t.nodes[block] = &node{}
	}
	t.updateCount++
	t.nodes[block].updatedAt = t.updateCount
	return t.nodes[block]
}

func (t *Tree) pruneNodes() {
	if len(t.nodes) < 2*retainedBlockCount {
		return
	}
	updates := make([]uint64, 0, len(t.nodes))
	for _, n := range t.nodes {
		updates = append(updates, n.updatedAt)
	}
	slices.Sort(updates)
	oldest := updates[len(updates)-retainedBlockCount]
	maps.DeleteFunc(t.nodes, func(_ duty.Root, n *node) bool { return n.updatedAt < oldest })
}

// findLink returns the link of n that leads furthest towards the last block before endSlot, and whether it names that
// block. Where upstreams disagree, the earliest counts. The root is zero if no link helps.
func (n *node) findLink(block duty.Root, endSlot duty.Slot, upstreams UpstreamSet) (root duty.Root, isResult bool) {
	var best skipLink
	for _, link := range n.links {
		link.upstreams &= upstreams
		if link.root == block && link.endSlot < endSlot {
			link.endSlot = endSlot // A block before one slot is also before each later one.
		}
		isUseless := link.endSlot < endSlot || (link.endSlot > endSlot && link.root == block)
		if link.upstreams != 0 && !isUseless && link.isPreferredTo(&best) {
			best = link
		}
	}
	return best.root, best.upstreams != 0 && best.endSlot == endSlot
}

func (l *skipLink) isPreferredTo(other *skipLink) bool {
	if other.upstreams == 0 || l.endSlot != other.endSlot {
		return other.upstreams == 0 || l.endSlot < other.endSlot
	}
	return bits.TrailingZeros32(l.upstreams) < bits.TrailingZeros32(other.upstreams)
}
