package core

import (
	"fmt"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dutytable"
)

// GetStatus describes the machine as of its last step. The caller adds what the machine does not know: the
// subscribers, the store's size and the validator counts.
func (m *Machine) GetStatus() duty.NodeStatus {
	storeStatus, storeReasons := m.firer.GetStatus()
	status := duty.NodeStatus{Chain: m.spec, Clock: m.clock.GetStatus(), Store: storeStatus}
	for _, node := range m.upstreams {
		status.Upstreams = append(status.Upstreams, m.getUpstreamStatus(node))
	}
	if m.hasCursor() {
		status.Epochs = m.listEpochStatuses()
		for dutyType := range duty.TypeCount {
			if m.findDutyTrack(dutyType, m.getSlot()) != nil && !dutytable.HasWindow(m.spec, dutyType, m.getEpoch(), m.config.MaxDrift) {
				status.DisabledTypes = append(status.DisabledTypes, dutyType)
			}
		}
	}
	status.NotReadyReasons = append(m.listNotReadyReasons(), storeReasons...)
	status.Ready = len(status.NotReadyReasons) == 0
	return status
}

func (m *Machine) getUpstreamStatus(node *upstreamNode) duty.UpstreamStatus {
	status := duty.UpstreamStatus{Name: m.config.UpstreamNames[node.index], StreamOpen: node.stream.phase == streamOpen, HeadSlot: node.head.slot}
	if node.lastError != nil {
		status.LastError = node.lastError.Error()
	} else if isSameChain(node.spec, m.spec) && (node.spec.FuluForkEpoch != m.spec.FuluForkEpoch || node.spec.GloasForkEpoch != m.spec.GloasForkEpoch) {
		status.LastError = fmt.Sprintf("FULU_FORK_EPOCH is %d and GLOAS_FORK_EPOCH is %d, but the beacon nodes' vote gives %d and %d",
			node.spec.FuluForkEpoch, node.spec.GloasForkEpoch, m.spec.FuluForkEpoch, m.spec.GloasForkEpoch)
	}
	switch {
	case m.spec != nil && node.spec != nil && (!isSameChain(node.spec, m.spec) || m.isOnOtherFork(node)):
		status.State = duty.UpstreamOtherChain
	case m.isVoter(node):
		status.State = duty.UpstreamVoting
	case node.isSyncing && !node.needsSpec:
		status.State = duty.UpstreamSyncing
	case node.head.isFrozen && !node.needsSpec:
		status.State = duty.UpstreamFrozen
	case node.lastError != nil || node.lease.end != 0:
		status.State = duty.UpstreamUnreachable
	default:
		status.State = duty.UpstreamConnecting
	}
	return status
}

func (m *Machine) listEpochStatuses() []duty.EpochStatus {
	statuses := make([]duty.EpochStatus, 0, 2*duty.TypeCount)
	for _, t := range m.tracks {
		for dutyType := range duty.TypeCount {
			if dutytable.GetEndpoint(dutyType) != t.endpoint || t.epoch < m.snapshot.epoch {
				continue
			}
			entry := m.snapshot.findEntry(m.now.Elapsed, dutyType, m.spec.FirstSlot(t.epoch))
			status := duty.EpochStatus{Epoch: t.epoch, Type: dutyType, Reason: entry.reason}
			if entry.set != nil {
				status.DependentRoot, status.DutyCount = entry.set.DependentRoot, entry.set.GetDutyCount()
				if !m.isResolved(t) {
					status.Reason = duty.ReasonFetching
				}
			}
			status.Resolved = status.Reason == ""
			statuses = append(statuses, status)
		}
	}
	return statuses
}

func (m *Machine) listNotReadyReasons() []string {
	if m.spec == nil {
		return []string{"starting: no beacon node has provided the chain's genesis and spec"}
	}
	var reasons []string
	if !m.now.Confirmed {
		reasons = append(reasons, "clock: the beacon nodes' current slot has not confirmed this host's clock")
	}
	switch registry := m.validators.registry; {
	case !m.isLookupCurrent():
		reasons = append(reasons, "validators: the lookup has not finished")
	case len(registry.GetIndices()) > 0:
		for _, t := range m.tracks {
			if t.epoch == m.getEpoch() && (!m.isResolved(t) || m.findBoundary(t.Boundary).verifiedRoot.IsZero()) {
				reasons = append(reasons, fmt.Sprintf("unresolved: %s duties of epoch %d", t.endpoint, t.epoch))
			}
		}
	case registry.GetValidatorCount() > 0:
		reasons = append(reasons, fmt.Sprintf("validators: the chain knows none of the %d listed validators; list validator public keys, not key shares", registry.GetValidatorCount()))
	}
	return reasons
}
