package duty

import (
	"fmt"
	"slices"
)

// The kinds of notices, which a subscription selects in SubscribeOptions.Notices. A notice is an Event without an ID.
// It is not stored or replayed, never has status Fired, and is no permission to sign a duty.
//
// All notices but BatchEndNotice describe the current state. A subscriber receives them when it subscribes
// and after each change, but only while no slot or duty event is pending, so a slow subscriber skips intermediate
// states. Over HTTP, socket buffers can still hold earlier epoch and head notices, which the present ones follow.
const (
	// EpochNotice says whether the duties of Type in Epoch are Resolved, with DependentRoot, or Unresolved, with
	// Reason.
	EpochNotice EventKind = "epoch"
	// UpcomingNotice lists the duties of Type in Slot, with status Assigned, from a second before that slot starts, or
	// a quarter of a slot if that is less. They can still change, or be missed.
	UpcomingNotice EventKind = "upcoming"
	// HeadNotice names the newest block of the upstreams that won the vote, in Slot and BlockRoot.
	HeadNotice EventKind = "head"
	// PayloadNotice says that an upstream has the execution payload of the block that HeadNotice names, from Gloas on.
	PayloadNotice EventKind = "payload"
	// ProposerPreferencesNotice names the proposer of Slot, a future slot of this or the next epoch from Gloas on, with
	// status Assigned. The proposer can now sign its preferences with DependentRoot, which is not slashable. A
	// subscription receives it once, and again after each change of that root.
	ProposerPreferencesNotice EventKind = "proposer_preferences"
	// BatchEndNotice follows the fired events of Slot that were due at one instant. Duties that resolve late form
	// another batch, and a subscriber that is behind receives one notice for several batches.
	BatchEndNotice EventKind = "batch_end"
)

// Resolved is the status of an EpochNotice whose duties can be queried.
const Resolved Status = "resolved"

var noticeKinds = []EventKind{
	EpochNotice, UpcomingNotice, HeadNotice, BatchEndNotice, PayloadNotice, ProposerPreferencesNotice,
}

// IsNotice reports whether the kind is that of a notice.
func (k EventKind) IsNotice() bool { return slices.Contains(noticeKinds, k) }

// CheckNotice returns an error unless IsNotice is true.
func (k EventKind) CheckNotice() error {
	if !k.IsNotice() {
		return fmt.Errorf("unknown notice %.40q, expected one of %s", k, noticeKinds)
	}
	return nil
}

// appendNoticeFields appends the fields that the notice's kind defines, after Slot and Epoch.
func (e *Event) appendNoticeFields(buffer []byte) []byte {
	buffer = appendString(buffer, `,"notice":`, string(e.Kind))
	if e.Status != "" {
		buffer = appendStatus(append(appendString(buffer, `,"type":`, e.Type.String()), ','), e.Status, e.Reason)
	}
	buffer = appendTime(buffer, `,"slot_start":"`, e.SlotStart)
	if !e.DependentRoot.IsZero() {
		buffer = appendDependentRoot(buffer, &e.DependentRoot)
	}
	if !e.BlockRoot.IsZero() {
		buffer = append(appendHex(append(buffer, `,"block_root":"`...), e.BlockRoot[:]), '"')
	}
	return buffer
}
