package replicas

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// A cursor can come from any gateway process, live or from a rebuild. A stream can resume after it only in a slot
// whose firings have one order in all of them. See experiments/replicamodel.

// compareRecords follows the usual order of a live slot, so that a cursor from there selects the same remainder.
func compareRecords(spec *duty.ChainSpec, a, b *record.Record) int {
	if a.Header.Status != duty.Expired || b.Header.Status != duty.Expired {
		return cmp.Compare(a.Header.ID.Sequence, b.Header.ID.Sequence) // It is 0 in an expired record.
	}
	return cmp.Or(
		cmp.Compare(spec.Offset(a.Header.Type, a.Header.Epoch), spec.Offset(b.Header.Type, b.Header.Epoch)),
		cmp.Compare(a.Header.Type, b.Header.Type),
		bytes.Compare(a.Header.DependentRoot[:], b.Header.DependentRoot[:]),
	)
}

func isSameSet(a, b *record.Record) bool {
	areFirings := a.Header.Status == duty.Expired && b.Header.Status == duty.Expired
	return areFirings && a.Header.Type == b.Header.Type && a.Header.DependentRoot == b.Header.DependentRoot
}

// mergeFirings gives the sorted records one of each type and root, because their division depends on which replicas
// have answered. A merged record has no time of its firing, and is late or verified if all of its parts are.
func mergeFirings(records []record.Record) (merged []record.Record) {
	for _, next := range records {
		if len(merged) == 0 || !isSameSet(&merged[len(merged)-1], &next) {
			merged = append(merged, next)
			continue
		}
		last := &merged[len(merged)-1]
		last.Rows = mergeRows(last.Rows, next.Rows)
		last.Header.FiredAt = time.Time{}
		last.Header.Late = last.Header.Late && next.Header.Late
		last.Header.Verified = last.Header.Verified && next.Header.Verified
	}
	return merged
}

// mergeRows takes sorted rows without definitions, and without a common validator.
func mergeRows(a, b *record.Rows) *record.Rows {
	merged, sources := &record.Rows{}, [2]*record.Rows{a, b}
	for next := [2]int{}; next[0] < a.Len() || next[1] < b.Len(); {
		source := 0
		if next[0] == a.Len() || (next[1] < b.Len() && b.Validators[next[1]] < a.Validators[next[0]]) {
			source = 1
		}
		merged.Validators = append(merged.Validators, sources[source].Validators[next[source]])
		merged.Clusters = append(merged.Clusters, sources[source].Clusters[next[source]])
		next[source]++
	}
	return merged
}

// isOrderKnown reports whether any gateway has delivered the slot's firings in the order of compareRecords. That holds
// if all replicas have their records, and each has cast the same votes in that order, or certainly none.
// A replica's restart can have invalidated a vote, whose duty a gateway has then delivered at the slot's end.
func isOrderKnown(histories []SlotHistory, records []record.Record) bool {
	firings := slices.DeleteFunc(slices.Clone(records), func(r record.Record) bool {
		return r.Header.Status != duty.Expired
	})
	for _, history := range histories {
		votes := slices.DeleteFunc(slices.Clone(history.Events), func(event duty.Event) bool { return !isVote(event) })
		isEqual := slices.EqualFunc(votes, firings, func(vote duty.Event, firing record.Record) bool {
			hasSameSet := vote.Type == firing.Header.Type && vote.DependentRoot == firing.Header.DependentRoot
			return hasSameSet && slices.Equal(vote.Validators, firing.Rows.Validators)
		})
		hasAbstained := len(votes) == 0 && !history.IsPartial && !slices.ContainsFunc(history.Events, isHistoryLoss)
		if !history.hasAllRecords() || (!isEqual && !hasAbstained) {
			return false
		}
		processGeneration := history.Events[0].ID.Incarnation
		if slices.ContainsFunc(votes, func(vote duty.Event) bool { return vote.ID.Incarnation != processGeneration }) {
			return false
		}
	}
	return len(histories) == Count
}

// isOrderKnown is the same test for a slot that this process has ended. Its streams prove the absence of no vote.
func (s *slotState) isOrderKnown(spec *duty.ChainSpec, senders *[Count]replica) bool {
	histories := make([]SlotHistory, Count)
	for index := range histories {
		slotEvent := duty.Event{Kind: duty.SlotEvent, ID: duty.EventID{Incarnation: senders[index].processGeneration}}
		histories[index] = SlotHistory{Events: []duty.Event{slotEvent}, IsPartial: true}
	}
	for dutyType := range s.tallies {
		for _, vote := range s.tallies[dutyType].reports {
			histories[vote.Index].Events = append(histories[vote.Index].Events, vote.Event)
		}
	}
	for _, history := range histories {
		slices.SortStableFunc(history.Events, func(a, b duty.Event) int { return a.ID.Compare(b.ID) })
	}
	firings := slices.Clone(s.published)
	for index := range firings {
		firings[index].Header.Status = duty.Expired
	}
	for index := 1; index < len(firings); index++ {
		if compareRecords(spec, &firings[index-1], &firings[index]) >= 0 { // A rebuild merges equal ones.
			return false
		}
	}
	return isOrderKnown(histories, firings)
}
