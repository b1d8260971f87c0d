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

// Scenario is the YAML description of a run. docs/simulator.md has the defaults.
type Scenario struct {
	Name        string `yaml:"name"`
	Description string `yaml:"description,omitempty"`
	// Seed selects the chain, the random faults, the clocks and the latencies.
	Seed uint64 `yaml:"seed"`
	// FirstSlot is the first checked slot, and SlotCount the number of checked slots.
	FirstSlot uint64 `yaml:"first_slot" range:"2 to 50000000"`
	SlotCount uint64 `yaml:"slot_count" range:"1 to 100000"`
	// Warmup is the time between the launch of the operators and the start of FirstSlot.
	Warmup time.Duration `yaml:"warmup"`
	// RequestBound is the time within which an upstream without a fault serves a request, retries and queueing
	// included. If it is zero, Plan.RequestBound follows from the upstreams' latency.
	RequestBound time.Duration `yaml:"request_bound,omitempty" range:"0s to 1h"`
	// AvoidableLossBudget is the avoidable loss that does not fail the run.
	AvoidableLossBudget int `yaml:"avoidable_loss_budget,omitempty" range:"0 to inf"`

	Chain        beacontest.ChainConfig `yaml:"chain"`
	Topology     TopologyConfig         `yaml:"topology"`
	Replicas     ReplicaConfig          `yaml:"replicas,omitempty"`
	Clocks       ClockConfig            `yaml:"clocks"`
	Daemon       DaemonConfig           `yaml:"daemon"`
	Upstreams    UpstreamConfig         `yaml:"upstreams"`
	TimeServers  []TimeServer           `yaml:"time_servers,omitempty"`
	Subscribers  SubscriberConfig       `yaml:"subscribers"`
	Queries      QueryConfig            `yaml:"queries"`
	Faults       []FaultConfig          `yaml:"faults,omitempty"`
	RandomFaults []RandomFaultConfig    `yaml:"random_faults,omitempty"`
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
	Layout         Layout `yaml:"layout" choices:"shared per_seat"`
	ValidatorCount int    `yaml:"validator_count" range:"1 to 4000000"`
	ClusterCount   int    `yaml:"cluster_count"`
	// OperatorCount applies to LayoutShared only.
	OperatorCount int `yaml:"operator_count"`
	// MembershipSkew and ClusterSizeSkew are Zipf exponents; 0 is uniform.
	MembershipSkew  float64 `yaml:"membership_skew" range:"0 to 3"`
	ClusterSizeSkew float64 `yaml:"cluster_size_skew" range:"0 to 3"`
	// SiteCount is 1, or SeatCount for one seat of every cluster in each site.
	SiteCount int `yaml:"site_count" choices:"1 4"`
	// MachineCount is the number of operator machines. Machine m is in site m % SiteCount.
	MachineCount int `yaml:"machine_count"`
}

// ClockConfig bounds the clock errors of operators and upstreams.
type ClockConfig struct {
	MaxError   time.Duration `yaml:"max_error" range:"0s to 1m"`
	MaxRatePPM float64       `yaml:"max_rate_ppm" range:"0 to 10000"`
	// OperatorErrors sets the errors of the first operators. If empty, they are -MaxError and +MaxError.
	OperatorErrors         []time.Duration `yaml:"operator_errors,omitempty,flow"`
	EarlyWakeup            time.Duration   `yaml:"early_wakeup" range:"0s to 1s"`
	EarlyWakeupProbability float64         `yaml:"early_wakeup_probability" range:"0 to 1"`
}

// DaemonConfig holds the dutyd flags that a scenario controls.
type DaemonConfig struct {
	MaxDrift   time.Duration `yaml:"max_drift" range:"1ms to 1m"`
	Retention  time.Duration `yaml:"retention" range:"1s to 8760h"`
	CommitLead time.Duration `yaml:"commit_lead,omitempty" range:"0s to 1m"`
	// CommitLeads replaces CommitLead by one of its elements, which the seed selects.
	CommitLeads []time.Duration `yaml:"commit_leads,omitempty,flow"`
	// KnowsNetwork sets --network to the chain's genesis validators root.
	KnowsNetwork bool `yaml:"knows_network,omitempty"`
	// MaxProcs is each daemon's GOMAXPROCS.
	MaxProcs int `yaml:"max_procs" range:"1 to 1024"`
}

// UpstreamConfig describes the simulated beacon nodes.
type UpstreamConfig struct {
	Count int `yaml:"count" range:"1 to 1000"`
	// Operator i uses PerOperator upstreams, from upstream i on, or with SameOrder from the first on.
	SameOrder   bool `yaml:"same_order,omitempty"`
	PerOperator int  `yaml:"per_operator"`
	// Lists, if set, replaces that rule: operator i uses the upstreams in Lists[i mod len(Lists)].
	Lists      [][]int       `yaml:"lists,omitempty,flow"`
	LatencyP50 time.Duration `yaml:"latency_p50" range:"0s to 1m"`
	LatencyP99 time.Duration `yaml:"latency_p99"`
	// Capacity is each upstream's limit in requests per second; 0 is unlimited.
	Capacity float64 `yaml:"capacity" range:"0 to 1000000"`
	// Nodes configures the first upstreams individually. Their clocks are as given, and the values above are defaults.
	Nodes []beacontest.NodeConfig `yaml:"nodes,omitempty"`
}

// TimeServer is a simulated NTP server. Every operator uses every time server.
type TimeServer struct {
	Error           time.Duration `yaml:"error" range:"-8760h to 8760h"`
	RequestDelay    time.Duration `yaml:"request_delay" range:"0s to 1m"`
	ResponseDelay   time.Duration `yaml:"response_delay" range:"0s to 1m"`
	LossProbability float64       `yaml:"loss_probability" range:"0 to 1"`
}

// SubscriberConfig describes event subscribers. Every operator also has one primary subscriber.
type SubscriberConfig struct {
	// Definitions selects whether subscribers request duty definitions.
	Definitions bool              `yaml:"definitions"`
	Groups      []SubscriberGroup `yaml:"groups,omitempty"`
}

// SubscriberGroup adds Count subscribers with one behavior.
type SubscriberGroup struct {
	Behavior Behavior      `yaml:"behavior" choices:"normal slow stalling reconnecting per_cluster"`
	Count    int           `yaml:"count" range:"1 to 100000"`
	Period   time.Duration `yaml:"period,omitempty" range:"0s to 8760h"`
	Delay    time.Duration `yaml:"delay,omitempty" range:"0s to 8760h"`
}

// QueryConfig describes the open-loop duty queries.
type QueryConfig struct {
	// Rate is the number of queries per second over all operators.
	Rate float64 `yaml:"rate" range:"0 to 1000000"`
	// KeySkew is the Zipf exponent of validator popularity.
	KeySkew float64 `yaml:"key_skew" range:"0 to 3"`
	// ClusterFraction is the share of queries for a cluster's set instead of one validator.
	ClusterFraction float64 `yaml:"cluster_fraction" range:"0 to 1"`
	// SlotFraction is the share of queries for a slot's whole set. Only the process runner sends them.
	SlotFraction float64 `yaml:"slot_fraction,omitempty" range:"0 to 1"`
}

// FaultConfig is a fault at a fixed time. Without a Duration it never ends.
type FaultConfig struct {
	Kind     FaultKind     `yaml:"kind"`
	Slot     uint64        `yaml:"slot"`
	Offset   time.Duration `yaml:"offset,omitempty"`
	Trigger  Trigger       `yaml:"trigger,omitempty" choices:"firing epoch_boundary refetch"`
	Duration time.Duration `yaml:"duration,omitempty" range:"0s to 8760h"`
	// Targets are operator, upstream, time server, link or gateway indices, according to Kind.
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
	Trigger      Trigger       `yaml:"trigger,omitempty" choices:"firing epoch_boundary refetch"`
	MeanInterval time.Duration `yaml:"mean_interval"`
	// Durations are log-uniform between MinDuration and MaxDuration.
	MinDuration time.Duration `yaml:"min_duration,omitempty"`
	MaxDuration time.Duration `yaml:"max_duration,omitempty"`
}

func newDefaultScenario() *Scenario {
	chain := beacontest.NewChainConfig(0, time.Time{}, 0)
	chain.SlotDuration = 2 * time.Second
	return &Scenario{
		Seed: 1, FirstSlot: 120, SlotCount: 16, Warmup: 10 * time.Second, Chain: chain,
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
	return s.Chain.GetSlotStart(slot)
}

// GetSlotAt returns the slot in progress at a time since genesis.
func (s *Scenario) GetSlotAt(sinceGenesis time.Duration) duty.Slot {
	return s.Chain.GetSlot(sinceGenesis)
}

// GetLaunchTime returns the time since genesis at which the operators are launched.
func (s *Scenario) GetLaunchTime() time.Duration { return s.GetStartTime() - s.Warmup }

// GetStartTime returns the time since genesis at which the first checked slot starts.
func (s *Scenario) GetStartTime() time.Duration { return s.GetSlotStart(duty.Slot(s.FirstSlot)) }

// GetEndTime returns the time since genesis at which the last checked slot ends.
func (s *Scenario) GetEndTime() time.Duration { return s.GetSlotStart(s.GetLastSlot() + 1) }

// GetFirstListedSlot returns the start of a store's listing at readAt: the newest three quarters of the retention
// period, which pruning cannot reach meanwhile.
func (s *Scenario) GetFirstListedSlot(readAt time.Duration) duty.Slot {
	return s.GetSlotAt(max(0, readAt-s.Daemon.Retention/4*3))
}

func (s *Scenario) getEpochDuration() time.Duration {
	return s.GetSlotStart(duty.Slot(s.Chain.SlotsPerEpoch))
}

func (t TopologyConfig) getProcessCount() int {
	if t.Layout == LayoutPerSeat {
		return t.ClusterCount * SeatCount
	}
	return t.OperatorCount
}
