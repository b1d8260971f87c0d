package deterministic

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/sim/beaconnode"
)

// leaseMargin is how much longer than one slot an answer may be stale while the node cannot be told of a reorg.
const leaseMargin = 3 * time.Second

// scheduleQueries queries the operator about once a slot, at random times.
func (o *operator) scheduleQueries() {
	o.scheduleAfter(o.random.drawDuration(0, 2*o.getSlotDuration()), func() {
		if o.isResponsive() {
			o.process.checkQueries()
			o.process.checkQueryLiveness()
			o.process.checkQueryContinuity()
			o.process.checkOutageQuery()
		}
		o.scheduleQueries()
	})
}

// checkQueries checks P3 with a random slot and validator, for each type in the previous, current and next epoch.
func (p *process) checkQueries() {
	epoch, elapsed := p.chain.GetEpoch(p.chain.GetSlot(p.now)), p.readClock().Elapsed
	for queried := max(epoch, 1) - 1; queried <= epoch+1; queried++ {
		slot := p.chain.GetFirstSlot(queried) + duty.Slot(p.random.Uint64N(p.scenario.Chain.SlotsPerEpoch))
		index := duty.ValidatorIndex(p.random.IntN(chainValidatorCount))
		for dutyType := range duty.TypeCount {
			if p.random.drawBool(0.8) {
				p.checkValidatorQuery(elapsed, dutyType, slot, index)
			} else {
				p.checkSetQuery(elapsed, dutyType, slot)
			}
		}
	}
	isUnverified := func(elapsed clock.Instant) bool {
		return p.snapshot.QueryDuties(elapsed, duty.Attester, p.chain.GetFirstSlot(epoch), "").Reason == duty.ReasonUnverified
	}
	if isUnverified(elapsed) && !isUnverified(p.reading.Elapsed) {
		p.counts[CountExpiredLeases]++
	}
}

// checkOutageQuery checks that queries are unresolved once every upstream has been unreachable for one lease.
func (p *process) checkOutageQuery() {
	for _, server := range p.upstreams {
		view := server.node.GetView("", p.now)
		if fault := view.FindFault(beaconnode.FaultCutOff, beaconnode.FaultHang); fault == nil || fault.Start.After(p.getLeaseStart()) {
			return
		}
	}
	p.counts[CountOutageQueries]++
	if result := p.snapshot.QueryDuties(p.readClock().Elapsed, duty.Attester, p.chain.GetSlot(p.now), ""); result.Status != duty.Unresolved {
		p.reportViolation("P3 answer without a lease", "status %s while every upstream is unreachable", result.Status)
	}
}

// getLeaseStart returns the earliest true time whose state an answer may reflect.
func (p *process) getLeaseStart() time.Time {
	start := p.now.Add(-p.getSlotDuration() - leaseMargin - maxEventDelay)
	if pause := p.lastShortPause; start.After(pause.start) && start.Before(pause.end) {
		return pause.start.Add(-maxEventDelay) // An event that waited during the pause is dated at its end.
	}
	return start
}

func (p *process) checkValidatorQuery(elapsed clock.Instant, dutyType duty.Type, slot duty.Slot, index duty.ValidatorIndex) {
	result := p.snapshot.QueryDuty(elapsed, dutyType, slot, duty.Validator{Index: index})
	switch result.Status {
	case duty.Assigned:
		p.checkDefinition(dutyType, slot, result.DependentRoot, index, &result.Definition)
		p.checkAnswer(dutyType, slot, result.DependentRoot, 1<<index, 1<<index)
	case duty.NotAssigned:
		p.checkAnswer(dutyType, slot, result.DependentRoot, 1<<index, 0)
	}
	if result.Reason == duty.ReasonUnknownValidator && p.managed.containsIndex(index) {
		p.reportViolation("P3 unknown validator", "validator %d is managed", index)
	}
}

func (p *process) checkSetQuery(elapsed clock.Instant, dutyType duty.Type, slot duty.Slot) {
	result := p.snapshot.QueryDuties(elapsed, dutyType, slot, "")
	if result.Status == duty.Unresolved {
		return
	}
	var assigned validatorSet
	for definition := range result.Definitions.Values() {
		p.checkDefinition(dutyType, slot, result.DependentRoot, definition.ValidatorIndex, &definition)
		assigned |= 1 << definition.ValidatorIndex
	}
	p.checkAnswer(dutyType, slot, result.DependentRoot, p.managed, assigned)
}

// checkAnswer checks an answer that says which of the queried validators are assigned. One without a root must hold
// on the canonical chain.
func (p *process) checkAnswer(dutyType duty.Type, slot duty.Slot, root duty.Root, queried, assigned validatorSet) {
	p.counts[CountResolvedQueries]++
	epoch := p.chain.GetEpoch(slot)
	if root.IsZero() {
		root = p.chain.GetCanonicalRoot(dutyType, epoch, p.now)
	} else {
		p.checkRootIsFresh(dutyType, epoch, root)
	}
	if expected := collectValidators(p.chain.GetDuties(dutyType, epoch, root).GetValidators(slot)) & queried & p.managed; assigned != expected {
		p.reportViolation("P3 wrong answer", "%s of slot %d under root %s: validators %s, expected %s", dutyType, slot, formatRoot(root), assigned, expected)
	}
}
