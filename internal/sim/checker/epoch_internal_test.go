package checker

import (
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
)

func TestLostOutcomeMergesOnlyIfItsOtherValidatorsWereVoided(t *testing.T) {
	for voidedValidator, expectedCount := range map[duty.ValidatorIndex]int{2: 2, 3: 3} {
		observations := []*observation{
			{Outcome: history.Outcome{Status: duty.Fired, Validators: []duty.ValidatorIndex{1}}, subscriber: fromStore},
			{Outcome: history.Outcome{Status: duty.Missed, Voided: true, Validators: []duty.ValidatorIndex{voidedValidator}}, subscriber: fromStore},
			{Outcome: history.Outcome{Status: duty.Unconfirmed, Validators: []duty.ValidatorIndex{1, 2}}, subscriber: fromStore, at: time.Minute},
		}
		if kept := new(checker).removeRepeatedReads(observations); len(kept) != expectedCount {
			t.Errorf("with validator %d voided, %d observations remain, expected %d", voidedValidator, len(kept), expectedCount)
		}
	}
}

func TestUndecidedRecordBesideItsFiringIsNotMerged(t *testing.T) {
	var observations []*observation
	for _, at := range []time.Duration{0, time.Minute} {
		observations = append(observations,
			&observation{Outcome: history.Outcome{Status: duty.Fired, Validators: []duty.ValidatorIndex{1}}, subscriber: fromStore, at: at},
			&observation{Outcome: history.Outcome{Status: duty.Missed, Voided: true, Validators: []duty.ValidatorIndex{2}}, subscriber: fromStore, at: at})
	}
	second := &observation{Outcome: history.Outcome{Status: duty.Unconfirmed, Validators: []duty.ValidatorIndex{1, 2}}, subscriber: fromStore, at: time.Minute}
	if !slices.Contains(new(checker).removeRepeatedReads(append(observations, second)), second) {
		t.Error("the second record was merged with the first")
	}
}
