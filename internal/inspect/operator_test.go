package inspect

import (
	"fmt"
	"testing"

	"bifrost.internal/dutyd/duty"
)

func TestOnlyEventsWithTheSameOutcomeAreMerged(t *testing.T) {
	shared := []duty.ValidatorIndex{1, 2, 3, 4, 5}
	var events []duty.Event
	for _, event := range []duty.Event{
		{Status: duty.Expired, Validators: shared[:1]},
		{Status: duty.Expired, Validators: shared[2:3]},
		{Status: duty.Missed, Validators: shared[1:2]},
		{Status: duty.Missed},
		{Status: duty.Missed, Validators: shared[3:4]},
		{Status: duty.Missed, DependentRoot: duty.Root{1}, Validators: shared[4:]},
	} {
		events = appendEvent(events, &event)
	}
	var actual []any
	for _, event := range events {
		actual = append(actual, event.Validators)
	}
	if expected := "[[1 3] [2] [] [4] [5]]"; fmt.Sprint(actual) != expected {
		t.Errorf("the events have the validators %v, expected %s", actual, expected)
	}
}
