package deterministic

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/beaconnode"
)

// checkSlot checks P5 for each operator at the end of slot. That implies the quorum of any three healthy operators.
func (s *simulation) checkSlot(slot duty.Slot) {
	slotStart, epoch := s.chain.GetSlotStart(slot), s.chain.GetEpoch(slot)
	health := s.getUpstreamHealth(slotStart.Add(-s.getUpstreamRecoveryTime()))
	// A root must be stable from before the earliest deadline. A faulty upstream slows down every recovery.
	stableSince, healthySince := s.now.Add(-2*MaxDrift-s.getFetchTime()), slotStart
	if health != allHealthy {
		stableSince = slotStart.Add(-s.getUpstreamRecoveryTime())
		healthySince = stableSince
	}
	for dutyType := range duty.TypeCount {
		key := dutyKey{dutyType, slot}
		assigned := collectValidators(s.chain.GetDuties(dutyType, epoch, s.chain.GetCanonicalRoot(dutyType, epoch, s.now)).GetValidators(slot))
		if assigned == 0 || s.chain.GetOffset(dutyType, epoch) >= s.getSlotDuration()-MaxDrift { // A type without a window is disabled.
			continue
		}
		isFetchable := health != majorityFaulty && s.isRootStable(dutyType, epoch, stableSince)
		for _, o := range s.operators {
			var required validatorSet
			isSyncType := dutyType == duty.SyncMessage || dutyType == duty.SyncContribution
			if o.isHealthySince(healthySince) && isFetchable && (isSyncType || !o.process.mayDistrustRoot(dutyType, epoch, slotStart)) ||
				o.isHealthySince(slotStart) && o.isStillResolved(key) {
				required = ^o.getFencedValidators(key, maxRetryTime+slotStart.Sub(healthySince))
			}
			o.checkDuties(key, assigned&o.validators, required)
		}
	}
	for _, o := range s.operators {
		if health != majorityFaulty && o.isHealthySince(healthySince) && o.fastSubscriber.lastID.Slot != slot {
			o.reportViolation("P1 slot not delivered", "slot %d has ended and the last event is %s", slot, o.fastSubscriber.lastID)
		}
	}
}

// isStillResolved reports whether the process has resolved the duties, and nothing since can have told it otherwise.
// Such duties must fire during any upstream outage.
func (o *operator) isStillResolved(key dutyKey) bool {
	epoch := o.chain.GetEpoch(key.slot)
	resolvedAt, isResolved := o.liveness.resolvedAt[o.getResolutionKey(key)]
	since := resolvedAt.Add(-o.getUpstreamRecoveryTime())
	return isResolved && resolvedAt.Before(o.chain.GetSlotStart(key.slot)) && o.isRootStable(key.dutyType, epoch, resolvedAt.Add(-maxEventDelay)) &&
		!slices.ContainsFunc(o.liveness.changeTimes[:], since.Before) &&
		!o.hadUpstreamFault(since, beaconnode.FaultMinorityFork, beaconnode.FaultOtherChain)
}

// getResolutionKey returns the first slot of the epoch whose response holds the duties.
func (s *simulation) getResolutionKey(key dutyKey) dutyKey {
	if key.dutyType == duty.SyncMessage || key.dutyType == duty.SyncContribution {
		key.slot++
	}
	return dutyKey{key.dutyType, s.chain.GetFirstSlot(s.chain.GetEpoch(key.slot))}
}

// checkDuties checks that the fast subscriber has received the assigned duties of the required validators.
func (o *operator) checkDuties(key dutyKey, assigned, required validatorSet) {
	missed := assigned &^ o.firings.delivered[key]
	delete(o.firings.delivered, key)
	identity := o.getIdentity(key.dutyType, key.slot)
	if missed&required != 0 && o.mayHaveUsedOtherRoot(identity) {
		required &^= missed & o.firings.submitted[identity] // A record under another root has spent the identity.
	}
	if missed&required != 0 {
		o.reportViolation("P5 duty not fired", "%s of slot %d, validators %s", key.dutyType, key.slot, missed&required)
	}
	o.counts[CountRequiredDuties] += (assigned & required).countIndices()
	o.counts[CountExemptFiredDuties] += (assigned &^ required &^ missed).countIndices()
	if o.process != nil {
		o.counts[CountExemptMissedDuties] += missed.countIndices()
	}
}

func (o *operator) mayHaveUsedOtherRoot(identity dutyKey) bool {
	start := o.chain.GetSlotStart(identity.slot)
	return o.getUpstreamHealth(start.Add(-o.getUpstreamRecoveryTime())) != allHealthy ||
		!o.isRootStable(identity.dutyType, o.chain.GetEpoch(identity.slot), start.Add(-o.getFetchTime())) ||
		!o.isHealthySince(start) && o.hadReorg(start.Add(-o.scenario.getEpochDuration())) // A pause can hide a reorg after the prefetch.
}

// checkQueryLiveness checks that a healthy operator resolves the current epoch, and in its last quarter the next one.
func (p *process) checkQueryLiveness() {
	slot, recoveryStart := p.chain.GetSlot(p.now), p.now.Add(-p.getUpstreamRecoveryTime())
	health, stableSince, healthySince := p.getUpstreamHealth(recoveryStart), p.now.Add(-p.getFetchTime()), p.now
	if health != allHealthy {
		stableSince, healthySince = recoveryStart, recoveryStart
	}
	if health == majorityFaulty || p.hadUpstreamTransition(recoveryStart) || !p.isHealthySince(healthySince) || p.hadReorg(stableSince) || p.maySuspectReorg() || p.mayRepeatLookup() ||
		p.couldAppearFrozen(p.now.Add(-maxRetryTime), stalledHeadSlots) || slices.ContainsFunc(p.liveness.changeTimes[:], healthySince.Add(-maxRetryTime).Before) {
		return
	}
	for _, queried := range [...]duty.Slot{slot + 1, slot + duty.Slot(p.scenario.Chain.SlotsPerEpoch/4)} {
		if queried > slot+1 && !p.isHealthySince(healthySince.Add(-maxRetryTime)) {
			return // A prefetch is not hedged.
		}
		for dutyType := range duty.TypeCount {
			key := dutyKey{dutyType, queried}
			if !p.chain.IsEnabled(dutyType, p.chain.GetEpoch(queried)) || !p.isRootStable(dutyType, p.chain.GetEpoch(queried), stableSince) ||
				p.mayDistrustRoot(dutyType, p.chain.GetEpoch(queried), p.now) {
				continue
			}
			p.checkResolved(key)
			if p.chain.GetSlot(p.now.Add(-maxRetryTime)) == 0 {
				continue // Duties survive an outage only with a confirmed clock, which needs an upstream's answer in slot 1.
			}
			if resolvedAt := p.liveness.resolvedAt[p.getResolutionKey(key)]; health == allHealthy && !p.isRootStable(dutyType, p.chain.GetEpoch(queried), resolvedAt) {
				p.liveness.resolvedAt[p.getResolutionKey(key)] = p.now
			}
		}
	}
}

// checkQueryContinuity checks that one healthy upstream keeps resolved duties resolved, unless another contradicts it.
func (p *process) checkQueryContinuity() {
	key := dutyKey{duty.Attester, p.chain.GetSlot(p.now) + 1}
	since := p.liveness.resolvedAt[p.getResolutionKey(key)].Add(-p.getUpstreamRecoveryTime())
	if p.isHealthySince(p.now) && p.isStillResolved(key) && !p.hadReorg(p.now.Add(-p.getUpstreamRecoveryTime())) && !p.maySuspectReorg() && !p.mayRepeatLookup() &&
		slices.ContainsFunc(p.upstreams, func(u *upstreamServer) bool { return !u.hadFault(since) }) {
		p.checkResolved(key)
	}
}

// maySuspectReorg reports whether an upstream has just announced a reorg of its own, or has sent no head event yet
// while a block that arrived after the epoch's boundary looks like one.
func (p *process) maySuspectReorg() bool {
	since, nextEpoch := p.now.Add(-p.getFetchTime()), p.chain.GetEpoch(p.chain.GetSlot(p.now))+1
	hasLateBlock := p.chain.GetCanonicalRoot(duty.Attester, nextEpoch, since) != p.chain.GetCanonicalRoot(duty.Attester, nextEpoch, p.now)
	return slices.ContainsFunc(p.network.received, func(received receivedEvents) bool {
		return received.lastReorg.sentAt.After(since) || hasLateBlock && received.lastHead.sentAt.IsZero()
	})
}

// mayRepeatLookup reports whether a block has just ended a whole epoch without any. A lookup from that time cannot be
// told from one at frozen upstreams, which can lack validators.
func (s *simulation) mayRepeatLookup() bool {
	return s.chain.GetEpoch(s.chain.GetHead(s.now.Add(-s.getFetchTime())).Slot)+1 < s.chain.GetEpoch(s.chain.GetHead(s.now).Slot)
}

func (p *process) checkResolved(key dutyKey) {
	p.counts[CountRequiredQueries]++
	if result := p.snapshot.QueryDuties(p.readClock().Elapsed, key.dutyType, key.slot, ""); result.Status == duty.Unresolved {
		p.reportViolation("P3 unresolved "+string(result.Reason), "%s of slot %d", key.dutyType, key.slot)
	}
}

// hadUpstreamTransition reports whether an upstream fault has started or ended after since.
func (s *simulation) hadUpstreamTransition(since time.Time) bool {
	isRecent := func(instant time.Time) bool { return instant.After(since) && !instant.After(s.now) }
	return slices.ContainsFunc(s.scenario.Upstreams, func(u Upstream) bool {
		return slices.ContainsFunc(u.Faults, func(fault beaconnode.Fault) bool { return isRecent(fault.Start) || isRecent(fault.End) })
	})
}

// checkStatus checks that a process does not report itself ready with an unconfirmed clock.
func (p *process) checkStatus() {
	if status := p.machine.GetStatus(); status.Ready && !p.reading.Confirmed {
		p.reportViolation("P5 false readiness", "the status is ready and the clock is not confirmed")
	}
}
