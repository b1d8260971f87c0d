package firing

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
)

// Handover holds what another node can fire for validators that this one has removed. It permits only duties that this
// node would have fired, under its records, fences and locks. experiments/handovermodel checks that rule.
type Handover struct {
	// EndSlot is the first slot that this node has not opened, and FirstSlot the first in which the other can fire.
	EndSlot, FirstSlot duty.Slot
	// IsIdle is true if no duty before FirstSlot is outstanding, so that a removal now costs none.
	IsIdle bool
	// Unfenced is sorted, and holds the validators that can attest in the epoch of FirstSlot, but only under Root. Both
	// are zero unless that epoch's set is in use.
	Unfenced []duty.ValidatorIndex
	Root     duty.Root
}

// DescribeHandover describes the validators of moved as of the last step. It leaves Unfenced nil without listsUnfenced.
// ok is false while the records or the end of a fence are unknown.
func (f *Firer) DescribeHandover(moved *dutyset.Registry, listsUnfenced bool) (h Handover, ok bool) {
	areFencesFinal := !f.fencer.hasFenceWithoutTimes() && !f.fencer.waitsForClock()
	if !f.canAdvanceCursor() || f.now.Ambiguous || !areFencesFinal {
		return h, false
	}
	h.EndSlot = f.cursor.slot
	if f.cursor.state == cursorInSlot {
		h.EndSlot++
	}
	h.FirstSlot = f.findFirstUnusedSlot(moved, h.EndSlot)
	set := f.schedule.GetSet(duty.Attester, h.FirstSlot)
	isCurrent := f.getDeadlineDelay(f.cursor.slot) > 0 && f.commits.hasCommitted && f.storage.lastError == nil
	isSlotDone := f.cursor.state == cursorBeforeSlot || f.getLastDueDelay() == 0 && !f.hasUnreservedDuties()
	h.IsIdle = isCurrent && isSlotDone && len(f.pending) == 0
	if h.FirstSlot != h.EndSlot || !f.schedule.GetDuties(duty.Attester, h.FirstSlot).IsComplete {
		h.IsIdle = false
	}
	if set != nil && listsUnfenced {
		h.Unfenced, h.Root = f.listUnfenced(moved, set, h.FirstSlot), set.DependentRoot
	}
	return h, true
}

// findFirstUnusedSlot returns the first slot from slot on that follows each record of moved, and the whole slots of
// each fence.
func (f *Firer) findFirstUnusedSlot(moved *dutyset.Registry, slot duty.Slot) duty.Slot {
	isMoved := func(index duty.ValidatorIndex) bool {
		_, isFound := slices.BinarySearch(moved.GetIndices(), index)
		return isFound
	}
	for _, entries := range f.identities.entries {
		for _, entry := range entries {
			if entry.slot >= slot && slices.ContainsFunc(entry.validators, isMoved) {
				slot = entry.slot + 1
			}
		}
	}
	for _, fence := range f.fencer.listFences() {
		slot = max(slot, f.spec.SlotAt(fence.DueBefore.Add(-1))+1)
	}
	return slot
}

// listUnfenced returns the validators of moved that set covers, unless this node would exclude their attestation from
// firstSlot on.
func (f *Firer) listUnfenced(moved *dutyset.Registry, set *dutyset.Set, firstSlot duty.Slot) []duty.ValidatorIndex {
	excluded := slices.Clone(set.ListUncovered(moved))
	for slot := firstSlot; f.spec.EpochOf(slot) == set.Epoch; slot++ {
		exclusions := exclusionList{rows: set.GetView(moved, slot).BuildRows(moved)}
		if exclusions.rows == nil {
			continue
		}
		f.identities.markRecorded(f.spec, duty.Attester, rowsKey{slot, set, moved}, &exclusions)
		f.fencer.markFencedAndLocked(duty.Attester, slot, set, &exclusions)
		for rowIndex, value := range exclusions.values {
			if value != notExcluded {
				excluded = append(excluded, exclusions.rows.Validators[rowIndex])
			}
		}
	}
	slices.Sort(excluded)
	return slices.DeleteFunc(slices.Clone(moved.GetIndices()), func(index duty.ValidatorIndex) bool {
		_, isExcluded := slices.BinarySearch(excluded, index)
		return isExcluded
	})
}

// applyHandover adds the fences of a handover, which have one DueBefore. It reports whether they replace the fence of
// the addition. They do not once their first slot has ended, because the old node's answer is then out of date.
func (f *Firer) applyHandover(fences []record.Fence) bool {
	for _, added := range fences {
		f.fencer.addFence(added, "")
	}
	if len(fences) == 0 || f.cursor.state == cursorUnset ||
		f.getDeadlineDelay(f.spec.SlotAt(fences[0].DueBefore)) <= 0 {
		return false
	}
	if f.fencer.precedesHandover(f.cursor.slot) {
		f.retainDutiesBeforeAddition()
	}
	return true
}

// precedesHandover reports whether the old node of a handover was responsible for slot.
func (f *fencer) precedesHandover(slot duty.Slot) bool {
	return slices.ContainsFunc(f.fences,
		func(fence fence) bool { return fence.IsHandover && f.spec.SlotStart(slot).Before(fence.DueBefore) })
}

// markHandedOver excludes, without an event, the duties of slot that an old node was responsible for.
func (f *fencer) markHandedOver(slot duty.Slot, exclusions *exclusionList) {
	for index := range f.fences {
		if fence := &f.fences[index]; fence.IsHandover && f.spec.SlotStart(slot).Before(fence.DueBefore) {
			for rowIndex, validator := range exclusions.rows.Validators {
				if fence.CoversValidator(validator, exclusions.rows.Definitions[rowIndex].PublicKey) {
					exclusions.markRow(rowIndex, excludedAsReported)
				}
			}
		}
	}
}

// isHandedOverUnder reports whether a handover permits the validator's attestation under set, and l has the same root.
// The lock's set lacks that validator, but its root names the slot.
func (f *fencer) isHandedOverUnder(l *lock, set *dutyset.Set, index duty.ValidatorIndex) bool {
	root := l.Root
	if root.IsZero() && l.set != nil { // A lock of format 2 has its root only in its set.
		root = l.set.DependentRoot
	}
	return set != nil && set.DependentRoot == root && slices.ContainsFunc(f.fences, func(fence fence) bool {
		return fence.IsHandover && fence.PermittedRoot == root && fence.CoversValidator(index, duty.PublicKey{})
	})
}

// getHandoverPermission needs no confirmation of the root, because the old node has said what it has fired.
func (f *fencer) getHandoverPermission(fence *fence) rootPermission {
	set := f.schedule.GetSet(duty.Attester, f.spec.FirstSlot(fence.LastEpoch))
	if set != nil && set.DependentRoot != fence.PermittedRoot {
		return permissionDenied
	}
	return permissionGranted
}
