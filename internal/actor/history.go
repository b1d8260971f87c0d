package actor

import (
	"errors"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
)

// maxScrapeInterval is Prometheus's default scrape interval.
const maxScrapeInterval = time.Minute

// preloadedHistory is read with the rest of the store. The machine asks for its history only once it has a chain and a
// clock, and publishes no slot until then, so a disk that stalls in between must not delay the answer.
type preloadedHistory struct {
	request record.HistoryRequest
	result  record.Result
}

// preloadHistory reads the epoch that the wall clock suggests. It returns nil if the slots of the records are unknown.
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

// observeUnknownProposers passes Config.ObserveDowntime the epoch's misses whose proposer the earlier processes have not
// learned, so that this one reports those that turn out to be managed. A proposer that they have learned is counted again,
// because they can have stopped before its verification or a scrape.
func (a *Actor) observeUnknownProposers() {
	if a.preloadedHistory == nil || a.config.ObserveDowntime == nil {
		return
	}
	var observed []record.Record
	for _, r := range selectUnknownProposers(a.preloadedHistory.result.History.Records) {
		if a.downtime != nil {
			set := a.downtime.findSet(duty.Proposer, r.Header.Slot)
			if set != nil && set.HasDuties(r.Header.Slot) {
				if r = newLostProposal(r.Header, set, a.downtime.selectUnrecordedRows(set, r.Header.Slot, nil)); r.Rows == nil {
					continue
				}
			} else if a.downtime.coversList(set) {
				continue
			}
		}
		r.IsRepublished = true
		observed = append(observed, r)
	}
	a.config.ObserveDowntime(observed)
}

// selectUnknownProposers returns a proposer record of each slot in which none has rows.
func selectUnknownProposers(records []record.Record) (unknown []record.Record) {
	proposals := record.SelectType(records, duty.Proposer)
	for _, r := range proposals {
		if !slices.ContainsFunc(proposals, func(other record.Record) bool { return other.Header.Slot == r.Header.Slot && other.Rows != nil }) {
			unknown = append(unknown, r)
		}
	}
	return slices.CompactFunc(unknown, func(a, b record.Record) bool { return a.Header.Slot == b.Header.Slot })
}

// newLostProposal names the proposer of a miss without rows. No published or stored record has both rows and this reason.
func newLostProposal(header duty.Event, set *dutyset.Set, rows *record.Rows) record.Record {
	header.Reason, header.DependentRoot = duty.ReasonUnresolved, set.DependentRoot
	return record.Record{Header: header, Rows: rows}
}

// observeLostProposals passes Config.ObserveDowntime the managed proposers of set whose slots were missed without them.
func (a *Actor) observeLostProposals(set stored.Set) {
	if a.config.ObserveDowntime == nil {
		return
	}
	spec, registry := a.GetSnapshot().Spec, a.GetSnapshot().Registry
	a.tryRunTask(DowntimeQueue, 2, func() {
		for slot := spec.FirstSlot(set.Epoch); slot < spec.FirstSlot(set.Epoch+1) && a.ctx.Err() == nil; slot++ {
			rows := set.Duties.GetView(registry, slot).BuildRows(registry)
			if rows == nil {
				continue
			}
			records, _ := a.store.ReadSlot(slot) // A replay reports the error.
			for _, r := range selectUnknownProposers(records) {
				a.config.ObserveDowntime([]record.Record{newLostProposal(r.Header, set.Duties, rows)})
			}
		}
	})
}

// observeLastMissedProposals passes Config.ObserveDowntime the proposals that were missed within maxScrapeInterval before the
// last commit, because the earlier process's counters may have ended before a scrape.
func (a *Actor) observeLastMissedProposals() {
	spec, committedAt := a.stateWriter.state.Spec, a.stateWriter.unreportedSince
	if spec == nil || committedAt.IsZero() || a.config.ObserveDowntime == nil {
		return
	}
	// The records from the first slot on are published again.
	endSlot := min(spec.SlotAt(committedAt)+1, spec.SlotAt(a.config.Clock.Now().Wall.Add(a.config.Machine.MaxDrift)))
	a.runTask(DowntimeQueue, func() continuation {
		for slot := spec.SlotAt(committedAt.Add(-maxScrapeInterval)); slot < endSlot && a.ctx.Err() == nil; slot++ {
			records, _ := a.store.ReadSlot(slot) // A replay reports the error.
			for _, r := range record.SelectType(records, duty.Proposer) {
				if r.IsRepublished = true; r.Header.Status == duty.Missed && r.Header.Reason != duty.ReasonCancelled && r.Rows != nil {
					a.config.ObserveDowntime([]record.Record{r})
				}
			}
		}
		return nil
	})
}

// findResult returns the result of request, unless that needs another read. It is valid on a nil receiver.
func (p *preloadedHistory) findResult(request record.HistoryRequest) (result record.Result, isFound bool) {
	if p == nil || request.FromSlot < p.request.FromSlot || request.DefinitionsFromSlot < p.request.DefinitionsFromSlot {
		return result, false
	}
	result = p.result
	result.History.Records = slices.DeleteFunc(result.History.Records, func(r record.Record) bool { return r.Header.Slot < request.FromSlot })
	return result, result.Err == nil || errors.Is(result.Err, record.ErrIncompleteHistory) && request.FromSlot == p.request.FromSlot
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
