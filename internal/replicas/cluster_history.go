package replicas

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/rowdigest"
)

// A duty's outcome can depend on the rows of other clusters: they show copied stores, forks, and a validator that two
// replicas have in another cluster. So a few clusters' histories are used only if their digest rows prove that two
// replicas have cast the same votes in the whole slot. Those two whole histories would decide it alike.

// maxClusterHistoryWait bounds what an attempt adds to the rebuild that follows its failure.
const maxClusterHistoryWait = shortHistoryTimeout / 2

// RebuildClusters is RebuildSlot for histories with digest rows. If isDecided, the records have the selected rows of
// RebuildSlot's for the whole histories. Their order is unknown, and a record can have no row.
func RebuildClusters(
	spec *duty.ChainSpec, slot duty.Slot, histories []SlotHistory,
) (records []record.Record, isDecided bool) {
	voters := slices.DeleteFunc(slices.Clone(histories), func(history SlotHistory) bool {
		return !slices.ContainsFunc(history.Events, isVote)
	})
	// A third voter with other rows would divide the whole slot's records, and so change the order of the events.
	hasOtherVotes := func(history SlotHistory) bool {
		return !history.hasOnlyDigestedVotes() || !haveSameVotes(&history, &voters[0])
	}
	if len(voters) < QuorumSize || slices.ContainsFunc(voters, hasOtherVotes) {
		return nil, false
	}
	records, err := RebuildSlot(spec, slot, voters)
	if err != nil || len(records) != len(voters[0].Events)-1 || slices.ContainsFunc(records, record.IsInconclusive) {
		return nil, false
	}
	for index := range records {
		records[index].Rows = rowdigest.RemoveRow(records[index].Rows)
		records[index].IsOrderUnknown = true
	}
	return records, true
}

func isVote(event duty.Event) bool { return event.Status == duty.Fired || event.Status == duty.Expired }

// hasOnlyDigestedVotes also requires at most one vote of each type, so that no validator is in two.
func (h *SlotHistory) hasOnlyDigestedVotes() bool {
	var hasType [duty.TypeCount]bool
	for _, event := range h.Events[1:] {
		if !isVote(event) || !rowdigest.HasRow(&event) || hasType[event.Type] {
			return false
		}
		hasType[event.Type] = true
	}
	return true
}

func haveSameVotes(a, b *SlotHistory) bool {
	return slices.EqualFunc(a.Events[1:], b.Events[1:], func(first, second duty.Event) bool {
		hasSameSet := first.Type == second.Type && first.DependentRoot == second.DependentRoot
		return hasSameSet && slices.Equal(first.Validators, second.Validators) &&
			slices.Equal(first.ClusterKeys, second.ClusterKeys)
	})
}

// GetClusterHistoryWait returns how long an attempt with digest rows may take from wall on. It is 0 without two
// responsive replicas, and leaves three quarters of its window to a duty that has fired.
func (l *LiveSlot) GetClusterHistoryWait(slot duty.Slot, wall time.Time) time.Duration {
	switch {
	case !(l.listResponsive(slot) &^ l.silent).hasQuorum():
		return 0
	case wall.Before(l.deadline):
		return min(l.deadline.Sub(wall)/4, maxClusterHistoryWait)
	}
	return maxClusterHistoryWait
}
