package replicas

import (
	"cmp"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// A replica can be restored from another one's backup. It has its own replica ID, but its earlier slots are then the
// other machine's, and must not count twice. See experiments/replicamodel.

// isSameRecord reports whether one process has written both events. A miss has the same content on every machine.
func isSameRecord(a, b *duty.Event) bool {
	return a.ID == b.ID && !a.FiredAt.IsZero() && a.FiredAt.Equal(b.FiredAt)
}

func (h *SlotHistory) hasFiring() bool {
	return slices.ContainsFunc(h.Events, func(event duty.Event) bool { return !event.FiredAt.IsZero() })
}

// predatesReplicaID reports whether the store had the slot before it had its replica ID.
func (h *SlotHistory) predatesReplicaID() bool {
	return h.hasAllRecords() && h.Events[0].SlotStart.Before(record.ParseReplicaCreationTime(h.ID))
}

func canBeCopies(a, b *SlotHistory) bool {
	if !a.hasFiring() && !b.hasFiring() {
		return a.predatesReplicaID() || b.predatesReplicaID()
	}
	return slices.ContainsFunc(a.Events, func(first duty.Event) bool {
		return slices.ContainsFunc(b.Events, func(second duty.Event) bool { return isSameRecord(&first, &second) })
	})
}

// getCopyRank is lowest for the history that is most useful as the original.
func (h *SlotHistory) getCopyRank() int {
	switch {
	case h.IsPartial:
		return 2
	case h.predatesReplicaID():
		return 1
	}
	return 0
}

// mergeCopies returns histories in an order that does not depend on their arrival. One that can be a copy of another
// has that one's replica ID, and is partial: its own machine can have cast other votes.
func mergeCopies(histories []SlotHistory) []SlotHistory {
	merged := slices.SortedFunc(slices.Values(histories), func(a, b SlotHistory) int {
		return cmp.Or(a.getCopyRank()-b.getCopyRank(), a.Index-b.Index)
	})
	var originals []SlotHistory
	for index, history := range merged {
		originalIndex := slices.IndexFunc(originals, func(original SlotHistory) bool {
			return original.ID == history.ID || canBeCopies(&original, &history)
		})
		if originalIndex >= 0 {
			merged[index].ID = originals[originalIndex].ID
			merged[index].IsPartial = true
		} else if history.hasAllRecords() {
			originals = append(originals, history)
		}
	}
	return merged
}
