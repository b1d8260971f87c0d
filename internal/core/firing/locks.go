package firing

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
)

// lock is an epoch lock: a stored promise that no validator attests in Epoch before the slot that set assigns to it. A
// process whose fence covers that slot skips the validator's attestation. Every process that finds a confirmed lock
// follows both rules, so it needs no fence for the rest of the epoch, even on a restored backup. journal/epoch-lock.md
// has the counterexample to each simpler rule.
type lock struct {
	record.Lock
	// commit is the number of the commit that stores the current value of IsConfirmed.
	commit commitNumber
	// set is nil while no stored set has the lock's digest. The lock then blocks every attestation of its epoch. A set
	// with only the same root is no substitute, because an upstream can name one root for two assignments.
	set *dutyset.Set
	// mayBeStored is true once a commit has carried the lock, even one that failed.
	mayBeStored bool
}

// loadLocks loads the stored locks. An unconfirmed one is written again, because its sync may have failed.
func (f *fencer) loadLocks() {
	for _, loaded := range f.config.Start.Locks {
		l := lock{Lock: loaded.Lock, set: loaded.Duties, mayBeStored: true}
		if !l.IsConfirmed {
			l.commit = f.commits.getNextCommit()
		}
		f.locks = append(f.locks, l)
	}
}

// findExemption returns the newest confirmed lock of the store, or zero. It must precede this process's first lock.
func (f *fencer) findExemption() (newest record.LockID) {
	for _, loaded := range f.locks {
		if loaded.IsConfirmed && loaded.Epoch >= newest.Epoch {
			newest = loaded.LockID
		}
	}
	return newest
}

// findLock returns a lock of epoch, or nil.
func (f *fencer) findLock(epoch duty.Epoch) *lock {
	if index := slices.IndexFunc(f.locks, func(l lock) bool { return l.Epoch == epoch }); index >= 0 {
		return &f.locks[index]
	}
	return nil
}

// NeedsJustification reports whether Schedule.IsPreviousEpochJustified(epoch) is pending.
func (f *Firer) NeedsJustification(epoch duty.Epoch) bool {
	isCurrentEpoch := f.cursor.state != cursorUnset && epoch == f.getEpoch()
	return isCurrentEpoch && f.fencer.findLock(epoch) == nil && len(f.schedule.GetRegistry().GetIndices()) > 0
}

// applySavedSets records the attester sets that a lock can reference. The store has deleted every other set that no
// commit references, so an unwritten lock on such a set is dropped, and updateLocks creates it again.
func (f *fencer) applySavedSets(sets []stored.Set) {
	f.savedSets = slices.DeleteFunc(slices.Clone(sets), func(set stored.Set) bool {
		return set.Endpoint != dutyset.AttesterEndpoint
	})
	referencesDeletedSet := func(l lock) bool {
		return !l.mayBeStored && !slices.ContainsFunc(f.savedSets, func(set stored.Set) bool { return set.Digest == l.Set })
	}
	if slices.ContainsFunc(f.locks, referencesDeletedSet) {
		f.locks = slices.DeleteFunc(f.locks, referencesDeletedSet)
		f.restrictionVersion++
	}
	for index := range f.locks {
		for _, set := range f.savedSets {
			if l := &f.locks[index]; l.set == nil && l.Set == set.Digest {
				l.set = set.Duties
				f.restrictionVersion++
			}
		}
	}
}

// canWriteLock reports whether a commit can include a lock of epoch. The epoch must have begun by Accepted.Earliest,
// because a successor that starts with an empty store in the previous epoch has no fence for it. The stored list must
// be current, because a validator that moved to another node before the epoch may attest there.
func (f *fencer) canWriteLock(epoch duty.Epoch) bool {
	hasEpochStarted := f.now.Confirmed && !f.now.Accepted.Earliest.Before(f.spec.EpochStart(epoch))
	if f.isListUnconfirmed {
		return false
	}
	return hasEpochStarted && f.list.isCurrent() && f.getTakeoverDelay() <= 0
}

func (f *fencer) hasUnsavedLock() bool {
	return slices.ContainsFunc(f.locks, func(l lock) bool { return !f.isDurable(l.commit) && f.canWriteLock(l.Epoch) })
}

// updateLocks creates the lock of the cursor's epoch, and confirms a lock whose first entry is durable.
func (f *fencer) updateLocks() {
	epoch := f.getEpoch()
	f.locks = slices.DeleteFunc(f.locks, func(l lock) bool { return l.Epoch < epoch })
	// While waitsForClock is true, a fence can still be extended, but only during this boot. A lock would exempt the
	// epoch from the next boot's fence, so a reboot would lose that extension.
	if !f.canWriteLock(epoch) || f.waitsForClock() {
		return
	}
	for index := range f.locks {
		if l := &f.locks[index]; l.Epoch == epoch && f.isDurable(l.commit) && !l.IsConfirmed {
			l.IsConfirmed, l.commit = true, f.commits.getNextCommit()
		}
	}
	// If a reorg moves an attestation to an earlier slot, the lock blocks it on all operators. A lock therefore
	// requires a justified previous epoch, which makes that reorg unlikely.
	if f.findLock(epoch) != nil || !f.schedule.IsPreviousEpochJustified(epoch) {
		return
	}
	// A downtime's fence that blocks the epoch does not permit the root in use, so the lock must not store that root.
	if slices.ContainsFunc(f.fences, func(fence fence) bool {
		return fence.IsDueOnly && fence.LastEpoch >= epoch && f.blocksEpoch(&fence)
	}) {
		return
	}
	duties := f.schedule.GetDuties(duty.Attester, f.cursor.slot)
	index := slices.IndexFunc(f.savedSets, func(set stored.Set) bool { return set.Duties == duties.Set })
	if index >= 0 && duties.IsComplete && duties.IsVerified {
		id := record.LockID{Epoch: epoch, Set: f.savedSets[index].Digest, Offset: f.spec.Offset(duty.Attester, epoch)}
		entry := record.Lock{LockID: id, Root: duties.Set.DependentRoot}
		f.locks = append(f.locks, lock{Lock: entry, commit: f.commits.getNextCommit(), set: duties.Set})
		f.restrictionVersion++
	}
}

// markLocked excludes each attestation that a lock of its epoch does not permit, also of a validator that the set
// lacks. A lock permits the slot that it names, and a later one unless a fence blocks the named slot. Every process
// that starts after such an attestation has its record, or a fence that blocks the named slot.
func (f *fencer) markLocked(slot duty.Slot, set *dutyset.Set, exclusions *exclusionList) {
	for index := range f.locks {
		l := &f.locks[index]
		if l.Epoch != f.spec.EpochOf(slot) || l.set != nil && l.set == set {
			continue
		}
		isPermitted := make([]bool, exclusions.rows.Len())
		if l.set != nil {
			firstSlot := f.findFirstUnfencedSlot(slot)
			for rowIndex, namedSlot := range l.set.FindSlots(exclusions.rows.Validators) {
				isPermitted[rowIndex] = firstSlot <= namedSlot && namedSlot <= slot
			}
		}
		for rowIndex, validator := range exclusions.rows.Validators {
			if !isPermitted[rowIndex] && !f.isHandedOverUnder(l, set, validator) {
				exclusions.markRow(rowIndex, excludedByLock)
			}
		}
	}
}
