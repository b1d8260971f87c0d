package scheduler

import (
	"sync"

	"bifrost.internal/dutyd/internal/record"
)

// maxQueuedObservations bounds the memory that a blocked log handler costs. Beyond it, events are not logged or counted.
const maxQueuedObservations = 1024

// observationQueue carries published events from the actor to the logs and metrics, whose handlers can block.
type observationQueue struct {
	mutex  sync.Mutex
	events []record.Record
	wakeup wakeupChannel
}

func newObservationQueue() observationQueue { return observationQueue{wakeup: newWakeupChannel()} }

// addEvents does not wake the reporter, which would compete with the subscribers of these events.
func (q *observationQueue) addEvents(events []record.Record) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, event := range events[:min(len(events), maxQueuedObservations-len(q.events))] {
		q.events = append(q.events, record.Record{Header: event.Header, Rows: event.Rows.StripDefinitions()})
	}
}

func (q *observationQueue) takeEvents() []record.Record {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	events := q.events
	q.events = nil
	return events
}

func (a *actor) reportObservations() {
	if a.faults != nil {
		a.config.Logger.Warn("fault injection is enabled; never use it in production", "fault_file", a.config.FaultFile)
	}
	for a.ctx.Err() == nil {
		select {
		case <-a.observations.wakeup:
		case <-a.ctx.Done():
		}
		for _, event := range a.observations.takeEvents() {
			a.telemetry.ObserveEvent(event)
		}
		a.telemetry.ObserveStatus(a.getMachineStatus())
	}
}
