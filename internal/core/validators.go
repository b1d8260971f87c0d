package core

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

// lookupValidityEpochs is how long a validator that a lookup did not find certainly has no duty. An activation is
// scheduled at least five epochs ahead, and duties are known one epoch ahead.
const lookupValidityEpochs = 3

// validatorState is the validator list and its lookups. Active validators are not looked up again: an exit shows as
// an omitted attestation, and only those validators are then rechecked.
type validatorState struct {
	registry  *dutyset.Registry
	lookupJob job
	// heldLookup waits to replace registry. It can be nil.
	heldLookup *heldLookup
	// recheck is sorted.
	recheck []duty.ValidatorIndex
	// lookupEpoch is the epoch of the last answered lookup.
	lookupEpoch duty.Epoch
	// source answered that lookup. It is nil if there was none, or if the source turned out to be syncing.
	source *upstreamNode
	// sourceHeadSlot is the source's head at that time. It is unknown while awaitsSourceHealth is true.
	sourceHeadSlot     duty.Slot
	awaitsSourceHealth bool
}

func (m *Machine) lookUpValidators() {
	v := &m.validators
	if m.spec == nil {
		return
	}
	isUrgent := !m.isLookupCurrent() || len(v.recheck) > 0
	if isUrgent || (v.registry.NeedsRefresh() && m.hasCursor() && v.lookupEpoch != m.getEpoch() && m.isPrefetchTime()) {
		sources := slices.DeleteFunc(m.listSources(nil), func(node *upstreamNode) bool {
			return (node == v.source && v.awaitsSourceHealth) || m.wouldOutdateLookup(node) ||
				(node.healthSentAt != 0 && m.isHeadBehind(node.head.slot, m.getLookupEpoch()))
		})
		m.sendNextAttempt(&v.lookupJob, exchange.Request{Kind: exchange.LookUpValidators, Registry: v.registry, Recheck: v.recheck}, sources, isUrgent)
	}
}

// isLookupCurrent reports whether the validators that no lookup has found certainly have no duties.
func (m *Machine) isLookupCurrent() bool {
	v := &m.validators
	if v.registry.GetValidatorCount() == len(v.registry.GetIndices()) {
		return true
	}
	return !v.registry.IsLookupPending() && v.source != nil && !v.awaitsSourceHealth && isSameChain(v.source.spec, m.spec) &&
		!m.isHeadBehind(v.sourceHeadSlot, v.lookupEpoch) && m.getEpoch() <= v.lookupEpoch+lookupValidityEpochs
}

// wouldOutdateLookup reports whether an answer from node, whose head is unknown, would replace a lookup that queries
// rely on.
func (m *Machine) wouldOutdateLookup(node *upstreamNode) bool {
	registry := m.validators.registry
	return node.healthSentAt == 0 && registry.GetValidatorCount() > len(registry.GetIndices()) && m.isLookupCurrent()
}

// isHeadBehind reports whether headSlot was more than one epoch old in epoch, although an upstream has later blocks.
// A state of that age can lack validators that have duties.
func (m *Machine) isHeadBehind(headSlot duty.Slot, epoch duty.Epoch) bool {
	return slices.ContainsFunc(m.upstreams, func(node *upstreamNode) bool {
		return m.canServe(node) && m.spec.EpochOf(headSlot)+1 < min(epoch, m.spec.EpochOf(node.head.slot))
	})
}

// checkLookupSource dates a lookup that ran beside its source's first health request.
func (m *Machine) checkLookupSource(node *upstreamNode, health exchange.Health) {
	if v := &m.validators; v.source == node && v.awaitsSourceHealth {
		v.sourceHeadSlot, v.awaitsSourceHealth, v.lookupJob.retryAt = health.HeadSlot, false, 0
		if health.Syncing {
			v.source = nil
		}
	}
}

func (m *Machine) applyLookup(node *upstreamNode, registry *dutyset.Registry) {
	formerCount := len(m.validators.registry.GetIndices())
	isInitial := m.validators.source == nil && formerCount == 0 // A start has only just read the identity.
	switch {
	case node.isSyncing: // The job goes on at another upstream.
	case len(registry.GetIndices()) > formerCount && !isInitial:
		m.holdLookup(node, registry)
	default:
		m.installLookup(node, registry)
	}
}

func (m *Machine) installLookup(node *upstreamNode, registry *dutyset.Registry) {
	if m.wouldOutdateLookup(node) {
		return // The node has reconnected since the request. The job goes on.
	}
	v := &m.validators
	m.resetJob(&v.lookupJob)
	v.registry, v.heldLookup, v.recheck, v.source, v.sourceHeadSlot = registry, nil, nil, node, node.head.slot
	if v.awaitsSourceHealth = node.healthSentAt == 0; v.awaitsSourceHealth {
		v.lookupJob.retryAt = m.now.Monotonic + maxHoldDuration
	}
	v.lookupEpoch = m.getLookupEpoch()
}

// getLookupEpoch returns the epoch of a lookup that is answered now, also before the cursor has started.
func (m *Machine) getLookupEpoch() duty.Epoch {
	if m.hasCursor() {
		return m.getEpoch()
	}
	return m.spec.EpochOf(m.spec.SlotAt(m.now.Latest))
}

func (m *Machine) recheckValidators(omitted []duty.ValidatorIndex) {
	if len(omitted) > 0 {
		m.validators.recheck = omitted
	}
}

func (m *Machine) replaceValidators(input ReplaceValidators) {
	m.resetJob(&m.validators.lookupJob)
	m.validators.registry, m.validators.heldLookup = input.Registry, nil
	m.firer.ChangeList(input.Change)
}
