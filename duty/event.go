package duty

import (
	"errors"
	"time"
)

// ErrStoreRead is wrapped in the error of a subscription that cannot read the rest of a slot whose slot event it has
// already delivered. It does not end the subscription. Further calls of Next repeat a failed read until the next slot
// starts. After that, or at once if the record is corrupt, they continue with the events that are readable.
var ErrStoreRead = errors.New("stored events are unreadable")

// EventKind distinguishes slot events, duty events and notices.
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
	// Late, Verified and FiredAt describe one node's firing. A gateway's events lack them, so they are zero there.

	// Late is true if the duty resolved after its due time, or if FiredAt is more than 100 ms after it.
	Late bool `json:"late"`
	// Verified is false if the upstreams did not confirm DependentRoot when the duty fired.
	Verified bool `json:"verified"`
	// Voided is true if the duty was missed after its record was submitted to the disk.
	Voided bool `json:"voided"`
	// DueAt is the due time on the node's wall clock.
	DueAt time.Time `json:"due_at"`
	// FiredAt is the node's wall clock when it submitted the record to the disk. The delivery follows the sync.
	// For a record that was saved ahead it is the time of the delivery.
	FiredAt time.Time `json:"fired_at"`
	// SyncDuration is the time from submitting the record until it was durable. It is set only in an event that was
	// saved ahead or aborted, because any other is stored before it is known.
	SyncDuration time.Duration `json:"sync_duration_ns"`
	// ClockEarliest and ClockLatest bound true time at the moment when the outcome was decided.
	ClockEarliest time.Time `json:"clock_earliest"`
	ClockLatest   time.Time `json:"clock_latest"`
	// DependentRoot is zero for sync committee duties and for duties that never resolved.
	DependentRoot Root `json:"dependent_root"`
	// Validators is sorted. It is empty if the duties never resolved.
	Validators []ValidatorIndex `json:"validators"`
	// Definitions is parallel to Validators and is set in Fired events only. With SubscribeOptions.ClusterKeys, it is
	// also set in an Expired event with ReasonDeadline.
	Definitions []Definition `json:"definitions"`
	// ClusterKeys is parallel to Validators, and holds a digest of each validator's cluster ID. It is set only with
	// SubscribeOptions.ClusterKeys.
	ClusterKeys []ClusterKey `json:"cluster_keys"`
	// UnresolvedClusterKeys is sorted, and holds the clusters that an event without Validators concerns. If it is empty,
	// that can be any. It is set only with SubscribeOptions.ClusterKeys.
	UnresolvedClusterKeys []ClusterKey `json:"unresolved_cluster_keys"`
	// BlockRoot is set in a HeadNotice and a PayloadNotice only.
	BlockRoot Root `json:"block_root"`
}

// LateThreshold is the delay after its due time from which an event is flagged late.
const LateThreshold = 100 * time.Millisecond
