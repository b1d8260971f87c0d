// Package identity decides which chain the process follows and which spec it uses, and knows which upstreams serve it.
//
// Invariant: an upstream counts as having shown this chain only while its own genesis and slot parameters match the
// spec in use. Data from any other is buffered or dropped.
//
// A chain is first adopted, so that requests can be sent, and then bound, after which slots are published.
// Duties are fetched only once a recent head has proven its slot duration.
package identity

import (
	"fmt"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/record"
)

// specLifetimeEpochs is the age at which a spec is read again. A load balancer can hide an upgrade completely.
const specLifetimeEpochs = 16

// Config holds what is known about the chain before any upstream has answered.
type Config struct {
	UpstreamCount int
	MaxDrift      time.Duration
	DutyOffsets   map[duty.Type]time.Duration
	// Required is the chain of the configuration or of the store. Its zero fields match any value.
	Required Chain
	// StoredSpec is the spec of the previous process, or nil. IsStoredSpecConfirmed is its GetReportedSpec result.
	StoredSpec            *duty.ChainSpec
	IsStoredSpecConfirmed bool
	// IsStoreBound is true if a commit has reported a chain, and HasStoredProposers if a set of proposers is stored.
	IsStoreBound, HasStoredProposers bool
	// LastSlotTime is the previous process's last result of UpdateSlotTime.
	LastSlotTime record.SlotTime
	// HadScheduleConflict is the previous process's last result of HasScheduleConflict.
	HadScheduleConflict bool
	// ProvenChangeEpoch is the previous process's last result of GetProvenChangeEpoch.
	ProvenChangeEpoch duty.Epoch
	// StoredHeadSlot is zero unless IsSlotDurationProven was true.
	StoredHeadSlot duty.Slot
	// LastFiring is stored.Start.LastFiring.
	LastFiring duty.Event
}

// permitsSpec reports whether spec is of the required chain, and does not postpone a slot that has fired.
func (c *Config) permitsSpec(spec *duty.ChainSpec) bool {
	return c.Required.matches(spec) && !c.postponesLastFiring(spec)
}

// postponesLastFiring is true for a spec with longer slots than those of the store's records. Under it, the process
// would reach the fired slots again, and no fence covers them.
func (c *Config) postponesLastFiring(spec *duty.ChainSpec) bool {
	return c.LastFiring.Status == duty.Fired && spec.SlotStart(c.LastFiring.Slot).After(c.LastFiring.SlotStart)
}

// State says whether an upstream serves this chain.
type State uint8

// The states of an upstream.
const (
	// Unknown means that its genesis or spec is missing, or that no chain is in use yet.
	Unknown State = iota
	Matching
	Foreign
)

// Tracker holds the upstreams' identities and the spec in use.
type Tracker struct {
	config Config
	nodes  []node
	// reported is the spec as the upstreams give it, and spec is that with Config.DutyOffsets. Both are nil at first,
	// and reported stays nil while spec is that of useNamedNetwork.
	reported, spec *duty.ChainSpec
	// isConfirmed is true if the chain is bound, and the configuration or a majority has reported its genesis.
	isBound, isConfirmed bool
	// isSlotDurationProven is true once the configuration or a head of recentFit has supported the spec in use.
	isSlotDurationProven bool
	// hasHadProposers and newestCurrentSlot, the newest head that was current, are the evidence for the slot
	// parameters.
	hasHadProposers   bool
	newestCurrentSlot duty.Slot
	// newestForkSlot is the newest head of an upstream that agreed on the forks up to that head.
	newestForkSlot duty.Slot
	// epoch is the epoch of the last UpdateParameters, which also sets possibleGloasEpoch and hasScheduleConflict.
	epoch, possibleGloasEpoch duty.Epoch
	hasScheduleConflict       bool
	provenChangeEpoch         duty.Epoch
	// slotTime is the last result of UpdateSlotTime. isSlotTimeInherited is true while it is an earlier process's.
	slotTime            record.SlotTime
	isSlotTimeInherited bool
	// selectionDeadline is when the wait for a majority ends, and deadline when SelectChain next stops waiting.
	selectionDeadline, deadline clock.Instant
	err                         error
}

type node struct {
	genesis    exchange.Genesis
	parameters *exchange.Parameters
	// spec is nil until both parts are known.
	spec *duty.ChainSpec
	// genesisSentAt and specSentAt are when the last answered requests were sent.
	genesisSentAt, specSentAt clock.Instant
	// specNeededSince is when the node may last have been upgraded.
	specNeededSince clock.Instant
	hasFailed       bool
	head            head
	// newestSlot is the highest head that was not early. A restart moves head back, but does not show a missed fork.
	newestSlot duty.Slot
	// laggingUntil is the second epoch after the last one in which newestSlot lagged, or zero once it is in sync again.
	laggingUntil duty.Epoch
}

// New returns a tracker that uses the stored spec, if there is one. startedAt begins the wait for a majority.
func New(config Config, startedAt clock.Instant) *Tracker {
	t := &Tracker{
		config: config, nodes: make([]node, config.UpstreamCount), selectionDeadline: startedAt.Add(selectionTimeout),
		possibleGloasEpoch: duty.FarFutureEpoch, slotTime: config.LastSlotTime, isSlotTimeInherited: true,
	}
	if config.StoredSpec != nil {
		t.err = t.adoptSpec(config.StoredSpec)
		if t.err == nil {
			t.isConfirmed, t.hasHadProposers, t.newestCurrentSlot = config.IsStoredSpecConfirmed, config.HasStoredProposers, config.StoredHeadSlot
			t.newestForkSlot = config.StoredHeadSlot
			t.hasScheduleConflict, t.provenChangeEpoch = config.HadScheduleConflict, config.ProvenChangeEpoch
			t.isBound = t.isConfirmed || config.IsStoreBound
			t.isSlotDurationProven = t.isBound && config.StoredHeadSlot > 0
		}
	}
	return t
}

// ResetUpstreams replaces the upstreams by upstreamCount unknown ones. The spec in use stays.
func (t *Tracker) ResetUpstreams(upstreamCount int, now clock.Instant) {
	t.nodes, t.selectionDeadline = make([]node, upstreamCount), now.Add(selectionTimeout)
}

// GetSpec returns the spec in use, or nil. The pointer changes only when the spec does.
func (t *Tracker) GetSpec() *duty.ChainSpec { return t.spec }

// IsSlotDurationProven reports whether duties can be fetched under the spec in use.
func (t *Tracker) IsSlotDurationProven() bool { return t.isSlotDurationProven }

// IsBound reports whether slots can be published under the spec in use. It then stays true.
func (t *Tracker) IsBound() bool { return t.isBound }

// GetReportedSpec returns the spec without the host's offsets, or nil if no upstream has provided one, and
// whether the configuration or a majority named its genesis.
func (t *Tracker) GetReportedSpec() (spec *duty.ChainSpec, isConfirmed bool) {
	return t.reported, t.isConfirmed
}

// GetUpstreamSpec returns the spec that the upstream reports, or nil.
func (t *Tracker) GetUpstreamSpec(upstream int) *duty.ChainSpec { return t.nodes[upstream].spec }

// GetState says whether the upstream serves this chain.
func (t *Tracker) GetState(upstream int) State {
	switch n := &t.nodes[upstream]; {
	case t.spec == nil || n.genesisSentAt == 0:
		return Unknown
	case t.hasOtherGenesis(*n):
		return Foreign
	case n.spec == nil:
		return Unknown
	case NewChain(n.spec) != NewChain(t.spec):
		return Foreign
	default:
		return Matching
	}
}

// IsAnotherGenesisServed reports whether an upstream has reported another genesis than that of the spec in use, which
// must not be nil.
func (t *Tracker) IsAnotherGenesisServed() bool {
	return slices.ContainsFunc(t.nodes, t.hasOtherGenesis)
}

func (t *Tracker) hasOtherGenesis(n node) bool {
	isEqual := n.genesis.ValidatorsRoot == t.spec.GenesisValidatorsRoot && n.genesis.Time.Equal(t.spec.GenesisTime)
	return n.genesisSentAt != 0 && !isEqual
}

// HasShownChain reports whether the upstream serves this chain, and has answered a genesis request of since or later.
// An address can be routed to another node at any time, so data without a chain identifier needs such a response from
// after its arrival, called a proof of the chain. A known root is no proof, because it can have come from another chain
// itself.
func (t *Tracker) HasShownChain(upstream int, since clock.Instant) bool {
	return t.GetState(upstream) == Matching && t.nodes[upstream].genesisSentAt >= since
}

// GetShownTime returns when the last genesis request that the upstream has answered was sent.
func (t *Tracker) GetShownTime(upstream int) clock.Instant { return t.nodes[upstream].genesisSentAt }

// ApplyGenesis applies the response to a request that was sent at sentAt. A zero genesis stands for an unknown chain.
func (t *Tracker) ApplyGenesis(upstream int, genesis exchange.Genesis, sentAt clock.Instant) {
	n := &t.nodes[upstream]
	if sentAt < n.genesisSentAt {
		return
	}
	if n.genesisSentAt != 0 &&
		(genesis.ValidatorsRoot != n.genesis.ValidatorsRoot || !genesis.Time.Equal(n.genesis.Time)) {
		*n = node{specNeededSince: sentAt, specSentAt: sentAt, head: n.head} // The address is now routed to another node.
	}
	n.genesis, n.genesisSentAt = genesis, sentAt
	n.combineSpec()
}

// ApplyParameters applies the response to a spec request that was sent at sentAt.
func (t *Tracker) ApplyParameters(upstream int, parameters *exchange.Parameters, sentAt clock.Instant) {
	if n := &t.nodes[upstream]; sentAt >= n.specSentAt {
		n.parameters, n.specSentAt = parameters, sentAt
		n.combineSpec()
	}
}

// ChangesMatchingSpec reports whether the upstream counts as serving this chain, and parameters differ from its last
// spec.
func (t *Tracker) ChangesMatchingSpec(upstream int, parameters *exchange.Parameters) bool {
	n := &t.nodes[upstream]
	return t.GetState(upstream) == Matching && *exchange.CombineSpec(n.genesis, parameters) != *n.spec
}

func (n *node) hasGenesisOf(spec *duty.ChainSpec) bool {
	return n.spec != nil && NewChain(n.spec).getGenesis().matches(spec)
}

func (n *node) combineSpec() {
	if !n.genesis.ValidatorsRoot.IsZero() && n.parameters != nil {
		n.spec = exchange.CombineSpec(n.genesis, n.parameters)
	}
}

// MarkRequestFailed records that a request for the upstream's genesis or spec has failed.
func (t *Tracker) MarkRequestFailed(upstream int) { t.nodes[upstream].hasFailed = true }

// RequestSpec schedules another request for the upstream's spec, because it has restarted and may have been upgraded.
func (t *Tracker) RequestSpec(upstream int, now clock.Instant) {
	if n := &t.nodes[upstream]; n.specSentAt >= n.specNeededSince {
		n.specNeededSince = now
	}
}

// IsSpecCurrent reports whether the upstream's spec has been read since its last possible upgrade.
func (t *Tracker) IsSpecCurrent(upstream int) bool {
	n := &t.nodes[upstream]
	return n.parameters != nil && n.specSentAt >= n.specNeededSince
}

// GetRequiredRequests reports which parts of the upstream's identity must be requested. Those that exclude the upstream
// are polled.
func (t *Tracker) GetRequiredRequests(upstream int, now clock.Instant) (needsGenesis, needsSpec bool) {
	n := &t.nodes[upstream]
	needsGenesis, needsSpec = n.genesis.ValidatorsRoot.IsZero(), !t.IsSpecCurrent(upstream)
	if t.GetState(upstream) == Foreign || (n.spec != nil && !t.config.permitsSpec(n.spec)) {
		return true, needsSpec || t.spec == nil || n.genesis.ValidatorsRoot == t.spec.GenesisValidatorsRoot
	}
	if t.GetState(upstream) == Matching {
		// No deadline is needed, because each slot has several steps.
		expiresAt := n.specSentAt.Add(specLifetimeEpochs * time.Duration(t.spec.SlotsPerEpoch) * t.spec.SlotDuration)
		needsSpec = needsSpec || now >= expiresAt || t.IsOnOtherFork(upstream, t.epoch)
	}
	return needsGenesis, needsSpec
}

// GetNextDeadline returns when the last SelectChain stops waiting for a majority or for a head.
func (t *Tracker) GetNextDeadline() clock.Instant { return t.deadline }

// CheckInvariants returns an error if the spec in use is not of the required chain, or an upstream of another chain
// counts as having shown this one.
func (t *Tracker) CheckInvariants() error {
	if t.isBound && !t.config.Required.matches(t.spec) {
		return fmt.Errorf("identity: the spec in use is of %s, expected %s", NewChain(t.spec), t.config.Required)
	}
	for upstream := range t.nodes {
		if t.HasShownChain(upstream, 0) && NewChain(t.nodes[upstream].spec) != NewChain(t.spec) {
			return fmt.Errorf("identity: upstream %d counts as matching, but serves %s",
				upstream, NewChain(t.nodes[upstream].spec))
		}
	}
	return nil
}
