package identity

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
)

// hasProofOfSlotTimes reports whether a head proves the slot times of spec. It must be current under spec, on one
// clock: while the interval covers two, an old head is past on one and current on the other. A frozen head becomes
// current under any slots that are too long, so it must be a new block unless it starts no later than under proven,
// which can be nil.
func (t *Tracker) hasProofOfSlotTimes(spec, proven *duty.ChainSpec, now *clock.Reading) bool {
	return !now.Ambiguous && slices.ContainsFunc(t.nodes, func(n node) bool {
		h := n.head
		isCurrentUnderSpec := n.hasGenesisOf(spec) && h.isKnown && isCurrent(h, spec, now)
		isPostponed := proven == nil || spec.SlotStart(h.slot).After(proven.SlotStart(h.slot))
		return isCurrentUnderSpec && (h.isNewBlock || !isPostponed)
	})
}

// findKnownSlotTime returns a slot's start that does not rest on the upstreams' specs, or the zero value. The genesis of
// a named network determines one even if the configuration does not name it.
func (t *Tracker) findKnownSlotTime() clock.SlotTime {
	if t.config.LastSlotTime.Slot != 0 {
		return t.config.LastSlotTime
	}
	for name := range namedNetworks {
		if network, _ := ParseNetwork(name); network.getGenesis().matches(t.spec) {
			return clock.NewSlotTime(1, t.spec.GenesisTime.Add(network.SlotDuration))
		}
	}
	return clock.SlotTime{}
}

// continuesSlotTime reports whether spec has the known start, and no change of the slot duration since.
func continuesSlotTime(spec *duty.ChainSpec, known clock.SlotTime, now *clock.Reading) bool {
	hasStart := clock.NewSlotTime(known.Slot, spec.SlotStart(known.Slot)) == known
	return hasStart && countChangesBefore(spec, spec.SlotAt(now.Latest)+1) <= countChangesBefore(spec, known.Slot)
}

// countChangesBefore counts the changes of the slot duration that affect the start of slot, which must be positive.
func countChangesBefore(spec *duty.ChainSpec, slot duty.Slot) int {
	return len(spec.SlotSchedule.ListStartedChanges(spec.EpochOf(slot - 1)))
}

func hasChangedSlotDuration(spec *duty.ChainSpec, now *clock.Reading) bool {
	return countChangesBefore(spec, spec.SlotAt(now.Latest)+1) > 0
}
