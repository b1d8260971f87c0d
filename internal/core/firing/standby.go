package firing

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
)

const (
	// takeoverDelay is how long a process neither fires nor locks after it requests a global fence. A standby always
	// starts with such a fence, so it cannot fire during a downtime of the primary that is shorter than this.
	takeoverDelay = time.Second
	// markerRefreshInterval is the greatest age of the marker of a running process, and so the greatest amount by which
	// the next start overestimates the downtime after a kill.
	markerRefreshInterval = takeoverDelay / 4
	// standbyClockMargin extends the fence of a downtime over later duties of its last slot, which a standby with a
	// fast clock can have fired. With 4.5 s, it would block a duty that is due 6 s after the start.
	standbyClockMargin = 4 * time.Second

	standbyCause = "a standby may have run while this node was stopped"
)

// markerState tracks the time in the rollback marker, from which the next start measures its downtime.
type markerState struct {
	// refreshedAt is the time that the last commit or refresh has put into the marker.
	refreshedAt clock.Instant
	// stoppedAt is the start of the downtime. It is not valid after a history loss.
	stoppedAt clock.Counter
	// isContinuous is true if no other process can have fired since the previous process of this store.
	isContinuous bool
	// storedRoots holds the root of each epoch's attester set that was in use before the downtime.
	storedRoots map[duty.Epoch]duty.Root
	// storedEpochs holds each epoch of which the store had an attester set, in use or not.
	storedEpochs map[duty.Epoch]bool
	// untrustedEpochs holds each epoch whose attester set in use was stored with IsOfDowntime, until every upstream has
	// reported the root in use to this process.
	untrustedEpochs map[duty.Epoch]bool
}

// measureDowntime runs in the first step. The time between an init and the first start counts as a downtime too.
func (f *fencer) measureDowntime() {
	start, m := &f.config.Start, &f.marker
	refreshedAt := f.now.Counter.Add(-start.Marker.GetAge(time.Duration(f.now.Counter), f.now.Wall))
	m.stoppedAt, m.isContinuous = refreshedAt, IsShortDowntime(start, time.Duration(f.now.Counter), f.now.Wall)
	// If the previous process took over and stopped within takeoverDelay, its predecessor can have resumed without a
	// fence. That run then counts as downtime.
	for index := range start.Fences {
		if fence := &start.Fences[index]; f.getTakeoverRemainder(fence, refreshedAt) > 0 {
			m.stoppedAt, m.isContinuous = min(m.stoppedAt, clock.Counter(fence.Clock.Counter)), false
		}
	}
}

// getTakeoverRemainder returns the part of the fence's takeoverDelay that follows at. It is not positive unless fence
// is global and of this boot.
func (f *fencer) getTakeoverRemainder(fence *record.Fence, at clock.Counter) time.Duration {
	if !fence.IsGlobal() || fence.Clock.BootID != f.config.Start.BootID {
		return 0
	}
	return clock.Counter(fence.Clock.Counter).Add(takeoverDelay).Sub(at)
}

// getTakeoverDelay returns the time until the process can fire and lock. The fence itself blocks that period, unless a
// step or a time source has since corrected a slow clock.
func (f *fencer) getTakeoverDelay() time.Duration {
	var delay time.Duration
	for index := range f.fences {
		delay = max(delay, f.getTakeoverRemainder(&f.fences[index].Fence, f.now.Counter))
	}
	return delay
}

// canRefreshMarker is false while a later time in the marker would hide a downtime whose fence is not durable.
func (f *fencer) canRefreshMarker() bool {
	return !f.isListUnconfirmed && (f.commits.hasCommitted || f.marker.isContinuous)
}

func (f *fencer) getMarkerDeadline() clock.Instant {
	if !f.canRefreshMarker() {
		return clock.Never
	}
	return f.marker.refreshedAt.Add(markerRefreshInterval)
}

// refreshMarker keeps the marker's age within markerRefreshInterval. A commit writes the marker too. From half of that
// age on, any step outside a firing refreshes it, which saves a wake-up.
func (f *fencer) refreshMarker(isFiring bool) (isDue bool) {
	remaining := f.getMarkerDeadline().Sub(f.now.Elapsed)
	isDue = remaining <= 0 || remaining <= markerRefreshInterval/2 && !isFiring
	if isDue {
		f.marker.refreshedAt = f.now.Elapsed
	}
	return isDue
}

// recordMarkerWrite records that a commit has written the marker. submittedAt is when that commit was submitted.
func (f *fencer) recordMarkerWrite(submittedAt clock.Instant) {
	f.marker.refreshedAt = max(f.marker.refreshedAt, submittedAt)
}

// getUncountedDowntime returns the forward step of the clock since the previous process stopped, or zero. The counter
// stops while a virtual machine is paused, so only the step at its resumption shows that part of the downtime.
func (f *fencer) getUncountedDowntime() time.Duration {
	former := f.now.Record.Former
	if former == (clock.FormerClock{}) || former.UsedUntil < f.marker.stoppedAt {
		return 0
	}
	return max(f.now.Accepted.Latest.Sub(time.Unix(0, int64(former.LatestOffset)+int64(f.now.Counter))), 0)
}

// requestStandbyFence blocks what a standby can have fired from the previous process's stop until requestedAt.
func (f *fencer) requestStandbyFence(requestedAt clock.Counter) {
	f.marker.isContinuous = false
	stoppedAt := f.now.Accepted.Earliest.Add(f.marker.stoppedAt.Sub(f.now.Counter) - f.getUncountedDowntime())
	standby := record.Fence{IsDueOnly: true, FirstSlot: f.spec.SlotAt(stoppedAt), Exemption: f.findExemption()}
	isInitValid := f.isInitValid(requestedAt.Sub(f.marker.stoppedAt) + f.getUncountedDowntime())
	standby.PermitsAnyRoot = isInitValid && f.config.Start.ListOrigin == stored.ListNeverUsed
	// An earlier process can have stored its list and no fence. The commit of the first fence also binds the chain.
	isInitExpired := !isInitValid && f.config.Start.Chain == (record.ChainID{})
	if epoch := f.spec.EpochOf(standby.FirstSlot); epoch > 0 && (isInitExpired || f.mayHaveUnknownAttestations(epoch)) {
		standby.FirstSlot = f.spec.FirstSlot(epoch) - 1 // The fence then covers the epoch.
	}
	f.requestFence(standby, requestedAt, standbyCause)
}

// mayHaveUnknownAttestations reports whether a standby can have attested in a downtime inside epoch, and no stored set
// tells fenceMovedAttestations which validators did. That standby needs a stored root of its own, so it has run since the
// previous epoch, and this store has the fence of a later start.
func (f *fencer) mayHaveUnknownAttestations(epoch duty.Epoch) bool {
	return !f.marker.storedEpochs[epoch] && slices.ContainsFunc(f.config.Start.Fences, func(earlier record.Fence) bool {
		return earlier.IsGlobal() && earlier.LastEpoch+fenceRetentionEpochs >= epoch
	})
}

// hasEmptyLists reports whether neither the confirmed list in use nor that of the store has a validator.
func (f *fencer) hasEmptyLists() bool {
	saved := f.list.savedRegistry
	isSavedEmpty := saved == nil || saved.GetValidatorCount() == 0
	return isSavedEmpty && !f.isListUnconfirmed && f.schedule.GetRegistry().GetValidatorCount() == 0
}

// fenceMovedAttestations blocks the validators that only a set which is not in use assigns to a slot of a downtime
// inside an unlocked epoch. Example: a standby attests in slot 3 under root A, this node returns in slot 5, and root B
// moves the attestation to slot 7. The new fence is stored no later than a record under B, so it still applies after
// the set of A is deleted, and after restarts.
//
// A root that was replaced before the downtime counts too, because a standby's upstream can have missed that reorg.
func (f *fencer) fenceMovedAttestations() {
	for index := range f.fences {
		if standby := &f.fences[index]; !standby.IsDueOnly || f.isExempt(standby) || f.blocksEveryRoot(standby) {
			continue
		}
		for _, set := range f.schedule.ListKnownSets() {
			standby := &f.fences[index]
			isOfFencedEpoch := set.Endpoint == dutyset.AttesterEndpoint && set.Epoch == standby.LastEpoch &&
				set.Epoch >= f.getEpoch()
			if !isOfFencedEpoch || !f.isReplaced(set) || slices.Contains(standby.checkedSets, set.Duties) {
				continue
			}
			standby.checkedSets = append(standby.checkedSets, set.Duties)
			// This fence blocks whole slots, so it ends before the slot in which other duties can follow the downtime.
			dueBefore := f.spec.SlotStart(f.spec.SlotAt(standby.DueBefore))
			moved := record.Fence{
				DueBefore: dueBefore, LastEpoch: set.Epoch, Indices: f.listMovedValidators(standby, set.Duties),
			}
			isEqual := func(other fence) bool {
				return other.LastEpoch == moved.LastEpoch && slices.Equal(other.Indices, moved.Indices)
			}
			if len(moved.Indices) > 0 && !slices.ContainsFunc(f.fences, isEqual) {
				f.addFence(moved, "")
			}
		}
	}
}

// isReplaced is false for the attester set in use, and for one that has arrived before the vote on its root.
func (f *fencer) isReplaced(set stored.Set) bool {
	slot := f.spec.FirstSlot(set.Epoch)
	if inUse := f.schedule.GetSet(duty.Attester, slot); inUse != nil {
		return inUse != set.Duties
	}
	return f.schedule.GetRootState(duty.Attester, slot, set.Root) == RootReplaced
}

// listMovedValidators returns the validators that replaced assigns to the standby's downtime, and the set in use does
// not.
func (f *fencer) listMovedValidators(standby *fence, replaced *dutyset.Set) []duty.ValidatorIndex {
	endSlot := f.spec.SlotAt(standby.DueBefore) + 1
	moved := replaced.ListValidators(standby.FirstSlot, endSlot)
	if inUse := f.schedule.GetSet(duty.Attester, endSlot-1); inUse != nil {
		var unmoved dutyset.IndexSet
		unmoved.AddIndices(inUse.ListValidators(standby.FirstSlot, endSlot)...)
		moved = slices.DeleteFunc(moved, unmoved.HasIndex)
	}
	return moved
}

// isOfMovedAttestations reports whether fenceMovedAttestations has added moved. Such a fence has no clock, and
// accompanies the fence of a downtime.
func (f *fencer) isOfMovedAttestations(moved *fence) bool {
	isOfDowntime := func(standby fence) bool { return standby.IsDueOnly && standby.LastEpoch == moved.LastEpoch }
	isUntimed := moved.Clock == (record.FenceClock{}) && !moved.IsGlobal() && !moved.IsHandover
	return isUntimed && slices.ContainsFunc(f.fences, isOfDowntime)
}

// blocksMovedAttestations reports whether a fence of fenceMovedAttestations names a validator that has yet to attest by
// inUse.
func (f *fencer) blocksMovedAttestations(inUse *dutyset.Set) bool {
	return slices.ContainsFunc(f.fences, func(moved fence) bool {
		if moved.LastEpoch != f.getEpoch() || !f.isOfMovedAttestations(&moved) {
			return false
		}
		for _, slot := range inUse.FindSlots(moved.Indices) {
			if slot >= f.cursor.slot {
				return true
			}
		}
		return false
	})
}
