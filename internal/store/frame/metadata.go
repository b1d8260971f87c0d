package frame

import (
	"math"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
)

// Metadata is the content of a frame without its rows.
type Metadata struct {
	// Checkpoint is set in the first frame of a log, and when the chain is bound. Changes apply after it.
	Checkpoint *Checkpoint
	Changes
	Events   []Event
	Contents Contents
}

// Changes holds what a commit stores besides events. In a State it is the sum of all commits.
type Changes struct {
	Fences []record.Fence
	Locks  []record.Lock
	// The following fields are zero if they do not change.
	List                                     record.ListID
	Earliest, UnreportedSince, CompleteSince time.Time
	CompleteRanges                           []record.TimeRange
	// FencedSegment is the first segment of the latest process that requested a global fence without an exemption. That
	// fence covers whatever is missing from earlier segments.
	FencedSegment uint64
	// AssignmentLengths has the durable length of each file of assignments, by the slot in its name. A length of zero
	// removes a file from the State.
	AssignmentLengths map[duty.Slot]int64
}

// State is everything that commits make durable, except events.
type State struct {
	StoreID uint64
	Chain   record.ChainID
	// NeedsFence is true from a history loss until the next global fence.
	NeedsFence bool
	ListOrigin stored.ListOrigin
	Changes
}

// Checkpoint lets a start read only the newest log.
type Checkpoint struct {
	State
	// PrunedBefore is the slot after the highest one that was pruned.
	PrunedBefore    duty.Slot
	EarlierSegments []SegmentSummary
}

// SegmentSummary is what a checkpoint says about an earlier segment.
type SegmentSummary struct {
	Number, FileID uint64
	// DurableLength is the prefix of the log that must be readable, because its records may have been published.
	DurableLength int64
	Slots         SlotRange
	Contents      Contents
}

// Contents summarizes the events of a frame or a segment, so that a filter can skip it and its key tables are kept.
type Contents struct {
	// EventMask has the bit of GetEventBit for each event.
	EventMask uint64
	// HasInlineNames is true if the cluster or public key of some row is in no key table.
	HasInlineNames bool
	KeyTables      []uint64
}

// NewUnknownContents returns the contents of a segment of format 1, which any filter must read.
func NewUnknownContents() Contents { return Contents{EventMask: math.MaxUint64, HasInlineNames: true} }

// IncludeContents adds other. It does not modify the elements of KeyTables, which a copy of c may share.
func (c *Contents) IncludeContents(other Contents) {
	c.EventMask, c.HasInlineNames = c.EventMask|other.EventMask, c.HasInlineNames || other.HasInlineNames
	for _, id := range other.KeyTables {
		if !slices.Contains(c.KeyTables, id) {
			c.KeyTables = append(slices.Clip(c.KeyTables), id)
		}
	}
}

// GetEventBit returns the bit of a type and a stored status in Contents.EventMask.
func GetEventBit(dutyType duty.Type, status duty.Status) uint64 {
	return 1 << (4*int(dutyType) + 1 + slices.Index([]duty.Status{duty.Fired, duty.Missed, duty.Unconfirmed}, status))
}

// RowsLocation locates a validator block and the detail block after it. The zero value means no rows.
type RowsLocation struct{ Offset, ValidatorLength, DetailLength int64 }

// Event is a record or an outcome. Its rows are in the same file, in its own frame or in an earlier one.
type Event struct {
	Header duty.Event
	// IsAhead, SavedAs and UnresolvedClusters are those of record.Record.
	IsOutcome, IsAhead bool
	SavedAs            duty.EventID
	UnresolvedClusters []record.ClusterKey
	Rows               RowsLocation
}

// NewEvent returns the entry of r without its rows.
func NewEvent(r *record.Record, isOutcome bool) Event {
	return Event{
		Header: r.Header, IsOutcome: isOutcome, IsAhead: r.IsAhead, SavedAs: r.SavedAs,
		UnresolvedClusters: r.UnresolvedClusters,
	}
}

// NewRecord is the inverse of NewEvent.
func (e *Event) NewRecord(rows *record.Rows) record.Record {
	return record.Record{
		Header: e.Header, Rows: rows, IsAhead: e.IsAhead, SavedAs: e.SavedAs, UnresolvedClusters: e.UnresolvedClusters,
	}
}

// GetSavedID returns the ID that a record shares with its outcome.
func (e *Event) GetSavedID() duty.EventID {
	if e.SavedAs.IsZero() {
		return e.Header.ID
	}
	return e.SavedAs
}
