package core

import (
	"cmp"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/chainview"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/core/firing"
	"bifrost.internal/dutyd/internal/core/quorum"
	"bifrost.internal/dutyd/internal/core/schedule"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record/stored"
)

// firingSchedule implements firing.Schedule.
type firingSchedule struct{ *Machine }

// GetSpec returns nil until the chain is bound, because the slot cursor never moves back.
func (m firingSchedule) GetSpec() *duty.ChainSpec {
	if !m.identity.IsBound() {
		return nil
	}
	return m.spec
}

func (m firingSchedule) GetRegistry() *dutyset.Registry { return m.schedule.GetRegistry() }

func (m firingSchedule) IsLookupRecent() bool { return m.schedule.IsLookupRecent() }

func (m firingSchedule) ListKnownSets() []stored.Set { return m.savedState.Sets }

func (m firingSchedule) IsPreviousEpochJustified(epoch duty.Epoch) bool {
	return m.justification.isJustified && m.justification.epoch == epoch
}

func (m firingSchedule) GetDuties(dutyType duty.Type, slot duty.Slot) firing.Duties {
	endpoint := dutytable.GetEndpoint(dutyType)
	entry := m.schedule.FindEntry(endpoint, dutytable.GetSetEpoch(m.spec, endpoint, slot))
	return firing.Duties{
		Set: entry.Set, UsableSince: entry.UsableSince,
		IsComplete:          m.coversAllValidators(entry.Set) || m.awaitsEmptyCommittee(endpoint, entry.Epoch, 0),
		IsVerified:          entry.Reason == "",
		HasEvidenceConflict: entry.Choice != nil && entry.Choice.State == quorum.EvidenceConflict,
		HasViewConflict:     m.hasViewConflict(&entry),
		HasForkConflict:     hasForkConflict(m.spec, endpoint, m.spec.EpochOf(slot), m.identity.GetPossibleGloasEpoch()),
	}
}

// hasViewConflict reports whether an upstream has left the root of entry. A root whose vote has ended is left together
// with the next boundary's root, unless the two are linked again.
func (m firingSchedule) hasViewConflict(entry *schedule.Entry) bool {
	if entry.Choice != nil {
		return entry.Choice.State == quorum.ViewConflict
	}
	dependency := dutytable.GetDependency(m.spec, entry.Endpoint, entry.Epoch)
	next := m.findVote(dependency.Boundary + 1)
	if entry.Set == nil || dependency.IsRootless || next == nil {
		return false
	}
	if next.choice.State == quorum.ViewConflict || next.choice.State == quorum.EvidenceConflict {
		return true
	}
	return next.replacedAt != 0 && m.findAncestor(dependency.Boundary, next.choice.Root) != entry.Set.DependentRoot
}

// hasForkConflict reports whether the endpoint has no duties in epoch under spec, but has some if Gloas starts in
// possibleGloasEpoch.
func hasForkConflict(spec *duty.ChainSpec, endpoint dutyset.Endpoint, epoch, possibleGloasEpoch duty.Epoch) bool {
	return endpoint == dutyset.PTCEndpoint && possibleGloasEpoch <= epoch && epoch < spec.GloasForkEpoch
}

func (m firingSchedule) GetSet(dutyType duty.Type, slot duty.Slot) *dutyset.Set {
	endpoint := dutytable.GetEndpoint(dutyType)
	return m.schedule.FindSet(endpoint, dutytable.GetSetEpoch(m.spec, endpoint, slot))
}

func (m firingSchedule) GetWaitingSince(dutyType duty.Type, slot duty.Slot) clock.Instant {
	endpoint := dutytable.GetEndpoint(dutyType)
	switch choice := m.schedule.FindChoice(endpoint, dutytable.GetSetEpoch(m.spec, endpoint, slot)); {
	case choice == nil:
		return 0
	case choice.HasPendingConflict || choice.State == quorum.EvidenceConflict:
		return clock.Never
	default:
		return choice.WaitingSince
	}
}

func (m firingSchedule) GetRootState(dutyType duty.Type, slot duty.Slot, root duty.Root) firing.RootState {
	endpoint := dutytable.GetEndpoint(dutyType)
	epoch := dutytable.GetSetEpoch(m.spec, endpoint, slot)
	switch entry := m.schedule.FindEntry(endpoint, epoch); {
	case dutytable.GetDependency(m.spec, endpoint, epoch).IsRootless:
		return firing.RootInUse
	case entry.Choice == nil || entry.Choice.Root.IsZero():
		return firing.RootUnknown
	case entry.Choice.CanFire(root):
		return firing.RootInUse
	default:
		return firing.RootReplaced
	}
}

func (m firingSchedule) HasConflictingRoot(epoch duty.Epoch, root duty.Root) bool {
	if m.identity.IsAnotherGenesisServed() {
		return true
	}
	boundary := dutytable.GetDependency(m.spec, dutyset.AttesterEndpoint, epoch).Boundary
	// An upstream that names two roots of the next boundary has a second branch, which can differ at this one too.
	hasTwoBranches := func(report chainview.UpstreamRoot) bool {
		return report.IsFinal && !report.Candidate.IsProvisional && cmp.Or(report.Candidate.Root, report.Root) != report.Root
	}
	if next := m.findVote(boundary + 1); next != nil && slices.ContainsFunc(next.election.Reports, hasTwoBranches) {
		return true
	}
	v := m.findVote(boundary)
	return v != nil && slices.ContainsFunc(v.election.Reports, func(report chainview.UpstreamRoot) bool {
		// A load balancer's other backend appears only as the candidate root.
		isConflicting := func(other duty.Root, isFinal bool) bool { return isFinal && !other.IsZero() && other != root }
		return isConflicting(report.Root, report.IsFinal) ||
			isConflicting(report.Candidate.Root, !report.Candidate.IsProvisional)
	})
}

func (m firingSchedule) IsRootUnanimous(epoch duty.Epoch, root duty.Root) bool {
	v := m.findVote(dutytable.GetDependency(m.spec, dutyset.AttesterEndpoint, epoch).Boundary)
	return v != nil && !slices.ContainsFunc(v.election.Reports, func(report chainview.UpstreamRoot) bool {
		return report.Root != root
	})
}

// processDueWork stops the slot cursor during a conflict on the slot times, as for an unconfirmed clock.
func (m *Machine) processDueWork() {
	if m.identity.HasScheduleConflict(&m.now) {
		unconfirmed := m.now
		unconfirmed.Confirmed = false
		m.firer.SetReading(unconfirmed)
	}
	m.firer.ProcessDueWork()
}

// GetVerifiedSet implements miss.VerifiedSets, as of the last step.
func (m *Machine) GetVerifiedSet(endpoint dutyset.Endpoint, epoch duty.Epoch) *dutyset.Set {
	if entry := m.schedule.FindEntry(endpoint, epoch); entry.Reason == "" {
		return entry.Set
	}
	return nil
}

// coversAllValidators reports whether set, which can be nil, determines the duties of every managed validator.
func (m *Machine) coversAllValidators(set *dutyset.Set) bool {
	registry := m.schedule.GetRegistry()
	if !m.schedule.IsLookupCurrent() {
		return false
	}
	return len(registry.GetIndices()) == 0 || (set != nil && set.CoversRegistry(registry))
}
