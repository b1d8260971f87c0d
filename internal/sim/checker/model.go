package checker

import (
	"fmt"
	"slices"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
)

// The constants of the promises and of a required firing. docs/checker.md states where each applies.
const (
	// minActionTime is the part of its window for which a process must be able to act.
	minActionTime = 100 * time.Millisecond
	// maxFiringDelay is the delay above which a required firing counts as lost.
	maxFiringDelay = 1100 * time.Millisecond
	// responseTimeout is the time in which a healthy upstream answers, and a lease's excess over one slot.
	responseTimeout = 3 * time.Second
	// lagLimit is the number of slots by which an upstream must be behind a healthy one to be disregarded.
	lagLimit = 8
	// eventLatency bounds the transport and the processing of an upstream's event.
	eventLatency = 100 * time.Millisecond
	// storeSyncCount is the number of syncs until a set, a lock or a fence is stored: two, each behind one in progress.
	storeSyncCount = 4
	// maxCursorLead is the number of epochs by which a wrong clock may move the slot cursor ahead of true time.
	maxCursorLead = 2
)

// hostDelays are the delays of an operating system, which virtual time lacks.
type hostDelays struct {
	// start runs from the creation of a process until it has read its files.
	start time.Duration
	// signal runs from sending a signal until its handler has run.
	signal time.Duration
	// delivery runs from computing an event's status until a subscriber that reads at full speed has the event.
	delivery time.Duration
}

// model derives from the plan and the ground truth what a correct operator must do.
type model struct {
	plan      *plan.Plan
	scenario  *plan.Scenario
	truth     *groundTruth
	delays    hostDelays
	isUpgrade bool
	// clusterIndices maps each validator to its cluster.
	clusterIndices []int32

	lease time.Duration
	// The recovery time is shortRecoveryTime while no upstream has a fault, and otherwise longRecoveryTime.
	shortRecoveryTime, longRecoveryTime time.Duration
	timeSources                         timeSourceModel
	// faultyEndpoints has the endpoint of each committee type to which a fault of the plan is restricted.
	faultyEndpoints [duty.TypeCount]beacontest.Endpoint
	// timelines is indexed by operator.
	timelines []*timeline
}

func newModel(p *plan.Plan, observed *history.History, nodes []*beacontest.Node) (*model, error) {
	m := &model{plan: p, scenario: p.Scenario, isUpgrade: observed.IsUpgrade,
		lease: p.Scenario.Chain.SlotDuration + responseTimeout, timeSources: newTimeSourceModel(p)}
	m.shortRecoveryTime, m.longRecoveryTime = 3*p.RequestBound, m.lease+responseTimeout+4*p.RequestBound
	if !observed.IsVirtualTime {
		m.delays = hostDelays{start: 500 * time.Millisecond, signal: 20 * time.Millisecond, delivery: 50 * time.Millisecond}
	}
	for _, fault := range p.Faults {
		if !slices.Contains(modeledFaultKinds, fault.Kind) {
			return nil, fmt.Errorf("the checker has no rule for fault kind %q", fault.Kind)
		}
		switch fault.Endpoint {
		case beacontest.EndpointSync:
			m.faultyEndpoints[duty.SyncMessage], m.faultyEndpoints[duty.SyncContribution] = fault.Endpoint, fault.Endpoint
		case beacontest.EndpointPTC:
			m.faultyEndpoints[duty.PayloadAttester] = fault.Endpoint
		}
	}
	for index, cluster := range p.Clusters {
		m.clusterIndices = append(m.clusterIndices, slices.Repeat([]int32{int32(index)}, cluster.ValidatorCount)...)
	}
	if nodes == nil {
		var err error
		if nodes, err = p.NewNodes(observed.GenesisTime); err != nil {
			return nil, err
		}
	}
	m.truth = newGroundTruth(p, nodes, interval{max(m.scenario.GetLaunchTime()-m.longRecoveryTime, 0),
		m.scenario.GetEndTime() + m.longRecoveryTime})
	return m, nil
}

func (m *model) getSlotInterval(slot duty.Slot) interval {
	return interval{m.scenario.GetSlotStart(slot), m.scenario.GetSlotStart(slot + 1)}
}

func (m *model) getEpochAt(instant time.Duration) duty.Epoch {
	return m.truth.GetEpoch(m.scenario.GetSlotAt(max(instant, 0)))
}

func (m *model) getEpochStart(epoch duty.Epoch) time.Duration {
	return m.scenario.GetSlotStart(m.truth.GetFirstSlot(epoch))
}

// findSeat returns the operator's index in the Nodes of the validator's cluster, or -1 if it does not manage it.
func (m *model) findSeat(operator int, validator duty.ValidatorIndex) int {
	if uint64(validator) >= uint64(len(m.clusterIndices)) {
		return -1
	}
	return slices.Index(m.getCluster(validator).Nodes, operator)
}

func (m *model) getCluster(validator duty.ValidatorIndex) *plan.Cluster {
	return &m.plan.Clusters[m.clusterIndices[validator]]
}

// isSubscribed reports whether the subscriber's cluster filter selects the validator.
func (m *model) isSubscribed(subscriber int, validator duty.ValidatorIndex) bool {
	cluster := m.plan.Subscribers[subscriber].Cluster
	return cluster == plan.AllClusters ||
		uint64(validator-m.plan.Clusters[cluster].FirstValidator) < uint64(m.plan.Clusters[cluster].ValidatorCount)
}

// formatOffset formats a time relative to the start of slot.
func (m *model) formatOffset(slot duty.Slot, instant time.Duration) string {
	return fmt.Sprintf("%+.3f ms", float64((instant-m.scenario.GetSlotStart(slot)).Microseconds())/1e3)
}

// formatTime formats a time as its slot and its offset into that slot.
func (m *model) formatTime(instant time.Duration) string {
	if instant.Abs() >= infinity/2 {
		return "never"
	}
	slot := m.scenario.GetSlotAt(max(instant, 0))
	return fmt.Sprintf("slot %d %s", slot, m.formatOffset(slot, instant))
}
