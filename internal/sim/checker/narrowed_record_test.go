package checker

import (
	"slices"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/report"
)

// An earlier listing has the undecided record with one more validator than its outcome.
func TestRecordThatLostAValidatorIsListedOnceOnlyWithItsAbortedPart(t *testing.T) {
	for _, hasAbortedPart := range []bool{true, false} {
		r := generateRun(t, "faults=[]")
		stored := r.findStored(0, duty.SyncMessage, 126)
		earlier, aborted := *stored, *stored
		earlier.Status, earlier.ReadAt, earlier.NodeFiredAt = duty.Unconfirmed, r.getTime(126, 0), 0
		aborted.Status, aborted.Reason, aborted.Voided, aborted.Digest = duty.Missed, duty.ReasonUnknownValidator, true, 0
		stored.Validators, aborted.Validators, stored.Digest = stored.Validators[1:], stored.Validators[:1], 0
		r.records = slices.Insert(r.records, 0, history.Record(&earlier))
		if hasAbortedPart {
			r.records = append(r.records, &aborted)
		}
		hasRepeat := slices.ContainsFunc(r.checkRecords().Violations, func(v report.Violation) bool {
			return v.Rule == "fired_twice"
		})
		if hasRepeat == hasAbortedPart {
			t.Errorf("with hasVoidedPart %t, fired_twice is reported: %t", hasAbortedPart, hasRepeat)
		}
	}
}
