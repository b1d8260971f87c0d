package replicas

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/capacity"
)

// A replica is a spare only if it fires every duty that the other two fire.

func (r *replica) canFireAllTypes() bool {
	return r.status != nil && len(capacity.ListTypes(r.status, r.status.Epoch)) == int(duty.TypeCount)
}

// hasAdditionalFence reports whether r has fenced validators, and no other replica the same ones. A fence that two
// replicas share blocks those duties whichever replica stops.
func (m *Machine) hasAdditionalFence(r *replica) bool {
	for index := range m.replicas {
		if other := &m.replicas[index]; other != r && other.status != nil && haveSameFence(r.status, other.status) {
			return false
		}
	}
	return r.status.Validators.Fenced > 0
}

func haveSameFence(a, b *duty.NodeStatus) bool {
	return a.Validators.Fenced == b.Validators.Fenced && a.FencedDigest == b.FencedDigest
}

// ListUnableReplicas returns the indices of the replicas that answer, but cannot fire every duty type.
func (m *Machine) ListUnableReplicas() (indices []int) {
	for index := range m.replicas {
		if r := &m.replicas[index]; r.status != nil && !capacity.CanFireEnabledTypes(r.status, r.status.Epoch) {
			indices = append(indices, index)
		}
	}
	return indices
}

// hasConflictingList reports whether the list of each other replica that answers differs from that of r.
func (m *Machine) hasConflictingList(r *replica) bool {
	hasOtherList := false
	for index := range m.replicas {
		other := &m.replicas[index]
		if other == r || other.status == nil {
			continue
		}
		if !haveOtherLists(r.status, other.status) {
			return false
		}
		hasOtherList = true
	}
	return hasOtherList
}

// haveOtherLists compares only the lengths and the tokens' scopes if a status has no digest, as for a scoped token or in
// release 0.4.0.
func haveOtherLists(a, b *duty.NodeStatus) bool {
	if a.ListDigest == "" || b.ListDigest == "" {
		return a.Validators.Total != b.Validators.Total || !slices.Equal(a.Clusters, b.Clusters)
	}
	return a.ListDigest != b.ListDigest
}

// findRoot returns the dependent root of the replica's set. An unverified notice has none, but the status has it.
func (r *replica) findRoot(key epochKey) (root duty.Root, isKnown bool) {
	notice := r.epochs[key]
	if notice.reason != duty.ReasonUnverified {
		return notice.root, true
	}
	for _, set := range r.status.Epochs {
		if set.Epoch == key.epoch && set.Type == key.dutyType && set.Reason == duty.ReasonUnverified {
			return set.DependentRoot, true
		}
	}
	return root, false
}

// hasSameSet reports whether both replicas have one epoch notice and one dependent root. Both must have a status.
func (r *replica) hasSameSet(other *replica, key epochKey) bool {
	root, isKnown := r.findRoot(key)
	otherRoot, isOtherKnown := other.findRoot(key)
	return r.epochs[key] == other.epochs[key] && isKnown && isOtherKnown && root == otherRoot
}

// differsOnlyInList reports whether the other two replicas share a list that r does not have, and one of them has ended
// slot with the same set of dutyType as r, which rules out a fork.
func (m *Machine) differsOnlyInList(r *replica, slot duty.Slot, dutyType duty.Type) bool {
	key, hasSameSet := epochKey{m.spec.EpochOf(slot), dutyType}, false
	if r.status == nil {
		return false
	}
	for index := range m.replicas {
		other := &m.replicas[index]
		if other.status == nil || m.hasConflictingList(other) != (other == r) {
			return false
		}
		hasSameSet = hasSameSet || (other != r && other.slot > slot && r.hasSameSet(other, key))
	}
	return hasSameSet
}

// hasConflictingNextRoot reports whether other replicas have resolved a set of r's next epoch, but none under r's root.
func (m *Machine) hasConflictingNextRoot(r *replica) bool {
	return slices.ContainsFunc(r.status.Epochs, func(own duty.EpochStatus) bool {
		if !own.Resolved || own.Epoch != r.status.Epoch+1 {
			return false
		}
		var otherRoots []duty.Root
		for index := range m.replicas {
			other := &m.replicas[index]
			if other == r || other.status == nil {
				continue
			}
			for _, set := range other.status.Epochs {
				if set.Resolved && set.Epoch == own.Epoch && set.Type == own.Type {
					otherRoots = append(otherRoots, set.DependentRoot)
				}
			}
		}
		return len(otherRoots) > 0 && !slices.Contains(otherRoots, own.DependentRoot)
	})
}
