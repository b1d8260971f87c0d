package core

import (
	"math/bits"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/core/miss"
	"bifrost.internal/dutyd/internal/core/quorum"
	"bifrost.internal/dutyd/internal/record/stored"
)

// pastRootSearch finds the root of the boundary before the first vote, on which the duties of the epoch before the
// start depend. It decides whether the stored sets of that epoch name the misses of the gap.
type pastRootSearch struct {
	// storedSets has no duties. It is nil once the search has ended, or if it is not needed.
	storedSets []stored.Set
	result     miss.PastRoot
}

func newPastRootSearch(start *stored.Start) (search pastRootSearch) {
	for _, set := range start.Sets {
		if !set.IsOrphaned && start.HistoryLoss == "" {
			search.storedSets = append(search.storedSets, stored.Set{Endpoint: set.Endpoint, Epoch: set.Epoch, Root: set.Root})
		}
	}
	return search
}

// searchPastRoot walks the headers from the verified root of the first vote, which takes at most an epoch's blocks.
func (m *Machine) searchPastRoot() {
	search := &m.pastRoot
	if search.storedSets == nil || len(m.votes) == 0 {
		return
	}
	vote := &m.votes[0]
	if !search.result.IsPending && vote.boundary > 0 {
		search.result = miss.PastRoot{Boundary: vote.boundary - 1, IsPending: true}
	}
	isVerified := vote.choice.State == quorum.Verified && vote.choice.VotesFor != 0
	switch {
	case search.result.Boundary+1 != vote.boundary || !m.hasStoredRoot(search.result.Boundary, duty.Root{}):
		search.result.IsPending = false
	case !isVerified:
	case m.hasStoredRoot(vote.boundary, vote.choice.Root): // The stored sets are of one branch.
		search.result.IsPending = false
	default:
		upstream := bits.TrailingZeros64(uint64(vote.choice.VotesFor))
		search.result.Root, search.result.IsPending = m.resolveAncestor(upstream, vote.choice.Root, search.result.Boundary, 0)
	}
	if !search.result.IsPending {
		search.storedSets = nil
	}
}

// hasStoredRoot reports whether a stored set depends on boundary, and has root unless that is zero.
func (m *Machine) hasStoredRoot(boundary duty.Epoch, root duty.Root) bool {
	for _, set := range m.pastRoot.storedSets {
		dependency := dutytable.GetDependency(m.spec, set.Endpoint, set.Epoch)
		if !dependency.IsRootless && dependency.Boundary == boundary && (root.IsZero() || root == set.Root) {
			return true
		}
	}
	return false
}
