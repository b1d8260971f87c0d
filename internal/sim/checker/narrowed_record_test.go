package checker

import (
	"slices"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/report"
)

// An earlier listing has the undecided record with one more validator than its outcome.
func TestRecordThatLostAValidatorIsListedOnceOnlyWithItsVoidedPart(t *testing.T) {
	for _, hasVoidedPart := range []bool{true, false} {
		r := generateRun(t, "faults=[]")
		stored := r.findStored(0, duty.SyncMessage, 126)
		earlier, voided := *stored, *stored
		earlier.Status, earlier.ReadAt, earlier.NodeFiredAt = duty.Unconfirmed, r.getTime(126, 0), 0
		voided.Status, voided.Reason, voided.Voided, voided.Digest = duty.Missed, duty.ReasonUnknownValidator, true, 0
		stored.Validators, voided.Validators, stored.Digest = stored.Validators[1:], stored.Validators[:1], 0
		r.records = slices.Insert(r.records, 0, history.Record(&earlier))
		if hasVoidedPart {
			r.records = append(r.records, &voided)
		}
		hasRepeat := slices.ContainsFunc(r.checkRecords().Violations, func(v report.Violation) bool {
			return v.Rule == "fired_twice"
		})
		if hasRepeat == hasVoidedPart {
			t.Errorf("with hasVoidedPart %t, fired_twice is reported: %t", hasVoidedPart, hasRepeat)
		}
	}
}
