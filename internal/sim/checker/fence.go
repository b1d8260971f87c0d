package checker

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/plan"
)

const (
	// takeoverDelay is how long a fenced process fires nothing, and so the shortest downtime in which a standby can
	// fire.
	takeoverDelay = time.Second
	// standbyClockMargin is how long after a downtime's fence a duty of its last slot can be due and still be blocked.
	standbyClockMargin = 4 * time.Second
	// minInitValidity is the least time after an init in which a first start must attest. That is otherwise two slots.
	minInitValidity = 4 * time.Second
	// maxMarkerAge is the age that the marker of a running process can have.
	maxMarkerAge = 250 * time.Millisecond
)

// fence is a period in which another process or host may have fired. P2 then blocks duties.
type fence struct {
	// The period ends when the operator takes over again.
	interval
	// isDowntime says that the store and the marker are valid. Any other fence blocks the attestations of its last
	// epoch, unless they were locked by retainedUntil.
	isDowntime    bool
	retainedUntil time.Duration
	// downSince is the earliest time at which the marker can place the start of a downtime.
	downSince time.Duration
	// followsInit says that the downtime began with an init that is still valid.
	// followsExpiredInit says that it began with an older one.
	followsInit, followsExpiredInit bool
}

// markerState is what a start learns from the marker.
type markerState struct {
	refreshedAt time.Duration
	// isTakingOver is true if the last process was fenced, and ended before it had certainly outlasted takeoverDelay.
	isTakingOver bool
}

// getStoringPeriods returns when a process can date a fence and commit it.
func (t *timeline) getStoringPeriods() intervalSet {
	return t.responsive.subtract(mergeIntervals(t.diskBlocked, t.clock.wrong, t.clock.unconfirmed))
}

// addDowntimeFences follows the marker through the runs. The fences of history losses must have been added.
func (m *model) addDowntimeFences(t *timeline) {
	states := []markerState{{refreshedAt: m.scenario.GetLaunchTime()}} // states[i] precedes run i.
	for index, run := range t.runs {
		state := states[index]
		for _, fault := range t.faults {
			if fault.Kind == plan.FaultStandby && findTimedValue(t.runs, fault.End-1)+1 == index {
				primary := states[findTimedValue(t.runs, fault.Start-1)+1]
				state = markerState{min(state.refreshedAt, primary.refreshedAt), state.isTakingOver || primary.isTakingOver}
			}
		}
		started := interval{run.start, run.start + m.delays.start}
		isFenced := slices.ContainsFunc(t.fences, func(f fence) bool { return f.start == run.start })
		if state.isTakingOver || started.end-state.refreshedAt >= takeoverDelay {
			isFenced = true
			downSince := state.refreshedAt - 2*m.scenario.Daemon.MaxDrift
			validity := max(2*m.scenario.Chain.SlotDuration, minInitValidity)
			followsInit := index == 0 && started.end-state.refreshedAt < validity
			m.addFence(t, fence{
				interval: started, isDowntime: true, downSince: downSince, followsInit: followsInit,
				followsExpiredInit: index == 0 && !followsInit,
			})
		}
		stored, _ := t.getStoringPeriods().findFirstFit(run.start,
			takeoverDelay+maxMarkerAge+storeSyncCount*t.getSyncLatency(run))
		state.isTakingOver = isFenced && stored.start+takeoverDelay+maxMarkerAge >= run.end
		if !state.isTakingOver {
			markerAge := maxMarkerAge
			if m.isEarlierRelease(t, run) {
				markerAge = m.scenario.Chain.SlotDuration
			}
			state.refreshedAt = max(state.refreshedAt, t.responsive.findLastEnd(run.end-1)-markerAge)
		}
		states = append(states, state)
	}
}

// addPauseFences adds the fence of a lost disk for a process that resumes from a pause and finds its marker deleted.
// A running process restores the marker within twice maxMarkerAge, because a commit writes to the deleted file.
func (m *model) addPauseFences(t *timeline) {
	for _, pause := range t.paused {
		unmarked := interval{pause.start - 2*maxMarkerAge, pause.end}
		isMarkerDeleted := slices.ContainsFunc(t.faults, func(fault appliedFault) bool {
			return fault.Kind == plan.FaultLoseMarker && unmarked.overlaps(interval{fault.Start, fault.startedBy + 1})
		})
		isLong := pause.end-pause.start+maxMarkerAge >= takeoverDelay
		if isMarkerDeleted && isLong && t.running.contains(pause.end) {
			m.addFence(t, fence{interval: interval{pause.end, pause.end + m.delays.start}, retainedUntil: -infinity})
		}
	}
}

func (m *model) buildFences(t *timeline) {
	for _, event := range t.historyLosses {
		// Each start meets the same loss again, until one has had the time to store its fence.
		first := slices.IndexFunc(t.runs, func(run interval) bool { return run.start >= event.at })
		if first < 0 {
			continue
		}
		stored, _ := t.getStoringPeriods().findFirstFit(t.runs[first].start,
			maxFiringDelay+storeSyncCount*t.getSyncLatency(t.runs[first]))
		for _, run := range t.runs[first : max(findTimedValue(t.runs, stored.start), first)+1] {
			m.addFence(t, fence{interval: interval{run.start, run.start + m.delays.start},
				retainedUntil: min(event.retainedUntil, run.start)})
		}
	}
	m.addDowntimeFences(t)
	m.addPauseFences(t)
	// No lock binds the node that served a validator while it was not listed here. On this host, that node can have
	// attested as far ahead as a fast clock has moved the cursor.
	for _, period := range t.unlisted {
		added := interval{period.end, period.end}
		if t.clock.cursorAhead.contains(added.end) {
			added.end = t.clock.cursorAhead.findNextEdge(added.end)
		}
		m.addFence(t, fence{interval: added, retainedUntil: -infinity})
	}
	for _, period := range t.otherChain {
		m.addFence(t, fence{interval: period, retainedUntil: -infinity})
	}
}

// isMovedFromDowntime reports whether an upstream has served, before the end of slot, another root than root under
// which the validator attests before endSlot, during a downtime. The operator cannot tell whether a standby fired that
// attestation.
func (m *model) isMovedFromDowntime(
	t *timeline, slot, endSlot duty.Slot, root duty.Root, validator duty.ValidatorIndex,
) bool {
	key, end, maxDrift := m.truth.getSetKey(duty.Attester, slot), m.getSlotInterval(slot).end, m.scenario.Daemon.MaxDrift
	boundary := m.truth.getBoundary(key)
	roots := t.listOtherRoots(boundary, root, interval{m.getEpochStart(boundary) - maxDrift, end},
		func(*upstreamState, duty.Root, interval) bool { return true })
	for other := m.truth.GetFirstSlot(key.epoch); other < endSlot; other++ {
		isDown := slices.ContainsFunc(t.fences, func(f fence) bool {
			return f.isDowntime && f.start < end && m.getSlotInterval(other).overlaps(interval{f.downSince, m.getFenceLimit(f)})
		})
		if isDown && slices.ContainsFunc(roots, func(served duty.Root) bool {
			return m.truth.GetDuties(duty.Attester, key.epoch, served).IsAssigned(other, validator)
		}) {
			return true
		}
	}
	return false
}

// addFence extends a fence that a wrong clock timestamps. It is timestamped again by the corrected clock, and never
// earlier.
func (m *model) addFence(t *timeline, added fence) {
	if added.end >= infinity {
		return
	}
	endWithDateLead := added.end + m.getDateLead(t, added.interval)
	for _, period := range t.clock.wrong.selectOverlapping(added.interval) {
		lead := min(m.plan.GetClockError(t.operator, added.end), m.getEpochStart(maxCursorLead))
		added.end = max(added.end+lead, min(period.end, m.truth.period.end))
	}
	added.end = max(added.end, endWithDateLead)
	t.fences = append(t.fences, added)
}

// getDateLead returns by how much upstreams with fast clocks can postpone a fence that is requested in period. Unless
// a majority contradicts them, they give the input of a slow clock of the operator, on which it would repeat duties.
func (m *model) getDateLead(t *timeline, period interval) (lead time.Duration) {
	period.end += m.longRecoveryTime
	var rightClocks []intervalSet
	for _, u := range t.upstreams.members {
		if !u.sendsDate {
			rightClocks = append(rightClocks, nil)
			continue
		}
		rightClocks = append(rightClocks, u.available.subtract(u.wrongClock))
		for _, state := range selectTimedValues(u.states, period) {
			for _, fault := range state.Faults {
				if fault.Kind == beacontest.FaultWrongClock && fault.Step > 0 {
					// A Date is truncated to seconds, and is as old as its request.
					lead = max(lead, fault.Step+2*m.scenario.Daemon.MaxDrift+time.Second+m.plan.RequestBound)
				}
			}
		}
	}
	if findMajority(rightClocks).covers(period) {
		return 0
	}
	return min(lead, 2*m.lease)
}

// getFenceLimit returns the true time up to which a fence can block duties, on a clock that is fast by max-drift.
func (m *model) getFenceLimit(f fence) time.Duration {
	return f.end + m.scenario.Daemon.MaxDrift + max(2*m.scenario.Daemon.MaxDrift, takeoverDelay)
}

// getFencedPeriod returns when P2 blocks a duty. A downtime blocks it by its due time, unless it is an attestation.
// Any other fence blocks it by its slot's start.
func (m *model) getFencedPeriod(t *timeline, dutyType duty.Type, slot duty.Slot) (fenced intervalSet) {
	period, maxDrift := m.getSlotInterval(slot), m.scenario.Daemon.MaxDrift
	for _, f := range t.fences {
		if f.start >= period.end {
			continue
		}
		firstInstant, following := period.start, intervalSet{{f.start, infinity}}
		if f.isDowntime && dutyType != duty.Attester {
			firstInstant = max(firstInstant, m.truth.GetDueTime(dutyType, slot)-standbyClockMargin)
		}
		latest := f.end + min(max(m.plan.GetClockError(t.operator, f.end), -maxDrift), maxDrift) + maxDrift
		if firstInstant <= m.getFenceLimit(f) {
			fenced = mergeIntervals(fenced, following)
		} else if dutyType == duty.Attester && m.getEpochAt(latest) >= m.truth.GetEpoch(slot) {
			fenced = mergeIntervals(fenced, following.subtract(m.getAttestingPeriods(t, f, slot)))
		}
	}
	return fenced
}

// getAttestingPeriods returns when a fence that reaches the epoch of slot permits that epoch's later attestations.
func (m *model) getAttestingPeriods(t *timeline, f fence, slot duty.Slot) intervalSet {
	always, attesters := intervalSet{{-infinity, infinity}}, m.getSettlement(t, duty.Attester, slot)
	key, end := m.truth.getSetKey(duty.Attester, slot), m.getSlotInterval(slot).end
	epochStart, boundary := m.getEpochStart(key.epoch), m.truth.getBoundary(key)
	switch {
	case f.followsExpiredInit:
		return nil
	case !f.isDowntime && attesters.lockedAt <= f.retainedUntil, f.isDowntime && f.downSince >= epochStart:
		return always
	case f.isDowntime && t.upstreams.hasOtherRoot(boundary, m.truth.getRootPeriod(key, end).root, interval{f.start, end}):
		return nil // A standby can have attested under that root.
	case f.followsInit:
		return attesters.confirmed
	case f.isDowntime:
		// The root must be the one under which the set was stored before the downtime.
		stored := attesters.stored.selectOverlapping(interval{f.downSince, f.downSince})
		return attesters.confirmed.intersect(stored)
	}
	return nil
}

// listLockableRoots returns the roots other than root under which the operator can have locked the attestations of
// key's epoch before instant: those that an upstream showed as justified while root was not settled.
func (m *model) listLockableRoots(t *timeline, key setKey, root duty.Root, instant time.Duration) []duty.Root {
	if !slices.ContainsFunc(t.upstreams.members, func(u *upstreamTimeline) bool { return u.servesFinality }) {
		return nil
	}
	boundary, firstSlot := m.truth.getBoundary(key), m.truth.GetFirstSlot(key.epoch)
	settled := m.getSettlement(t, key.dutyType, firstSlot).settled
	return t.listOtherRoots(boundary, root, interval{m.getEpochStart(key.epoch), instant},
		func(state *upstreamState, served duty.Root, shown interval) bool {
			// A checkpoint names no dependent root, so behind a balancer it can come from another backend than the
			// root.
			return slices.ContainsFunc(state.Heads, func(head beacontest.Block) bool {
				return head.Slot >= firstSlot && m.truth.GetJustifiedEpoch(head) >= boundary
			}) &&
				(!settled.covers(shown) || m.truth.isCanonicalDuring(key, served, shown))
		})
}

// isPermittedByLock reports whether root assigns the validator's attestation to slot, or to an earlier slot that no
// fence can block by the end of slot.
func (m *model) isPermittedByLock(t *timeline, root duty.Root, slot duty.Slot, validator duty.ValidatorIndex) bool {
	epoch := m.truth.GetEpoch(slot)
	for lockedSlot := m.truth.GetFirstSlot(epoch); lockedSlot <= slot; lockedSlot++ {
		if m.truth.GetDuties(duty.Attester, epoch, root).IsAssigned(lockedSlot, validator) {
			return lockedSlot == slot || !slices.ContainsFunc(t.fences, func(f fence) bool {
				return f.start < m.getSlotInterval(slot).end && m.getSlotInterval(lockedSlot).start <= m.getFenceLimit(f)
			})
		}
	}
	return false
}

// listOtherRoots returns the values of R(boundary) other than root that an upstream served to a running process in
// period, and that pass filter.
func (t *timeline) listOtherRoots(
	boundary duty.Epoch, root duty.Root, period interval, filter func(*upstreamState, duty.Root, interval) bool,
) (roots []duty.Root) {
	for _, u := range t.upstreams.members {
		for _, state := range selectTimedValues(u.states, period) {
			shown := interval{max(state.start, period.start), min(state.end, period.end)}
			for _, served := range state.listRoots(boundary).served {
				isNewRoot := served != root && !slices.Contains(roots, served)
				if isNewRoot && t.running.overlaps(shown) && filter(state, served, shown) {
					roots = append(roots, served)
				}
			}
		}
	}
	return roots
}
