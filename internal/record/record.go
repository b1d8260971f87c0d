// Package record holds the values that the state machine passes to the store and to the event log.
package record

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"bifrost.internal/dutyd/duty"
)

// Record is an event with its stored status. A record is committed as Fired, with the content that it is delivered
// with, and stays so unless an outcome aborts it. One that is saved ahead has status Unconfirmed until its outcome.
type Record struct {
	// Header is the event without Validators and Definitions.
	Header duty.Event
	// Rows is nil in slot events and if the validators are unknown.
	Rows *Rows
	// UnresolvedClusters is sorted, and holds the clusters that a record without Rows concerns. If it is empty, that
	// can be any.
	UnresolvedClusters []ClusterKey
	// IsAhead is true in a record that is committed before its due time, under a provisional Header.ID.
	IsAhead bool
	// SavedAs is set in an outcome that has another ID than its record. It is the committed ID, which Header.ID
	// replaces.
	SavedAs duty.EventID

	// The remaining fields are not stored.

	// IsDurable is true if the store has read the record from a frame whose sync has certainly returned.
	IsDurable bool
	// IsRepublished is true if an earlier process has decided the record.
	IsRepublished bool
	// IsOrderUnknown is true in the records of a slot that a gateway may have delivered in another order.
	// In a slot event, it describes the slot that the event ends.
	IsOrderUnknown bool
	// IsConcluded is true in the records of a slot for which every responsive replica has answered or timed out.
	IsConcluded bool
	// IsExpired is true in a Fired record that is delivered as duty.Expired, also before its deadline.
	IsExpired bool
	// Lag is the time from Header.DueAt until the publication of a firing, and SyncDuration the part that the commit
	// took. Header lacks them, because it is stored before they are known.
	Lag, SyncDuration time.Duration
}

// NewHeader returns the header of an event with the fields that follow from the slot of id.
func NewHeader(spec *duty.ChainSpec, kind duty.EventKind, id duty.EventID) duty.Event {
	return duty.Event{
		ID: id, Kind: kind, Slot: id.Slot, Epoch: spec.EpochOf(id.Slot), SlotStart: spec.SlotStart(id.Slot),
		SlotEnd: spec.SlotStart(id.Slot + 1),
	}
}

// NewAbortedHeader returns header as that of a record that was written and does not fire.
func NewAbortedHeader(header duty.Event, reason duty.Reason) duty.Event {
	header.Status, header.Reason, header.Voided = duty.Missed, reason, true
	header.FiredAt, header.Verified = time.Time{}, false
	return header
}

// IsUndecided reports whether the record has no outcome yet.
func (r *Record) IsUndecided() bool {
	return r.Header.Status == duty.Unconfirmed && r.Header.Reason == ""
}

// IsLate reports whether a firing was submitted or published late.
func (r *Record) IsLate() bool { return r.Header.Late || r.Lag > duty.LateThreshold }

// IsInconclusive reports whether a further replica's answer can change a record of a gateway.
func IsInconclusive(r Record) bool {
	return r.Header.Status == duty.Unconfirmed || r.Header.Reason == duty.ReasonNoQuorum
}

// SelectType returns a copy of records with only those of dutyType.
func SelectType(records []Record, dutyType duty.Type) []Record {
	return slices.DeleteFunc(slices.Clone(records), func(r Record) bool { return r.Header.Type != dutyType })
}

// MayConcernCluster reports whether a record without Rows, and with unresolvedClusters, can stand for a duty of
// cluster.
func MayConcernCluster(unresolvedClusters []ClusterKey, cluster ClusterKey) bool {
	_, isListed := slices.BinarySearch(unresolvedClusters, cluster)
	return isListed || len(unresolvedClusters) == 0
}

// Rows holds the duties of one event in parallel slices, in increasing validator index. It is immutable, and is
// shared by events with equal duties, such as a slot's attester and aggregator events.
type Rows struct {
	Validators []duty.ValidatorIndex
	Clusters   []ClusterKey
	// Definitions is nil if the event cannot be delivered as fired.
	Definitions []duty.Definition

	// StoreEncoding and JSONEncoding are filled outside the actor, ahead of the due time if possible.
	StoreEncoding, JSONEncoding Encoding
	clusterIndex                lazyClusterIndex
}

// Len returns the number of rows. It is valid on a nil receiver.
func (r *Rows) Len() int {
	if r == nil {
		return 0
	}
	return len(r.Validators)
}

// SelectRows copies the rows for which keep returns true. It returns nil if there is none.
func (r *Rows) SelectRows(keep func(rowIndex int) bool, withDefinitions bool) *Rows {
	var rowIndices []int32 // A growing column of definitions would allocate five times its size.
	for rowIndex := range r.Validators {
		if keep(rowIndex) {
			rowIndices = append(rowIndices, int32(rowIndex))
		}
	}
	if len(rowIndices) == 0 {
		return nil
	}
	selected := &Rows{Validators: selectValues(r.Validators, rowIndices), Clusters: selectValues(r.Clusters, rowIndices)}
	if withDefinitions {
		selected.Definitions = selectValues(r.Definitions, rowIndices)
	}
	return selected
}

func selectValues[T any](column []T, rowIndices []int32) []T {
	selected := make([]T, len(rowIndices))
	for position, rowIndex := range rowIndices {
		selected[position] = column[rowIndex]
	}
	return selected
}

// StripDefinitions returns the rows without their definitions and encodings, which hold most of the memory.
// It is valid on a nil receiver.
func (r *Rows) StripDefinitions() *Rows {
	if r == nil {
		return nil
	}
	stripped := &Rows{Validators: r.Validators, Clusters: r.Clusters}
	stripped.clusterIndex.built.Store(r.clusterIndex.built.Load())
	return stripped
}

// Encoding caches bytes that are built at most once.
type Encoding struct {
	once  sync.Once
	bytes []byte
}

// GetBytes returns the cached bytes. The first call obtains them from build.
func (e *Encoding) GetBytes(build func() []byte) []byte {
	e.once.Do(func() { e.bytes = build() })
	return e.bytes
}

// ClusterKey is a stable 64-bit digest of a cluster ID. It lets stored records be filtered without the validator list.
type ClusterKey = duty.ClusterKey

// NewClusterKey returns the key of clusterID. The empty ID has key 0.
func NewClusterKey(clusterID string) ClusterKey {
	if clusterID == "" {
		return 0
	}
	digest := sha256.Sum256([]byte(clusterID))
	return ClusterKey(binary.LittleEndian.Uint64(digest[:]))
}
