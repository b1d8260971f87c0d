package schedule

import (
	"slices"

	"bifrost.internal/dutyd/internal/dutyset"
)

// A first lookup is used only once its upstream has won the vote, which takes two more round trips. Meanwhile the first
// sets are requested for the validators that it has found. They answer no query and fire nothing before a lookup is in
// use, because only a registry selects their rows.

// AnticipateLookup names the result of a lookup that awaits the vote, or nil. It precedes each AppendFetches.
func (s *Schedule) AnticipateLookup(result *dutyset.Registry) {
	v := &s.validators
	v.anticipated = nil
	if result != nil && len(v.registry.GetIndices()) == 0 {
		v.anticipated = result
		v.hasAnticipated = true
	}
}

// getRequestRegistry returns the registry whose confirmed validators a duty request names.
func (s *Schedule) getRequestRegistry() *dutyset.Registry {
	if s.validators.anticipated != nil {
		return s.validators.anticipated
	}
	return s.validators.registry
}

// endAnticipation compares the sets with the first lookup in use, which can be another than the anticipated one.
func (s *Schedule) endAnticipation() {
	if v := &s.validators; v.hasAnticipated && len(v.registry.GetIndices()) > 0 {
		v.hasAnticipated = false
		s.dropSetsWithOtherKeys()
	}
}

func (s *Schedule) dropSetsWithOtherKeys() {
	hasKeyMismatch := func(set *dutyset.Set) bool { return set != nil && set.HasKeyMismatch(s.validators.registry) }
	for _, duties := range s.duties {
		isSyncSetStale := duties.syncVotes != nil && slices.ContainsFunc(duties.syncVotes.sets, hasKeyMismatch)
		if isSyncSetStale || slices.ContainsFunc(duties.sets, func(k *keyedSet) bool { return hasKeyMismatch(k.Set) }) {
			duties.sets, duties.activeSet, duties.syncVotes = nil, nil, newSyncVotes(duties.endpoint)
		}
	}
}
