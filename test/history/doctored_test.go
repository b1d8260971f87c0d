//go:build history

package history

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/test/require"
)

// falsifications maps each rule to a change of a record, and of its signer's stream, that the rule must report.
type falsifications map[string]func(r *record, signer *stream)

// TestCheckerRejectsDoctoredRecords changes one fact at a time in the record of a run without faults.
func TestCheckerRejectsDoctoredRecords(t *testing.T) {
	t.Parallel()
	original := &recordHistory(t, topology{nodeCount: 3}, func(*operator) {}).record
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
	checkFalsifications(t, original, falsifications{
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
	})
}

func TestCheckerRejectsDoctoredHandovers(t *testing.T) {
	t.Parallel()
	original := &recordHistory(t, topology{nodeCount: 2, hasProxies: true}, handoverScenarios["uninterrupted"]).record
	events := original.Handover.Signer.Events
	dutyIndex := slices.IndexFunc(events, func(e event) bool { return e.Type == "attester" && e.Status == "fired" })
	copyToOldNode := func(_ *record, s *stream) { s.Events = append(s.Events, events[dutyIndex]) }
	checkFalsifications(t, original, falsifications{
		"Handover/repeat":     copyToOldNode,
		"Handover/wrong_node": copyToOldNode,
		"Handover/lost": func(r *record, _ *stream) {
			r.Handover = &handover{Start: r.Handover.Start, Signer: &stream{LastSlot: lastSlot, Events: events[:dutyIndex]}}
		},
	})
}

func TestCheckerRejectsDoctoredNodeRecords(t *testing.T) {
	t.Parallel()
	layout := topology{nodeCount: 1, hasBeaconAPI: true}
	original := &recordHistory(t, layout, restoreScenarios["restore_after_reorg"]).record
	dutyIndex := slices.IndexFunc(original.Streams[0].Events, func(e event) bool { return e.Status == "fired" })
	orphaned := original.BeaconAnswers[slices.IndexFunc(original.BeaconAnswers, func(a beaconAnswer) bool {
		return strings.HasSuffix(a.Path, "attester/4")
	})]
	last := original.BeaconAnswers[len(original.BeaconAnswers)-1]
	orphaned.Interval = last.Interval
	addBeaconAnswer := func(answer beaconAnswer) func(*record, *stream) {
		return func(r *record, _ *stream) { r.BeaconAnswers = append(slices.Clip(r.BeaconAnswers), answer) }
	}
	addTenantAnswer := func(answer tenantAnswer) func(*record, *stream) {
		return func(r *record, _ *stream) { r.TenantAnswers = []tenantAnswer{answer} }
	}
	// The operator's token covers all clusters, so a tenant must not get this response.
	unscopedBody, err := json.Marshal(original.Streams[0].Events[dutyIndex:])
	require.NoError(t, err)
	checkFalsifications(t, original, falsifications{
		"P2/changed_record":      func(_ *record, s *stream) { s.Events[dutyIndex].FiredAt += "0" },
		"P2/not_in_backup":       func(_ *record, s *stream) { s.Events[dutyIndex].ID += "0" },
		"BeaconAPI/wrong_answer": addBeaconAnswer(orphaned),
		"BeaconAPI/failed":       addBeaconAnswer(beaconAnswer{Interval: last.Interval}),
		"BeaconAPI/slow": addBeaconAnswer(beaconAnswer{
			Interval: interval{last.Interval.Start, last.Interval.Start.Add(time.Second)},
		}),
		"Access/status": addTenantAnswer(tenantAnswer{StatusCode: 200, ExpectedStatusCode: 401}),
		"Access/leak":   addTenantAnswer(tenantAnswer{Body: string(unscopedBody)}),
	})
}

func checkFalsifications(t *testing.T, original *record, changes falsifications) {
	baseline := checkRecord(original)
	for rule, corrupt := range changes {
		corrupted, signer := *original, *original.Streams[0]
		signer.Events = slices.Clone(signer.Events)
		corrupted.Streams = append([]*stream{&signer}, original.Streams[1:]...)
		corrupted.Queries = slices.Clone(original.Queries)
		corrupt(&corrupted, &signer)
		if count := len(checkRecord(&corrupted)[rule]); count <= len(baseline[rule]) {
			t.Errorf("rule %s has %d violations, expected more than before the change", rule, count)
		}
	}
}
