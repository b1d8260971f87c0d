package beacontest

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/bounds"
)

// NodeConfig defines a node. The zero value is healthy, has an exact clock and answers at once.
type NodeConfig struct {
	// Seed selects the node's latencies and losses. Nodes of one chain should have different seeds.
	Seed uint64 `json:"seed" yaml:"seed,omitempty"`

	// HostClockOffset is true time minus the host's clock, for runs on several machines.
	HostClockOffset time.Duration `json:"host_clock_offset_ns" yaml:"-"`
	// At time t the node's clock has the error ClockOffset + ClockRatePPM × (t - ClockOrigin). It determines the Date
	// header, the sync distance and the highest epoch that the node serves. Blocks and faults follow true time.
	ClockOffset  time.Duration `json:"clock_offset_ns" yaml:"clock_offset,omitempty"`
	ClockRatePPM float64       `json:"clock_rate_ppm" yaml:"clock_rate_ppm,omitempty" range:"-999999 to 999999"`
	ClockOrigin  time.Duration `json:"clock_origin_ns" yaml:"clock_origin,omitempty"`
	// ImportDelay is the time from a block's arrival, or a reorg, until it is the node's head.
	ImportDelay time.Duration `json:"import_delay_ns" yaml:"import_delay,omitempty" range:"0s to inf"`

	// LatencyP50 and LatencyP99 define a log-normal response time. A zero LatencyP99 makes it constant.
	// A nonzero MaxLatency caps it.
	LatencyP50 time.Duration `json:"latency_p50_ns" yaml:"latency_p50,omitempty" range:"0s to inf"`
	LatencyP99 time.Duration `json:"latency_p99_ns" yaml:"latency_p99,omitempty"`
	MaxLatency time.Duration `json:"max_latency_ns" yaml:"max_latency,omitempty" range:"0s to inf"`
	Capacity   Capacity      `json:"capacity" yaml:"capacity,omitempty"`

	// ZeroSyncDistance reports a sync distance of 0 while the node is not syncing, as Teku and Lodestar do.
	// Otherwise it is the current slot minus the head's slot, as in Lighthouse and Prysm.
	ZeroSyncDistance bool `json:"zero_sync_distance" yaml:"zero_sync_distance,omitempty"`
	// V1Only removes the v2 proposer endpoint and the topics head_v2 and execution_payload_available.
	V1Only bool `json:"v1_only" yaml:"v1_only,omitempty"`
	// OmitsDate removes the Date header.
	OmitsDate bool `json:"omits_date" yaml:"omits_date,omitempty"`
	// SendsHeadFirst sends a reorg's head event before its chain_reorg event.
	SendsHeadFirst bool `json:"sends_head_first" yaml:"sends_head_first,omitempty"`
	// NamesEarlierForkRoot names the previous epoch's boundary as the dependent root of the Gloas fork epoch's payload
	// committees, although they depend on that epoch's own.
	NamesEarlierForkRoot bool `json:"names_earlier_fork_root,omitempty" yaml:"names_earlier_fork_root,omitempty"`
	// Before UpgradeTime, the spec schedules Gloas at OutdatedGloasEpoch, or never if that is zero, and has no
	// change of the slot duration. Blocks and duties follow the chain's schedule throughout.
	UpgradeTime        time.Duration `json:"upgrade_time_ns,omitempty" yaml:"upgrade_time,omitempty" range:"0s to inf"`
	OutdatedGloasEpoch duty.Epoch    `json:"outdated_gloas_epoch,omitempty" yaml:"outdated_gloas_epoch,omitempty"`
	// OutdatedShortSlotEpoch, unless zero, is where that spec instead halves the slot duration.
	OutdatedShortSlotEpoch duty.Epoch `json:"outdated_short_slot_epoch,omitempty" yaml:"outdated_short_slot_epoch,omitempty"`
	// MissingEndpoints are answered with status 404.
	MissingEndpoints []Endpoint `json:"missing_endpoints,omitempty" yaml:"missing_endpoints,omitempty"`

	Faults []Fault `json:"faults,omitempty" yaml:"faults,omitempty"`
}

// Capacity models one worker with a FIFO queue. A request occupies the worker for
// 1/RequestsPerSecond + rows/RowsPerSecond seconds, plus its endpoint's Cost. A zero rate adds no time.
type Capacity struct {
	RequestsPerSecond float64           `json:"requests_per_second" yaml:"requests_per_second,omitempty" range:"0 to inf"`
	RowsPerSecond     float64           `json:"rows_per_second" yaml:"rows_per_second,omitempty" range:"0 to inf"`
	Costs             map[Endpoint]Cost `json:"costs,omitempty" yaml:"costs,omitempty"`
	// QueueLength bounds the requests that wait for the worker. Zero means DefaultQueueLength.
	QueueLength int `json:"queue_length" yaml:"queue_length,omitempty" range:"0 to inf"`
	// StatusCode is the response to a request that finds the queue full: 429 (also if zero) or 503.
	StatusCode int `json:"status_code" yaml:"status_code,omitempty" choices:"429 503"`
}

// Cost is the worker's time for a request to one endpoint.
type Cost struct {
	PerRequest time.Duration `json:"per_request_ns" yaml:"per_request,omitempty" range:"0s to inf"`
	PerRow     time.Duration `json:"per_row_ns" yaml:"per_row,omitempty" range:"0s to inf"`
}

// DefaultQueueLength is the default of Capacity.QueueLength.
const DefaultQueueLength = 1024

// Endpoint names a group of routes in faults, costs and request counts.
type Endpoint string

// The endpoints.
const (
	EndpointGenesis    Endpoint = "genesis"
	EndpointSpec       Endpoint = "spec"
	EndpointSyncing    Endpoint = "syncing"
	EndpointVersion    Endpoint = "version"
	EndpointHeader     Endpoint = "header"
	EndpointFinality   Endpoint = "finality"
	EndpointValidators Endpoint = "validators"
	EndpointAttester   Endpoint = "attester"
	EndpointProposer   Endpoint = "proposer"
	EndpointSync       Endpoint = "sync"
	EndpointPTC        Endpoint = "ptc"
	EndpointEvents     Endpoint = "events"
	// EndpointHeaderByRoot shares the route of EndpointHeader, so it also has that endpoint's faults, and is missing
	// with it. State ignores it, because a scheduler must work without it.
	EndpointHeaderByRoot Endpoint = "header_by_root"
	// EndpointBlocks has the bodies of blocks, the headers of a slot and the committees of states. State ignores it.
	EndpointBlocks Endpoint = "blocks"
)

// includes reports whether a fault or the absence of e applies to requests to other.
func (e Endpoint) includes(other Endpoint) bool {
	return e == other || e == EndpointHeader && other == EndpointHeaderByRoot
}

func validateEndpoint(endpoint Endpoint) error {
	return bounds.CheckChoice("endpoint", endpoint, append(endpoints[:], EndpointHeaderByRoot, EndpointBlocks)...)
}

// endpoints omits EndpointHeaderByRoot and EndpointBlocks.
var endpoints = [...]Endpoint{
	EndpointGenesis, EndpointSpec, EndpointSyncing, EndpointVersion, EndpointHeader, EndpointFinality,
	EndpointValidators, EndpointAttester, EndpointProposer, EndpointSync, EndpointPTC, EndpointEvents,
}

func (c *NodeConfig) validate() error {
	errs := []error{
		bounds.CheckFields(*c),
		bounds.CheckCondition(c.LatencyP99 == 0 || c.LatencyP50 > 0 && c.LatencyP50 <= c.LatencyP99,
			"latency_p50 %s is outside (0, latency_p99 %s]", c.LatencyP50, c.LatencyP99),
	}
	for _, endpoint := range append(slices.Sorted(maps.Keys(c.Capacity.Costs)), c.MissingEndpoints...) {
		errs = append(errs, validateEndpoint(endpoint))
	}
	for index := range c.Faults {
		if err := c.Faults[index].validate(); err != nil {
			return fmt.Errorf("faults[%d]: %w", index, err)
		}
	}
	return errors.Join(errs...)
}
