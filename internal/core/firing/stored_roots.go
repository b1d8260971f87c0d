package firing

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record/stored"
)

// newMarkerState classifies the stored attester sets by their flags, which MarkSetsOfDowntime has completed.
func newMarkerState(sets []stored.Set) markerState {
	m := markerState{storedRoots: map[duty.Epoch]duty.Root{}, storedEpochs: map[duty.Epoch]bool{}}
	for _, set := range sets {
		if set.Endpoint != dutyset.AttesterEndpoint {
			continue
		}
		m.storedEpochs[set.Epoch] = true
		if !set.IsOfDowntime && !set.IsOrphaned {
			m.storedRoots[set.Epoch] = set.Root
		}
	}
	return m
}

// MarkSetsOfDowntime sets IsOfDowntime in the attester sets whose state the next start must not attribute to the time
// before its downtime.
func (f *Firer) MarkSetsOfDowntime(sets []stored.Set) {
	for index := range sets {
		if set := &sets[index]; set.Endpoint == dutyset.AttesterEndpoint {
			set.IsOfDowntime = f.fencer.isSetOfDowntime(set)
		}
	}
}

func (f *fencer) isSetOfDowntime(set *stored.Set) bool {
	// After a crash before the fence is durable or the takeover delay has ended, the next process counts this run as
	// downtime.
	isDowntime := !f.canRefreshMarker() || f.getTakeoverDelay() > 0
	if isDowntime && set.Root != f.marker.storedRoots[set.Epoch] {
		return true
	}
	// A standby that takes over before the epoch can elect an upstream's other root, which can be gone by the next start.
	precedesEpoch := f.spec != nil && f.now.Accepted.Earliest.Before(f.spec.EpochStart(set.Epoch))
	return precedesEpoch && !set.IsOrphaned && f.hasSecondRoot(set.Epoch)
}

// hasSecondRoot reports whether an upstream serves another root than that of the attester set in use.
func (f *fencer) hasSecondRoot(epoch duty.Epoch) bool {
	if f.spec == nil {
		return false
	}
	inUse := f.schedule.GetSet(duty.Attester, f.spec.FirstSlot(epoch))
	return inUse != nil && f.schedule.HasConflictingRoot(epoch, inUse.DependentRoot)
}
