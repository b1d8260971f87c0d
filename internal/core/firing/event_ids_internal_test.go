package firing

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
)

func TestEventIDsIncreaseAndPrecedeRecordsThatAreSavedAhead(t *testing.T) {
	spec := duty.ChainSpec{GenesisTime: time.Unix(1_600_000_000, 0), SlotDuration: 12 * time.Second, SlotsPerEpoch: 8}
	f := &Firer{}
	f.spec = &spec
	header := duty.Event{SlotStart: spec.SlotStart(0), SlotEnd: spec.SlotStart(1)}
	aheadID := f.allocateAheadID(duty.Type(0), 1)
	var previous duty.EventID
	// The wall clock precedes the slot, stands still, steps back, and passes the slot's end.
	for _, offset := range []time.Duration{-time.Hour, 4 * time.Second, 4 * time.Second, time.Second, time.Hour} {
		f.now.Wall = header.SlotStart.Add(offset)
		for header.Type = range duty.TypeCount {
			id := f.allocateEventID(&header)
			if id.Compare(previous) <= 0 || id.Sequence >= aheadID.Sequence {
				t.Fatalf("at %s, the %s has sequence %d, expected one between %d and %d",
					offset, header.Type, id.Sequence, previous.Sequence, aheadID.Sequence)
			}
			previous = id
		}
	}
}
