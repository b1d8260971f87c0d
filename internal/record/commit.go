package record

import (
	"errors"
	"time"

	"bifrost.internal/dutyd/duty"
)

// ChainID identifies the chain that a store is bound to. The zero value means unbound.
type ChainID struct {
	GenesisValidatorsRoot duty.Root
	GenesisUnixSeconds    int64
}

// NewChainID returns the identity of the chain that spec describes.
func NewChainID(spec *duty.ChainSpec) ChainID {
	return ChainID{spec.GenesisValidatorsRoot, spec.GenesisTime.Unix()}
}

// ListID names a validator list that the store has made durable. Zero names none.
type ListID uint64

// Commit is the content of one write and one sync. An empty commit tests the disk.
type Commit struct {
	// Chain binds the store, unless it is zero. Another chain than the bound one is an error without Rebinds.
	Chain ChainID
	// Rebinds lets Chain replace another chain. The records, fences and locks stay. The list's lookups are not loaded
	// again.
	Rebinds bool
	// Earliest is the clock's lower bound. The zero value keeps the previous commit's.
	Earliest time.Time
	// UnreportedSince is the start of the first slot that can have a duty without a record or an outcome, in this
	// commit or an earlier one. The zero value keeps the previous commit's.
	UnreportedSince time.Time
	// CompleteSince is the start of the slots, up to UnreportedSince, in which each duty has a record or an outcome.
	// The zero value keeps the previous commit's.
	CompleteSince time.Time
	// CompleteRanges holds the earlier such ranges, each up to UnreportedSince. The slots between them can lack
	// records, and those before the first are of unknown completeness. Nil keeps the previous commit's.
	CompleteRanges []TimeRange
	// Records holds undecided records, and Outcomes the final state of earlier records and of missed duties.
	Records, Outcomes []Record
	Fences            []Fence
	Locks             []Lock
	// List replaces the store's validator list, unless it is zero. The fence of the validators that it adds must be in
	// this commit or in an earlier one.
	List ListID
	// MarkerGeneration is the highest generation of RecordRemovals whose cause this commit or an earlier one has
	// stored.
	MarkerGeneration uint64
	// Uptime becomes the marker's refresh time, unless it is zero.
	Uptime time.Duration
}

// ErrOtherWriter means that a commit has stored nothing, because it has moved the store to a data directory in which
// another process can have fired. The next commit must have a global fence that is requested after this error.
var ErrOtherWriter = errors.New(
	"another process has used the data directory, or the rollback marker was deleted during a pause",
)

// ErrNotMarked means that the outcomes of a commit are durable, but that the rollback marker could not be written. The
// rest of the commit may or may not be stored, and must be committed again before anything relies on it.
var ErrNotMarked = errors.New("write rollback marker")

// AreOutcomesStored reports whether a commit that returned err has made its outcomes durable.
func AreOutcomesStored(err error) bool { return err == nil || errors.Is(err, ErrNotMarked) }

// ErrIncompleteHistory means that requested records are corrupt, missing or pruned. After any other error of
// LoadHistory, such as EIO, the call can be repeated.
var ErrIncompleteHistory = errors.New("the history is incomplete")

// ErrNoRecord means that the log of a slot has been pruned or deleted, or that some of its duties may never have had a
// record.
var ErrNoRecord = errors.New("its records are pruned or deleted")

// HistoryRequest selects what recovery loads.
type HistoryRequest struct {
	// FromSlot is the first slot whose records are loaded. There is no upper bound.
	FromSlot duty.Slot
	// DefinitionsFromSlot is the first slot whose records need their clusters and definitions.
	DefinitionsFromSlot duty.Slot
}

// History is what earlier processes stored.
type History struct {
	// Records is sorted by ID and has each record once, with its outcome if one was stored.
	Records []Record
}
