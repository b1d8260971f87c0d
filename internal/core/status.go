package core

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/chainview"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/core/firing"
	"bifrost.internal/dutyd/internal/core/identity"
	"bifrost.internal/dutyd/internal/core/quorum"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

// GetStatus describes the machine as of its last step. The caller adds what the machine does not know: the
// subscribers, the store and the validator counts.
func (m *Machine) GetStatus() duty.NodeStatus {
	status := duty.NodeStatus{Chain: m.spec, Clock: m.clock.GetStatus()}
	for index := range m.upstreams {
		status.Upstreams = append(status.Upstreams, m.getUpstreamStatus(index))
	}
	if status.Clock.Suspect != "" {
		status.Warnings = append(status.Warnings, duty.Warning{Kind: duty.WarningClockSuspect, Message: status.Clock.Suspect})
	}
	if len(m.votes) > 0 {
		status.Head = m.getReportedHead()
		for index := range status.Upstreams {
			status.Upstreams[index].OnWinningBranch = m.isOnWinningBranch(index, status.Head)
		}
		status.Epochs, status.Warnings = m.listEpochStatuses(), m.appendUpstreamWarnings(status.Warnings)
		for dutyType := range duty.TypeCount {
			exists := dutytable.GetDependency(m.spec, dutytable.GetEndpoint(dutyType), m.getEpoch()).Exists
			if exists && !dutytable.HasWindow(m.spec, dutyType, m.getEpoch(), m.config.MaxDrift) {
				status.DisabledTypes = append(status.DisabledTypes, dutyType)
			}
		}
	}
	m.setReadiness(&status)
	return status
}

func (m *Machine) setReadiness(status *duty.NodeStatus) {
	status.Ready = true
	status.ReadyTypes = ListTypes()
	for _, reason := range m.listNotReadyReasons() {
		AddNotReadyReason(status, reason, ListTypes()...)
	}
	for _, endpoint := range m.listUnresolvedEndpoints() {
		reason := fmt.Sprintf("unresolved: %s duties of epoch %d", endpoint, m.getEpoch())
		AddNotReadyReason(status, reason, listEndpointTypes(endpoint)...)
	}
	for _, dutyType := range status.DisabledTypes {
		reason := fmt.Sprintf("disabled: offset %s and max-drift %s leave %s duties no window",
			m.spec.Offset(dutyType, m.getEpoch()), m.config.MaxDrift, dutyType)
		AddNotReadyReason(status, reason, dutyType)
	}
}

// GetFiringStatus returns the state of the store, the fences and the lock.
func (m *Machine) GetFiringStatus() firing.Status { return m.firer.GetStatus() }

// GetEarlierAttestations is the method of that name of firing.Firer.
func (m *Machine) GetEarlierAttestations(previous *firing.EarlierAttestations) *firing.EarlierAttestations {
	return m.firer.GetEarlierAttestations(previous)
}

// DescribeHandover is the method of that name of firing.Firer.
func (m *Machine) DescribeHandover(moved *dutyset.Registry, listsUnfenced bool) (firing.Handover, bool) {
	return m.firer.DescribeHandover(moved, listsUnfenced)
}

func (m *Machine) getUpstreamStatus(index int) duty.UpstreamStatus {
	u := &m.upstreams[index]
	status := duty.UpstreamStatus{
		Name: m.config.UpstreamNames[index], State: m.getUpstreamState(index), StreamOpen: u.stream.state == streamOpen,
	}
	if m.views != nil {
		status.HeadSlot, status.DependentRoot = m.views.GetHead(index).Slot, m.getAttesterRoot(index).Root
	}
	// A request that has failed is repeated for as long as it is needed, so an old failure is over.
	isRecent := m.now.Elapsed < u.lastFailure.at.Add(exchange.RequestTimeout/4)
	switch spec := m.identity.GetUpstreamSpec(index); {
	case u.lastFailure.err != nil && (isRecent || status.State != duty.UpstreamVoting):
		status.LastError = u.lastFailure.err.Error()
	case spec == nil || m.spec == nil:
	case m.identity.GetState(index) == identity.Foreign:
		status.LastError = fmt.Sprintf("the node serves %s, expected %s", identity.NewChain(spec), identity.NewChain(m.spec))
	case spec.SlotSchedule != m.spec.SlotSchedule:
		status.LastError = fmt.Sprintf("the slot duration changes at %v, but the beacon nodes' vote gives %v",
			spec.SlotSchedule.ListStartedChanges(duty.FarFutureEpoch),
			m.spec.SlotSchedule.ListStartedChanges(duty.FarFutureEpoch))
	case spec.FuluForkEpoch != m.spec.FuluForkEpoch || spec.GloasForkEpoch != m.spec.GloasForkEpoch:
		status.LastError = fmt.Sprintf(
			"FULU_FORK_EPOCH is %d and GLOAS_FORK_EPOCH is %d, but the beacon nodes' vote gives %d and %d",
			spec.FuluForkEpoch,
			spec.GloasForkEpoch,
			m.spec.FuluForkEpoch,
			m.spec.GloasForkEpoch,
		)
	}
	return status
}

func (m *Machine) getUpstreamState(index int) duty.UpstreamState {
	u, report := &m.upstreams[index], m.getAttesterRoot(index)
	isLeased := report.LeaseState == chainview.Leased
	switch {
	case m.identity.GetState(index) == identity.Foreign ||
		(len(m.votes) > 0 && m.identity.IsOnOtherFork(index, m.getEpoch())):
		return duty.UpstreamOtherChain
	case !isLeased && (u.isDisconnected || (u.lastFailure.err != nil && (report.Root.IsZero() || report.IsFailing))):
		return duty.UpstreamUnreachable
	case report.Root.IsZero():
		return duty.UpstreamConnecting
	case report.LeaseState == chainview.Unreachable ||
		(!isLeased && m.now.Elapsed >= max(report.LeaseEnd, report.InvalidatedAt).Add(chainview.AnswerTimeout)):
		return duty.UpstreamSlow
	case report.Optimism == chainview.Optimistic:
		return duty.UpstreamSyncing
	case report.HeadSlot+quorum.OutOfSyncSlots <= m.getSlot():
		return duty.UpstreamFrozen
	default:
		return duty.UpstreamVoting
	}
}

func (m *Machine) appendUpstreamWarnings(warnings []duty.Warning) []duty.Warning {
	if split := m.describeSplit(); split != "" {
		warnings = append(warnings, duty.Warning{Kind: duty.WarningSplit, Message: split})
	}
	if age := m.getHeadAge(); age >= quorum.OutOfSyncSlots {
		warnings = append(warnings,
			duty.Warning{Kind: duty.WarningOldHead, Message: fmt.Sprintf("the head of the chain in use is %d slots old", age)})
	}
	for index, name := range m.config.UpstreamNames {
		s := &m.upstreams[index].stream
		// Without a stream a lease expires briefly, as at each epoch boundary, so the warning cannot depend on it.
		state := m.getUpstreamState(index)
		if state == duty.UpstreamConnecting || state == duty.UpstreamUnreachable || state == duty.UpstreamOtherChain {
			continue
		}
		if s.silentSince != 0 && m.now.Elapsed >= s.silentSince.Add(m.spec.SlotDuration) {
			warnings = append(warnings,
				duty.Warning{Kind: duty.WarningStreamClosed, Message: name + ": the event stream does not announce new blocks"})
		} else if s.err != nil {
			warnings = append(warnings, duty.Warning{
				Kind: duty.WarningStreamClosed, Message: fmt.Sprintf("%s: no event since the stream closed: %v", name, s.err),
			})
		}
	}
	return warnings
}

// describeSplit lists each upstream's root of the first boundary on which one holds another as final.
func (m *Machine) describeSplit() string {
	for index := range m.votes {
		v := &m.votes[index]
		isDissenting := func(r chainview.UpstreamRoot) bool {
			// A lease ends briefly at each probe of a fallback. One that ended before the root in use changed does not
			// show another root.
			isCurrent := r.LeaseState != chainview.Unreachable && max(r.LeaseEnd, r.InvalidatedAt) > v.replacedAt
			return isCurrent && r.IsFinal && r.Root != v.choice.Root
		}
		if v.choice.Root.IsZero() || !slices.ContainsFunc(v.election.Reports, isDissenting) {
			continue
		}
		var roots []string
		for upstream, report := range v.election.Reports {
			if !report.Root.IsZero() {
				roots = append(roots, fmt.Sprintf("%s has %s", m.config.UpstreamNames[upstream], report.Root))
			}
		}
		return fmt.Sprintf("the last block before epoch %d is taken to be %s; %s",
			v.boundary, v.choice.Root, strings.Join(roots, ", "))
	}
	return ""
}

// getHeadAge returns the age in slots of the winning views' newest head, or zero if there is no winning view.
func (m *Machine) getHeadAge() duty.Slot {
	if votesFor := m.getVotesFor(); votesFor != 0 {
		return m.getSlot() - min(m.getNewestHead(votesFor).Slot, m.getSlot())
	}
	return 0
}

func (m *Machine) listEpochStatuses() []duty.EpochStatus {
	statuses := make([]duty.EpochStatus, 0, 2*duty.TypeCount)
	// The machine's epoch follows Latest, and that of the status follows the estimate.
	firstEpoch := min(m.getEpoch(), max(m.spec.EpochOf(m.spec.SlotAt(m.now.Estimate)), m.getAttesterBoundary()))
	for entry := range m.schedule.ListEntries() {
		for dutyType := range duty.TypeCount {
			if dutytable.GetEndpoint(dutyType) != entry.Endpoint || entry.Epoch < firstEpoch {
				continue
			}
			answer := m.snapshot.findEntry(m.now.Elapsed, dutyType, m.spec.FirstSlot(entry.Epoch))
			if answer.set == nil && entry.Epoch < m.getEpoch() {
				continue // Its last deadline has passed, so nothing is missing.
			}
			status := duty.EpochStatus{Epoch: entry.Epoch, Type: dutyType, Reason: answer.reason}
			if answer.set != nil {
				status.DependentRoot, status.DutyCount = answer.set.DependentRoot, answer.set.GetDutyCount()
				if !m.coversAllValidators(answer.set) || answer.set.MayLackExitedMember(m.spec, m.schedule.GetRegistry(), 0) {
					status.Reason = duty.ReasonFetching
				}
			} else if entry.Set != nil {
				status.DependentRoot = entry.Set.DependentRoot
			}
			status.Resolved = status.Reason == ""
			statuses = append(statuses, status)
		}
	}
	return statuses
}

// listNotReadyReasons lists what affects every duty type.
func (m *Machine) listNotReadyReasons() (reasons []string) {
	if m.spec == nil {
		if err := cmp.Or(m.findChainConflict(), m.identity.CheckSlotTimes()); err != nil {
			return []string{"starting: " + err.Error()}
		}
		return []string{"starting: no beacon node has provided the chain's genesis and spec"}
	}
	if !m.now.CanFire() {
		const waiting = "waiting for a beacon node's head, or a time source, to confirm this host's clock"
		reasons = append(reasons, "clock: "+cmp.Or(m.clock.GetStatus().Suspect, waiting))
	}
	if !m.identity.IsBound() || !m.identity.IsSlotDurationProven() {
		reasons = append(reasons,
			fmt.Sprintf("starting: no beacon node has shown a recent head that fits its slot duration of %s",
				m.spec.SlotDuration))
	}
	if m.identity.HasScheduleConflict(&m.now) {
		reasons = append(reasons,
			fmt.Sprintf("clock: a head or an earlier process contradicts the slot duration of %s", m.spec.SlotDuration))
	}
	if age := m.getHeadAge(); uint64(age) > m.spec.SlotsPerEpoch {
		reasons = append(reasons,
			fmt.Sprintf("old_head: the head of the chain in use is %d slots old, so the duties may not be the chain's", age))
	}
	if len(m.schedule.GetRegistry().GetIndices()) == 0 && !m.schedule.IsLookupCurrent() {
		reasons = append(reasons, "validators: the lookup has not finished")
	}
	return reasons
}

// listUnresolvedEndpoints names the sets of the current epoch for which firing lacks a duty. A set that is only
// unverified fires, and so counts only while the upstreams' first answers are pending. An added validator counts once
// its fence has ended, or has blocked only attestations for the time of a lease.
func (m *Machine) listUnresolvedEndpoints() (endpoints []dutyset.Endpoint) {
	if len(m.votes) == 0 || len(m.schedule.GetRegistry().GetIndices()) == 0 {
		return nil
	}
	status, epoch := m.firer.GetStatus(), m.getEpoch()
	hasAddedValidators := status.PrecedesHandover ||
		slices.ContainsFunc(status.Fences, func(fence firing.FenceStatus) bool {
			return !fence.IsGlobal && m.now.Estimate.Before(fence.ProposalEnd.Add(m.views.GetLeaseDuration()))
		})
	for endpoint := range dutyset.EndpointCount {
		// A set that depends on the epoch's own boundary cannot be fetched before the epoch, and is not due until then.
		dependency := dutytable.GetDependency(m.spec, endpoint, epoch)
		isFetchedLater := dependency.Boundary == epoch && epoch > 0 && m.now.Earliest.Before(m.spec.EpochStart(epoch))
		if !dependency.Exists || isFetchedLater || m.awaitsEmptyCommittee(endpoint, epoch, chainview.AnswerTimeout) {
			continue
		}
		entry := m.schedule.FindEntry(endpoint, epoch)
		isStarting := entry.Reason != "" && status.Uptime < chainview.AnswerTimeout
		waitsForUpstreams := isStarting || entry.Choice != nil && entry.Choice.State == quorum.EvidenceConflict
		isUnusable := entry.Set == nil || waitsForUpstreams || len(entry.Set.ListOmitted(m.schedule.GetRegistry())) > 0
		if isUnusable || !hasAddedValidators && !m.coversAllValidators(entry.Set) {
			endpoints = append(endpoints, endpoint)
		}
	}
	return endpoints
}
