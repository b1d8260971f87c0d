package replicas

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/record"
)

// SlotHistory is what one replica has delivered for an ended slot: its slot event, then all of its duty events.
type SlotHistory struct {
	Voter
	Events []duty.Event
	// IsPartial is true if the stream has not reached the slot's end. Its votes count, but it proves no absence.
	IsPartial bool
}

// GetHistoryOptions returns the subscription that yields a SlotHistory.
func GetHistoryOptions(slot duty.Slot) duty.SubscribeOptions {
	return duty.SubscribeOptions{
		Name: "gateway history", FromSlot: &slot, ToSlot: &slot, OmitDefinitions: true, ClusterKeys: true,
	}
}

// hasAllRecords reports whether the replica's store has kept the slot.
func (h *SlotHistory) hasAllRecords() bool {
	return len(h.Events) > 0 && h.Events[0].Reason != duty.ReasonNoRecord && h.Events[0].Reason != duty.ReasonStoreError
}

// RebuildSlot returns the duty events of an ended slot. The error is record.ErrNoRecord unless two replicas have all
// of its records. Firings precede misses, in an order that does not depend on the order of histories.
func RebuildSlot(spec *duty.ChainSpec, slot duty.Slot, histories []SlotHistory) ([]record.Record, error) {
	var tallies slotTallies
	var complete, retained replicaSet
	histories = mergeCopies(histories)
	for _, history := range histories {
		if history.hasAllRecords() && !history.IsPartial {
			complete.add(history.Index)
			if !history.predatesReplicaID() {
				retained.add(history.Index)
			}
		}
		for _, event := range history.Events {
			if event.Status == duty.Fired { // The replica's window was still open when it sent the event.
				event.Status = duty.Expired
			}
			if event.Kind == duty.DutyEvent && event.Slot == slot && isWellFormed(&event) {
				tallies[event.Type].addReport(&report{Voter: history.Voter, Event: event})
			}
		}
	}
	records := tallies.listRemaining(spec, slot, func(duty.Type) coverage {
		return coverage{complete: complete, retained: retained, unknown: allReplicas &^ complete}
	})
	records = mergeFirings(records)
	isOrderUnknown := !isOrderKnown(histories, records)
	for index := range records {
		records[index].IsOrderUnknown = isOrderUnknown
		shareEqualRows(&records[index], records[:index])
	}
	if !complete.hasQuorum() {
		return records, record.ErrNoRecord
	}
	return records, nil
}

// shareEqualRows gives a slot's attester and aggregator records one cluster index, which is most of a filtered read.
func shareEqualRows(added *record.Record, earlier []record.Record) {
	for index := 0; index < len(earlier) && added.Rows != nil; index++ {
		rows := earlier[index].Rows
		if rows != nil && slices.Equal(rows.Validators, added.Rows.Validators) &&
			slices.Equal(rows.Clusters, added.Rows.Clusters) {
			added.Rows = rows
			return
		}
	}
}

// slotTallies holds the tally of each type.
type slotTallies [duty.TypeCount]tally

func (s *slotTallies) listRemaining(
	spec *duty.ChainSpec, slot duty.Slot, getCoverage func(duty.Type) coverage,
) (records []record.Record) {
	header := record.NewHeader(spec, duty.DutyEvent, duty.EventID{Slot: slot})
	for dutyType := range duty.TypeCount {
		header.Type = dutyType
		header.DueAt = header.SlotStart.Add(spec.Offset(dutyType, header.Epoch))
		if len(s[dutyType].reports) > 0 || dutytable.CanFire(spec, dutyType, slot, 0) {
			known := getCoverage(dutyType)
			if dutyType == duty.Proposer {
				known.forked = s[duty.Attester].findForkedReplica()
			}
			records = append(records, s[dutyType].listRemaining(header, known)...)
		}
	}
	slices.SortStableFunc(records, func(a, b record.Record) int { return compareRecords(spec, &a, &b) })
	return records
}

// RebuildFunc requests the histories of a slot, and calls RebuildSlot. It receives the log's spec, because a subscriber
// can call it before Effects.Apply has returned.
type RebuildFunc func(*duty.ChainSpec, duty.Slot) ([]record.Record, error)

// archive implements eventlog.Archive.
type archive struct {
	spec    *duty.ChainSpec
	rebuild RebuildFunc
}

func (a archive) ReadSlot(slot duty.Slot) ([]record.Record, error) { return a.rebuild(a.spec, slot) }

// NeedsDisk is true, because every read waits for the replicas.
func (archive) NeedsDisk(duty.Slot) bool { return true }

// GetLogNumber is the same for all slots.
func (archive) GetLogNumber(duty.Slot) uint64 { return 0 }
