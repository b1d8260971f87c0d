package inclusion

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"bifrost.internal/dutyd/duty"
)

const (
	// searchSlotCount is the number of slots that are read at once in the search for a block after empty slots.
	searchSlotCount = 8
	// maxSearchSlotCount ends that search on a beacon node that lacks its history.
	maxSearchSlotCount = 128
)

type header struct {
	duty.Block
	parentRoot  duty.Root
	proposer    duty.ValidatorIndex
	isFinalized bool
}

// headerObject is the Beacon API's form of a header. Its member canonical is true for orphans on some servers.
type headerObject struct {
	Root   duty.Root
	Header struct {
		Message struct {
			Slot          duty.Slot
			ParentRoot    duty.Root           `json:"parent_root"`
			ProposerIndex duty.ValidatorIndex `json:"proposer_index"`
		}
	}
}

func (o *headerObject) getHeader() header {
	message := &o.Header.Message
	block := duty.Block{Slot: message.Slot, Root: o.Root}
	return header{Block: block, parentRoot: message.ParentRoot, proposer: message.ProposerIndex}
}

// fetchHeader takes a slot, a root or "head" as blockID.
func (c *chain) fetchHeader(blockID any) (header, error) {
	response, err := fetchValue[struct {
		Finalized bool
		Data      headerObject
	}](c, fmt.Sprint("/eth/v1/beacon/headers/", blockID))
	result := response.Data.getHeader()
	result.isFinalized = response.Finalized
	if err == nil && result.Root.IsZero() {
		err = fmt.Errorf("the header of block %v has no root", blockID)
	}
	return result, err
}

func listSlots(firstSlot, lastSlot duty.Slot) (slots []duty.Slot) {
	for slot := firstSlot; slot <= lastSlot; slot++ {
		slots = append(slots, slot)
	}
	return slots
}

// fetchHeaders returns the blocks that the upstreams have as canonical from firstSlot to lastSlot.
func (c *chain) fetchHeaders(firstSlot, lastSlot duty.Slot) ([]header, error) {
	headers, err := mapConcurrently(listSlots(firstSlot, lastSlot), func(slot duty.Slot) (header, error) {
		if slot == c.head.Slot {
			return c.head, nil
		}
		found, err := c.fetchHeader(slot)
		// Some servers answer an empty slot with the block before it.
		if errors.Is(err, ErrNotFound) || (err == nil && found.Slot != slot) {
			return header{}, nil
		}
		return found, err
	})
	return slices.DeleteFunc(headers, func(h header) bool { return h.Root.IsZero() }), err
}

// branch holds consecutive canonical blocks. The first is the first one from the duties' slot on.
type branch []header

func (b branch) getLast() header { return b[len(b)-1] }

func (b branch) findBlock(slot duty.Slot) (header, bool) {
	index := slices.IndexFunc(b, func(block header) bool { return block.Slot == slot })
	return b[max(index, 0)], index >= 0
}

func (b branch) hasRoot(root duty.Root) bool {
	return root == b[0].parentRoot || slices.ContainsFunc(b, func(block header) bool { return block.Root == root })
}

// fetchBranch returns the blocks up to the first one at or after lastSlot, or up to the head. That must not precede
// c.slot.
func (c *chain) fetchBranch(lastSlot duty.Slot) (blocks branch, err error) {
	lastSlot = min(lastSlot, c.head.Slot)
	if blocks, err = c.fetchHeaders(c.slot, lastSlot); err != nil {
		return nil, err
	}
	for next := lastSlot + 1; len(blocks) == 0 || blocks.getLast().Slot < lastSlot; next += searchSlotCount {
		if next > lastSlot+maxSearchSlotCount {
			return nil, errBlockUnavailable
		}
		later, err := c.fetchHeaders(next, min(next+searchSlotCount-1, c.head.Slot))
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, later[:min(len(later), 1)]...)
	}
	return blocks, c.checkLinks(blocks)
}

// checkLinks proves that the slots without a block, from c.slot to the last of blocks, are empty.
func (c *chain) checkLinks(blocks branch) error {
	for index, block := range blocks[1:] {
		if block.parentRoot != blocks[index].Root {
			return errBlockUnavailable
		}
	}
	if blocks[0].Slot == c.slot {
		return nil
	}
	parent, err := c.fetchHeader(blocks[0].parentRoot)
	if errors.Is(err, ErrNotFound) || (err == nil && parent.Slot >= c.slot) {
		return errBlockUnavailable
	}
	return err
}

// orphan is a block that is not canonical.
type orphan struct {
	header
	// isPruned is true if no upstream serves its header. Then it has only its Block and proposerRoot.
	isPruned     bool
	proposerRoot duty.Root
}

// listOrphans returns the known orphans from c.slot to lastSlot, by slot. blocks must reach lastSlot. The upstreams are
// asked only for empty slots, because another block beside a canonical one needs a slashable proposal or a deep reorg.
func (c *chain) listOrphans(blocks branch, lastSlot duty.Slot) []orphan {
	emptySlots := slices.DeleteFunc(listSlots(c.slot, lastSlot), func(slot duty.Slot) bool {
		_, hasBlock := blocks.findBlock(slot)
		return hasBlock
	})
	// Neither list is complete, so a failed request only leaves the orphans that this process has seen.
	lists, _ := mapConcurrently(emptySlots, func(slot duty.Slot) ([]headerObject, error) {
		return fetchArray[headerObject](c, fmt.Sprint("/eth/v1/beacon/headers?slot=", slot), "data")
	})
	heads := slices.DeleteFunc(c.heads.listHeads(c.slot, lastSlot), func(head seenHead) bool {
		return blocks.hasRoot(head.Root)
	})
	orphans, _ := mapConcurrently(heads, func(head seenHead) (orphan, error) {
		found, err := c.fetchHeader(head.Root)
		found.Block = head.Block
		return orphan{header: found, isPruned: err != nil, proposerRoot: head.proposerRoot}, nil
	})
	for _, object := range slices.Concat(lists...) {
		found := object.getHeader()
		if slices.Contains(emptySlots, found.Slot) && !found.Root.IsZero() {
			orphans = append(orphans, orphan{header: found})
		}
	}
	slices.SortStableFunc(orphans, func(a, b orphan) int { return cmp.Compare(a.Slot, b.Slot) })
	return orphans
}

// hasFollowedEmptySlots reports whether this process has had its head on both sides of each empty slot from firstSlot
// to lastSlot: on the block before it until that slot began, and on the block after it. Otherwise it can have missed an
// orphan.
func (c *chain) hasFollowedEmptySlots(blocks branch, firstSlot, lastSlot duty.Slot) bool {
	next := firstSlot
	for _, block := range blocks {
		next = max(next, firstSlot)
		hasEmptySlot := next < block.Slot && next <= lastSlot
		if hasEmptySlot && (!c.heads.hasHead(block.parentRoot, next) || !c.heads.hasHead(block.Root, math.MaxUint64)) {
			return false
		}
		next = block.Slot + 1
	}
	return true
}
