package beacontest

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"
)

// FaultKind names a failure mode of a node.
type FaultKind string

// The fault kinds. A comment names the parameters that the kind reads, with their defaults.
const (
	FaultHang        FaultKind = "hang"         // Requests block until the fault ends, and streams are silent.
	FaultCutOff      FaultKind = "cut_off"      // Connections close without a response.
	FaultError       FaultKind = "error"        // Requests fail with StatusCode (500). Open streams continue.
	FaultSlow        FaultKind = "slow"         // Each request takes Delay (900 ms) longer.
	FaultRateLimited FaultKind = "rate_limited" // A request within 1/Rate (20) seconds of the last accepted one gets 429.

	FaultSyncing        FaultKind = "syncing"         // The head stops, is_syncing is true and duty requests get 503.
	FaultFrozen         FaultKind = "frozen"          // The head stops.
	FaultLagging        FaultKind = "lagging"         // Each block is imported Delay (5 slots) late.
	FaultRestarted      FaultKind = "restarted"       // Streams close. The head moves back Depth (2 epochs) slots, and catches up until End.
	FaultMinorityFork   FaultKind = "minority_fork"   // The node replaces Depth (2 epochs + 1) slots by a branch that has a block with Probability (1).
	FaultOptimisticFork FaultKind = "optimistic_fork" // The same, with the optimistic flag.
	FaultOldBranch      FaultKind = "old_branch"      // For Delay (half a slot) after a reorg, only streams show the new branch.

	FaultOptimistic         FaultKind = "optimistic"           // The optimistic flag is set.
	FaultBriefOptimistic    FaultKind = "brief_optimistic"     // The optimistic flag is set for Delay (400 ms) after each import.
	FaultSyncingFlag        FaultKind = "syncing_flag"         // is_syncing is true, and nothing else changes.
	FaultBriefSyncing       FaultKind = "brief_syncing"        // is_syncing is true for Delay (400 ms) after each import.
	FaultSyncDistanceChange FaultKind = "sync_distance_change" // The node uses the other meaning of sync_distance.
	FaultWrongClock         FaultKind = "wrong_clock"          // Step (1.2 s) is added to the node's clock.
	FaultOtherChain         FaultKind = "other_chain"          // The node serves another genesis. Streams close at the start and the end.
	FaultWrongSpec          FaultKind = "wrong_spec"           // The spec has twice the slot duration. Streams close at the start and the end.

	FaultStreamStalled    FaultKind = "stream_stalled"     // Streams stay open and lose every event.
	FaultStreamDropped    FaultKind = "stream_dropped"     // Streams close, and new ones close after their headers.
	FaultStreamLossy      FaultKind = "stream_lossy"       // Streams lose each event with Probability (0.5).
	FaultStreamBuffered   FaultKind = "stream_buffered"    // A proxy forwards events only once it holds 8, and keeps the last.
	FaultStreamUnanswered FaultKind = "stream_unanswered"  // A subscription that lists head_v2 gets no response.
	FaultReorgWithoutHead FaultKind = "reorg_without_head" // A reorg sends only chain_reorg.
	FaultFutureHead       FaultKind = "future_head"        // The first head event announces a slot Depth (1,000) ahead.

	FaultTruncatedBody      FaultKind = "truncated_body"       // The JSON body ends early.
	FaultOversizedBody      FaultKind = "oversized_body"       // 1 GiB of white space precedes the JSON body.
	FaultInconsistentBody   FaultKind = "inconsistent_body"    // Duty rows have the next epoch's slots or an unrequested validator.
	FaultEmptySyncIndices   FaultKind = "empty_sync_indices"   // Sync committee members have no positions.
	FaultWrongDependentRoot FaultKind = "wrong_dependent_root" // Duty responses name the root of one epoch earlier.
	FaultRejectsExited      FaultKind = "rejects_exited"       // An attester request that names an exited validator gets 500.
)

// Fault is a failure mode that is active during [Start, End). Faults may overlap.
type Fault struct {
	Kind  FaultKind     `json:"kind" yaml:"kind"`
	Start time.Duration `json:"start_ns,omitempty" yaml:"start,omitempty"`
	// End is zero for a fault that never ends.
	End time.Duration `json:"end_ns,omitempty" yaml:"end,omitempty"`
	// Endpoint restricts the fault to one endpoint.
	Endpoint Endpoint `json:"endpoint,omitempty" yaml:"endpoint,omitempty"`
	// Backend 1 or 2 puts the node behind a load balancer, and restricts the fault to that backend of two. Each request
	// reaches a random backend, and streams reach backend 1.
	Backend int `json:"backend,omitempty" yaml:"backend,omitempty"`

	// A zero parameter selects the kind's default.
	StatusCode  int           `json:"status_code,omitempty" yaml:"status_code,omitempty"`
	Depth       uint64        `json:"depth,omitempty" yaml:"depth,omitempty"`
	Probability float64       `json:"probability,omitempty" yaml:"probability,omitempty"`
	Delay       time.Duration `json:"delay_ns,omitempty" yaml:"delay,omitempty"`
	Step        time.Duration `json:"step_ns,omitempty" yaml:"step,omitempty"`
	Rate        float64       `json:"rate,omitempty" yaml:"rate,omitempty"`
}

// effect is a set of consequences that several fault kinds share.
type effect uint16

const (
	failsRequests effect = 1 << iota // No request gets a valid response.
	failsDuties                      // Some duty request gets no valid response.
	impairsStream                    // A subscriber does not get each head at once.
	stopsHead
	followsFork
	setsOptimistic
	setsSyncing
	isBrief // The flag lasts Fault.Delay after each import.
	changesIdentity
)

// faultRow defines a kind. Its variants are the parameters that DrawFault chooses from, and the first is the default.
type faultRow struct {
	effects      effect
	listVariants func(slot time.Duration, epoch uint64) []Fault
}

var faultTable = map[FaultKind]faultRow{
	FaultHang:   {failsRequests | impairsStream, nil},
	FaultCutOff: {failsRequests | impairsStream, nil},
	FaultError: {failsRequests | impairsStream, useVariants(
		Fault{StatusCode: http.StatusInternalServerError}, Fault{StatusCode: http.StatusServiceUnavailable},
		Fault{StatusCode: http.StatusTooManyRequests}, Fault{StatusCode: http.StatusBadRequest})},
	FaultSlow:        {0, useVariants(Fault{Delay: 900 * time.Millisecond}, Fault{Delay: 1500 * time.Millisecond}, Fault{Delay: 3 * time.Second})},
	FaultRateLimited: {0, useVariants(Fault{Rate: 20}, Fault{Rate: 100})},

	FaultSyncing: {stopsHead | setsSyncing | failsDuties, nil},
	FaultFrozen:  {stopsHead, nil},
	FaultLagging: {0, func(slot time.Duration, _ uint64) []Fault {
		return []Fault{{Delay: 5 * slot}, {Delay: slot / 4}, {Delay: 2 * slot}, {Delay: 28 * slot}, {Delay: 48 * slot}}
	}},
	FaultRestarted:      {0, func(_ time.Duration, epoch uint64) []Fault { return []Fault{{Depth: 2 * epoch}, {Depth: 5}} }},
	FaultMinorityFork:   {followsFork, listForkVariants},
	FaultOptimisticFork: {followsFork | setsOptimistic, listForkVariants},
	FaultOldBranch:      {0, func(slot time.Duration, _ uint64) []Fault { return []Fault{{Delay: slot / 2}, {Delay: slot / 10}} }},

	FaultOptimistic:         {setsOptimistic, nil},
	FaultBriefOptimistic:    {setsOptimistic | isBrief, useVariants(Fault{Delay: 400 * time.Millisecond})},
	FaultSyncingFlag:        {setsSyncing, nil},
	FaultBriefSyncing:       {setsSyncing | isBrief, useVariants(Fault{Delay: 400 * time.Millisecond})},
	FaultSyncDistanceChange: {0, nil},
	FaultWrongClock: {0, useVariants(
		Fault{Step: 1200 * time.Millisecond}, Fault{Step: -1200 * time.Millisecond}, Fault{Step: time.Minute}, Fault{Step: -time.Minute}, Fault{Step: 4 * time.Hour})},
	FaultOtherChain: {changesIdentity, nil},
	FaultWrongSpec:  {changesIdentity, nil},

	FaultStreamStalled:    {impairsStream, nil},
	FaultStreamDropped:    {impairsStream, nil},
	FaultStreamLossy:      {impairsStream, useVariants(Fault{Probability: 0.5}, Fault{Probability: 0.1}, Fault{Probability: 0.9})},
	FaultStreamBuffered:   {impairsStream, nil},
	FaultStreamUnanswered: {impairsStream, nil},
	FaultReorgWithoutHead: {impairsStream, nil},
	FaultFutureHead:       {impairsStream, useVariants(Fault{Depth: 1000}, Fault{Depth: 3})},

	FaultTruncatedBody:      {failsRequests, nil},
	FaultOversizedBody:      {failsRequests, nil},
	FaultInconsistentBody:   {failsDuties, nil},
	FaultEmptySyncIndices:   {failsDuties, nil},
	FaultWrongDependentRoot: {failsDuties, nil},
	FaultRejectsExited:      {0, nil},
}

func useVariants(variants ...Fault) func(time.Duration, uint64) []Fault {
	return func(time.Duration, uint64) []Fault { return variants }
}

func listForkVariants(_ time.Duration, epoch uint64) []Fault {
	return []Fault{{Depth: 2*epoch + 1, Probability: 1}, {Depth: 2*epoch + 1, Probability: 0.3}, {Depth: epoch + epoch/4, Probability: 1}, {Depth: 2, Probability: 1}}
}

// ListFaultKinds returns every fault kind in alphabetical order.
func ListFaultKinds() []FaultKind { return slices.Sorted(maps.Keys(faultTable)) }

func (k FaultKind) listVariants(config *ChainConfig) []Fault {
	if list := faultTable[k].listVariants; list != nil {
		return list(config.SlotDuration, config.SlotsPerEpoch)
	}
	return []Fault{{}}
}

// DrawFault returns a fault of kind with random parameters, and without Start and End. One in eight is restricted to
// a backend, and one in four failures of requests to an endpoint.
func DrawFault(random *rand.Rand, kind FaultKind, config *ChainConfig) Fault {
	variants := kind.listVariants(config)
	fault := variants[random.IntN(len(variants))]
	fault.Kind = kind
	if effects := faultTable[kind].effects; effects&changesIdentity == 0 && random.IntN(8) == 0 {
		fault.Backend = 1 + random.IntN(backendCount)
	} else if effects&failsRequests != 0 && random.IntN(4) == 0 {
		fault.Endpoint = endpoints[random.IntN(len(endpoints))]
	}
	return fault
}

func (f *Fault) applyDefaults(config *ChainConfig) {
	defaults := f.Kind.listVariants(config)[0]
	f.End, f.StatusCode, f.Depth = cmp.Or(f.End, Never), cmp.Or(f.StatusCode, defaults.StatusCode), cmp.Or(f.Depth, defaults.Depth)
	f.Probability, f.Rate = cmp.Or(f.Probability, defaults.Probability), cmp.Or(f.Rate, defaults.Rate)
	f.Delay, f.Step = cmp.Or(f.Delay, defaults.Delay), cmp.Or(f.Step, defaults.Step)
}

// Validate returns an error for an unknown kind or a parameter that is out of range.
func (f *Fault) Validate() error {
	const minProbability, maxDepth = 0.001, 1 << 20
	switch _, isKnown := faultTable[f.Kind]; {
	case !isKnown:
		return fmt.Errorf("unknown fault kind %.40q, expected one of %v", f.Kind, ListFaultKinds())
	case f.Start < 0 || f.End != 0 && f.End < f.Start:
		return fmt.Errorf("start %s is before genesis or after end %s", f.Start, f.End)
	case f.Backend < 0 || f.Backend > backendCount:
		return fmt.Errorf("backend %d is outside [0, %d]", f.Backend, backendCount)
	case f.StatusCode != 0 && (f.StatusCode < 400 || f.StatusCode > 599):
		return fmt.Errorf("status_code %d is outside [400, 599]", f.StatusCode)
	case f.Probability != 0 && !(f.Probability >= minProbability && f.Probability <= 1):
		return fmt.Errorf("probability %g is outside [%g, 1]", f.Probability, minProbability)
	case f.Depth > maxDepth:
		return fmt.Errorf("depth %d is above %d", f.Depth, maxDepth)
	case f.Delay < 0 || !(f.Rate >= 0):
		return fmt.Errorf("delay %s or rate %g is negative", f.Delay, f.Rate)
	case f.Endpoint != "":
		return validateEndpoints(f.Endpoint)
	}
	return nil
}
