package firing

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
)

const (
	// maxMarkerAgeSlots is the age of the marker from which a standby may have run instead of this node.
	maxMarkerAgeSlots = 2
	// fenceRetentionEpochs is how long a fence is kept after its LastEpoch, in case another clock dates it again.
	fenceRetentionEpochs = 2
)

// fence bars duties whose history is unknown. It has no times until a clock is in use.
type fence struct {
	record.Fence
	commit commitNumber
	// cause says why this process has requested the fence.
	cause string
	// checkedSets holds the sets that fenceMovedAttestations has applied to the fence's present DueBefore.
	checkedSets []*dutyset.Set
}

// hasTimes is true for a fence of format 1, which has times but no clock.
func (f *fence) hasTimes() bool { return !f.DueBefore.IsZero() }

// loadFences takes over the stored fences, and requests that of this start.
func (f *Firer) loadFences() {
	start := &f.config.Start
	for _, stored := range start.Fences {
		// Under a wrong, shorter slot duration that has since been replaced, an earlier process counted epochs years ahead.
		stored.LastEpoch = min(stored.LastEpoch, f.spec.EpochOf(f.spec.SlotAt(stored.DueBefore)))
		f.fences = append(f.fences, fence{Fence: stored})
	}
	switch {
	case start.Marker.IsEmptied:
		// The stored list can hold a validator that has been on another node since, so it counts as added.
		f.requestFence(record.Fence{}, f.startedAt, start.HistoryLoss)
	case start.HistoryLoss != "":
		f.requestFence(record.Fence{Exemption: f.findExemption()}, f.startedAt, start.HistoryLoss)
	case !start.Marker.IsOfThisBoot:
		f.requestStandbyFence(start.LastEarliest)
	default:
		// The time between an init and the first start counts too.
		age := start.Marker.GetAge(time.Duration(f.now.Counter), f.now.Wall) - f.now.Counter.Sub(f.startedAt)
		if age > maxMarkerAgeSlots*f.spec.SlotDuration {
			f.requestStandbyFence(f.now.GetLatestAt(f.startedAt).Add(-age - 2*f.config.MaxDrift))
		}
	}
}

// requestStandbyFence bars what a standby can have fired between stoppedAt and this start.
func (f *Firer) requestStandbyFence(stoppedAt time.Time) {
	f.requestFence(record.Fence{IsDueOnly: true, FirstSlot: f.spec.SlotAt(stoppedAt)}, f.startedAt, "a standby may have run while this node was stopped")
}

// fenceMovedAttestations bars the validators that a set which is not in use assigns to a slot of a downtime. Example: a
// standby attests in slot 3 under root A, this node returns in slot 5, and root B moves the attestation to slot 7.
// The new fence is stored no later than a record under B, so it outlasts the set of A and further restarts.
func (f *Firer) fenceMovedAttestations() {
	for index := range f.fences {
		if !f.fences[index].IsDueOnly {
			continue
		}
		for _, set := range f.schedule.ListKnownSets() {
			standby := &f.fences[index]
			isCandidate := set.Endpoint == dutyset.AttesterEndpoint && set.Epoch >= f.getEpoch()
			if !isCandidate || set.Duties == f.schedule.GetSet(duty.Attester, f.spec.FirstSlot(set.Epoch)) || slices.Contains(standby.checkedSets, set.Duties) {
				continue
			}
			standby.checkedSets = append(standby.checkedSets, set.Duties)
			endSlot := f.spec.SlotAt(standby.DueBefore.Add(-f.spec.Offset(duty.Attester, set.Epoch))) + 1
			moved := record.Fence{DueBefore: standby.DueBefore, LastEpoch: set.Epoch, Indices: set.Duties.ListValidators(standby.FirstSlot, endSlot)}
			isEqual := func(other fence) bool {
				return other.LastEpoch == moved.LastEpoch && slices.Equal(other.Indices, moved.Indices)
			}
			if len(moved.Indices) > 0 && !slices.ContainsFunc(f.fences, isEqual) {
				f.fences = append(f.fences, fence{Fence: moved, commit: f.storage.requestCommit()})
				f.restrictionVersion++
			}
		}
	}
}

// requestFence adds a fence that covers whatever another process could have fired until requestedAt.
func (f *Firer) requestFence(requested record.Fence, requestedAt clock.Counter, cause string) {
	requested.Clock = record.FenceClock{BootID: f.config.Start.BootID, Counter: time.Duration(requestedAt)}
	f.fences = append(f.fences, fence{Fence: requested, commit: f.storage.requestCommit(), cause: cause})
}

// assignFenceTimes dates each fence of this boot that the clock in use has not dated yet, never earlier than before. After
// a reboot the clock can be hours slow, and a fence that it has dated bars nothing once it is corrected.
func (f *Firer) assignFenceTimes() {
	for index := range f.fences {
		fence, clockID := &f.fences[index], int64(f.now.Accepted.ID)
		if fence.hasTimes() && (fence.Clock.BootID != f.config.Start.BootID || fence.Clock.ClockID == clockID) {
			continue
		}
		if dueBefore := f.getDueBefore(clock.Counter(fence.Clock.Counter)); dueBefore.After(fence.DueBefore) {
			latest := f.now.GetLatestAt(clock.Counter(fence.Clock.Counter))
			fence.DueBefore, fence.LastEpoch, fence.commit = dueBefore, f.spec.EpochOf(f.spec.SlotAt(latest)), f.storage.requestCommit()
			fence.checkedSets = nil
			f.restrictionVersion++
		}
		fence.Clock.ClockID = clockID
	}
	f.fences = slices.DeleteFunc(f.fences, func(fence fence) bool {
		return f.isDurable(fence.commit) && fence.LastEpoch+fenceRetentionEpochs < f.getEpoch()
	})
}

// getDueBefore returns the end of a fence that was requested at requestedAt. The other process's clock can be MaxDrift
// fast, so it has fired what is due up to that much after latest.
func (f *Firer) getDueBefore(requestedAt clock.Counter) time.Time {
	return f.now.GetLatestAt(requestedAt).Add(f.config.MaxDrift + time.Nanosecond)
}

func (f *Firer) hasFenceWithoutTimes() bool {
	return slices.ContainsFunc(f.fences, func(fence fence) bool { return !fence.hasTimes() })
}

// getFenceEnd returns the due time from which the fence bars no attestation. A fence from before genesis has no epoch.
func (f *Firer) getFenceEnd(fence *fence) time.Time {
	isExempt := fence.Exemption.Epoch == fence.LastEpoch && slices.ContainsFunc(f.locks, func(l lock) bool { return l.LockID == fence.Exemption })
	barsEpoch := !fence.IsDueOnly && !isExempt && fence.DueBefore.After(f.spec.GenesisTime)
	if epochEnd := f.spec.EpochStart(fence.LastEpoch + 1); barsEpoch && epochEnd.After(fence.DueBefore) {
		return epochEnd
	}
	return fence.DueBefore
}

// markFencedAndLocked excludes the rows that a fence or a lock bars. set is their source, or nil.
func (f *Firer) markFencedAndLocked(dutyType duty.Type, slot duty.Slot, set *dutyset.Set, exclusions *exclusionList) {
	rows := exclusions.rows
	dueTime := f.getIdealTime(dutyType, slot)
	if dutytable.IsFencedFromSlotStart(dutyType) {
		dueTime = f.spec.SlotStart(slot)
	}
	for index := range f.fences {
		fence := &f.fences[index]
		end := fence.DueBefore
		if dutytable.IsUniquePerEpoch(dutyType) {
			end = f.getFenceEnd(fence)
		}
		if !dueTime.Before(end) {
			continue
		}
		for rowIndex, validator := range rows.Validators {
			if fence.CoversValidator(validator, rows.Definitions[rowIndex].PublicKey) {
				exclusions.markRow(rowIndex, excludedByFence)
			}
		}
	}
	if dutytable.IsUniquePerEpoch(dutyType) {
		f.markLocked(slot, set, exclusions)
	}
}
