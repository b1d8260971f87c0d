package deterministic

import (
	"errors"
	"reflect"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/record"
)

// dutyKey names the duties of one type and slot.
type dutyKey struct {
	dutyType duty.Type
	slot     duty.Slot
}

// firingHistory is what an operator's processes have done. No fault erases it.
type firingHistory struct {
	// submitted and fired are keyed by getIdentity, and delivered by the duty's own slot.
	submitted, fired, delivered map[dutyKey]validatorSet
	durableIDs, firedIDs        map[duty.EventID]bool
	// incarnation is that of the last published slot event.
	incarnation uint64
}

func newFiringHistory() firingHistory {
	return firingHistory{
		submitted: map[dutyKey]validatorSet{}, fired: map[dutyKey]validatorSet{}, delivered: map[dutyKey]validatorSet{},
		durableIDs: map[duty.EventID]bool{}, firedIDs: map[duty.EventID]bool{},
	}
}

// getIdentity returns the key under which a validator has at most one duty: its epoch for an attestation.
func (s *simulation) getIdentity(dutyType duty.Type, slot duty.Slot) dutyKey {
	if dutyType == duty.Attester {
		slot = s.chain.GetFirstSlot(s.chain.GetEpoch(slot))
	}
	return dutyKey{dutyType, slot}
}

// checkSubmitted checks that no record is saved before its slot, or earlier than the clock's error explains.
func (p *process) checkSubmitted(records []record.Record) {
	for index := range records {
		header := &records[index].Header
		p.firings.submitted[p.getIdentity(header.Type, header.Slot)] |= collectValidators(slices.Values(records[index].Rows.Validators))
		if _, isRetry := p.foreignValidators[header.ID]; !isRetry {
			p.foreignValidators[header.ID] = p.getForeignValidators(p.getIdentity(header.Type, header.Slot))
		}
		dueTime := p.chain.GetDueTime(header.Type, header.Slot)
		earliest := p.chain.GetSlotStart(header.Slot)
		if header.ID.Incarnation == p.firings.incarnation { // A recovered record has been saved before.
			earliest = getLaterTime(earliest, dueTime.Add(-MaxDrift))
		}
		if p.now.Before(earliest) {
			p.reportViolation("P2 early record", "%s of slot %d is saved %s before its due time", header.Type, header.Slot, dueTime.Sub(p.now))
		}
	}
}

// getForeignValidators returns the validators for which another node may fire a duty of identity.
func (p *process) getForeignValidators(identity dutyKey) validatorSet {
	foreign, dueTime := ^p.managed, p.chain.GetDueTime(identity.dutyType, identity.slot)
	for index, addedAt := range p.addedAt {
		if dueTime.Before(addedAt) {
			foreign |= 1 << index
		}
	}
	return foreign
}

func (p *process) recordDurable(records []record.Record) {
	for index := range records {
		p.firings.durableIDs[records[index].Header.ID] = true
	}
}

func (p *process) checkPublished(records []record.Record) {
	for index := range records {
		switch header, rows := &records[index].Header, records[index].Rows; {
		case header.Kind == duty.SlotEvent:
			p.firings.incarnation = header.ID.Incarnation
		case header.Status == duty.Fired && !p.firings.firedIDs[header.ID]:
			p.checkFired(header, rows)
			p.triggerFaults(TriggerPublish)
		case header.Status == duty.Missed && p.firings.firedIDs[header.ID]:
			p.reportViolation("P2 changed outcome", "event %s is published as missed after it fired", header.ID)
		case header.Voided:
			p.counts[CountVoidRecords]++
		case header.Reason == duty.ReasonDeadline && header.ID.Incarnation == p.firings.incarnation:
			p.checkMissedRoot(header)
		case header.Reason == duty.ReasonAlreadyFired:
			p.counts[CountMovedAttestations] += len(rows.Validators)
		case header.Reason == duty.ReasonHistoryUnknown && rows != nil: // A corrupt record has no rows.
			p.counts[CountFencedDuties] += len(rows.Validators)
		}
	}
}

// checkFired checks the first publication of a fired record.
func (p *process) checkFired(header *duty.Event, rows *record.Rows) {
	identity, validators := p.getIdentity(header.Type, header.Slot), collectValidators(slices.Values(rows.Validators))
	if repeated := p.firings.fired[identity] & validators; repeated != 0 {
		p.reportViolation("P2 fired twice", "%s of slot %d, validators %s", header.Type, header.Slot, repeated)
	}
	if !p.firings.durableIDs[header.ID] {
		p.reportViolation("P2 not durable", "event %s fired without a successful commit", header.ID)
	}
	p.checkInsideSlot(header)
	if foreign := p.foreignValidators[header.ID] & validators; foreign != 0 {
		p.reportViolation("P2 foreign duty", "%s of slot %d fired for the unmanaged or newly added validators %s", header.Type, header.Slot, foreign)
	}
	if header.Verified {
		p.checkRootIsFresh(header.Type, header.Epoch, header.DependentRoot)
	} else {
		p.counts[CountUnverifiedFirings]++
		p.checkRootIsNotOrphaned(header.Type, header.Epoch, header.DependentRoot)
	}
	if header.ID.Incarnation != p.firings.incarnation {
		p.counts[CountRecoveredRecords]++
	}
	p.firings.fired[identity] |= validators
	p.firings.firedIDs[header.ID] = true
	p.counts[CountFiredDuties+Counter(header.Type)] += len(rows.Validators)
}

func (p *process) checkInsideSlot(event *duty.Event) {
	if offset := p.now.Sub(p.chain.GetSlotStart(event.Slot)); offset < 0 || offset >= p.getSlotDuration() {
		p.reportViolation("P2 outside slot", "%s of slot %d has status fired %s after the slot's start", event.Type, event.Slot, offset)
	}
}

// checkDelivered checks a duty event that a subscriber has received.
func (p *process) checkDelivered(event *duty.Event, isFastSubscriber bool) {
	if hasFired := p.firings.firedIDs[event.ID]; event.Status != duty.Unconfirmed && hasFired == (event.Status == duty.Missed) {
		p.reportViolation("P2 changed outcome", "event %s is delivered as %s, but published as fired: %t", event.ID, event.Status, hasFired)
	}
	switch event.Status {
	case duty.Unconfirmed:
		p.counts[CountUnconfirmedRecords]++
	case duty.Expired:
		p.counts[CountExpiredDeliveries]++
	case duty.Fired:
		p.checkInsideSlot(event)
		for rowIndex, index := range event.Validators {
			p.checkDefinition(event.Type, event.Slot, event.DependentRoot, index, &event.Definitions[rowIndex])
		}
		if isFastSubscriber && (event.DependentRoot == p.chain.GetCanonicalRoot(event.Type, event.Epoch, event.SlotEnd)) {
			p.firings.delivered[dutyKey{event.Type, event.Slot}] |= collectValidators(slices.Values(event.Validators))
		}
	}
}

// checkDefinition checks that the chain assigns exactly this duty under root.
func (p *process) checkDefinition(dutyType duty.Type, slot duty.Slot, root duty.Root, index duty.ValidatorIndex, definition *duty.Definition) {
	duties := p.chain.GetDuties(dutyType, p.chain.GetEpoch(slot), root)
	if !duties.IsAssigned(slot, index) || !reflect.DeepEqual(*definition, duties.GetDefinition(slot, index)) {
		p.reportViolation("P3 wrong definition", "%s of slot %d under root %s: %+v", dutyType, slot, formatRoot(root), *definition)
	}
}

// checkCancellation checks that the step that cancels, and any later one, fires and starts nothing.
func (p *process) checkCancellation(effects *core.Effects) {
	p.counts[CountCancellations]++
	isFired := func(r record.Record) bool { return r.Header.Status == duty.Fired && !p.firings.firedIDs[r.Header.ID] }
	checkEffects := func(e *core.Effects) {
		if slices.ContainsFunc(e.Publish, isFired) || len(e.Requests)+len(e.OpenStreams) > 0 || e.Store != nil && e.Store.Kind != record.AppendOutcomes {
			p.reportViolation("P4 effect after cancellation", "%+v", *e)
		}
	}
	checkEffects(effects)
	checkEffects(p.machine.Step(p.clock.readSample(), record.Result{}))
	if cursor := p.fastSubscriber.cursor; cursor != nil {
		if _, found, err := cursor.Poll(); found || !errors.Is(err, eventlog.ErrStopped) {
			p.reportViolation("P4 delivery after cancellation", "Poll returned found %t, error %v", found, err)
		}
	}
}
