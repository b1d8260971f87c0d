package blocktree

import "bifrost.internal/dutyd/duty"

// Event is what a head event says about ancestry.
type Event struct {
	Slot  duty.Slot
	Block duty.Root
	// PreviousRoot is R(h-1) and CurrentRoot is R(h), where h is the epoch of Slot.
	PreviousRoot, CurrentRoot duty.Root
}

// getBoundarySlots returns the first slots of the epochs h-1 and h.
func (e *Event) getBoundarySlots(spec *duty.ChainSpec) (previous, current duty.Slot) {
	epoch := spec.EpochOf(e.Slot)
	return spec.FirstSlot(max(epoch, 1) - 1), spec.FirstSlot(epoch)
}

// AddEvent adds the skip links of upstream's event.
func (t *Tree) AddEvent(spec *duty.ChainSpec, upstream int, event Event) {
	previousSlot, currentSlot := event.getBoundarySlots(spec)
	t.addLink(upstream, event.PreviousRoot, previousSlot, event.PreviousRoot)
	t.addLink(upstream, event.CurrentRoot, previousSlot, event.PreviousRoot)
	t.addLink(upstream, event.CurrentRoot, currentSlot, event.CurrentRoot)
	t.addLink(upstream, event.Block, previousSlot, event.PreviousRoot)
	t.addLink(upstream, event.Block, currentSlot, event.CurrentRoot)
	t.addLink(upstream, event.Block, event.Slot+1, event.Block)
	t.SetEndSlot(event.Block, event.Slot+1)
	// One root that fits its boundary shows that the event has not exchanged the two.
	if endSlot := t.FindEndSlot(event.PreviousRoot); endSlot != 0 && endSlot <= max(previousSlot, 1) {
		t.SetEndSlot(event.CurrentRoot, currentSlot)
	} else if t.FindEndSlot(event.CurrentRoot) > previousSlot {
		t.SetEndSlot(event.PreviousRoot, previousSlot)
	}
}

// CheckEvent tests the dependent roots of event against the headers. Confirmed means that the slots of both roots fit
// their boundaries, and that no complete chain of headers gives another root. With Unknown, missing lacks its header.
func (t *Tree) CheckEvent(spec *duty.ChainSpec, event Event) (_ Verdict, missing duty.Root) {
	previousSlot, currentSlot := event.getBoundarySlots(spec)
	isRefuted := func(block duty.Root, endSlot duty.Slot, reportedRoot duty.Root) bool {
		header, isKnown := t.FindHeader(reportedRoot)
		root, _ := t.FindLastBefore(block, endSlot, HeadersOnly)
		isAfterEnd := isKnown && header.Slot >= max(endSlot, 1)
		return isAfterEnd || (!root.IsZero() && root != reportedRoot)
	}
	if isRefuted(event.Block, currentSlot, event.CurrentRoot) ||
		isRefuted(event.CurrentRoot, previousSlot, event.PreviousRoot) {
		return Refuted, duty.Root{}
	}
	for _, root := range [...]duty.Root{event.CurrentRoot, event.PreviousRoot} {
		if _, isKnown := t.FindHeader(root); !isKnown {
			return Unknown, root
		}
	}
	return Confirmed, duty.Root{}
}
