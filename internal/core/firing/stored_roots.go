package firing

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record/stored"
)

// newMarkerState classifies the stored attester sets by their flags, which MarkSetsOfDowntime has completed.
func newMarkerState(sets []stored.Set) markerState {
	m := markerState{
		storedRoots: map[duty.Epoch]duty.Root{}, storedEpochs: map[duty.Epoch]bool{}, untrustedEpochs: map[duty.Epoch]bool{},
	}
	for _, set := range sets {
		if set.Endpoint != dutyset.AttesterEndpoint {
			continue
		}
		m.storedEpochs[set.Epoch] = true
		switch {
		case set.IsOrphaned:
		case set.IsOfDowntime:
			m.untrustedEpochs[set.Epoch] = true
		default:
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
	precedesEpoch := f.spec == nil || f.now.Accepted.Earliest.Before(f.spec.EpochStart(set.Epoch))
	return precedesEpoch && !set.IsOrphaned && f.mayHaveSecondRoot(set.Epoch)
}

// mayHaveSecondRoot reports whether an upstream serves another root than that of the attester set in use. One that has
// not answered this process counts if an earlier process has marked the set, because the mark does not name its cause.
func (f *fencer) mayHaveSecondRoot(epoch duty.Epoch) bool {
	var inUse *dutyset.Set
	if f.spec != nil {
		inUse = f.schedule.GetSet(duty.Attester, f.spec.FirstSlot(epoch))
	}
	if inUse == nil {
		return f.marker.untrustedEpochs[epoch]
	}
	if f.marker.untrustedEpochs[epoch] && f.schedule.IsRootUnanimous(epoch, inUse.DependentRoot) {
		delete(f.marker.untrustedEpochs, epoch)
	}
	return f.marker.untrustedEpochs[epoch] || f.schedule.HasConflictingRoot(epoch, inUse.DependentRoot)
}
