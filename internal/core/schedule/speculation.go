package schedule

import (
	"slices"

	"bifrost.internal/dutyd/internal/dutyset"
)

// A first lookup is used only once its upstream has won the vote, which takes two more round trips. Meanwhile the first
// sets are requested for the validators that it has found. They answer no query and fire nothing before a lookup is in
// use, because only a registry selects their rows.

// SetSpeculativeLookup sets the result of a lookup that waits for the vote, or nil. It must be called before each
// AppendFetches.
func (s *Schedule) SetSpeculativeLookup(result *dutyset.Registry) {
	v := &s.validators
	v.speculative = nil
	if result != nil && len(v.registry.GetIndices()) == 0 {
		v.speculative = result
		v.hasSpeculativeSets = true
	}
}

// getRequestRegistry returns the registry whose confirmed validators a duty request names.
func (s *Schedule) getRequestRegistry() *dutyset.Registry {
	if s.validators.speculative != nil {
		return s.validators.speculative
	}
	return s.validators.registry
}

// endSpeculation compares the sets with the first lookup in use, which can be another than the speculative one.
func (s *Schedule) endSpeculation() {
	if v := &s.validators; v.hasSpeculativeSets && len(v.registry.GetIndices()) > 0 {
		v.hasSpeculativeSets = false
		s.dropSetsWithOtherKeys()
	}
}

func (s *Schedule) dropSetsWithOtherKeys() {
	hasKeyMismatch := func(set *dutyset.Set) bool { return set != nil && set.HasKeyMismatch(s.validators.registry) }
	for _, duties := range s.duties {
		duties.rowVotes.responses = slices.DeleteFunc(duties.rowVotes.responses, func(r *rowVote) bool {
			return !r.isSample && hasKeyMismatch(r.Set)
		})
		isSyncSetStale := duties.syncVotes != nil && slices.ContainsFunc(duties.syncVotes.sets, hasKeyMismatch)
		if isSyncSetStale || slices.ContainsFunc(duties.sets, func(k *keyedSet) bool { return hasKeyMismatch(k.Set) }) {
			duties.sets, duties.activeSet, duties.syncVotes = nil, nil, newSyncVotes(duties.endpoint)
		}
	}
}
