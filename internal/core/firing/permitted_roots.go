package firing

import (
	"fmt"
	"time"

	"bifrost.internal/dutyd/duty"
)

// rootPermission is the state of the exception from the fence of a downtime that contains an epoch's start. A standby
// can have attested in that downtime. If the root from before the downtime is still the chain's, the standby had the
// same assignment, so only the attestations of the downtime's slots can have fired. experiments/restartmodel checks
// this rule.
type rootPermission uint8

const (
	// permissionPending lasts until an upstream confirms the permitted root to this process.
	permissionPending rootPermission = iota
	permissionGranted
	// permissionDenied lasts while another root is in use.
	permissionDenied
)

// minInitValidity is the time that a large validator list can need from init to the first step, also with short slots.
const minInitValidity = 4 * time.Second

// isInitValid reports whether the declaration of init, that no other process fires, still holds after downtime. A store
// that starts later can be a prepared standby, and it has no root with which to detect a reorg since the init.
func (f *fencer) isInitValid(downtime time.Duration) bool {
	return downtime < max(2*f.spec.SlotDuration, minInitValidity)
}

// assignPermittedRoot must be called after each change of the fence's LastEpoch. The stored sets precede only the last
// downtime, so the fence of an earlier process keeps its root.
func (f *fencer) assignPermittedRoot(fence *fence) {
	isOfThisProcess := fence.Clock.BootID == f.config.Start.BootID && fence.Clock.Counter >= time.Duration(f.startedAt)
	if fence.IsDueOnly && isOfThisProcess {
		fence.PermittedRoot = f.marker.storedRoots[fence.LastEpoch]
	}
	fence.permission = permissionPending
}

func (f *fence) hasPermittedRoot() bool { return f.PermitsAnyRoot || !f.PermittedRoot.IsZero() }

// blocksEveryRoot reports whether the fence blocks all attestations of its last epoch, whatever the upstreams answer.
func (f *fencer) blocksEveryRoot(fence *fence) bool {
	return f.coversEpoch(fence) && !fence.hasPermittedRoot()
}

// updateRootPermissions compares each fence's permitted root with the root in use.
func (f *fencer) updateRootPermissions() {
	for index := range f.fences {
		fence := &f.fences[index]
		if !fence.hasPermittedRoot() || fence.LastEpoch < f.getEpoch() {
			continue
		}
		if !fence.IsHandover && f.coversEpoch(fence) && f.hasPermittedRootConflict(fence) {
			f.revokePermittedRoot(fence)
			continue
		}
		if permission := f.getRootPermission(fence); permission != fence.permission {
			fence.permission = permission
			f.restrictionVersion++
		}
	}
}

// hasPermittedRootConflict reports whether an upstream serves another root than the permitted one. After a first start,
// that is the root in use.
func (f *fencer) hasPermittedRootConflict(fence *fence) bool {
	root := fence.PermittedRoot
	if inUse := f.schedule.GetSet(duty.Attester, f.spec.FirstSlot(fence.LastEpoch)); fence.PermitsAnyRoot && inUse != nil {
		root = inUse.DependentRoot
	}
	return !root.IsZero() && f.schedule.HasConflictingRoot(fence.LastEpoch, root)
}

// revokePermittedRoot makes the fence block its whole epoch, also after a restart. A standby can have attested under
// any root that an upstream serves, even one that loses this process's vote.
func (f *fencer) revokePermittedRoot(fence *fence) {
	delete(f.marker.storedRoots, fence.LastEpoch)
	fence.PermittedRoot = duty.Root{}
	fence.PermitsAnyRoot = false
	fence.permission = permissionDenied
	fence.commit = f.commits.requestCommit()
	f.restrictionVersion++
}

func (f *fencer) getRootPermission(fence *fence) rootPermission {
	duties := f.schedule.GetDuties(duty.Attester, f.spec.FirstSlot(fence.LastEpoch))
	switch {
	case fence.IsHandover:
		return f.getHandoverPermission(fence)
	case duties.Set == nil:
		return fence.permission
	case !fence.PermitsAnyRoot && duties.Set.DependentRoot != fence.PermittedRoot:
		return permissionDenied
	case duties.IsVerified || fence.permission == permissionGranted:
		return permissionGranted
	}
	return permissionPending
}

// isPermissionPending reports whether only a missing confirmation makes the fence block the attestations of its last
// epoch.
func (f *fencer) isPermissionPending(fence *fence) bool {
	return fence.permission == permissionPending && fence.hasPermittedRoot() && f.coversEpoch(fence)
}

// describeFence returns the cause of the fence, and what can end it early.
func (f *fencer) describeFence(fence *fence) string {
	if !f.isPermissionPending(fence) {
		return fence.cause
	}
	const format = "%s, so attestations wait until a beacon node confirms the root of epoch %d"
	return fmt.Sprintf(format, fence.cause, fence.LastEpoch)
}
