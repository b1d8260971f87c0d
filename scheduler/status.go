package scheduler

import "bifrost.internal/dutyd/duty"

// GetStatus describes the node. It does not wait for the actor. The result's slices must not be modified.
func (s *Scheduler) GetStatus() duty.NodeStatus {
	status := s.getMachineStatus()
	registry := s.actor.GetSnapshot().Registry
	status.Subscribers = s.log.GetSubscribers()
	s.coverage.getCoverage(registry, status.Epoch).fillStatus(&status)
	s.handovers.addWarning(&status)
	if status.Chain != nil {
		status.Chain = new(*status.Chain)
	}
	status.Subscribers = append(status.Subscribers, s.beaconClients.ListSubscribers(&status)...)
	select {
	case <-s.stopped:
		status.Ready, status.NotReadyReasons = false, []string{"stopped: the scheduler is no longer running"}
		status.ReadyTypes = nil
	default:
	}
	return status
}

// getMachineStatus returns the part of the status that takes constant time.
func (s *Scheduler) getMachineStatus() duty.NodeStatus {
	status := *s.status.Load()
	now := s.actor.FillClockStatus(&status)
	status.FaultInjection, status.SnapshotVersion = s.faults != nil, s.actor.GetSnapshot().Version
	status.Clock.MaxDriftSeconds = s.config.MaxDrift.Seconds()
	status.Clock.DateLeadSeconds = now.Accepted.DateLead.Seconds()
	status.Store.CommitLeadSeconds = s.config.CommitLead.Seconds()
	if spec := status.Chain; spec != nil {
		status.Slot = spec.SlotAt(now.Estimate)
		status.Epoch = spec.EpochOf(status.Slot)
	}
	return status
}
