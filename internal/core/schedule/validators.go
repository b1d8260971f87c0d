package schedule

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/record/stored"
)

// lookupValidityEpochs is how long a validator that a lookup did not find certainly has no duty. An activation is
// scheduled at least five epochs ahead, and duties are known one epoch ahead.
const lookupValidityEpochs = 3

// validatorState is the validator list and its lookups. A confirmed validator is looked up again only if an attester
// response leaves its lifetime unconfirmed, as the omission after an exit does, or in a renewal.
type validatorState struct {
	registry   *dutyset.Registry
	replacedAt clock.Instant
	// recheck is sorted. isRecheckUrgent is true if duties wait for it.
	recheck         []duty.ValidatorIndex
	isRecheckUrgent bool
	// lookupEpoch is the epoch of the last lookup, and sourceEpoch that of its upstream's head. hasLookup is false
	// while they are unknown, and isRestored is true while they are those of an earlier process.
	lookupEpoch, sourceEpoch duty.Epoch
	hasLookup, isRestored    bool
	// isLookupRestarted is true if a change of the list has cancelled the lookup of added validators, and none has been
	// applied since.
	isLookupRestarted bool
	renewal           lookupRenewal
	// speculative is the argument of SetSpeculativeLookup while registry has no confirmed validator. hasSpeculativeSets
	// stays true until it has one.
	speculative        *dutyset.Registry
	hasSpeculativeSets bool
}

// GetRegistry returns the validator list with its lookup results.
func (s *Schedule) GetRegistry() *dutyset.Registry { return s.validators.registry }

// GetLookupTimestamp returns the timestamp to store. It is unknown if no validator is unconfirmed, or if the upstreams
// that have answered can be outvoted, because the next process would not know them.
func (s *Schedule) GetLookupTimestamp() stored.LookupTimestamp {
	v := &s.validators
	canBeOutvoted := v.renewal.minoritySources != 0 && !isDecisive(v.renewal.minoritySources, s.upstreamCount)
	if !v.hasLookup || canBeOutvoted || v.registry.GetValidatorCount() == len(v.registry.GetIndices()) {
		return stored.LookupTimestamp{}
	}
	return stored.LookupTimestamp{IsKnown: true, Epoch: v.lookupEpoch, SourceEpoch: v.sourceEpoch}
}

// RestoreLookupTimestamp installs the timestamp of the stored lookup results. The lookup is still repeated at once.
func (s *Schedule) RestoreLookupTimestamp(timestamp stored.LookupTimestamp) {
	v := &s.validators
	v.lookupEpoch, v.sourceEpoch, v.hasLookup, v.isRestored = timestamp.Epoch, timestamp.SourceEpoch, timestamp.IsKnown, timestamp.IsKnown
}

// ReplaceRegistry installs a new validator list. A lookup in flight goes on if the list is the same. So does one of
// added validators that an earlier change has restarted, or changes in quick succession would let none finish.
func (s *Schedule) ReplaceRegistry(registry *dutyset.Registry, now clock.Instant) {
	if v := &s.validators; registry != v.registry {
		isInterrupted := v.registry.IsLookupPending() && registry.IsLookupPending() && v.renewal.base == nil
		if !isInterrupted || !v.isLookupRestarted {
			v.replacedAt = now
		}
		v.registry, v.isLookupRestarted = registry, isInterrupted
		if v.renewal.base != nil {
			v.renewal.base, v.renewal.answered = registry.DeferClearLookups(), 0
		}
	}
}

// ApplyLookup installs the result of request, unless the list has changed since. It was answered in epoch by
// an upstream whose head was in sourceEpoch. A recheck that arose while the request was in flight remains.
func (s *Schedule) ApplyLookup(request *exchange.Request, result *dutyset.Registry, epoch, sourceEpoch duty.Epoch) {
	if v := &s.validators; request.Registry == v.registry {
		v.registry, v.lookupEpoch, v.sourceEpoch, v.hasLookup = result, epoch, sourceEpoch, true
		v.isRestored, v.isLookupRestarted = false, false
		if slices.Equal(request.Recheck, v.recheck) {
			v.recheck = nil
		}
	}
}

// ApplyOvertakingLookup is ApplyLookup for the response of another upstream than the preferred one, or of one with a
// backend that is behind. Its rows are used, but a validator that it omits may still exist: earlier ones keep their
// timestamp, and after a new one the lookup is repeated at once.
func (s *Schedule) ApplyOvertakingLookup(
	request *exchange.Request, result *dutyset.Registry, epoch, sourceEpoch duty.Epoch, now clock.Instant,
) {
	v, previous := &s.validators, s.validators
	s.ApplyLookup(request, result, epoch, sourceEpoch)
	if request.Registry == previous.registry && result.GetValidatorCount() > len(result.GetIndices()) {
		v.lookupEpoch, v.sourceEpoch, v.replacedAt = previous.lookupEpoch, previous.sourceEpoch, now
		v.hasLookup, v.isRestored = previous.hasLookup && !hasNewOmission(previous.registry, result), previous.isRestored
	}
}

// ApplyLookupRows installs the rows of a result that omits a validator. Earlier omissions keep their timestamp, and a
// new one has none.
func (s *Schedule) ApplyLookupRows(request *exchange.Request, result *dutyset.Registry) {
	v := &s.validators
	s.ApplyOvertakingLookup(request, result, v.lookupEpoch, v.sourceEpoch, v.replacedAt)
}

// AcceptsOutdatedLookup reports whether a lookup in flight can be of an earlier list.
func (s *Schedule) AcceptsOutdatedLookup() bool { return s.validators.isLookupRestarted }

// MergeOutdatedLookup confirms the listed validators that result, a lookup of an earlier list, has found. Its omissions
// do not count. The lookup of the others starts at once. It reports whether it has changed the registry.
func (s *Schedule) MergeOutdatedLookup(result *dutyset.Registry, now clock.Instant) bool {
	v := &s.validators
	if !v.isLookupRestarted {
		return false
	}
	v.replacedAt, v.isLookupRestarted = now, false
	merged, err := v.registry.MergeLookups(result)
	if err != nil { // The rows contradict the registry, and the next lookup reports that.
		return false
	}
	v.registry = merged
	return true
}

// hasNewOmission reports whether result lacks a validator that no earlier lookup of previous has omitted.
func hasNewOmission(previous, result *dutyset.Registry) bool {
	for validator := range result.GetLookupIDs(nil) {
		if result.IsUnconfirmed(validator) &&
			(!previous.IsUnconfirmed(validator) || previous.IsValidatorLookupPending(validator)) {
			return true
		}
	}
	return false
}

// RecheckValidators schedules another lookup of the confirmed validators in indices, because their lifetimes can be
// wrong. indices is sorted.
func (s *Schedule) RecheckValidators(indices []duty.ValidatorIndex) { s.addRecheck(indices, true) }

func (s *Schedule) addRecheck(indices []duty.ValidatorIndex, isUrgent bool) {
	v := &s.validators
	wasUrgent := v.isRecheckUrgent && len(v.recheck) > 0
	v.isRecheckUrgent = wasUrgent || (isUrgent && len(indices) > 0)
	if len(indices) > len(v.recheck) {
		v.recheck = indices
	}
}

// IsLookupCurrent reports whether every validator of registry is either confirmed or certainly without duties.
func IsLookupCurrent(registry *dutyset.Registry, isLookupRecent bool) bool {
	return registry.GetValidatorCount() == len(registry.GetIndices()) || (!registry.IsLookupPending() && isLookupRecent)
}

// IsLookupCurrent is the function of that name for the schedule's registry.
func (s *Schedule) IsLookupCurrent() bool {
	registry := s.validators.registry
	return !registry.NeedsRefresh() || IsLookupCurrent(registry, s.IsLookupRecent())
}

// isLookupAheadOfItsSource reports whether the head's next epoch will end IsLookupRecent before the periodic refresh,
// and a newer state is available. That follows a lookup on a fast clock.
func (s *Schedule) isLookupAheadOfItsSource() bool {
	v := &s.validators
	return s.spec != nil && v.sourceEpoch+1 < v.lookupEpoch && v.sourceEpoch < s.spec.EpochOf(s.chain.GetHeadSlot())
}

// IsLookupRecent reports whether the validators that the last lookup did not find certainly have no duties. The state
// of a head that was over an epoch behind the canonical one can lack validators that have.
func (s *Schedule) IsLookupRecent() bool {
	v := &s.validators
	if !v.hasLookup || s.spec == nil {
		return v.hasLookup
	}
	return s.epoch <= min(v.lookupEpoch, v.sourceEpoch+1)+lookupValidityEpochs &&
		v.sourceEpoch+1 >= min(v.lookupEpoch, s.spec.EpochOf(s.chain.GetHeadSlot()))
}
