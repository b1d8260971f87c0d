package core

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/upstream"
)

// lookupValidityEpochs is how long a validator that a lookup did not find certainly has no duty. An activation is
// scheduled at least five epochs ahead, and duties are known one epoch ahead.
const lookupValidityEpochs = 3

// validatorState is the validator list and its lookups. Active validators are not looked up again: an exit shows as
// an omitted attestation, and only those validators are then rechecked.
type validatorState struct {
	registry  *dutyset.Registry
	lookupJob job
	// recheck is sorted.
	recheck []duty.ValidatorIndex
	// lookupEpoch is the epoch of the last answered lookup.
	lookupEpoch duty.Epoch
	// uncheckedSource answered that lookup, and has yet to report that it is not syncing. It can be nil.
	uncheckedSource *upstreamNode
}

func (m *Machine) lookUpValidators() {
	v := &m.validators
	if m.spec == nil {
		return
	}
	isUrgent := !m.isLookupCurrent() || len(v.recheck) > 0
	if isUrgent || (v.registry.NeedsRefresh() && m.cursor.isStarted && v.lookupEpoch != m.getEpoch() && m.isPrefetchTime()) {
		m.sendNextAttempt(&v.lookupJob, upstream.Request{Kind: upstream.LookUpValidators, Registry: v.registry, Recheck: v.recheck}, m.listSources(nil), isUrgent)
	}
}

// isLookupCurrent reports whether the validators that no lookup has found certainly have no duties.
func (m *Machine) isLookupCurrent() bool {
	v := &m.validators
	if v.registry.GetValidatorCount() == len(v.registry.GetIndices()) {
		return true
	}
	// The first lookup runs beside the health request, so its source can turn out to be syncing afterwards.
	return !v.registry.IsLookupPending() && (v.uncheckedSource == nil || !v.uncheckedSource.isSyncing) && m.getEpoch() <= v.lookupEpoch+lookupValidityEpochs
}

func (m *Machine) applyLookup(node *upstreamNode, registry *dutyset.Registry) {
	v := &m.validators
	if node.isSyncing {
		return // The job goes on at another upstream.
	}
	m.resetJob(&v.lookupJob)
	v.registry, v.recheck, v.uncheckedSource = registry, nil, nil
	if node.healthSentAt == 0 {
		v.uncheckedSource = node
	}
	v.lookupEpoch = m.spec.EpochOf(m.spec.SlotAt(m.now.Latest))
	if m.cursor.isStarted {
		v.lookupEpoch = m.getEpoch()
	}
}

func (m *Machine) recheckValidators(omitted []duty.ValidatorIndex) {
	if len(omitted) > 0 {
		m.validators.recheck = omitted
	}
}

func (m *Machine) replaceValidators(input ReplaceValidators) {
	m.resetJob(&m.validators.lookupJob)
	m.validators.registry = input.Registry
	if input.Added != nil {
		m.requestFence(*input.Added)
	}
}
