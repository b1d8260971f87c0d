package beacontest

import (
	"cmp"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"bifrost.internal/dutyd/internal/sim/bounds"
)

// FaultKind names a failure mode of a node.
type FaultKind string

// The fault kinds. A comment names the parameters that the kind reads, with their defaults.
var (
	FaultHang = defineFault("hang",
		failsRequests|degradesStream) // Requests block until the fault ends, and streams are silent.
	FaultCutOff = defineFault("cut_off", failsRequests|degradesStream) // Connections close without a response.
	FaultError  = defineFault("error",
		failsRequests|degradesStream) // Requests fail with StatusCode (500). Open streams continue.
	FaultSlow        = defineFault("slow", 0) // Each request takes Delay (900 ms) longer.
	FaultRateLimited = defineFault("rate_limited",
		0) // A request within 1/Rate (20) seconds of the last accepted one gets 429.

	FaultSyncing = defineFault("syncing",
		stopsHead|setsSyncing|failsDuties) // The head stops, is_syncing is true and duty requests get 503.
	FaultFrozen  = defineFault("frozen", stopsHead) // The head stops.
	FaultLagging = defineFault("lagging",
		0) // Each block is imported Delay (5 slots) late.
	FaultRestarted = defineFault("restarted",
		0) // Streams close. The head moves back Depth (2 epochs) slots, and catches up until End.
	FaultMinorityFork = defineFault("minority_fork",
		followsFork) // The node replaces Depth (2 epochs + 1) slots by a branch that has a block with Probability (1).
	FaultOptimisticFork = defineFault("optimistic_fork", followsFork|setsOptimistic) // The same, with the optimistic flag.
	FaultOldBranch      = defineFault("old_branch",
		0) // For Delay (half a slot) after a reorg, only streams show the new branch.

	FaultOptimistic      = defineFault("optimistic", setsOptimistic) // The optimistic flag is set.
	FaultBriefOptimistic = defineFault("brief_optimistic",
		setsOptimistic|isBrief) // The optimistic flag is set for Delay (400 ms) after each import.
	FaultSyncingFlag = defineFault("syncing_flag",
		setsSyncing) // is_syncing is true, and nothing else changes.
	FaultBriefSyncing = defineFault("brief_syncing",
		setsSyncing|isBrief) // is_syncing is true for Delay (400 ms) after each import.
	FaultSyncDistanceChange = defineFault("sync_distance_change",
		0) // The node uses the other meaning of sync_distance.
	FaultWrongClock = defineFault("wrong_clock",
		0) // Step (1.2 s) is added to the node's clock.
	FaultOtherChain = defineFault("other_chain",
		changesIdentity) // The node serves another genesis. Streams close at the start and the end.
	FaultWrongSpec = defineFault("wrong_spec",
		changesIdentity) // The spec has twice the slot duration. Streams close at the start and the end.

	FaultStreamStalled = defineFault("stream_stalled", degradesStream) // Streams stay open and lose every event.
	FaultStreamDropped = defineFault("stream_dropped",
		degradesStream) // Streams close, and new ones close after their headers.
	FaultStreamLossy = defineFault("stream_lossy",
		degradesStream) // Streams lose each event with Probability (0.5).
	FaultStreamBuffered = defineFault("stream_buffered",
		degradesStream) // A proxy forwards events only once it holds 8, and keeps the last.
	FaultStreamUnanswered = defineFault("stream_unanswered",
		degradesStream) // A subscription that lists head_v2 gets no response.
	FaultReorgWithoutHead = defineFault("reorg_without_head", degradesStream) // A reorg sends only chain_reorg.
	FaultFutureHead       = defineFault("future_head",
		degradesStream) // The first head event announces a slot Depth (1,000) ahead.

	FaultTruncatedBody = defineFault("truncated_body", failsRequests) // The JSON body ends early.
	FaultOversizedBody = defineFault("oversized_body",
		failsRequests) // 1 GiB of white space precedes the JSON body.
	FaultInconsistentBody = defineFault("inconsistent_body",
		failsDuties) // Duty rows have the next epoch's slots or an unrequested validator.
	FaultEmptySyncIndices   = defineFault("empty_sync_indices", failsDuties) // Sync committee members have no positions.
	FaultWrongDependentRoot = defineFault("wrong_dependent_root",
		failsDuties) // Duty responses name the root of one epoch earlier.
	FaultRejectsExited = defineFault("rejects_exited",
		0) // An attester request, or one to Endpoint, that names an exited validator gets StatusCode (500).

	// FaultUnderstatedReorg sends only chain_reorg for a reorg, and its depth is 1 plus the number of new blocks above
	// the old head's slot. Nimbus did both before 26.8.
	FaultUnderstatedReorg = defineFault("understated_reorg", degradesStream)
	// FaultExchangedEventRoots exchanges the two dependent roots of each head event.
	FaultExchangedEventRoots = defineFault("exchanged_event_roots", degradesStream)
	// FaultEmptyPayloadCommittee answers a payload committee request without rows until the head is in its epoch.
	FaultEmptyPayloadCommittee = defineFault("empty_payload_committee", failsDuties)
	// FaultEarlyRequestHangs never answers a request to Endpoint (proposer) that arrives before its epoch on the node's
	// clock, not even after End.
	FaultEarlyRequestHangs = defineFault("early_request_hangs", failsDuties)
	// FaultStalledBody sends the first half of a response and never the rest, not even after End. Streams continue.
	FaultStalledBody = defineFault("stalled_body", failsRequests)
)

// Fault is a failure mode that is active during [Start, End). Faults may overlap.
type Fault struct {
	Kind  FaultKind     `json:"kind" yaml:"kind"`
	Start time.Duration `json:"start_ns,omitempty" yaml:"start,omitempty" range:"0s to inf"`
	// End is zero for a fault that never ends.
	End time.Duration `json:"end_ns,omitempty" yaml:"end,omitempty"`
	// Endpoint restricts the fault to one endpoint.
	Endpoint Endpoint `json:"endpoint,omitempty" yaml:"endpoint,omitempty"`
	// Backend 1 or 2 puts the node behind a load balancer, and restricts the fault to that backend of two. Each request
	// reaches a random backend, and streams reach backend 1.
	Backend int `json:"backend,omitempty" yaml:"backend,omitempty" range:"1 to 2"`

	// A zero parameter selects the kind's default.
	StatusCode  int           `json:"status_code,omitempty" yaml:"status_code,omitempty" range:"400 to 599"`
	Depth       uint64        `json:"depth,omitempty" yaml:"depth,omitempty" range:"1 to 1048576"`
	Probability float64       `json:"probability,omitempty" yaml:"probability,omitempty" range:"0.001 to 1"`
	Delay       time.Duration `json:"delay_ns,omitempty" yaml:"delay,omitempty" range:"0s to inf"`
	Step        time.Duration `json:"step_ns,omitempty" yaml:"step,omitempty"`
	Rate        float64       `json:"rate,omitempty" yaml:"rate,omitempty" range:"0 to inf"`
}

// effect is a set of consequences that several fault kinds share.
type effect uint16

const (
	failsRequests  effect = 1 << iota // No request gets a valid response.
	failsDuties                       // Some duty request gets no valid response.
	degradesStream                    // A subscriber does not get each head at once.
	stopsHead
	followsFork
	setsOptimistic
	setsSyncing
	isBrief // The flag lasts Fault.Delay after each import.
	changesIdentity
)

var faultEffects = map[FaultKind]effect{}

func defineFault(kind FaultKind, effects effect) FaultKind {
	faultEffects[kind] = effects
	return kind
}

// ListFaultKinds returns every fault kind in alphabetical order.
func ListFaultKinds() []FaultKind { return slices.Sorted(maps.Keys(faultEffects)) }

// listVariants returns the parameters that DrawFault chooses from. The first variant has the defaults.
func (k FaultKind) listVariants(config *ChainConfig) []Fault {
	slot, epoch := config.SlotDuration, config.SlotsPerEpoch
	forks := []Fault{
		{Depth: 2*epoch + 1, Probability: 1}, {Depth: 2*epoch + 1, Probability: 0.3},
		{Depth: epoch + epoch/4, Probability: 1}, {Depth: 2, Probability: 1},
	}
	if variants, ok := map[FaultKind][]Fault{
		FaultError: {{StatusCode: 500}, {StatusCode: 503}, {StatusCode: 429}, {StatusCode: 400}},
		FaultSlow: {
			{Delay: 900 * time.Millisecond}, {Delay: 1500 * time.Millisecond}, {Delay: 3 * time.Second},
		},
		FaultRateLimited: {{Rate: 20}, {Rate: 100}},
		FaultLagging: {
			{Delay: 5 * slot}, {Delay: slot / 4}, {Delay: 2 * slot}, {Delay: 28 * slot}, {Delay: 48 * slot},
		},
		FaultRestarted:       {{Depth: 2 * epoch}, {Depth: 5}},
		FaultMinorityFork:    forks,
		FaultOptimisticFork:  forks,
		FaultOldBranch:       {{Delay: slot / 2}, {Delay: slot / 10}},
		FaultBriefOptimistic: {{Delay: 400 * time.Millisecond}},
		FaultBriefSyncing:    {{Delay: 400 * time.Millisecond}},
		FaultWrongClock: {
			{Step: 1200 * time.Millisecond}, {Step: -1200 * time.Millisecond}, {Step: time.Minute}, {Step: -time.Minute},
			{Step: 4 * time.Hour},
		},
		FaultStreamLossy:           {{Probability: 0.5}, {Probability: 0.1}, {Probability: 0.9}},
		FaultEmptyPayloadCommittee: {{Endpoint: EndpointPTC}},
		FaultEarlyRequestHangs:     {{Endpoint: EndpointProposer}, {Endpoint: EndpointAttester}},
		FaultFutureHead:            {{Depth: 1000}, {Depth: 3}},
	}[k]; ok {
		return variants
	}
	return []Fault{{}}
}

// DrawFault returns a fault of kind with random parameters, and without Start and End. One in eight is restricted to
// a backend, and one in four failures of requests to an endpoint.
func DrawFault(random *rand.Rand, kind FaultKind, config *ChainConfig) Fault {
	variants := kind.listVariants(config)
	fault := variants[random.IntN(len(variants))]
	fault.Kind = kind
	if effects := faultEffects[kind]; effects&changesIdentity == 0 && random.IntN(8) == 0 {
		fault.Backend = 1 + random.IntN(backendCount)
	} else if effects&failsRequests != 0 && random.IntN(4) == 0 {
		fault.Endpoint = endpoints[random.IntN(len(endpoints))]
	}
	return fault
}

func (f *Fault) applyDefaults(config *ChainConfig) {
	defaults := f.Kind.listVariants(config)[0]
	f.End, f.StatusCode, f.Depth = cmp.Or(f.End, Never), cmp.Or(f.StatusCode, defaults.StatusCode), cmp.Or(f.Depth,
		defaults.Depth)
	f.Probability, f.Rate = cmp.Or(f.Probability, defaults.Probability), cmp.Or(f.Rate, defaults.Rate)
	f.Delay, f.Step = cmp.Or(f.Delay, defaults.Delay), cmp.Or(f.Step, defaults.Step)
	f.Endpoint = cmp.Or(f.Endpoint, defaults.Endpoint)
}

func (f *Fault) validate() error {
	return errors.Join(bounds.CheckFields(*f), bounds.CheckChoice("kind", f.Kind, ListFaultKinds()...),
		bounds.CheckRange("end", cmp.Or(f.End, Never), f.Start, Never), validateEndpoint(cmp.Or(f.Endpoint, EndpointEvents)))
}
