package core

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/dutyset"
)

// snapshotEpochCount covers the previous, current and next epoch.
const snapshotEpochCount = 3

// Snapshot is the immutable state that answers queries.
type Snapshot struct {
	// Version increases when an answer changes, but not when a lease is extended.
	Version uint64
	content
	// leaseEnds is parallel to entries, on the Elapsed clock. Each query checks it, so that a process that resumes
	// from a pause serves nothing stale before the actor has run.
	leaseEnds [snapshotEpochCount][dutyset.EndpointCount]time.Duration
}

type content struct {
	// Spec is nil until the chain is known.
	Spec     *duty.ChainSpec
	Registry *dutyset.Registry
	// HasUnsavedFence is true while a restart would lose a fence.
	HasUnsavedFence bool

	isStarted       bool
	isLookupCurrent bool
	epoch           duty.Epoch
	// entries starts at the epoch before epoch.
	entries [snapshotEpochCount][dutyset.EndpointCount]snapshotEntry
}

// snapshotEntry holds a verified set, or the reason why there is none.
type snapshotEntry struct {
	set        *dutyset.Set
	isComplete bool
	reason     duty.Reason
}

// NewSnapshot returns the snapshot of a node that knows only its validator list.
func NewSnapshot(registry *dutyset.Registry) *Snapshot {
	return &Snapshot{content: content{Registry: registry}}
}

// updateSnapshot emits a new snapshot if the step changed it.
func (m *Machine) updateSnapshot() {
	next := Snapshot{Version: m.snapshot.Version, content: content{Spec: m.spec, Registry: m.validators.registry, isStarted: m.hasCursor()}}
	next.HasUnsavedFence = m.firer.HasUnsavedFence()
	if m.hasCursor() {
		next.epoch, next.isLookupCurrent = m.boundaries[len(m.boundaries)-1].epoch, m.isLookupCurrent()
	}
	for _, t := range m.tracks {
		offset := t.epoch - dutytable.GetPreviousEpoch(next.epoch)
		entry, leaseEnd := &next.entries[offset][t.endpoint], m.findBoundary(t.Boundary).leaseEnd
		switch {
		case t.isUsable() && leaseEnd > m.now.Elapsed && !m.isStopped:
			entry.set, entry.isComplete = t.set, t.isComplete
			next.leaseEnds[offset][t.endpoint] = leaseEnd
		case t.isUsable():
			entry.reason = duty.ReasonUnverified
		case t.epoch < next.epoch:
			entry.reason = duty.ReasonPruned
		case t.hasBeenUsable:
			entry.reason = duty.ReasonReorg
		default:
			entry.reason = duty.ReasonFetching
		}
	}
	if next.content != m.snapshot.content {
		next.Version++
	} else if next.leaseEnds == m.snapshot.leaseEnds {
		return
	}
	m.snapshot = new(next)
	m.effects.Snapshot = m.snapshot
}
