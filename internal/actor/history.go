package actor

import (
	"errors"
	"slices"

	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
)

// preloadedHistory is read with the rest of the store. The machine asks for its history only once it has a chain and a
// clock, and publishes no slot until then, so a disk that stalls in between must not delay the answer.
type preloadedHistory struct {
	request record.HistoryRequest
	result  record.Result
}

// preloadHistory reads the records of the wall clock's current epoch. It returns nil if the slots of the records are
// unknown.
func (a *Actor) preloadHistory(start *stored.Start) *preloadedHistory {
	var request record.HistoryRequest
	if spec := start.Spec; spec != nil {
		// The last commit bounds the read if the wall clock is slow.
		slot := max(spec.SlotAt(a.config.Clock.Now().Wall.Add(-a.config.Machine.MaxDrift)), spec.SlotAt(start.LastEarliest))
		request = record.HistoryRequest{FromSlot: spec.FirstSlot(spec.EpochOf(slot)), DefinitionsFromSlot: slot}
	} else if a.store.HasRecords() {
		return nil
	}
	operation := record.Operation{Kind: record.LoadHistory, History: request}
	return &preloadedHistory{request, operation.Execute(a.store)}
}

// findResult returns the result of request, unless that needs another read. It is valid on a nil receiver.
func (p *preloadedHistory) findResult(request record.HistoryRequest) (result record.Result, isFound bool) {
	if p == nil || request.FromSlot < p.request.FromSlot || request.DefinitionsFromSlot < p.request.DefinitionsFromSlot {
		return result, false
	}
	result = p.result
	result.History.Records = slices.DeleteFunc(result.History.Records, func(r record.Record) bool {
		return r.Header.Slot < request.FromSlot
	})
	return result, result.Err == nil ||
		errors.Is(result.Err, record.ErrIncompleteHistory) && request.FromSlot == p.request.FromSlot
}

// takePreloadedResult returns the result of operation if that is the first history request and needs no read.
// operation can be nil.
func (a *Actor) takePreloadedResult(operation *record.Operation) (result record.Result, isFound bool) {
	if operation != nil && operation.Kind == record.LoadHistory {
		result, isFound = a.preloadedHistory.findResult(operation.History)
		a.preloadedHistory = nil
	}
	return result, isFound
}
