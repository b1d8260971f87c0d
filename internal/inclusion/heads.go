package inclusion

import (
	"slices"
	"sync"

	"bifrost.internal/dutyd/duty"
)

// maxHeadCount holds 27 hours of 12 s slots, in 0.7 MiB.
const maxHeadCount = 8192

// seenHead is a block that has won the vote, with the root on which its slot's proposer depended then.
type seenHead struct {
	duty.Block
	proposerRoot duty.Root
	// seenSlot is the slot in which it became the head.
	seenSlot duty.Slot
}

// HeadHistory holds the last heads of one process. Some beacon nodes list no orphaned block, and all drop them at
// finalization. Its zero value is empty. Its methods are safe for concurrent use.
type HeadHistory struct {
	mutex sync.Mutex
	heads []seenHead
}

// ObserveStatus adds the head of status, unless it is the last one.
func (h *HeadHistory) ObserveStatus(status *duty.NodeStatus) {
	if status.Head.Root.IsZero() || status.Chain == nil {
		return
	}
	head := seenHead{Block: status.Head, seenSlot: status.Slot}
	for _, epoch := range status.Epochs {
		if epoch.Type == duty.Proposer && epoch.Resolved && epoch.Epoch == status.Chain.EpochOf(head.Slot) {
			head.proposerRoot = epoch.DependentRoot
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if last := len(h.heads) - 1; last >= 0 && h.heads[last].Block == head.Block {
		if h.heads[last].proposerRoot.IsZero() {
			h.heads[last].proposerRoot = head.proposerRoot
		}
		return
	}
	h.heads = append(h.heads[max(len(h.heads)+1-maxHeadCount, 0):], head)
}

// listHeads returns the heads from firstSlot to lastSlot. A block that has been the head twice occurs twice.
func (h *HeadHistory) listHeads(firstSlot, lastSlot duty.Slot) (heads []seenHead) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, head := range h.heads {
		if firstSlot <= head.Slot && head.Slot <= lastSlot {
			heads = append(heads, head)
		}
	}
	return heads
}

// hasHead reports whether root has been the head before endSlot.
func (h *HeadHistory) hasHead(root duty.Root, endSlot duty.Slot) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.ContainsFunc(h.heads, func(head seenHead) bool { return head.Root == root && head.seenSlot < endSlot })
}
