package deterministic

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/replicas"
	"bifrost.internal/dutyd/internal/sim/plan"
)

const (
	maxLinkDelay = 2 * time.Millisecond
	// silenceTimeout is the time without a byte after which the client package closes a stream.
	silenceTimeout = 10 * time.Second
)

// linkRoundTrips holds the round trips to the three replicas, by the seed's remainder. maxLinkDelay adds jitter.
var linkRoundTrips = [...][plan.ReplicaCount]time.Duration{
	{},
	{time.Millisecond, 9 * time.Millisecond, 25 * time.Millisecond},
	{25 * time.Millisecond, time.Millisecond, 3 * time.Millisecond},
	{18 * time.Millisecond, 25 * time.Millisecond, time.Millisecond},
}

// link is the status requests and the event stream from one gateway process to one replica.
type link struct {
	*gatewayProcess
	replica *operator
	// server and cursor are the replica's end of the stream, or nil.
	server *process
	cursor *eventlog.Cursor
	// inFlight holds what the replica has written and the gateway has not read.
	inFlight       []replicas.Input
	lastReceivedAt time.Duration
}

// scheduleLinkFault applies a fault of the links to this replica.
func (o *operator) scheduleLinkFault(fault plan.Fault) {
	o.scheduleAt(fault.Start, func() {
		o.linkFaults = append(o.linkFaults, fault)
		for _, l := range slices.Clone(o.links) {
			if fault.Kind == plan.FaultLinkDown {
				l.inFlight = nil
				l.failStream("connection reset")
			}
		}
	})
	o.scheduleAt(fault.End, func() {
		o.linkFaults = slices.DeleteFunc(o.linkFaults, func(active plan.Fault) bool { return !active.IsActive(o.now) })
		stalled := o.stalledDeliveries
		o.stalledDeliveries = nil
		for _, deliver := range stalled {
			deliver()
		}
	})
}

// findServer returns the replica's process if it answers the gateway now, and otherwise nil.
func (l *link) findServer() *process {
	p := l.replica.process
	isRunning := p != nil && p.ctx.Err() == nil
	if isRunning && !l.isSilent() && len(l.replica.linkFaults) == 0 {
		return p
	}
	return nil
}

// isSilent reports whether a request waits, and is not refused.
func (l *link) isSilent() bool {
	return l.replica.linkFaults.HasKind(plan.FaultLinkStalled) || l.replica.isPaused() && l.replica.process != nil
}

func (l *link) getRoundTrip() time.Duration {
	return linkRoundTrips[l.plan.Scenario.Seed%uint64(len(linkRoundTrips))][l.replica.index]
}

func (l *link) pollStatus() {
	switch server := l.findServer(); {
	case server != nil:
		l.lastReceivedAt = l.now
		server.updateNotices()
		status, delay := server.getStatus(), replicas.RetryDelay
		sentAt := l.readSample()
		sentAt.Wall = sentAt.Wall.Add(-l.getRoundTrip())
		sentAt.Monotonic -= l.getRoundTrip()
		sentAt.Counter = sentAt.Counter.Add(-l.getRoundTrip())
		l.stepMachine(replicas.StatusReport{
			Index: server.index, ID: server.getVoter().ID, Status: status, Duration: l.getRoundTrip(), SentAt: sentAt,
		})
		if status.Ready {
			delay = replicas.PollInterval
		}
		l.scheduleAction(l.now+delay, l.pollStatus)
	case l.isSilent() && l.now < l.lastReceivedAt+replicas.PollInterval+replicas.ResponseTimeout:
		l.scheduleAction(l.now+replicas.RetryDelay, l.pollStatus)
	default:
		l.stepMachine(replicas.StatusReport{Index: l.replica.index, Error: "no answer"})
		l.scheduleAction(l.now+replicas.RetryDelay, l.pollStatus)
	}
	if l.server != nil && l.now > l.lastReceivedAt+silenceTimeout {
		l.closeStream()
		l.inFlight = nil
		l.receiveInput(replicas.Disconnected{Index: l.replica.index, Error: "silent"})
	}
}

func (l *link) openStream() {
	server := l.findServer()
	if server == nil {
		l.scheduleAction(l.now+replicas.RetryDelay, l.openStream)
		return
	}
	options, _ := l.machine.GetStreamOptions()
	cursor, err := server.actor.GetLog().Subscribe(options)
	if err != nil {
		l.failRun("subscribe to a replica", err)
		return
	}
	l.server, l.cursor, l.lastReceivedAt = server, cursor, l.now
	l.replica.links = append(l.replica.links, l)
	l.sendInput(replicas.Connected(server.getVoter()))
	server.scheduleAction(l.now, server.updateNotices)
}

// writeEvents runs in the replica. It writes every available event, also into a stalled link.
func (l *link) writeEvents() {
	for {
		switch event, found, err := l.cursor.Poll(); {
		case found:
			l.sendInput(replicas.Received{Index: l.replica.index, Event: event})
		case err == nil || errors.Is(err, duty.ErrStoreRead):
			return
		default:
			l.failStream(err.Error())
			return
		}
	}
}

// failStream ends the stream after the events in flight.
func (l *link) failStream(message string) {
	l.closeStream()
	l.sendInput(replicas.Disconnected{Index: l.replica.index, Error: message})
}

func (l *link) closeStream() {
	if l.server != nil {
		l.cursor.Close()
		l.server, l.cursor = nil, nil
		l.replica.links = slices.DeleteFunc(l.replica.links, func(other *link) bool { return other == l })
	}
}

func (l *link) sendInput(input replicas.Input) {
	l.inFlight = append(l.inFlight, input)
	l.scheduleDelivery()
}

// scheduleDelivery passes the oldest input in flight to the machine, once the link is not stalled.
func (l *link) scheduleDelivery() {
	l.scheduleAction(l.now+l.getRoundTrip()/2+l.drawDuration(0, maxLinkDelay), func() {
		if l.replica.linkFaults.HasKind(plan.FaultLinkStalled) {
			l.replica.stalledDeliveries = append(l.replica.stalledDeliveries, l.scheduleDelivery)
		} else if len(l.inFlight) > 0 {
			input := l.inFlight[0]
			l.inFlight = l.inFlight[1:]
			l.receiveInput(input)
		}
	})
}

func (l *link) receiveInput(input replicas.Input) {
	l.traceLinkInput(input)
	l.stepMachine(input)
	if _, hasEnded := input.(replicas.Disconnected); hasEnded {
		l.scheduleAction(l.now+replicas.RetryDelay, l.openStream)
	}
}

// readSlot returns the replica's history of slot, or nil. isPending says that the request has not failed. A request
// takes two round trips from sentAt, because each stream has its own connection.
func (l *link) readSlot(slot duty.Slot, sentAt time.Duration) (answer *replicas.SlotHistory, isPending bool) {
	if l.now < sentAt+2*l.getRoundTrip() {
		return nil, true
	}
	server := l.findServer()
	if server == nil {
		return nil, l.isSilent()
	}
	cursor, err := server.actor.GetLog().Subscribe(replicas.GetHistoryOptions(slot))
	if err != nil {
		return nil, false
	}
	defer cursor.Close()
	for answer = (&replicas.SlotHistory{Voter: server.getVoter()}); ; {
		event, found, err := cursor.Poll()
		if errors.Is(err, io.EOF) {
			return answer, false
		} else if !found {
			answer.IsPartial = true
			return answer, err == nil
		}
		answer.Events = append(answer.Events, event)
	}
}

func (p *process) getVoter() replicas.Voter {
	return replicas.Voter{Index: p.index, ID: fmt.Sprint(p.index, "-", p.replacedDiskCount)}
}

// getStatus returns the part of /v1/status that a gateway uses.
func (p *process) getStatus() *duty.NodeStatus {
	status := p.actor.GetStatus()
	p.actor.FillClockStatus(&status)
	if status.Chain != nil {
		status.Slot = status.Chain.SlotAt(status.Clock.Estimate)
	}
	return &status
}

// updateNotices does what the scheduler's notice goroutine does, if a gateway is connected.
func (p *process) updateNotices() {
	if len(p.links) == 0 || p.ctx.Err() != nil {
		return
	}
	if status := p.getStatus(); status.Chain != nil {
		upcoming, delay := eventlog.ListUpcomingNotices(status, p.actor.QueryDuties)
		notices, nextAt := append(eventlog.ListEpochNotices(status, 0), upcoming...), p.now+delay
		p.actor.GetLog().SetNotices(status.Chain, notices, p.actor.QueryDuties)
		if p.noticesDueAt <= p.now || nextAt+time.Millisecond < p.noticesDueAt {
			p.noticesDueAt = nextAt
			p.scheduleAction(nextAt, p.updateNotices)
		}
	}
	p.writeLinks()
}

func (p *process) writeLinks() {
	for _, l := range slices.Clone(p.links) {
		l.writeEvents()
	}
}
