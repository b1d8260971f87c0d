//go:build history

package history

import (
	"slices"
	"testing"
	"time"
)

// TestCheckerRejectsDoctoredRecords changes one fact at a time in the record of a run without faults.
func TestCheckerRejectsDoctoredRecords(t *testing.T) {
	t.Parallel()
	original := &recordHistory(t, topology{nodeCount: 3}, func(*operator) {}).record
	baseline := checkRecord(original)
	events := original.Streams[0].Events
	slotIndex := slices.IndexFunc(events, func(e event) bool { return e.Slot == faultSlot })
	dutyIndex := slices.IndexFunc(events, func(e event) bool { return e.Slot == faultSlot && e.Type == "attester" })
	queryIndex := slices.IndexFunc(original.Queries, func(q query) bool { return q.Status == "assigned" })
	deleteEvent := func(index int) func(*record, *stream) {
		return func(_ *record, s *stream) { s.Events = slices.Delete(s.Events, index, index+1) }
	}
	insertRepeat := func(index int) func(*record, *stream) {
		return func(_ *record, s *stream) { s.Events = slices.Insert(s.Events, index, s.Events[dutyIndex]) }
	}
	shiftReceipt := func(index int, shift time.Duration) func(*record, *stream) {
		return func(_ *record, s *stream) { s.Events[index].ReceivedAt = s.Events[index].ReceivedAt.Add(shift) }
	}
	for rule, corrupt := range map[string]func(r *record, signer *stream){
		"P1/slot_order":           deleteEvent(slotIndex),
		"P1/duty_outside_slot":    insertRepeat(len(events)),
		"P1/early_slot":           shiftReceipt(slotIndex, -2*time.Second),
		"P1/late_without_flag":    shiftReceipt(slotIndex, 2*time.Second),
		"P1/unreported_duty":      deleteEvent(dutyIndex),
		"P2/two_ids":              func(_ *record, s *stream) { s.Events[dutyIndex].ID += "0" },
		"P2/repeat_in_connection": insertRepeat(dutyIndex),
		"P2/under_two_votes":      func(r *record, _ *stream) { r.Votes = r.Votes[:1] },
		"P2/late":                 shiftReceipt(dutyIndex, 9*time.Second),
		"P2/wrong_duty":           func(_ *record, s *stream) { s.Events[dutyIndex].Definitions = []definition{{}} },
		"P2/fired_and_missed":     func(_ *record, s *stream) { s.Events[dutyIndex].Status = "missed" },
		"P3/slow":                 func(r *record, _ *stream) { r.Queries[queryIndex].Interval.Start = r.Genesis },
		"P3/wrong_answer":         func(r *record, _ *stream) { r.Queries[queryIndex].Status = "not_assigned" },
		"P3/no_result":            func(r *record, _ *stream) { r.Queries[queryIndex].Status = "" },
		"P4/slow_exit":            func(r *record, _ *stream) { r.ExitTimes = append(r.ExitTimes, time.Second) },
		"P5/early":                shiftReceipt(dutyIndex, -2*time.Second),
		"P5/lost":                 func(_ *record, s *stream) { s.Events[dutyIndex].Status = "expired" },
		"API/filter":              func(_ *record, s *stream) { s.IsFiltered = true },
	} {
		corrupted, signer := *original, *original.Streams[0]
		signer.Events = slices.Clone(events)
		corrupted.Streams = append([]*stream{&signer}, original.Streams[1:]...)
		corrupted.Queries = slices.Clone(original.Queries)
		corrupt(&corrupted, &signer)
		if count := len(checkRecord(&corrupted)[rule]); count <= len(baseline[rule]) {
			t.Errorf("rule %s has %d violations, expected more than before the change", rule, count)
		}
	}
}
