package store

import (
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record/stored"
)

func TestLaggingBranchesAreLoaded(t *testing.T) {
	n, state := newMemoryNode(t, 1), newState(t, 2)
	n.commitState(state)
	state.LaggingBranches = []stored.LaggingBranch{{Boundary: 9, Root: duty.Root{7}, Slot: 341}}
	n.commitState(state)
	n.reopenStore()
	requireEqual(t, "stalled branches", n.loadStart().LaggingBranches, state.LaggingBranches)
}

func TestRefutedClaimIsLoaded(t *testing.T) {
	n, state := newMemoryNode(t, 1), newState(t, 2)
	state.HasRefutedClaim = true
	n.commitState(state)
	n.reopenStore()
	requireEqual(t, "HasRefutedClaim", n.loadStart().HasRefutedClaim, true)
}
