package record

import (
	"time"

	"bifrost.internal/dutyd/duty"
)

// Store is the durable storage that operations run against.
type Store interface {
	LoadHistory(HistoryRequest) (History, error)
	Commit(Commit) error
	LimitPruneSlot(pruneBefore duty.Slot, retainedSince time.Time) duty.Slot
	Maintain(pruneBefore duty.Slot) error
}

// OperationKind selects the method of Store that an operation calls.
type OperationKind uint8

// The kinds of operations.
const (
	LoadHistory OperationKind = iota
	CommitRecords
	MaintainStore
)

// Operation is one call that the state machine asks of the store. Only the arguments for Kind are set.
type Operation struct {
	Kind        OperationKind
	History     HistoryRequest
	Commit      Commit
	PruneBefore duty.Slot
	// RetainedSince is the start of PruneBefore under the spec in use.
	RetainedSince time.Time
}

// Result completes an Operation.
type Result struct {
	History History
	Err     error
}

// Execute runs the operation against store.
func (o *Operation) Execute(store Store) Result {
	var result Result
	switch o.Kind {
	case LoadHistory:
		result.History, result.Err = store.LoadHistory(o.History)
	case CommitRecords:
		result.Err = store.Commit(o.Commit)
	case MaintainStore:
		result.Err = store.Maintain(store.LimitPruneSlot(o.PruneBefore, o.RetainedSince))
	}
	return result
}
