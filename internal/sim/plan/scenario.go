// Package plan describes a simulation run for the process runner, the deterministic driver and the checker.
// A Scenario comes from a YAML file or from GenerateScenario, and Expand turns it into a Plan. Expansion is
// deterministic, so the shards of a run and the checker derive the same plan independently.
package plan

import (
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
)

// SeatCount is the number of operators in a cluster.
const SeatCount = 4

// Scenario is the YAML description of a run. docs/simulator.md documents each key.
type Scenario struct {
	Name        string `yaml:"name"`
	Description string `yaml:"description,omitempty"`
	// Seed selects the chain, the random faults, the clocks and the latencies.
	Seed uint64 `yaml:"seed"`
	// FirstSlot is the first checked slot, and SlotCount the number of checked slots.
	FirstSlot uint64 `yaml:"first_slot"`
	SlotCount uint64 `yaml:"slot_count"`
	// Warmup is the time between the launch of the operators and the start of FirstSlot.
	Warmup time.Duration `yaml:"warmup"`
	// RequestBound is the time within which an upstream without a fault serves a request, retries and queueing
	// included. If it is zero, Plan.RequestBound follows from the upstreams' latency.
	RequestBound time.Duration `yaml:"request_bound,omitempty"`
	// AvoidableLossBudget is the avoidable loss that does not fail the run.
	AvoidableLossBudget int `yaml:"avoidable_loss_budget,omitempty"`

	Chain        ChainConfig         `yaml:"chain"`
	Topology     TopologyConfig      `yaml:"topology"`
	Clocks       ClockConfig         `yaml:"clocks"`
	Daemon       DaemonConfig        `yaml:"daemon"`
	Upstreams    UpstreamConfig      `yaml:"upstreams"`
	TimeServers  []TimeServer        `yaml:"time_servers,omitempty"`
	Subscribers  SubscriberConfig    `yaml:"subscribers"`
	Queries      QueryConfig         `yaml:"queries"`
	Faults       []FaultConfig       `yaml:"faults,omitempty"`
	RandomFaults []RandomFaultConfig `yaml:"random_faults,omitempty"`
}

// ChainConfig describes the simulated chain.
type ChainConfig struct {
	SlotDuration         time.Duration `yaml:"slot_duration"`
	SlotsPerEpoch        uint64        `yaml:"slots_per_epoch"`
	SyncCommitteeSize    uint64        `yaml:"sync_committee_size"`
	EmptySlotProbability float64       `yaml:"empty_slot_probability"`
	LateBlockProbability float64       `yaml:"late_block_probability"`
	EpochsPerSyncPeriod  uint64        `yaml:"epochs_per_sync_period"`
	PayloadCommitteeSize uint64        `yaml:"payload_committee_size"`
	AltairEpoch          uint64        `yaml:"altair_epoch,omitempty"`
	FuluEpoch            uint64        `yaml:"fulu_epoch,omitempty"`
	// GloasEpoch is nil if the Gloas fork is not scheduled.
	GloasEpoch *uint64 `yaml:"gloas_epoch,omitempty"`
	// Lifecycles lists the validators that are not active in every epoch.
	Lifecycles map[duty.ValidatorIndex]beacontest.Lifecycle `yaml:"lifecycles,omitempty"`
}

// Layout selects how cluster seats map to processes.
type Layout string

// The layouts.
const (
	LayoutShared  Layout = "shared"   // an operator serves many clusters
	LayoutPerSeat Layout = "per_seat" // one process per cluster seat
)

// TopologyConfig describes validators, clusters and operators.
type TopologyConfig struct {
	Layout         Layout `yaml:"layout"`
	ValidatorCount int    `yaml:"validator_count"`
	ClusterCount   int    `yaml:"cluster_count"`
	// OperatorCount applies to LayoutShared only.
	OperatorCount int `yaml:"operator_count"`
	// MembershipSkew and ClusterSizeSkew are Zipf exponents; 0 is uniform.
	MembershipSkew  float64 `yaml:"membership_skew"`
	ClusterSizeSkew float64 `yaml:"cluster_size_skew"`
	// SiteCount is 1, or SeatCount for one seat of every cluster in each site.
	SiteCount int `yaml:"site_count"`
	// MachineCount is the number of operator machines. Machine m is in site m % SiteCount.
	MachineCount int `yaml:"machine_count"`
}

// ClockConfig bounds the clock errors of operators and upstreams.
type ClockConfig struct {
	MaxError   time.Duration `yaml:"max_error"`
	MaxRatePPM float64       `yaml:"max_rate_ppm"`
	// OperatorErrors sets the errors of the first operators. If empty, they are -MaxError and +MaxError.
	OperatorErrors         []time.Duration `yaml:"operator_errors,omitempty,flow"`
	EarlyWakeup            time.Duration   `yaml:"early_wakeup"`
	EarlyWakeupProbability float64         `yaml:"early_wakeup_probability"`
}

// DaemonConfig holds the dutyd flags that a scenario controls.
type DaemonConfig struct {
	MaxDrift   time.Duration `yaml:"max_drift"`
	Retention  time.Duration `yaml:"retention"`
	TrustStore bool          `yaml:"trust_store,omitempty"`
	CommitLead time.Duration `yaml:"commit_lead,omitempty"`
	// CommitLeads replaces CommitLead by one of its elements, which the seed selects.
	CommitLeads []time.Duration `yaml:"commit_leads,omitempty,flow"`
	// KnowsNetwork sets --network to the chain's genesis validators root.
	KnowsNetwork bool `yaml:"knows_network,omitempty"`
	// MaxProcs is each daemon's GOMAXPROCS.
	MaxProcs int `yaml:"max_procs"`
}

// UpstreamConfig describes the simulated beacon nodes.
type UpstreamConfig struct {
	Count int `yaml:"count"`
	// Operator i uses PerOperator upstreams, from upstream i on, or with SameOrder from the first on.
	SameOrder   bool `yaml:"same_order,omitempty"`
	PerOperator int  `yaml:"per_operator"`
	// Lists, if set, replaces that rule: operator i uses the upstreams in Lists[i mod len(Lists)].
	Lists      [][]int       `yaml:"lists,omitempty,flow"`
	LatencyP50 time.Duration `yaml:"latency_p50"`
	LatencyP99 time.Duration `yaml:"latency_p99"`
	// Capacity is each upstream's limit in requests per second; 0 is unlimited.
	Capacity float64 `yaml:"capacity"`
	// Nodes configures the first upstreams individually. Their clocks are as given, and the values above are defaults.
	Nodes []beacontest.NodeConfig `yaml:"nodes,omitempty"`
}

// TimeServer is a simulated NTP server. Every operator uses every time server.
type TimeServer struct {
	Error           time.Duration `yaml:"error"`
	RequestDelay    time.Duration `yaml:"request_delay"`
	ResponseDelay   time.Duration `yaml:"response_delay"`
	LossProbability float64       `yaml:"loss_probability"`
}

// SubscriberConfig describes event subscribers. Every operator also has one primary subscriber.
type SubscriberConfig struct {
	// Definitions selects whether subscribers request duty definitions.
	Definitions bool              `yaml:"definitions"`
	Groups      []SubscriberGroup `yaml:"groups,omitempty"`
}

// SubscriberGroup adds Count subscribers with one behavior.
type SubscriberGroup struct {
	Behavior Behavior      `yaml:"behavior"`
	Count    int           `yaml:"count"`
	Period   time.Duration `yaml:"period,omitempty"`
	Delay    time.Duration `yaml:"delay,omitempty"`
}

// QueryConfig describes the open-loop duty queries.
type QueryConfig struct {
	// Rate is the number of queries per second over all operators.
	Rate float64 `yaml:"rate"`
	// KeySkew is the Zipf exponent of validator popularity.
	KeySkew float64 `yaml:"key_skew"`
	// ClusterFraction is the share of queries for a cluster's set instead of one validator.
	ClusterFraction float64 `yaml:"cluster_fraction"`
	// SlotFraction is the share of queries for a slot's whole set. Only the process runner sends them.
	SlotFraction float64 `yaml:"slot_fraction,omitempty"`
}

// FaultConfig is a fault at a fixed time. Without a Duration it never ends.
type FaultConfig struct {
	Kind     FaultKind     `yaml:"kind"`
	Slot     uint64        `yaml:"slot"`
	Offset   time.Duration `yaml:"offset,omitempty"`
	Trigger  Trigger       `yaml:"trigger,omitempty"`
	Duration time.Duration `yaml:"duration,omitempty"`
	// Targets are operator, upstream or time server indices, according to Kind.
	// Machines and Sites select all of their operators.
	Targets  []int `yaml:"targets,omitempty"`
	Machines []int `yaml:"machines,omitempty"`
	Sites    []int `yaml:"sites,omitempty"`
	External bool  `yaml:"external,omitempty"`

	Parameters `yaml:",inline"`
}

// RandomFaultConfig is a seeded sequence of faults, each of which starts after the previous one has ended.
// Sequences are independent of each other, except that no target has two random faults at once.
type RandomFaultConfig struct {
	Kinds        []FaultKind   `yaml:"kinds"`
	Trigger      Trigger       `yaml:"trigger,omitempty"`
	MeanInterval time.Duration `yaml:"mean_interval"`
	// Durations are log-uniform between MinDuration and MaxDuration.
	MinDuration time.Duration `yaml:"min_duration,omitempty"`
	MaxDuration time.Duration `yaml:"max_duration,omitempty"`
}

func newDefaultScenario() *Scenario {
	return &Scenario{
		Seed:      1,
		FirstSlot: 120,
		SlotCount: 16,
		Warmup:    10 * time.Second,
		Chain: ChainConfig{
			SlotDuration: 2 * time.Second, SlotsPerEpoch: 32, SyncCommitteeSize: 512, EpochsPerSyncPeriod: 256, PayloadCommitteeSize: 512,
		},
		Topology: TopologyConfig{
			Layout: LayoutShared, ValidatorCount: 400, ClusterCount: 100, OperatorCount: SeatCount,
			MembershipSkew: 1, ClusterSizeSkew: 0.7, SiteCount: 1, MachineCount: 1,
		},
		Clocks:      ClockConfig{MaxError: 500 * time.Millisecond},
		Daemon:      DaemonConfig{MaxDrift: 500 * time.Millisecond, Retention: 168 * time.Hour, MaxProcs: 2},
		Upstreams:   UpstreamConfig{Count: 1, PerOperator: 1},
		Subscribers: SubscriberConfig{Definitions: true},
		Queries:     QueryConfig{Rate: 100, KeySkew: 1.1, ClusterFraction: 0.1},
	}
}

// GetLastSlot returns the last checked slot.
func (s *Scenario) GetLastSlot() duty.Slot { return duty.Slot(s.FirstSlot + s.SlotCount - 1) }

// GetSlotStart returns the time from genesis to the start of slot.
func (s *Scenario) GetSlotStart(slot duty.Slot) time.Duration {
	return time.Duration(slot) * s.Chain.SlotDuration
}

// GetSlotAt returns the slot in progress at a time since genesis.
func (s *Scenario) GetSlotAt(sinceGenesis time.Duration) duty.Slot {
	return duty.Slot(sinceGenesis / s.Chain.SlotDuration)
}

// GetLaunchTime returns the time since genesis at which the operators are launched.
func (s *Scenario) GetLaunchTime() time.Duration { return s.GetStartTime() - s.Warmup }

// GetStartTime returns the time since genesis at which the first checked slot starts.
func (s *Scenario) GetStartTime() time.Duration { return s.GetSlotStart(duty.Slot(s.FirstSlot)) }

// GetEndTime returns the time since genesis at which the last checked slot ends.
func (s *Scenario) GetEndTime() time.Duration { return s.GetSlotStart(s.GetLastSlot() + 1) }

func (s *Scenario) getEpochDuration() time.Duration {
	return s.GetSlotStart(duty.Slot(s.Chain.SlotsPerEpoch))
}

func (t TopologyConfig) getProcessCount() int {
	if t.Layout == LayoutPerSeat {
		return t.ClusterCount * SeatCount
	}
	return t.OperatorCount
}
