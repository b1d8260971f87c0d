// Package stored holds the state that the store keeps for the next start, besides records.
package stored

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
)

// State is the argument of SaveState. Each one replaces the previous one whole.
type State struct {
	// Spec is nil while the chain is unknown.
	Spec *duty.ChainSpec
	// IsSpecConfirmed is false if neither the configuration nor a majority of the upstreams named the chain.
	IsSpecConfirmed bool
	// HeadSlot is the slot of a head in the epoch of the newest head that was seen.
	HeadSlot duty.Slot
	Sets     []Set
	// SlotTime is that of the clock's record, which a reboot deletes. It is set while Spec is unproven, and after a
	// change of the slot duration.
	SlotTime record.SlotTime
	// HasScheduleConflict is true if the heads have contradicted the slot times of Spec.
	HasScheduleConflict bool
	// ProvenChangeEpoch is the epoch of the last change to shorter slots in Spec that a head has proven, or zero.
	ProvenChangeEpoch duty.Epoch
	// List is written if it differs from the last one. It is the store's list only once a commit names it.
	List List
	// LookupTimestamp is loaded only with the List that it was saved with.
	LookupTimestamp LookupTimestamp
	LaggingBranches []LaggingBranch
	// HasRefutedClaim is true if an upstream has named an incorrect dependent root, and no correct one since.
	HasRefutedClaim bool
	// MaxDrift dates the derived misses for a reader of the store. It is not loaded.
	MaxDrift time.Duration
	// ClosedRange starts at a commit's UnreportedSince, and holds the slots that have ended since without an outcome to
	// commit. Sets can lack their epoch, so a gap must not start in them. It is loaded into Start.UnreportedSince.
	ClosedRange record.TimeRange
}

// LaggingBranch is a root that the vote has replaced, or that a lagging upstream has reported.
type LaggingBranch struct {
	Boundary duty.Epoch `json:"boundary"`
	Root     duty.Root  `json:"root"`
	// Slot is the lowest head slot with which an upstream is not behind on the branch.
	Slot duty.Slot `json:"slot"`
}

// LookupTimestamp tells how long the validators that the last lookup did not find certainly have no duties.
type LookupTimestamp struct {
	IsKnown bool
	// Epoch is that of the lookup, and SourceEpoch that of its upstream's head.
	Epoch, SourceEpoch duty.Epoch
}

// Set is a duty set with its key and the state of its root.
type Set struct {
	Endpoint dutyset.Endpoint
	Epoch    duty.Epoch
	Root     duty.Root
	// IsFinal is true if a head has passed the epoch boundary of Root, and IsOrphaned if the vote has replaced Root.
	// A sync committee has no root, and is final if the upstreams that have not served it cannot outvote those that
	// have.
	IsFinal, IsOrphaned bool
	// IsOfDowntime is true if the set has come into use or was replaced in or after a downtime, or at a time that the
	// next start would count as one. It is also true while an upstream serves a second root that a standby could use.
	IsOfDowntime bool
	Duties       *dutyset.Set
	// Digest is set by the store.
	Digest record.SetDigest
}

// IsRootOrphaned reports whether sets has the duties of endpoint and epoch, but none in use under root.
func IsRootOrphaned(sets []Set, endpoint dutyset.Endpoint, epoch duty.Epoch, root duty.Root) bool {
	hasSameDuties := func(set Set) bool { return set.Endpoint == endpoint && set.Epoch == epoch }
	isInUse := func(set Set) bool { return hasSameDuties(set) && set.Root == root && !set.IsOrphaned }
	return slices.ContainsFunc(sets, hasSameDuties) && !slices.ContainsFunc(sets, isInUse)
}

// List is a validator list with its lookup results. The zero value is no list.
type List struct {
	Registry *dutyset.Registry
	// SourceDigest identifies the input that the list was parsed from. It is zero if there is none.
	SourceDigest [32]byte
}

// SaveResult says which parts of a State are durable. With Err it lists those that were saved before the error.
type SaveResult struct {
	// Sets holds the durable elements of State.Sets, with their digests.
	Sets []Set
	// List is State.List, and ListID its name for a commit. Both are zero unless it is durable.
	List   List
	ListID record.ListID
	Err    error
}

// ListOrigin says what a start knows about the validators of the previous process.
type ListOrigin uint8

// The origins of Start.List.
const (
	// ListUnknown means that the list is missing or damaged, so every validator counts as added.
	ListUnknown ListOrigin = iota
	// ListNeverUsed means that the store was initialized and has no record or list yet, so no validator counts as
	// added.
	ListNeverUsed
	// ListLoaded means that Start.List is the list of the last commit that named one.
	ListLoaded
	// ListImported means that Start.ImportedNames is the list record of release 0.1.0.
	ListImported
)

// Start is what a process loads before it reads records.
type Start struct {
	// State is the last saved one, without damaged sets. Its List is the committed one.
	State
	ListOrigin ListOrigin
	// ListID names List.
	ListID        record.ListID
	ImportedNames dutyset.ListDigest
	// ImportedLookups holds the lookup results of release 0.1.0, if they are intact and of Chain.
	ImportedLookups []dutyset.LookupRow

	// Chain is zero if no commit has bound the store. Otherwise Spec is nil or of this chain.
	Chain record.ChainID
	// LastFiring is the header of the latest readable record that has fired. It is zero unless Spec is nil.
	LastFiring duty.Event
	// LastEarliest is the Earliest of the last commit that had one.
	LastEarliest time.Time
	// UnreportedSince is that of the last commit that had one, or else LastEarliest.
	UnreportedSince time.Time
	// CompleteSince and CompleteRanges are those of the last commit that had one, or zero.
	CompleteSince  time.Time
	CompleteRanges []record.TimeRange
	// HistoryLoss says why the store may lack a published record. It is empty if the history is complete.
	HistoryLoss string
	// BootID identifies this boot of the host.
	BootID uint64
	// OpenedUptime is the host's uptime before the store was opened. The actor sets it.
	OpenedUptime time.Duration
	Marker       Marker
	Fences       []record.Fence
	Locks        []LoadedLock
	// UnstoredRemovals, unless nil, covers the validators that an earlier process has removed, but that List can still
	// have.
	UnstoredRemovals *record.Fence
}

// LoadedLock is a stored lock with the set that it names.
type LoadedLock struct {
	record.Lock
	// Duties is nil if the set is missing or damaged.
	Duties *dutyset.Set
	// Unlisted is sorted, and holds the validators that the lock binds, but that Duties lacks because Start.List has
	// no public key for them.
	Unlisted []duty.ValidatorIndex
}

// Marker describes the last refresh of the rollback marker.
type Marker struct {
	// IsOfThisBoot is false if the marker is missing, empty, torn or from another boot.
	IsOfThisBoot bool
	// IsEmptied is true if an earlier process stopped before it had stored a change of its list.
	IsEmptied bool
	// Uptime is the host's uptime at the refresh.
	Uptime time.Duration
	// ModifiedAt is set instead of Uptime if release 0.1.0 wrote the marker. It is the file's modification time.
	ModifiedAt time.Time
}

// GetAge returns the time since the refresh, given the host's uptime and wall clock. It requires IsOfThisBoot.
func (m Marker) GetAge(uptime time.Duration, wall time.Time) time.Duration {
	if !m.ModifiedAt.IsZero() {
		return wall.Sub(m.ModifiedAt)
	}
	return uptime - m.Uptime
}
