package blocktree

import "bifrost.internal/dutyd/duty"

// FindLastBefore returns the last block before endSlot on the branch of block, which can be block itself or the
// genesis block. With the first slot of epoch e as endSlot, that is R(e). If the tree does not determine it, root is
// zero, and missing is the block whose header continues the search.
func (t *Tree) FindLastBefore(block duty.Root, endSlot duty.Slot, upstreams UpstreamSet) (root, missing duty.Root) {
	root, missing = t.searchBranch(block, endSlot, HeadersOnly)
	if root.IsZero() && upstreams != HeadersOnly {
		return t.searchBranch(block, endSlot, upstreams)
	}
	return root, missing
}

func (t *Tree) searchBranch(block duty.Root, endSlot duty.Slot, upstreams UpstreamSet) (root, missing duty.Root) {
	for range len(t.nodes) + 1 { // Wrong links can form a cycle.
		n := t.nodes[block]
		if n == nil {
			return duty.Root{}, block
		}
		hasHeader := !n.header.Block.IsZero()
		if hasHeader && n.header.Slot < max(endSlot, 1) {
			return block, duty.Root{}
		}
		if hasHeader && n.header.Slot == endSlot {
			return n.header.Parent, duty.Root{}
		}
		switch linked, isResult := n.findLink(block, endSlot, upstreams); {
		case isResult && (linked != block || !hasHeader):
			return linked, duty.Root{}
		case !isResult && !linked.IsZero():
			block = linked
		case hasHeader:
			block = n.header.Parent
		default:
			return duty.Root{}, block
		}
	}
	return duty.Root{}, duty.Root{}
}

// Verdict is the result of a test against the tree.
type Verdict uint8

// The verdicts.
const (
	// Unknown means that the tree lacks a header.
	Unknown Verdict = iota
	Confirmed
	Refuted
)

// CheckAncestor tests whether ancestor is descendant or one of its ancestors. With Unknown, missing is the block whose
// header continues the search.
func (t *Tree) CheckAncestor(ancestor, descendant duty.Root, upstreams UpstreamSet) (_ Verdict, missing duty.Root) {
	if ancestor == descendant {
		return Confirmed, duty.Root{}
	}
	header, isKnown := t.FindHeader(ancestor)
	if !isKnown {
		return Unknown, ancestor
	}
	switch root, missing := t.FindLastBefore(descendant, header.Slot+1, upstreams); {
	case root == ancestor:
		return Confirmed, duty.Root{}
	case root.IsZero():
		return Unknown, missing
	default:
		return Refuted, duty.Root{}
	}
}
