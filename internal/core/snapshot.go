package core

import (
	"iter"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/quorum"
	"bifrost.internal/dutyd/internal/dutyset"
)

// snapshotEpochCount covers the previous, current and next epoch.
const snapshotEpochCount = 3

// Snapshot is the immutable state that answers queries.
type Snapshot struct {
	// Version increases when an answer changes, but not when a lease is extended.
	Version uint64
	content
	// leaseEnds is parallel to entries. Each query checks it, so that a lease ends even if the actor has not run.
	leaseEnds [snapshotEpochCount][dutyset.EndpointCount]clock.Instant
	// forkLeaseEnd is until when an upstream with the fork epochs of Spec confirms the chain.
	forkLeaseEnd clock.Instant
	// roots holds the verified roots of the previous and the current epoch's boundary.
	roots [2]verifiedRoot
}

// verifiedRoot is the root in use of boundary, which leased views confirm until leaseEnd.
type verifiedRoot struct {
	boundary duty.Epoch
	root     duty.Root
	leaseEnd clock.Instant
}

type content struct {
	// Spec is nil until the chain is known.
	Spec     *duty.ChainSpec
	Registry *dutyset.Registry
	// ReportedSpec is Spec without Config.DutyOffsets.
	ReportedSpec *duty.ChainSpec

	isStarted bool
	// isLookupRecent is true if the validators that the last lookup did not find have no duties.
	isLookupRecent bool
	epoch          duty.Epoch
	// hasForkLease is true if forkLeaseEnd is nonzero.
	hasForkLease bool
	// possibleGloasEpoch is the first epoch that can have payload attestations even if Spec has none.
	possibleGloasEpoch duty.Epoch
	// entries starts at the epoch before epoch.
	entries [snapshotEpochCount][dutyset.EndpointCount]snapshotEntry
}

// snapshotEntry holds a verified set, or the reason why there is none.
type snapshotEntry struct {
	set    *dutyset.Set
	reason duty.Reason
}

// NewSnapshot returns the snapshot of a node that knows only its validator list.
func NewSnapshot(registry *dutyset.Registry) *Snapshot {
	return &Snapshot{content: content{Registry: registry}}
}

// ListSets yields the verified sets.
func (s *Snapshot) ListSets() iter.Seq[*dutyset.Set] {
	return func(yield func(*dutyset.Set) bool) {
		for _, entries := range s.entries {
			for _, entry := range entries {
				if entry.set != nil && !yield(entry.set) {
					return
				}
			}
		}
	}
}

// getForkLeaseEnd returns the last end of a lease among the winning views whose spec is current, or zero. It requires a
// vote.
func (m *Machine) getForkLeaseEnd() (leaseEnd clock.Instant) {
	for upstream := range m.upstreams {
		if m.getVotesFor().Contains(upstream) && m.identity.IsSpecCurrent(upstream) {
			leaseEnd = max(leaseEnd, m.votes[0].election.Reports[upstream].LeaseEnd)
		}
	}
	return leaseEnd
}

// updateSnapshot emits a new snapshot if the step changed it.
func (m *Machine) updateSnapshot() {
	next := Snapshot{
		Version: m.snapshot.Version,
		content: content{Spec: m.spec, Registry: m.schedule.GetRegistry(), isStarted: len(m.votes) > 0},
	}
	if m.spec != nil {
		next.ReportedSpec, _ = m.identity.GetReportedSpec()
	}
	if next.isStarted {
		next.epoch, next.isLookupRecent, next.possibleGloasEpoch = m.getEpoch(), m.schedule.IsLookupRecent(), m.identity.GetPossibleGloasEpoch()
		next.forkLeaseEnd = m.getForkLeaseEnd()
		next.hasForkLease = next.forkLeaseEnd != 0
	}
	isRunning := !m.isStopped && m.now.Elapsed >= m.resumeAt
	for index := range m.votes {
		if v := &m.votes[index]; isRunning && v.choice.State == quorum.Verified {
			next.roots[index] = verifiedRoot{v.boundary, v.choice.Root, v.choice.LeaseEnd}
		}
	}
	for entry := range m.schedule.ListEntries() {
		if entry.Epoch < m.getAttesterBoundary() {
			continue
		}
		switch offset := entry.Epoch - m.getAttesterBoundary(); {
		case entry.Reason != "":
			next.entries[offset][entry.Endpoint].reason = entry.Reason
		case !isRunning:
			next.entries[offset][entry.Endpoint].reason = duty.ReasonUnverified
		default:
			next.entries[offset][entry.Endpoint].set, next.leaseEnds[offset][entry.Endpoint] = entry.Set, entry.LeaseEnd
		}
	}
	if next.content != m.snapshot.content {
		next.Version++
	} else if next.leaseEnds == m.snapshot.leaseEnds && next.forkLeaseEnd == m.snapshot.forkLeaseEnd &&
		next.roots == m.snapshot.roots {
		return
	}
	m.snapshot = new(next)
	m.effects.Snapshot = m.snapshot
}
