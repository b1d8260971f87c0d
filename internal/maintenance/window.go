package maintenance

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/chainview"
	"bifrost.internal/dutyd/internal/core/dutytable"
)

const (
	// deliveryTime is how long after its due time a duty needs the node, for its sync and its delivery.
	deliveryTime = 500 * time.Millisecond
	// stopTolerance is how long after Window.StopAt the downtime can still begin with its whole duration.
	stopTolerance = 500 * time.Millisecond
	// recoveryTime is how long a new process needs until healthy upstreams have confirmed its clock and roots.
	recoveryTime = chainview.AnswerTimeout
)

// Window is one time to stop, and an upper bound of its cost. Its times are the node's estimate of true time.
type Window struct {
	// The bound holds if the node stops at StopAt or later, and has loaded its store again by RunningBy.
	StopAt    time.Time `json:"stop_at"`
	RunningBy time.Time `json:"running_by"`
	// Every duty that is due from ResumesAt on fires in time.
	ResumesAt time.Time `json:"resumes_at"`
	// LostDuties counts the known duties that can be lost or late, and UnknownSlots the slots that can have more.
	LostDuties   map[duty.Type]int `json:"lost_duties"`
	UnknownSlots map[duty.Type]int `json:"unknown_slots"`
	// ProposalSlots holds the slots of the proposals in LostDuties.
	ProposalSlots []duty.Slot `json:"proposal_slots"`
	// FencesEpoch is true if attestations stay fenced after the other duties have resumed.
	FencesEpoch bool `json:"fences_epoch"`
	// AssumesLock is true if the bound needs a lock of StopAt's epoch, which the node does not have yet.
	AssumesLock bool `json:"assumes_lock"`
}

func newWindow(stopAt time.Time, duration time.Duration) Window {
	return Window{
		StopAt: stopAt, RunningBy: stopAt.Add(stopTolerance + duration), ResumesAt: stopAt,
		LostDuties: map[duty.Type]int{}, UnknownSlots: map[duty.Type]int{}, ProposalSlots: []duty.Slot{},
	}
}

// countPossibleProposals counts a slot whose proposer is unknown as a proposal.
func (w *Window) countPossibleProposals() int {
	return w.LostDuties[duty.Proposer] + w.UnknownSlots[duty.Proposer]
}

// nodeState is what a prediction reads. It requires status.Chain.
type nodeState struct {
	status   duty.NodeStatus
	upcoming duty.Upcoming
	// dutyVersion is that of the status before upcoming was read.
	dutyVersion string
}

// listWindows returns one window for each upcoming slot, after its last duty. It omits those that have passed, and
// those inside a present fence.
func (n *nodeState) listWindows(options *Options) (windows []Window) {
	// With short slots, the window of the previous slot can still be open.
	for slot := max(n.status.Slot, 1) - 1; slot < n.status.Chain.FirstSlot(n.status.Epoch+2); slot++ {
		stopAt := n.getLastDueTime(slot).Add(deliveryTime)
		if stopAt.Add(stopTolerance).After(n.status.Clock.Estimate) && !stopAt.Before(n.status.Store.FencedUntil) {
			windows = append(windows, n.predictWindow(stopAt, options))
		}
	}
	return windows
}

func (n *nodeState) getMaxDrift() time.Duration {
	return convertSeconds(max(n.status.Clock.MaxDriftSeconds, n.status.Clock.MarginSeconds))
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

// listTypes returns the duty types that the node fires in slot.
func (n *nodeState) listTypes(slot duty.Slot) (types []duty.Type) {
	for dutyType := range duty.TypeCount {
		if dutytable.CanFire(n.status.Chain, dutyType, slot, n.getMaxDrift()) {
			types = append(types, dutyType)
		}
	}
	return types
}

// getDueTimes returns the range of the due time, which waits up to max-drift for the slot's start.
func (n *nodeState) getDueTimes(dutyType duty.Type, slot duty.Slot) (earliest, latest time.Time) {
	spec := n.status.Chain
	offset := spec.Offset(dutyType, spec.EpochOf(slot))
	return spec.SlotStart(slot).Add(offset), spec.SlotStart(slot).Add(max(offset, n.getMaxDrift()))
}

func (n *nodeState) getLastDueTime(slot duty.Slot) time.Time {
	last := n.status.Chain.SlotStart(slot)
	for _, dutyType := range n.listTypes(slot) {
		_, dueAt := n.getDueTimes(dutyType, slot)
		last = getLater(last, dueAt)
	}
	return last
}

func getLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// predictWindow evaluates the latest start, because an earlier one never has a longer fence.
func (n *nodeState) predictWindow(stopAt time.Time, options *Options) Window {
	window := newWindow(stopAt, options.Duration)
	start := n.newFutureStart(&window, options)
	var fenceEnds [duty.TypeCount]time.Time
	if len(n.status.Replicas) == 0 { // A gateway has no store, and so no fence.
		fenceEnds = predictFence(&window, &start)
	}
	// A record that commit-lead has saved before the stop never fires.
	recoveredAt := start.startedAt.Add(max(recoveryTime, convertSeconds(n.status.Store.CommitLeadSeconds)))
	window.ResumesAt = getLater(recoveredAt, slices.MaxFunc(fenceEnds[:], time.Time.Compare))
	spec := n.status.Chain
	for slot := spec.SlotAt(stopAt.Add(-deliveryTime)); spec.SlotStart(slot).Before(window.ResumesAt); slot++ {
		for _, dutyType := range n.listTypes(slot) {
			earliest, latest := n.getDueTimes(dutyType, slot)
			isDelivered := !latest.Add(deliveryTime).After(stopAt)
			isBlocked := earliest.Before(recoveredAt) || spec.SlotStart(slot).Before(fenceEnds[dutyType])
			if isBlocked && !isDelivered {
				n.addLoss(&window, dutyType, slot)
			}
		}
	}
	return window
}

func (n *nodeState) newFutureStart(window *Window, options *Options) futureStart {
	clock, store := &n.status.Clock, &n.status.Store
	// A fence follows the wall clock. After a reboot, that can have any error within max-drift.
	wallLead := convertSeconds(max(-clock.OffsetSeconds, 0))
	if !options.IsRestartOnly {
		wallLead = convertSeconds(clock.UncertaintySeconds) + n.getMaxDrift()
	}
	start := futureStart{
		spec: n.status.Chain, maxDrift: n.getMaxDrift(), hasMarker: options.IsRestartOnly && !store.LacksRecords,
		// After a kill, the downtime counts from the marker's last refresh.
		stoppedAt: window.StopAt.Add(-deliveryTime - convertSeconds(max(clock.OffsetSeconds, 0))),
		startedAt: window.RunningBy.Add(wallLead),
	}
	if clock.DateLeadSeconds > 0 { // The new process can know only one Date header, which is truncated to seconds.
		start.dateLead = convertSeconds(clock.DateLeadSeconds) + time.Second
	}
	for _, set := range n.status.Epochs {
		if set.Type == duty.Attester && set.Resolved && set.IsStored {
			start.storedEpochs = append(start.storedEpochs, set.Epoch)
		}
	}
	if store.RebootCost == "" && !store.RebootSafeUntil.IsZero() {
		start.lockedEpochs = []duty.Epoch{start.spec.EpochOf(start.spec.SlotAt(store.RebootSafeUntil))}
	}
	return start
}

// predictFence sets FencesEpoch and AssumesLock. It expects a node that has locked an epoch to lock the next one too.
func predictFence(window *Window, start *futureStart) [duty.TypeCount]time.Time {
	ends := start.predictFenceEnds()
	window.FencesEpoch = isEpochFenced(ends)
	stopEpoch := start.spec.EpochOf(start.spec.SlotAt(window.StopAt))
	if window.FencesEpoch && len(start.lockedEpochs) > 0 && start.lockedEpochs[0] < stopEpoch {
		start.lockedEpochs = []duty.Epoch{stopEpoch}
		if lockedEnds := start.predictFenceEnds(); !isEpochFenced(lockedEnds) {
			window.FencesEpoch = false
			window.AssumesLock = true
			return lockedEnds
		}
	}
	return ends
}

func isEpochFenced(ends [duty.TypeCount]time.Time) bool {
	attesterEnd := ends[duty.Attester]
	ends[duty.Attester] = time.Time{}
	return attesterEnd.After(slices.MaxFunc(ends[:], time.Time.Compare))
}

func (n *nodeState) addLoss(window *Window, dutyType duty.Type, slot duty.Slot) {
	count, isKnown := n.countDuties(dutyType, slot)
	switch {
	case !isKnown:
		window.UnknownSlots[dutyType]++
	case count > 0:
		window.LostDuties[dutyType] += count
		if dutyType == duty.Proposer {
			window.ProposalSlots = append(window.ProposalSlots, slot)
		}
	}
}

// countDuties reads the count of the summarized type that has the same assignments as dutyType.
func (n *nodeState) countDuties(dutyType duty.Type, slot duty.Slot) (count int, isKnown bool) {
	slots := n.upcoming.Slots
	if len(slots) == 0 || slot-slots[0].Slot >= duty.Slot(len(slots)) {
		return 0, false
	}
	for summarized, count := range slots[slot-slots[0].Slot].Counts {
		if dutytable.GetEndpoint(summarized) == dutytable.GetEndpoint(dutyType) {
			return count, true
		}
	}
	return 0, false
}
