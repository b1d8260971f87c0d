package replicas

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/capacity"
)

// A replica is a spare only if it fires every duty that the other two fire.

func (r *replica) canFireAllTypes() bool {
	return r.status != nil && len(capacity.ListTypes(r.status, r.status.Epoch)) == int(duty.TypeCount)
}

// hasAdditionalFence reports whether r has fenced more validators than both others. A fence that two replicas share
// blocks those duties whichever replica stops.
func (m *Machine) hasAdditionalFence(r *replica) bool {
	lessFencedCount := 0
	for index := range m.replicas {
		if other := &m.replicas[index]; other.canFireAllTypes() &&
			other.status.Validators.Fenced < r.status.Validators.Fenced {
			lessFencedCount++
		}
	}
	return lessFencedCount >= QuorumSize
}

// hasConflictingList reports whether the list of each other replica that answers differs from that of r. A replica of
// release 0.4.0 sends no digest.
func (m *Machine) hasConflictingList(r *replica) bool {
	hasOtherList := false
	for index := range m.replicas {
		other := &m.replicas[index]
		if other == r || other.status == nil {
			continue
		}
		if other.status.ListDigest == r.status.ListDigest || other.status.ListDigest == "" {
			return false
		}
		hasOtherList = true
	}
	return hasOtherList && r.status.ListDigest != ""
}

// differsOnlyInList reports whether the other two replicas share a list that r does not have, and one of them has ended
// slot with the same epoch notice of dutyType as r, which rules out a visible fork.
func (m *Machine) differsOnlyInList(r *replica, slot duty.Slot, dutyType duty.Type) bool {
	key, hasSameNotice := epochKey{m.spec.EpochOf(slot), dutyType}, false
	for index := range m.replicas {
		other := &m.replicas[index]
		if other.status == nil || m.hasConflictingList(other) != (other == r) {
			return false
		}
		hasSameNotice = hasSameNotice || (other != r && other.slot > slot && other.epochs[key] == r.epochs[key])
	}
	return hasSameNotice
}
