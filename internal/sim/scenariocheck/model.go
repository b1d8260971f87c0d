package scenariocheck

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/scenario"
)

// The fixed allowances: how long a correct node may take for one step.
const (
	// firingAllowance covers the write, the sync and the delivery of a batch.
	firingAllowance = 100 * time.Millisecond
	// eventAllowance covers the transport and the processing of an upstream's event.
	eventAllowance = 100 * time.Millisecond
	// processAllowance covers starting a process and opening its store, or decoding a duty set.
	processAllowance = 500 * time.Millisecond
	// signalAllowance covers the delivery of a signal to its handler.
	signalAllowance = 20 * time.Millisecond
	// leaseMargin is the part of a confirmation's lease that exceeds one slot.
	leaseMargin = 3 * time.Second

	// fetchRequestCount is the number of requests for the attester, proposer and payload sets of two epochs.
	fetchRequestCount = 6
	// queueMargin is the factor by which a fleet may exceed the time that upstream capacity allows.
	queueMargin = 1.5
)

// model derives from the scenario what a correct operator must do, and when it is exempt.
type model struct {
	plan     *scenario.Plan
	scenario *scenario.Scenario
	truth    *groundTruth
	// clusterIndices maps each validator to its cluster.
	clusterIndices []int32

	// fetchAllowance is the time in which an operator with healthy upstreams must obtain a duty set.
	fetchAllowance time.Duration
	lease          time.Duration
	timeSources    timeSourceModel
	// reorgs holds one fetchAllowance from each reorg on.
	reorgs intervalSet
	// timelines is set by buildTimelines.
	timelines []timeline
}

func newModel(manifest history.Manifest) (*model, error) {
	config, err := scenario.Parse([]byte(manifest.Scenario))
	if err != nil {
		return nil, err
	}
	plan, err := scenario.Expand(config, manifest.Seed)
	if err != nil {
		return nil, err
	}
	m := &model{plan: plan, scenario: config, lease: config.Chain.SlotDuration + leaseMargin, timeSources: newTimeSourceModel(plan)}
	m.truth, err = newGroundTruth(plan.NewChainConfig(manifest.GenesisTime), interval{config.GetLaunchTime(), config.GetEndTime() + m.lease})
	if err != nil {
		return nil, err
	}
	m.fetchAllowance = config.Upstreams.LatencyP99 + processAllowance + m.getQueueTime(queueMargin*fetchRequestCount)
	for index, cluster := range plan.Clusters {
		m.clusterIndices = append(m.clusterIndices, slices.Repeat([]int32{int32(index)}, cluster.ValidatorCount)...)
	}
	for _, reorg := range plan.ListFaults(scenario.TargetChain, 0) {
		m.reorgs = append(m.reorgs, interval{reorg.Start, reorg.Start + m.fetchAllowance})
	}
	m.reorgs = mergeIntervals(m.reorgs)
	return m, nil
}

// getQueueTime returns the time that the upstreams' capacity needs for requestCount requests of every operator.
func (m *model) getQueueTime(requestCount float64) time.Duration {
	upstreams := m.scenario.Upstreams
	return time.Duration(computeRatio(requestCount*float64(len(m.plan.Operators)), upstreams.Capacity*float64(upstreams.Count)) * float64(time.Second))
}

// getStartAllowance covers the process start, the requests for the spec, the health and the validators at median
// latency, and then one fetch.
func (m *model) getStartAllowance() time.Duration {
	return processAllowance + 3*m.scenario.Upstreams.LatencyP50 + m.getQueueTime(queueMargin*fetchRequestCount) + m.fetchAllowance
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

// getCheckedSlots returns the checked slots of epoch as the range [first, end).
func (m *model) getCheckedSlots(epoch duty.Epoch) (first, end duty.Slot) {
	return max(m.truth.GetFirstSlot(epoch), duty.Slot(m.scenario.FirstSlot)), min(m.truth.GetFirstSlot(epoch+1), m.scenario.GetLastSlot()+1)
}

// findSeat returns the operator's seat in the validator's cluster, or -1 if it does not manage the validator.
func (m *model) findSeat(operator int, validator duty.ValidatorIndex) int {
	if uint64(validator) >= uint64(len(m.clusterIndices)) {
		return -1
	}
	return slices.Index(m.getCluster(validator).Operators[:], operator)
}

func (m *model) getCluster(validator duty.ValidatorIndex) *scenario.Cluster {
	return &m.plan.Clusters[m.clusterIndices[validator]]
}

// isSubscribed reports whether the subscriber's cluster filter selects the validator.
func (m *model) isSubscribed(subscriber int, validator duty.ValidatorIndex) bool {
	cluster := m.plan.Subscribers[subscriber].Cluster
	return cluster == scenario.AllClusters || uint64(validator-m.plan.Clusters[cluster].FirstValidator) < uint64(m.plan.Clusters[cluster].ValidatorCount)
}
