package record

import "slices"

// MergeFences appends added to fences, and drops each fence that another one covers. A fence that is timestamped again
// thus replaces its earlier version, and a restart loop keeps a bounded number. It modifies the elements of fences.
func MergeFences(fences, added []Fence) []Fence {
	for _, fence := range added {
		fences = slices.DeleteFunc(fences, func(other Fence) bool { return fence.coversFence(&other) })
		if !slices.ContainsFunc(fences, func(other Fence) bool { return other.coversFence(&fence) }) {
			fences = append(fences, fence)
		}
	}
	return fences
}

// coversFence reports whether f blocks every duty that other blocks, also after another clock has timestamped both
// again.
func (f *Fence) coversFence(other *Fence) bool {
	isRequestedLater := f.Clock.BootID == other.Clock.BootID && f.Clock.Counter >= other.Clock.Counter
	isLater := isRequestedLater && !f.DueBefore.Before(other.DueBefore) && f.LastEpoch >= other.LastEpoch
	isSameKind := f.IsDueOnly == other.IsDueOnly && f.Exemption == other.Exemption && f.IsHandover == other.IsHandover
	if !isLater || !isSameKind {
		return false
	}
	permitsSameRoots := f.PermittedRoot == other.PermittedRoot && f.PermitsAnyRoot == other.PermitsAnyRoot
	coversDowntime := f.FirstSlot <= other.FirstSlot && permitsSameRoots || f.LastEpoch > other.LastEpoch
	return coversDowntime && slices.Equal(f.Indices, other.Indices) && slices.Equal(f.PublicKeys, other.PublicKeys)
}
