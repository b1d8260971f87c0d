package duty_test

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

// listStreamLines returns an upcoming notice, its fired event, and two events of a gateway that share their header.
func listStreamLines() [][]byte {
	fired, upcoming, single := newCompleteEvent(3), newCompleteEvent(3), newCompleteEvent(1)
	upcoming.Kind = duty.UpcomingNotice
	single.ClusterKeys = nil
	lines := [][]byte{upcoming.AppendJSON(nil), fired.AppendJSON(nil), single.AppendJSON(nil)}
	single.ID.Incarnation++
	single.Validators[0]++
	return append(lines, single.AppendJSON(nil))
}

func FuzzEventDecoderMatchesUnmarshalJSON(f *testing.F) {
	lines := listStreamLines()
	f.Add(lines[0], lines[1])
	f.Add(lines[2], lines[3])
	f.Add([]byte(`{,"validators":["0"]}`), []byte(` { ,"cluster_keys":[]}`))
	for _, replacement := range [][2]string{
		{`"fired"`, `"expired"`}, {`"id":"`, `"id":"x`}, {`]}`, `],"status":"missed"}`}, {`]}`, `]`},
		{`"1234567"`, `"7654321"`}, {`,"late"`, `,"nested":{"a":1,"validators":["9"]},"late"`},
		{`,"id":"`, `,"nested":{"a":1,"id":"1-1-1"},"id":"`}, {`,"late"`, `,"id":"5-5-5","late"`},
	} {
		for index := 0; index < len(lines); index += 2 {
			first := bytes.ReplaceAll(lines[index], []byte(replacement[0]), []byte(replacement[1]))
			second := bytes.ReplaceAll(lines[index+1], []byte(replacement[0]), []byte(replacement[1]))
			f.Add(lines[index], second)
			f.Add(first, second)
		}
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var decoder duty.EventDecoder
		for _, line := range [][]byte{first, second} {
			var actual, expected duty.Event
			err, expectedErr := decoder.Decode(line, &actual), expected.UnmarshalJSON(line)
			if (err == nil) != (expectedErr == nil) || (err == nil && !reflect.DeepEqual(actual, expected)) {
				t.Fatalf("%s is decoded to %+v (error %v), expected %+v (error %v)", line, actual, err, expected, expectedErr)
			}
		}
	})
}

func TestContinuationNeedsAPreviousEventOfItsSlotAndType(t *testing.T) {
	previous := string(listStreamLines()[2])
	for name, test := range map[string]struct {
		lines     []string
		id        string
		isDecoded bool
	}{
		"same batch":   {[]string{previous}, "16000000-8-2", true},
		"first event":  {nil, "16000000-8-2", false},
		"after a slot": {[]string{previous, `{"id":"16000000-1-0"}`}, "16000000-8-2", false},
		"other slot":   {[]string{previous}, "16000001-8-2", false},
		"other type":   {[]string{previous}, "16000000-8-3", false},
	} {
		var decoder duty.EventDecoder
		var event duty.Event
		for _, line := range test.lines {
			require.NoError(t, decoder.Decode([]byte(line), &event))
		}
		isDecoded := decoder.DecodeContinuation([]byte(`{"id":"`+test.id+`","validators":["7"]}`), &event)
		hasOwnRows := event.ID.String() == test.id && slices.Equal(event.Validators, []duty.ValidatorIndex{7})
		if isDecoded != test.isDecoded || (isDecoded && (!hasOwnRows || event.Definitions != nil)) {
			t.Errorf("%s: event is %+v, decoded: %t, expected %t", name, event, isDecoded, test.isDecoded)
		}
	}
}

func TestDecoderReusesOnlyEqualRowsOfAHistory(t *testing.T) {
	var decoder duty.EventDecoder
	var previous duty.Event
	for index, c := range []struct {
		validator duty.ValidatorIndex
		cluster   duty.ClusterKey
		isReused  bool
	}{{1, 5, false}, {1, 5, true}, {1, 6, false}, {2, 6, false}, {2, 6, true}} {
		expected := duty.Event{
			ID: duty.EventID{Slot: 1, Incarnation: 1, Sequence: uint32(index + 1)}, Kind: duty.DutyEvent, Slot: 1,
			Type: duty.Type(index), Status: duty.Expired,
			Validators: []duty.ValidatorIndex{c.validator}, ClusterKeys: []duty.ClusterKey{c.cluster},
		}
		var actual duty.Event
		require.NoError(t, decoder.Decode(expected.AppendJSON(nil), &actual))
		isReused := index > 0 && &actual.Validators[0] == &previous.Validators[0]
		if !reflect.DeepEqual(actual, expected) || isReused != c.isReused {
			t.Errorf("event %d is %+v with reused rows %t, expected %+v and %t", index, actual, isReused, expected, c.isReused)
		}
		previous = actual
	}
}
