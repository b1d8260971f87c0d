package replicas

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/record"
)

// Input is a StatusReport, Connected, Disconnected, Received or Replayed. The nil Input only advances the time.
type Input interface{ apply(*Machine) }

// StatusReport is the result of a status request to the replica at Index.
type StatusReport struct {
	Index int
	ID    string
	// Status is nil if the request has failed with Error.
	Status *duty.NodeStatus
	Error  string
	// Duration is that of the request, and bounds the age of the clock in Status.
	Duration time.Duration
	// SentAt is the gateway's clock before the request. It also bounds that age across a pause.
	SentAt clock.Sample
}

// Connected says that the replica at Index has opened a stream with the options of Machine.GetStreamOptions.
type Connected struct {
	Index int
	ID    string
}

// Disconnected says that the stream of the replica at Index has ended, or has failed to open.
type Disconnected struct {
	Index int
	Error string
}

// Received is the next event of the stream of the replica at Index.
type Received struct {
	Index int
	Event duty.Event
}

// Replayed is an event of the replica at Index from the subscription of GetAttestationOptions. It affects only the
// replica's state in the status.
type Replayed Received

// Effects is the result of one step.
type Effects struct {
	// Chain is set in the step that learns it, and when its forks change.
	Chain *duty.ChainSpec
	// Publish holds slot events and batches of duties, in order.
	Publish []record.Record
	// WakeAt is the wall clock time at which the machine needs a step, or zero.
	WakeAt time.Time
	// HasRegainedReplica is true if a past slot may now be rebuilt from more histories.
	HasRegainedReplica bool

	// hasNewHistory is true if a replica has ended a slot, for which a rebuild may not have waited.
	hasNewHistory bool
	notices       *noticeSet
	// generations is nil, or holds each replica's process generation.
	generations []uint64
}

// Apply passes the effects to a log of eventlog.NewPerValidator.
func (e *Effects) Apply(log *eventlog.Log, rebuild RebuildFunc) {
	if e.Chain != nil {
		log.Start(e.Chain, archive{e.Chain, rebuild})
	}
	if e.HasRegainedReplica {
		log.DropCachedSlots()
	} else if e.hasNewHistory {
		log.DropUndecidedSlots()
	}
	if e.generations != nil {
		log.SetReplicaGenerations(e.generations)
	}
	log.GetDeliveries().AddGatewayRecords(e.Publish)
	log.Publish(e.Publish)
	if e.notices != nil {
		log.SetNotices(e.notices.spec, e.notices.notices, e.notices.queryUpcoming)
		for _, upcoming := range e.notices.upcoming {
			log.PrepareRows(upcoming.rows)
		}
	}
}

// ReadClock returns the interval of a wall clock whose error is at most maxDrift.
func ReadClock(wall time.Time, maxDrift time.Duration) clock.Reading {
	reading := clock.Reading{Estimate: wall, Earliest: wall.Add(-maxDrift), Latest: wall.Add(maxDrift), Confirmed: true}
	reading.Wall = wall
	return reading
}
