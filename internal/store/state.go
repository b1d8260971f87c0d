package store

import (
	"cmp"
	"maps"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
	"bifrost.internal/dutyd/internal/store/frame"
)

// fenceLifetimeEpochs is how long after its epoch a fence or a lock is kept: recovery starts one epoch back, and a
// fence can block duties in the epoch after its LastEpoch.
const fenceLifetimeEpochs = 2

// coversHistoryLoss reports whether one of fences blocks everything that a lost suffix of the history could have
// reserved.
func coversHistoryLoss(fences []record.Fence) bool {
	return slices.ContainsFunc(fences, func(fence record.Fence) bool { return fence.IsOfHistoryLoss() })
}

// coversEarlierSegments reports whether one of fences also makes a gap in the logs of earlier processes harmless.
// A lock's exemption relies on the records from before the lock, and an inherited fence precedes some of those logs.
func (s *Store) coversEarlierSegments(fences []record.Fence) bool {
	return slices.ContainsFunc(fences, func(fence record.Fence) bool {
		isInherited := fence.Clock != (record.FenceClock{}) &&
			slices.ContainsFunc(s.inheritedFenceClocks, func(clock record.FenceClock) bool {
				return clock.BootID == fence.Clock.BootID && clock.Counter == fence.Clock.Counter
			})
		return coversHistoryLoss([]record.Fence{fence}) && fence.Exemption == (record.LockID{}) && !isInherited
	})
}

// applyCommit advances state by one frame of a log, after its sync or during recovery.
func applyCommit(state *frame.State, metadata *frame.Metadata) {
	if metadata.Checkpoint != nil {
		*state = metadata.Checkpoint.State
		state.Fences = record.MergeFences(nil, state.Fences) // An older checkpoint can hold copies of a fence.
	}
	if coversHistoryLoss(metadata.Fences) {
		state.NeedsFence = false
	}
	state.FencedSegment = max(state.FencedSegment, metadata.FencedSegment)
	var newestEpoch duty.Epoch
	for index := range metadata.Events {
		newestEpoch = max(newestEpoch, metadata.Events[index].Header.Epoch)
		// A duty has fired for a list that the store does not have yet, so the next start cannot tell which validators
		// are new.
		if !metadata.Events[index].IsOutcome && state.ListOrigin == stored.ListNeverUsed {
			state.ListOrigin = stored.ListUnknown
		}
	}
	for _, lock := range metadata.Locks { // A node without duties has no events.
		newestEpoch = max(newestEpoch, lock.Epoch)
	}
	firstEpoch := max(newestEpoch, fenceLifetimeEpochs) - fenceLifetimeEpochs
	state.Fences = record.MergeFences(slices.DeleteFunc(state.Fences, func(fence record.Fence) bool {
		return fence.LastEpoch < firstEpoch
	}), metadata.Fences)
	state.Locks = slices.DeleteFunc(state.Locks, func(lock record.Lock) bool { return lock.Epoch < firstEpoch })
	for _, lock := range metadata.Locks {
		index := slices.IndexFunc(state.Locks, func(other record.Lock) bool { return other.LockID == lock.LockID })
		if index < 0 {
			state.Locks = append(state.Locks, lock)
		} else if lock.IsConfirmed {
			state.Locks[index] = lock
		}
	}
	if metadata.List != 0 {
		state.List, state.ListOrigin = metadata.List, stored.ListLoaded
	}
	state.Earliest, state.UnreportedSince = cmp.Or(metadata.Earliest, state.Earliest), cmp.Or(metadata.UnreportedSince,
		state.UnreportedSince)
	state.CompleteSince = cmp.Or(metadata.CompleteSince, state.CompleteSince)
	if len(metadata.CompleteRanges) > 0 {
		state.CompleteRanges = metadata.CompleteRanges
	}
	if len(metadata.AssignmentLengths) > 0 {
		lengths := map[duty.Slot]int64{} // A checkpoint can share the earlier map.
		maps.Copy(lengths, state.AssignmentLengths)
		maps.Copy(lengths, metadata.AssignmentLengths)
		maps.DeleteFunc(lengths, func(_ duty.Slot, length int64) bool { return length == 0 })
		state.AssignmentLengths = lengths
	}
}

// stateFileID identifies a list, or a set if list is zero. Commit tracks these instead of names, which take longer to
// format than its frame takes to encode.
type stateFileID struct {
	list record.ListID
	set  record.SetDigest
}

func (id stateFileID) getName() string {
	if id.list != 0 {
		return getListName(id.list)
	}
	return getSetName(id.set)
}

// addReferencedFiles appends the list and the sets that changes refers to, unless files has them.
func addReferencedFiles(files []stateFileID, changes *frame.Changes) []stateFileID {
	addFile := func(id stateFileID) {
		if !slices.Contains(files, id) {
			files = append(files, id)
		}
	}
	if changes.List != 0 {
		addFile(stateFileID{list: changes.List})
	}
	for _, lock := range changes.Locks {
		addFile(stateFileID{set: lock.Set})
	}
	return files
}
