package deterministic

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/beaconnode"
)

const (
	// maxRetryTime bounds a request that first waits for a backoff or for an unhedged attempt.
	maxRetryTime = 5 * time.Second
	// Beside a minority fork, a canonical head that is stalledHeadSlots old can make queries unresolved, and one that
	// is frozenHeadSlots old can lose the vote.
	stalledHeadSlots = 3
	frozenHeadSlots  = 8
)

// livenessState says when an operator is exempt from liveness. It follows from the faults, never from the machine.
type livenessState struct {
	activeFaultCount int
	exemptUntil      time.Time
	// exemptSince is the start of the first exemption since the operator last had time to learn each upstream's state.
	exemptSince time.Time
	// clockRecoveryEnd is the end of the last exemption for slot checks.
	clockRecoveryEnd time.Time
	// mayLackHistory is true from a loss of history until the next successful commit.
	mayLackHistory bool
	// fenceTime is the last start that may have lacked history, and changeTimes is each validator's last addition or removal.
	fenceTime   time.Time
	changeTimes [chainValidatorCount]time.Time
	// resolvedAt holds when a query first showed an epoch's duties under their current root, keyed by its first slot. A fault of the operator clears it.
	resolvedAt map[dutyKey]time.Time
}

// getFetchTime bounds the time from a root change to usable duties while all upstreams are healthy.
func (s *simulation) getFetchTime() time.Duration {
	return 500*time.Millisecond + 3*s.scenario.getLatencyProfile().fairnessLimit
}

// getProcessRecoveryTime bounds the time from a start, a pause or a small clock step to usable duties.
func (s *simulation) getProcessRecoveryTime() time.Duration { return 2 * s.getFetchTime() }

// getUpstreamRecoveryTime bounds the time from an upstream's recovery, or from a silent reorg, to usable duties.
func (s *simulation) getUpstreamRecoveryTime() time.Duration {
	return s.getSlotDuration() + leaseMargin + maxRetryTime
}

// getClockRecoveryTime bounds the time that slot checks need to choose between two clocks.
func (s *simulation) getClockRecoveryTime() time.Duration {
	return 4*s.getSlotDuration() + maxRetryTime
}

func (o *operator) exemptFor(recoveryTime time.Duration) {
	if o.isHealthySince(o.now.Add(-o.getUpstreamRecoveryTime())) {
		o.liveness.exemptSince = o.now
	}
	o.liveness.exemptUntil = getLaterTime(o.liveness.exemptUntil, o.now.Add(recoveryTime))
	o.liveness.resolvedAt = map[dutyKey]time.Time{}
}

// exemptForClockRecovery exempts the operator until a healthy majority of upstreams has had time to check its clock.
func (o *operator) exemptForClockRecovery() {
	start := o.now
	o.liveness.clockRecoveryEnd = start.Add(o.getClockRecoveryTime())
	o.exemptFor(o.getClockRecoveryTime())
	o.scheduleAfter(o.getClockRecoveryTime(), func() {
		if o.getUpstreamHealth(start) == majorityFaulty {
			o.exemptForClockRecovery()
		}
	})
}

func (o *operator) beginExemption() (endExemption func(recoveryTime time.Duration)) {
	o.exemptFor(0)
	o.liveness.activeFaultCount++
	return func(recoveryTime time.Duration) {
		o.exemptFor(recoveryTime)
		o.liveness.activeFaultCount--
	}
}

// exemptStart accepts a reported history loss only after a fault that can cause one.
func (o *operator) exemptStart(historyLoss string) {
	o.exemptFor(o.getProcessRecoveryTime())
	if o.needsSlotBoundary() {
		o.exemptForClockRecovery()
	}
	if o.awaitsSlotOne(o.now) {
		// By then the slowest upstream has reached slot 1.
		o.scheduleAt(o.chain.GetSlotStart(1).Add(MaxDrift), func() { o.exemptFor(o.getFetchTime()) })
	}
	if historyLoss != "" && o.liveness.mayLackHistory {
		o.exemptForFence()
	}
}

// exemptForFence allows a fence that ends in 2*MaxDrift, on a clock that can be MaxDrift ahead.
func (o *operator) exemptForFence() {
	o.liveness.fenceTime = o.now
	o.exemptFor(3 * MaxDrift)
}

func (o *operator) exemptValidator(index int) { o.liveness.changeTimes[index] = o.now }

// isHealthySince reports whether the operator had recovered from all of its own faults at since, and has had none after.
func (o *operator) isHealthySince(since time.Time) bool {
	p := o.process
	return p != nil && (p.hasConfirmedClock || o.clock.faultOffset == 0) &&
		o.liveness.activeFaultCount == 0 && !o.liveness.exemptUntil.After(since)
}

// getFencedValidators returns the validators whose duty a fence may bar, or that are still being looked up.
func (o *operator) getFencedValidators(key dutyKey, lookupTime time.Duration) (fenced validatorSet) {
	// A fence is dated by the latest possible time, which is up to 2*MaxDrift ahead.
	identityStart := o.chain.GetSlotStart(o.getIdentity(key.dutyType, key.slot).slot).Add(-2 * MaxDrift)
	if !o.liveness.fenceTime.Before(identityStart) {
		return ^validatorSet(0)
	}
	lookupStart := o.chain.GetSlotStart(key.slot).Add(-lookupTime)
	for index, changeTime := range o.liveness.changeTimes {
		if !changeTime.Before(identityStart) || changeTime.After(lookupStart) {
			fenced |= 1 << index
		}
	}
	return fenced
}

type upstreamHealth uint8

const (
	allHealthy upstreamHealth = iota
	minorityFaulty
	majorityFaulty
)

// getUpstreamHealth classifies the upstreams by the faults that were active at or after since. A tie is majorityFaulty.
func (s *simulation) getUpstreamHealth(since time.Time) upstreamHealth {
	faultyCount := 0
	for _, server := range s.upstreams {
		if server.hadFault(since) {
			faultyCount++
		}
	}
	switch {
	case faultyCount == 0:
		return allHealthy
	case 2*faultyCount < len(s.upstreams) && !s.couldAppearFrozen(since, frozenHeadSlots):
		return minorityFaulty
	}
	return majorityFaulty
}

// couldAppearFrozen reports whether the canonical head has stood still for slotCount slots, at or after since, while
// an upstream was on a minority fork. An operator cannot tell that from a frozen majority and a reorg.
func (s *simulation) couldAppearFrozen(since time.Time, slotCount duty.Slot) bool {
	firstSlot := min(s.chain.GetHead(since).Slot, max(s.chain.GetSlot(since), slotCount)-slotCount)
	forkSince := s.chain.GetSlotStart(firstSlot)
	looksLikeFork := func(u *upstreamServer) bool {
		// Behind its stalled stream, a frozen upstream's last move is seen late. It cannot win the vote.
		return u.hadFault(forkSince, beaconnode.FaultMinorityFork) ||
			slotCount == stalledHeadSlots && u.hadFault(forkSince, beaconnode.FaultFrozen) && u.hadFault(forkSince, beaconnode.FaultStreamStalled)
	}
	if !slices.ContainsFunc(s.upstreams, looksLikeFork) {
		return false
	}
	for instant := since; instant.Before(s.now); {
		head, next := s.chain.GetHead(instant), s.chain.GetNextHeadTime(instant)
		if min(s.chain.GetSlot(next.Add(MaxDrift)), s.chain.GetSlot(s.now.Add(MaxDrift))) >= head.Slot+slotCount {
			return true
		}
		instant = next
	}
	return false
}

func (s *simulation) hadUpstreamFault(since time.Time, kinds ...beaconnode.FaultKind) bool {
	return slices.ContainsFunc(s.upstreams, func(u *upstreamServer) bool { return u.hadFault(since, kinds...) })
}

// isRootStable reports whether every upstream could serve the duties of dutyType in epoch at since, and their
// canonical root has not changed after it.
func (s *simulation) isRootStable(dutyType duty.Type, epoch duty.Epoch, since time.Time) bool {
	switch boundaryAge := since.Sub(s.chain.GetSlotStart(s.chain.GetFirstSlot(s.chain.GetDependentEpoch(dutyType, epoch)))); {
	case boundaryAge < MaxDrift, epoch == s.scenario.Chain.AltairEpoch && epoch > 0 && boundaryAge < 3*MaxDrift:
		// The first sync committee is requested only when every upstream has certainly reached the fork.
		return false
	case boundaryAge < 3*MaxDrift && s.mayBePredicted(dutyType, epoch, since):
		return false
	case boundaryAge > s.getSlotDuration() && !s.hadReorg(since):
		return true
	}
	root := s.chain.GetCanonicalRoot(dutyType, epoch, s.now)
	for instant := since; instant.Before(s.now); instant = s.chain.GetNextHeadTime(instant) {
		if s.chain.GetCanonicalRoot(dutyType, epoch, instant) != root {
			return false
		}
	}
	return true
}

// mayBePredicted reports whether a recent reorg has emptied the epoch before duties without lookahead. Until every
// upstream has certainly entered epoch, a prediction from the old branch names the same root.
func (s *simulation) mayBePredicted(dutyType duty.Type, epoch duty.Epoch, since time.Time) bool {
	return epoch > 0 && s.chain.GetDependentEpoch(dutyType, epoch) == epoch && s.hadReorg(since.Add(-s.getSlotDuration()-leaseMargin)) &&
		s.chain.GetCanonicalRoot(dutyType, epoch, s.now) == s.chain.GetCanonicalRoot(duty.Attester, epoch, s.now)
}

func (s *simulation) hadReorg(since time.Time) bool {
	for _, reorg := range s.scenario.Chain.Reorgs {
		if reorg.Time.After(since) && !reorg.Time.After(s.now) {
			return true
		}
	}
	return false
}
