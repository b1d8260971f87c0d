package telemetry

import (
	"maps"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// lostProposals holds the slots that closed before their proposer was known. Such a slot's event names no validator,
// and most of them belong to other stakers.
type lostProposals struct {
	unresolvedSlots map[duty.Slot]struct{}
	// nextUnreportedSlot follows the last slot whose proposer an event has named. That slot also has an unresolved
	// event if another validator's lookup was pending.
	nextUnreportedSlot duty.Slot
}

func (l *lostProposals) observeDuty(event *record.Record) {
	switch header := &event.Header; {
	case header.Type != duty.Proposer:
	case event.Rows != nil:
		l.nextUnreportedSlot = max(l.nextUnreportedSlot, header.Slot+1)
	case header.Slot >= l.nextUnreportedSlot:
		l.unresolvedSlots[header.Slot] = struct{}{}
	}
}

// hasUnknownProposer is false for an event that stands only for added validators, or that an earlier process has
// counted.
func (l *lostProposals) hasUnknownProposer(event *record.Record) bool {
	header := &event.Header
	if event.IsRepublished || header.Reason == duty.ReasonHistoryUnknown {
		return false
	}
	return header.Type == duty.Proposer && event.Rows == nil && header.Slot >= l.nextUnreportedSlot
}

// ReportLostProposals logs and counts each managed proposer of a slot that was missed as unresolved and that
// queryDuties now answers. Call it periodically, from the goroutine of ObserveEvent.
func (t *Telemetry) ReportLostProposals(queryDuties func(duty.Type, duty.Slot) duty.SetResult) {
	for _, slot := range slices.Sorted(maps.Keys(t.lostProposals.unresolvedSlots)) {
		result := queryDuties(duty.Proposer, slot)
		if result.Status != duty.Unresolved || result.Reason == duty.ReasonPruned {
			delete(t.lostProposals.unresolvedSlots, slot)
		}
		for definition := range result.Definitions.Values() {
			t.reportLostProposal(slot, definition.ValidatorIndex, result.DependentRoot)
		}
	}
}

// observeLostProposal takes a miss whose proposer has become known since. If it is republished, an earlier process can
// have logged it.
func (t *Telemetry) observeLostProposal(event *record.Record) {
	if delete(t.lostProposals.unresolvedSlots, event.Header.Slot); event.IsRepublished {
		t.metrics.lostProposals.WithLabelValues().Inc()
	} else {
		t.reportLostProposal(event.Header.Slot, event.Rows.Validators[0], event.Header.DependentRoot)
	}
}

func (t *Telemetry) reportLostProposal(slot duty.Slot, validator duty.ValidatorIndex, root duty.Root) {
	t.metrics.lostProposals.WithLabelValues().Inc()
	t.logger.Error("proposal missed", "slot", uint64(slot), "validator", uint64(validator), "reason",
		duty.ReasonUnresolved, "dependent_root", root)
}
