package duty

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// ErrStoreRead is wrapped in the error of a subscription that cannot read the rest of a slot whose slot event it has
// already delivered. It does not end the subscription. Further calls of Next repeat a failed read until the next slot
// starts. After that, or at once if the record is corrupt, they continue with the events that are readable.
var ErrStoreRead = errors.New("stored events are unreadable")

// EventKind tells slot events, duty events and notices apart.
type EventKind string

// The kinds of events.
const (
	SlotEvent EventKind = "slot"
	DutyEvent EventKind = "duty"
)

// Event is one entry of a node's event log, as delivered to a subscriber.
// Its slices are shared between subscribers: do not modify them.
type Event struct {
	ID        EventID   `json:"-"`
	Kind      EventKind `json:"-"`
	Slot      Slot      `json:"slot"`
	Epoch     Epoch     `json:"epoch"`
	Status    Status    `json:"status"`
	Reason    Reason    `json:"reason"`
	SlotStart time.Time `json:"slot_start"`
	SlotEnd   time.Time `json:"slot_end"`
	// Deadline is the last time on the node's wall clock that is certainly inside the slot. It bounds the start of a
	// duty, not its signatures.
	Deadline time.Time `json:"deadline"`

	// The remaining fields are set in duty events, and in notices as their kinds say.

	Type Type `json:"type"`
	// Late is true if the duty resolved after its due time, or fired more than 100 ms after it.
	Late bool `json:"late"`
	// Verified is false if the upstreams did not confirm DependentRoot when the duty fired.
	Verified bool `json:"verified"`
	// Voided is true if the duty was missed after its record was submitted to the disk.
	Voided bool `json:"voided"`
	// DueAt is the due time on the node's wall clock.
	DueAt time.Time `json:"due_at"`
	// FiredAt is the node's wall clock after the sync.
	FiredAt time.Time `json:"fired_at"`
	// SyncDuration is the time from submitting the record until it was durable.
	SyncDuration time.Duration `json:"sync_duration_ns"`
	// ClockEarliest and ClockLatest bound true time at the moment when the outcome was decided.
	ClockEarliest time.Time `json:"clock_earliest"`
	ClockLatest   time.Time `json:"clock_latest"`
	// DependentRoot is zero for sync committee duties and for duties that never resolved.
	DependentRoot Root `json:"dependent_root"`
	// Validators is sorted. It is empty if the duties never resolved.
	Validators []ValidatorIndex `json:"validators"`
	// Definitions is parallel to Validators and is set in Fired events only.
	Definitions []Definition `json:"definitions"`
	// BlockRoot is set in a HeadNotice only.
	BlockRoot Root `json:"block_root"`
}

// LateThreshold is the delay after its due time from which an event is flagged late.
const LateThreshold = 100 * time.Millisecond

// EventID is a cursor into a node's event log. It stays valid across restarts and a lost disk.
type EventID struct {
	Slot Slot
	// Incarnation identifies the process that created the event. A later process has a higher one.
	Incarnation uint64
	// Sequence is 0 for the slot event, and counts that process's duty events of the slot from 1.
	Sequence uint32
}

// Compare orders IDs as the event log does.
func (id EventID) Compare(other EventID) int {
	return cmp.Or(cmp.Compare(id.Slot, other.Slot), cmp.Compare(id.getRank(), other.getRank()), cmp.Compare(id.Sequence, other.Sequence))
}

// getRank sorts a slot event before the slot's duty events, whichever process created it.
func (id EventID) getRank() uint64 {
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
	if parts := strings.SplitN(string(text), "-", 3); len(parts) == 3 {
		slot, slotErr := strconv.ParseUint(parts[0], 10, 64)
		incarnation, incarnationErr := strconv.ParseUint(parts[1], 16, 64)
		sequence, sequenceErr := strconv.ParseUint(parts[2], 10, 32)
		if cmp.Or(slotErr, incarnationErr, sequenceErr) == nil && incarnation != 0 {
			*id = EventID{Slot(slot), incarnation, uint32(sequence)}
			return nil
		}
	}
	return fmt.Errorf("%.80q is not a dutyd event ID", text)
}

// SubscribeOptions selects the range and the content of a subscription.
// The zero value starts with the slot in progress and delivers everything.
type SubscribeOptions struct {
	// Name identifies the subscriber in the status and in logs.
	Name string
	// Cursor resumes after that event. It overrides FromSlot.
	Cursor EventID
	// FromSlot and ToSlot are inclusive. After ToSlot, Next returns io.EOF.
	FromSlot, ToSlot *Slot
	// Types and Cluster filter duty events, never slot events.
	Types   []Type
	Cluster string
	// OmitDefinitions leaves Event.Definitions empty.
	OmitDefinitions bool
	// Notices selects kinds of notices, such as HeadNotice. There are none by default, because a subscriber can take
	// every event for a slot or a duty. Set it to prepare duties ahead of their firing. See journal/notices.md.
	Notices []EventKind
}
