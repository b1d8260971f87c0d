package rowreference_test

import (
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/rowreference"
	"bifrost.internal/dutyd/test/require"
)

// connection has the tables of both ends.
type connection struct{ server, client rowreference.Table }

// transferEvent requires that the client gets event, and returns the bytes on the wire.
func (c *connection) transferEvent(t *testing.T, event duty.Event) string {
	t.Helper()
	sent := event
	number := c.server.RemoveRows(&sent)
	data := sent.AppendJSONSuffix(rowreference.AppendMember(sent.AppendJSONPrefix(nil), number))
	var received duty.Event
	require.NoError(t, received.UnmarshalJSON(data))
	require.NoError(t, c.client.RestoreRows(data, &received))
	if !reflect.DeepEqual(received, event) {
		t.Fatalf("%s is received as %+v, expected %+v", data, received, event)
	}
	return string(data)
}

func newEvent(kind duty.EventKind, dutyType duty.Type, validators ...duty.ValidatorIndex) duty.Event {
	event := duty.Event{Kind: kind, Type: dutyType, Status: duty.Assigned, Validators: validators}
	for _, validator := range validators {
		event.ClusterKeys = append(event.ClusterKeys, duty.ClusterKey(validator%2))
		event.Definitions = append(event.Definitions, duty.Definition{ValidatorIndex: validator, CommitteeLength: 9})
	}
	return event
}

func TestOnlyAnnouncedContentIsOmitted(t *testing.T) {
	newVote := func(edit func(*duty.Event), validators ...duty.ValidatorIndex) duty.Event {
		event := newEvent(duty.DutyEvent, duty.Attester, validators...)
		edit(&event)
		return event
	}
	keep := func(*duty.Event) {}
	for name, test := range map[string]struct {
		event       duty.Event
		isReference bool
	}{
		"same rows":        {newVote(keep, 1, 2, 3), true},
		"subset":           {newVote(keep, 1, 3), true},
		"another type":     {newEvent(duty.UpcomingNotice, duty.Aggregator, 1, 2, 3), true},
		"added validator":  {newVote(keep, 1, 2, 3, 4), false},
		"other definition": {newVote(func(e *duty.Event) { e.Definitions[2].CommitteeIndex++ }, 1, 2, 3), false},
		"other cluster":    {newVote(func(e *duty.Event) { e.ClusterKeys[2]++ }, 1, 2, 3), false},
		"miss":             {newVote(func(e *duty.Event) { e.Definitions = nil }, 1, 2, 3), false},
		"unknown duties":   {newVote(keep), false},
	} {
		t.Run(name, func(t *testing.T) {
			var c connection
			c.transferEvent(t, newEvent(duty.UpcomingNotice, duty.Attester, 1, 2, 3))
			data := c.transferEvent(t, test.event)
			isReference := strings.Contains(data, `"rows_of_notice":1`) && !strings.Contains(data, "definitions")
			if isReference != test.isReference {
				t.Errorf("event is sent as %s, expected a reference: %t", data, test.isReference)
			}
		})
	}
}

func TestEveryStreamIsRestored(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		var c connection
		for range 20 {
			var validators []duty.ValidatorIndex
			for validator := range duty.ValidatorIndex(3) {
				if random.IntN(4) > 0 {
					validators = append(validators, validator)
				}
			}
			kind := []duty.EventKind{duty.DutyEvent, duty.UpcomingNotice}[random.IntN(2)]
			event := newEvent(kind, duty.Type(random.IntN(3)), validators...)
			switch change := random.IntN(8); {
			case len(validators) == 0:
			case change == 0:
				event.Definitions[0].Slot++
			case change == 1:
				event.ClusterKeys = nil
			case change == 2:
				event.Definitions = nil
			}
			c.transferEvent(t, event)
		}
	}
}

func TestInvalidReferenceIsAnError(t *testing.T) {
	for _, members := range []string{`0`, `1`, `3`, `"2"`, `2,"validators":["1","4"]`, `2,"validators":["1","1"]`} {
		var c connection
		c.transferEvent(t, newEvent(duty.UpcomingNotice, duty.Attester, 4))
		c.transferEvent(t, newEvent(duty.UpcomingNotice, duty.Attester, 1, 2, 3))
		data := []byte(`{"type":"attester","rows_of_notice":` + members + `}`)
		var event duty.Event
		require.NoError(t, event.UnmarshalJSON(data))
		if c.client.RestoreRows(data, &event) == nil {
			t.Errorf("%s is restored to %+v, expected an error", data, event)
		}
	}
}
