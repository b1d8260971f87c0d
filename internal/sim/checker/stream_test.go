package checker

import (
	"slices"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/report"
)

// Operator 0 stores the attestations of slot 126 at 167 ms or later, and its subscriber does not receive them.
func TestDataLossExemptsOnlyTheDeliveryOfEarlierRecords(t *testing.T) {
	const fastClock = "{kind: clock_step, targets: [0], slot: 124, duration: 500ms, step: 4s}, "
	for faults, isRequired := range map[string]bool{
		"{kind: wipe, targets: [0], slot: 126, offset: 1500ms, duration: 20ms}":           false,
		"{kind: wipe, targets: [0], slot: 126, offset: 10ms, duration: 20ms}":             true,
		fastClock + "{kind: wipe, targets: [0], slot: 125, offset: 10ms, duration: 20ms}": true,
	} {
		r := generateRun(t, "faults=["+faults+"]")
		r.removeRecord(r.findDutyEvent(0, duty.Attester, 126))
		isReported := slices.ContainsFunc(r.checkRecords().Violations, func(v report.Violation) bool {
			return v.Rule == "stored_not_delivered"
		})
		if isReported != isRequired {
			t.Errorf("with the faults %s, stored_not_delivered is reported: %t, expected %t", faults, isReported, isRequired)
		}
	}
}
