package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/plan"
)

// modeledFaultKinds are the kinds whose effect the checker models. Those of upstreams and of the chain take effect
// through the ground truth.
var modeledFaultKinds = []plan.FaultKind{
	plan.FaultKill, plan.FaultTerminate, plan.FaultWipe, plan.FaultRestore, plan.FaultReboot, plan.FaultCorrupt,
	plan.FaultStandby,
	plan.FaultPause, plan.FaultSuspend, plan.FaultSlowDisk, plan.FaultStalledDisk, plan.FaultFullDisk,
	plan.FaultFailingSync,
	plan.FaultReadError, plan.FaultLoseMarker, plan.FaultRemoveValidators, plan.FaultClockStep, plan.FaultClockSlew,
	plan.FaultPartition,
	plan.FaultUpstream, plan.FaultUpstreamDown, plan.FaultTimeServerError, plan.FaultTimeServerDown,
	plan.FaultReorg, plan.FaultRevert, plan.FaultSparseBlocks, plan.FaultUnjustified,
	plan.FaultLinkDown, plan.FaultLinkStalled,
	plan.FaultGatewayKill, plan.FaultGatewayTerminate, plan.FaultGatewayPause, plan.FaultGatewayOverlap,
}

// appliedFault is a fault of one operator. It had started by startedBy, and had ended by endedBy.
type appliedFault struct {
	*plan.Fault
	index              int
	startedBy, endedBy time.Duration
}

// loss is an event after which an operator has only what its disk held at retainedUntil.
type loss struct {
	at, retainedUntil time.Duration
	// isNewDisk says that the next process may have to learn the chain again.
	isNewDisk bool
}

// timeline holds the effects of the plan's faults on the validators of one operator.
type timeline struct {
	operator  int
	upstreams *upstreamList
	faults    []appliedFault
	// runs has one interval for each process, from its creation until the signal that ends it.
	runs []interval
	// variants holds the timeline of each validator that a fault removes from the list.
	variants map[duty.ValidatorIndex]*timeline

	// running excludes the time in which a process reads its files.
	running, paused, diskBlocked intervalSet
	// unlisted is when the validators may be absent from the list, and removed when they certainly are.
	unlisted, removed intervalSet
	// upstreamFaults includes the operator's partitions. external covers the faults that another tool applies, which
	// can also stop the runner and destroy its records.
	upstreamFaults, partitioned, external intervalSet
	// responsive is when a process can answer a client, active when it can also fetch, and storing when it can also
	// sync.
	responsive, active, storing intervalSet
	// chainUnknown is when a process can lack the chain's parameters, and otherChain when it may follow another chain.
	chainUnknown, otherChain intervalSet
	clock                    clockTimeline

	// losses holds each end of a process and each replacement of a disk.
	losses []loss
	// historyLosses holds the events after which a start cannot know what has fired, and fences their effects.
	historyLosses []loss
	fences        []fence
	// tallyIndex is the last position of the timeline in quorumCheck.tallies.
	tallyIndex  int
	settlements map[settlementKey]*settlement
	// answerTimes holds the time of the first answer from each set that has a root, since that set could be settled.
	answerTimes map[answeredSet]time.Duration
}

type answeredSet struct {
	key  setKey
	root duty.Root
}

// buildTimelines sets m.timelines from each operator's processes and faults.
func (m *model) buildTimelines(operators []operatorHistory) {
	lists := map[string]*upstreamList{}
	for index, operator := range m.plan.Operators {
		key := fmt.Sprint(operator.Upstreams)
		if lists[key] == nil {
			lists[key] = m.newUpstreamList(operator.Upstreams)
		}
		base := timeline{
			operator: index, upstreams: lists[key], faults: operators[index].faults, runs: operators[index].buildRuns(),
		}
		t := m.newTimeline(base, func(*plan.Fault) bool { return false })
		t.variants = map[duty.ValidatorIndex]*timeline{}
		for _, fault := range t.faults {
			for _, validator := range fault.Validators {
				t.variants[validator] = m.newTimeline(base, func(removal *plan.Fault) bool {
					return slices.Contains(removal.Validators, validator)
				})
			}
		}
		m.timelines = append(m.timelines, t)
	}
}

func (m *model) getTimeline(operator int, validator duty.ValidatorIndex) *timeline {
	return cmp.Or(m.timelines[operator].variants[validator], m.timelines[operator])
}

// newTimeline completes base for the validators of the removals that isRemoved selects.
func (m *model) newTimeline(base timeline, isRemoved func(*plan.Fault) bool) *timeline {
	t := &base
	t.settlements = map[settlementKey]*settlement{}
	t.answerTimes = map[answeredSet]time.Duration{}
	for _, run := range t.runs {
		// A process that starts at the instant at which another ends does not continue it.
		t.running.extend(interval{run.start + max(m.delays.start, 1), run.end})
		t.losses = append(t.losses, loss{at: run.end, retainedUntil: run.end})
		if m.isEarlierRelease(t, run) {
			t.losses[len(t.losses)-1].retainedUntil = -infinity
		}
	}
	for _, fault := range t.faults {
		m.addFault(t, fault)
	}
	t.responsive = t.running.subtract(t.paused)
	m.addInterruptedRemovals(t, isRemoved)
	m.deferLossesToPrimary(t)
	for _, fault := range t.faults {
		if fault.Kind == plan.FaultRemoveValidators && isRemoved(fault.Fault) {
			// A reload takes effect when the process has had the time to read the list.
			reload, _ := t.responsive.findFirstFit(m.getReloadStart(t, fault.endedBy), m.delays.start)
			t.unlisted = mergeIntervals(t.unlisted, []interval{{fault.Start, reload.start + m.delays.start}})
			t.losses = append(t.losses, loss{at: fault.Start, retainedUntil: -infinity})
			removal, _ := t.responsive.findFirstFit(m.getReloadStart(t, fault.startedBy), m.delays.start+minActionTime)
			removal.start += m.delays.start + minActionTime
			if removal.start < fault.End && !t.running.contains(fault.Start) {
				removal.start = fault.startedBy + m.delays.start
			}
			t.removed.addIf(removal.start < fault.End, interval{removal.start, fault.End})
		}
	}
	t.upstreamFaults = mergeIntervals(t.upstreams.faulty, t.partitioned)
	m.buildClockTimeline(t)
	m.findChainPeriods(t)
	t.active = t.responsive.subtract(mergeIntervals(t.unlisted, t.partitioned, t.clock.wrong, t.otherChain))
	t.storing = t.active.subtract(t.diskBlocked)
	m.buildFences(t)
	return t
}

// getReloadStart returns when a reload that is requested at instant is applied at the latest. Reloads are applied in
// order, and one that removes a validator waits up to removalTimeout for a disk that does not sync.
func (m *model) getReloadStart(t *timeline, instant time.Duration) time.Duration {
	const removalTimeout = time.Second
	var previousEnd time.Duration
	for _, fault := range t.faults {
		if fault.Kind != plan.FaultRemoveValidators || fault.startedBy >= instant {
			continue
		}
		applied := m.findSyncDeadline(t, max(fault.startedBy, previousEnd))
		wait := interval{fault.Start, applied + m.delays.start + removalTimeout + minActionTime}
		if t.diskBlocked.overlaps(wait) {
			previousEnd = wait.end
		}
	}
	return m.findSyncDeadline(t, max(instant, previousEnd))
}

// findSyncDeadline returns when a record that waits for a blocked disk at instant has fired or missed its deadline, or
// else instant. Its content is final, so the list of validators need not change before that.
func (m *model) findSyncDeadline(t *timeline, instant time.Duration) time.Duration {
	if !t.diskBlocked.contains(instant) {
		return instant
	}
	return min(t.diskBlocked.findNextEdge(instant), m.getSlotInterval(m.scenario.GetSlotAt(instant)).end) + minActionTime
}

// isEarlierRelease reports whether release 0.1.0 is the process of run. It runs until the first terminate fault, stores
// neither sets nor locks, and refreshes its marker once per slot.
func (m *model) isEarlierRelease(t *timeline, run interval) bool {
	upgrade := slices.IndexFunc(t.faults, func(fault appliedFault) bool { return fault.Kind == plan.FaultTerminate })
	return m.isUpgrade && (upgrade < 0 || run.start < t.faults[upgrade].Start)
}

func (m *model) addFault(t *timeline, fault appliedFault) {
	traits, period := fault.Kind.GetTraits(), interval{fault.Start, fault.endedBy}
	t.external.addIf(fault.External, period)
	t.paused.addIf(traits.PausesProcess, period)
	t.diskBlocked.addIf(traits.BlocksSync, period)
	t.partitioned.addIf(fault.Kind == plan.FaultPartition, period)
	if fault.External && traits.StopsProcess {
		t.running = t.running.subtract(intervalSet{{period.start, period.end + m.delays.start}})
		t.losses = append(t.losses, loss{at: period.start, retainedUntil: period.start})
	}
	replaceDisk := func(at, retainedUntil time.Duration) {
		replaced := loss{at, retainedUntil, retainedUntil == -infinity ||
			!t.running.overlaps(interval{-infinity, retainedUntil - m.longRecoveryTime})}
		t.losses, t.historyLosses = append(t.losses, replaced), append(t.historyLosses, replaced)
	}
	// In real time the process outlives fault.Start by some milliseconds, in which it still holds and stores its sets.
	stoppedAt := fault.Start
	for _, run := range t.runs {
		startsInRun := run.start < fault.Start && fault.Start < run.end
		if !fault.External && startsInRun && run.end <= fault.startedBy {
			stoppedAt = run.end
		}
	}
	switch {
	case fault.Kind == plan.FaultRestore:
		replaceDisk(stoppedAt, fault.Start-fault.BackupAge)
	case traits.LosesData:
		replaceDisk(stoppedAt, -infinity)
	case fault.Kind == plan.FaultStandby:
		replaceDisk(stoppedAt, -infinity)
		t.losses = append(t.losses, loss{at: fault.End, retainedUntil: fault.Start})
	case traits.LosesMarker:
		t.historyLosses = append(t.historyLosses, loss{at: fault.Start, retainedUntil: infinity})
	}
}

// addInterruptedRemovals covers a process that ends before it can have stored a removal. No lock binds the node that
// has served the removed validators since. The others are fenced only if a power loss can have torn the record of the
// names.
func (m *model) addInterruptedRemovals(t *timeline, isRemoved func(*plan.Fault) bool) {
	for _, fault := range t.faults {
		if fault.Kind != plan.FaultRemoveValidators || !t.running.contains(fault.Start) {
			continue
		}
		stored, _ := t.responsive.subtract(t.diskBlocked).findFirstFit(fault.startedBy,
			m.delays.start+minActionTime+storeSyncCount*t.getSyncLatency(interval{fault.Start, fault.End}))
		end := getTimedValue(t.runs, fault.Start).end
		mayBeTorn := slices.ContainsFunc(t.historyLosses, func(event loss) bool {
			return end <= event.at && event.at <= stored.start
		})
		if end <= stored.start && (isRemoved(fault.Fault) || mayBeTorn) {
			t.historyLosses = append(t.historyLosses, loss{at: end, retainedUntil: -infinity})
		}
	}
}

// deferLossesToPrimary repeats, at the end of a standby, each loss that its primary has not started after.
func (m *model) deferLossesToPrimary(t *timeline) {
	for _, fault := range t.faults {
		for _, event := range t.historyLosses {
			stored, _ := t.responsive.findFirstFit(event.at, maxFiringDelay)
			isDuringStandby := fault.Kind == plan.FaultStandby && event.at != fault.Start && event.at < fault.End
			if isDuringStandby && stored.start+maxFiringDelay > fault.Start {
				event.at = fault.End
				t.historyLosses = append(t.historyLosses, event)
			}
		}
	}
}

// getSyncLatency returns the injected latency of the syncs that overlap period.
func (t *timeline) getSyncLatency(period interval) (latency time.Duration) {
	for _, fault := range t.faults {
		if fault.Latency > 0 && period.overlaps(interval{fault.Start, fault.endedBy + fault.Latency}) {
			latency += fault.Latency
		}
	}
	return latency
}

// getRunStart returns the start of the last process that started at or before instant, or -infinity.
func (t *timeline) getRunStart(instant time.Duration) time.Duration {
	if index := findTimedValue(t.runs, instant); index >= 0 {
		return t.runs[index].start
	}
	return -infinity
}

// getRecoveryTime returns the recovery time of a recovery that ends at instant.
func (m *model) getRecoveryTime(t *timeline, instant time.Duration) time.Duration {
	if t.upstreamFaults.overlaps(interval{instant - m.longRecoveryTime, instant}) {
		return m.longRecoveryTime
	}
	return m.shortRecoveryTime
}

// findRecoveryEnd returns the first time at which evidence has held for the recovery time, counted from earliest.
func (m *model) findRecoveryEnd(t *timeline, evidence intervalSet, earliest time.Duration) time.Duration {
	short, _ := evidence.findFirstFit(earliest, m.shortRecoveryTime)
	if end := short.start + m.shortRecoveryTime; m.getRecoveryTime(t, end) == m.shortRecoveryTime {
		return min(end, infinity)
	}
	long, _ := evidence.findFirstFit(earliest, m.longRecoveryTime)
	return min(long.start+m.longRecoveryTime, infinity)
}
