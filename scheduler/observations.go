package scheduler

import (
	"sync"
	"time"

	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
)

// observationQueue carries published events from the actor to the logs and metrics, off the firing path.
type observationQueue struct {
	mutex  sync.Mutex
	events []record.Record
	wakeup wakeupChannel
}

func newObservationQueue() *observationQueue { return &observationQueue{wakeup: newWakeupChannel()} }

// addEvents does not wake the reporter, which would compete with the subscribers of these events.
func (q *observationQueue) addEvents(events []record.Record) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, event := range events {
		event.Rows = event.Rows.StripDefinitions()
		q.events = append(q.events, event)
	}
}

func (q *observationQueue) takeEvents() []record.Record {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	events := q.events
	q.events = nil
	return events
}

func (d *driver) reportObservations() {
	if d.faults != nil {
		d.config.Logger.Warn("fault injection is enabled; never use it in production", "fault_file", d.config.FaultFile)
	}
	var reported *dutyset.Registry
	var upcomingTimer <-chan time.Time
	listVersion := 0
	for d.ctx.Err() == nil {
		select {
		case <-upcomingTimer:
		case <-d.observations.wakeup:
		case <-d.ctx.Done():
		}
		d.viewChange.wakeReaders()
		status, registry := d.getMachineStatus(), d.actor.GetSnapshot().Registry
		if reported != nil && !registry.HasSameMembers(reported) {
			listVersion++
		}
		upcomingTimer = d.updateNotices(&status, listVersion)
		for _, event := range d.observations.takeEvents() {
			d.telemetry.ObserveEvent(event)
		}
		d.telemetry.ReportLostProposals(d.QueryDuties)
		d.telemetry.ObserveStatus(status)
		d.heads.ObserveStatus(&status)
		if !registry.IsLookupPending() {
			d.telemetry.ObserveUnknownValidators(registry.GetValidatorCount() - len(registry.GetIndices()))
		}
		if registry != reported {
			d.logConflicts(registry.ListNewConflicts(reported))
			reported = registry
		}
	}
}

func (d *driver) logConflicts(conflicts []dutyset.Conflict) {
	if len(conflicts) > 0 {
		first := conflicts[0]
		d.config.Logger.Warn(
			"validator is listed by public key and by index in different clusters; the key's cluster is used",
			"validator",
			first.Index,
			"key_cluster",
			first.KeyCluster,
			"index_cluster",
			first.IndexCluster,
			"conflict_count",
			len(conflicts),
		)
	}
}
