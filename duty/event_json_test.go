package duty_test

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

// reflectedEvent has the fields and tags of duty.Event without its JSON methods.
type reflectedEvent duty.Event

func newAttesterDefinition() duty.Definition {
	return duty.Definition{
		PublicKey: duty.PublicKey{0xab, 47: 0xcd}, ValidatorIndex: 1_234_567, Slot: 16_000_000,
		CommitteeIndex: 12, CommitteeLength: 480, CommitteesAtSlot: 64, ValidatorCommitteeIndex: 345,
	}
}

// newCompleteEvent sets every field.
func newCompleteEvent(rowCount int) duty.Event {
	newTime := func(seconds int64) time.Time { return time.Unix(1_800_000_000+seconds, 123_456_789).UTC() }
	definition := newAttesterDefinition()
	return duty.Event{
		ID: duty.EventID{Slot: 16_000_000, Incarnation: 0xabc, Sequence: 2}, Kind: duty.DutyEvent,
		Slot: 16_000_000, Epoch: 500_000, Status: duty.Fired, Reason: "quote\" newline\n", Type: duty.Attester,
		SlotStart: newTime(1), SlotEnd: newTime(2), Deadline: newTime(3), DueAt: newTime(4), FiredAt: newTime(5),
		ClockEarliest: newTime(6), ClockLatest: newTime(7), SyncDuration: 550 * time.Microsecond,
		Late: true, Verified: true, Voided: true, DependentRoot: duty.Root{0xef},
		Validators:  slices.Repeat([]duty.ValidatorIndex{definition.ValidatorIndex}, rowCount),
		Definitions: slices.Repeat([]duty.Definition{definition}, rowCount),
		ClusterKeys: slices.Repeat([]duty.ClusterKey{1 << 63}, rowCount),

		UnresolvedClusterKeys: []duty.ClusterKey{3, 5},
	}
}

func convertThroughJSON[T any](t *testing.T, value any) T {
	t.Helper()
	data, err := json.Marshal(value)
	require.NoError(t, err)
	var decoded T
	if err := json.Unmarshal(data, &decoded); err != nil {
		t.Fatalf("decode %s: %v", data, err)
	}
	return decoded
}

func expectRoundTrip[T any](t *testing.T, expected T) {
	t.Helper()
	if actual := convertThroughJSON[T](t, expected); !reflect.DeepEqual(actual, expected) {
		t.Errorf("decoded %+v, expected %+v", actual, expected)
	}
}

func TestEventJSONCoversEveryField(t *testing.T) {
	event := newCompleteEvent(2)
	for field, value := range reflect.ValueOf(event).Fields() {
		if value.IsZero() && field.Name != "BlockRoot" { // Only a head notice has it.
			t.Errorf("newCompleteEvent does not set %s", field.Name)
		}
	}
	expectRoundTrip(t, event)
	reflected := convertThroughJSON[reflectedEvent](t, event)
	reflected.ID, reflected.Kind = event.ID, event.Kind
	if !reflect.DeepEqual(duty.Event(reflected), event) {
		t.Errorf("decoded by struct tags %+v, expected %+v", reflected, event)
	}
}

func TestEventJSONOmitsUnsetFields(t *testing.T) {
	for expected, event := range map[string]duty.Event{
		`{"slot":"100","epoch":"3","status":"on_time","slot_end":"1970-01-01T00:00:02Z"}`: {
			Kind: duty.SlotEvent, Slot: 100, Epoch: 3, Status: duty.OnTime, SlotEnd: time.Unix(2, 0).UTC(),
		},
		`{"slot":"0","epoch":"0","type":"proposer","status":"missed","reason":"unresolved","late":false,"verified":false,"validators":[]}`: {
			Kind: duty.DutyEvent, Status: duty.Missed, Reason: duty.ReasonUnresolved,
		},
		`{"slot":"7","epoch":"0","notice":"head","block_root":"` + duty.Root{1}.String() + `"}`: {
			Kind: duty.HeadNotice, Slot: 7, BlockRoot: duty.Root{1},
		},
		`{"slot":"7","epoch":"0","notice":"upcoming","type":"attester","status":"assigned","validators":["3"]}`: {
			Kind: duty.UpcomingNotice, Slot: 7, Type: duty.Attester, Status: duty.Assigned, Validators: []duty.ValidatorIndex{3},
		},
	} {
		if actual := string(event.AppendJSON(nil)); actual != expected {
			t.Errorf("encoded %s, expected %s", actual, expected)
		}
		expectRoundTrip(t, event)
	}
}

func TestValidatorJSONWithoutAnIndexOrAKeyIsRefused(t *testing.T) {
	zeroKey := `{"pubkey":"` + duty.PublicKey{}.String() + `"}`
	for _, element := range []string{
		`{}`, `null`, `{"cluster":"a"}`, `{"public_key":"0x01"}`, `{"pubkey":null}`, zeroKey,
	} {
		var validators []duty.Validator
		if err := json.Unmarshal([]byte(`[{"index":"7"},`+element+`]`), &validators); err == nil {
			t.Errorf("element %s decodes to validators %v, expected an error", element, validators)
		}
	}
}

func TestResultJSONRoundTrips(t *testing.T) {
	expectRoundTrip(t,
		duty.Result{Status: duty.Assigned, DependentRoot: duty.Root{1}, Definition: newAttesterDefinition()})
	expectRoundTrip(t, duty.Result{Status: duty.NotAssigned, Reason: duty.ReasonUnknownValidator})
	expectRoundTrip(t, duty.SetResult{Status: duty.Unresolved, Reason: duty.ReasonReorg})
	expectRoundTrip(t, duty.SetResult{Status: duty.NotAssigned, DependentRoot: duty.Root{1}})
	expectRoundTrip(t, duty.ValidatorChanges{
		Added:   []duty.Validator{{Index: 0}, {Index: 7, Cluster: "a"}},
		Removed: []duty.Validator{},
		Pending: []duty.Validator{{PublicKey: duty.PublicKey{1}}},
	})

	expected := []duty.Definition{
		newAttesterDefinition(), {ValidatorIndex: 9, SyncCommitteeIndices: []duty.SyncCommitteeIndex{3, 511}},
	}
	result := convertThroughJSON[duty.SetResult](t,
		map[string]any{"status": "assigned", "definitions": expected, "unknown": []int{1}})
	if actual := slices.Collect(result.Definitions.Values()); !reflect.DeepEqual(actual, expected) {
		t.Errorf("decoded %+v, expected %+v", actual, expected)
	}
	expectRoundTrip(t, result)
}

type jsonCodec[T any] interface {
	*T
	json.Unmarshaler
	AppendJSON([]byte) []byte
}

// checkStableEncoding requires that a decoded value encodes to one line of valid JSON that decodes to itself.
func checkStableEncoding[T any, P jsonCodec[T]](t *testing.T, data []byte) {
	first, second := P(new(T)), P(new(T))
	if first.UnmarshalJSON(data) != nil {
		return
	}
	encoded := first.AppendJSON(nil)
	if err := json.Unmarshal(encoded, second); err != nil || bytes.ContainsAny(encoded, "\r\n") {
		t.Fatalf("encoding %q is not one line of JSON: %v", encoded, err)
	}
	if again := second.AppendJSON(nil); !bytes.Equal(again, encoded) {
		t.Fatalf("second encoding %s, expected %s", again, encoded)
	}
}

func FuzzEventJSON(f *testing.F) {
	f.Add(new(newCompleteEvent(2)).AppendJSON(nil))
	f.Fuzz(checkStableEncoding[duty.Event])
}

func FuzzSetResultJSON(f *testing.F) {
	f.Add([]byte(`{"status":"assigned","definitions":[{"validator_index":"1","validator_sync_committee_indices":["2"]}]}`))
	f.Fuzz(checkStableEncoding[duty.SetResult])
}

// BenchmarkEventJSON uses the attester event of a node with 40,000 validators.
func BenchmarkEventJSON(b *testing.B) {
	event := newCompleteEvent(1250)
	data := event.AppendJSON(nil)
	for name, operation := range map[string]func() error{
		"encode":            func() error { _, err := event.MarshalJSON(); return err },
		"encode_reflection": func() error { _, err := json.Marshal(reflectedEvent(event)); return err },
		"decode":            func() error { return new(duty.Event).UnmarshalJSON(data) },
		"decode_reflection": func() error { return json.Unmarshal(data, new(reflectedEvent)) },
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			b.ReportAllocs()
			for b.Loop() {
				if err := operation(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
