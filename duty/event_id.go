package duty

import (
	"bytes"
	"cmp"
	"fmt"
	"strconv"
)

// EventID is a cursor into a node's event log. It stays valid across restarts and a lost disk.
type EventID struct {
	Slot Slot
	// Incarnation identifies the process that created the event. A later process has a higher one.
	Incarnation uint64
	// Sequence is 0 for the slot event, and increases with that process's duty events of the slot. It can have gaps.
	Sequence uint32
}

// Compare orders IDs as the event log does.
func (id EventID) Compare(other EventID) int {
	return cmp.Or(cmp.Compare(id.Slot, other.Slot), cmp.Compare(id.getSortGeneration(), other.getSortGeneration()),
		cmp.Compare(id.Sequence, other.Sequence))
}

// getSortGeneration returns Incarnation, or 0 for a slot event. A process that restarts inside a slot has a higher
// Incarnation than the duty events of its predecessor, and its slot event must still sort before those.
func (id EventID) getSortGeneration() uint64 {
	if id.Sequence == 0 {
		return 0
	}
	return id.Incarnation
}

// IsZero reports whether the ID is unset.
func (id EventID) IsZero() bool { return id == EventID{} }

// AppendText appends the form that the HTTP API uses.
func (id EventID) AppendText(buffer []byte) ([]byte, error) {
	buffer = appendDecimal(buffer, "", uint64(id.Slot))
	buffer = strconv.AppendUint(append(buffer, '-'), id.Incarnation, 16)
	return appendDecimal(buffer, "-", uint64(id.Sequence)), nil
}

// MarshalText encodes the form that the HTTP API uses.
func (id EventID) MarshalText() ([]byte, error) { return id.AppendText(nil) }

func (id EventID) String() string {
	text, _ := id.AppendText(nil)
	return string(text)
}

// UnmarshalText decodes the form that MarshalText encodes.
func (id *EventID) UnmarshalText(text []byte) error {
	slotText, rest, _ := bytes.Cut(text, []byte("-"))
	generationText, sequenceText, _ := bytes.Cut(rest, []byte("-"))
	slot, slotErr := strconv.ParseUint(string(slotText), 10, 64)
	processGeneration, generationErr := strconv.ParseUint(string(generationText), 16, 64)
	sequence, sequenceErr := strconv.ParseUint(string(sequenceText), 10, 32)
	if cmp.Or(slotErr, generationErr, sequenceErr) == nil && processGeneration != 0 {
		*id = EventID{Slot(slot), processGeneration, uint32(sequence)}
		return nil
	}
	return fmt.Errorf("%.80q is not a dutyd event ID", string(text))
}
