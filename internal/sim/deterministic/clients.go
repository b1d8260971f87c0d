package deterministic

import (
	"errors"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
)

// subscriber is a client that resumes by cursor after each disconnect.
type subscriber struct {
	plan.Subscriber
	index int
	// cursor is nil while disconnected.
	cursor *eventlog.Cursor
	lastID duty.EventID
	// The subscriber reads from resumeAt until one event after pauseAt.
	resumeAt, pauseAt time.Duration
}

func (o *operator) addSubscriber(index int) {
	config := o.plan.Subscribers[index]
	o.subscribers = append(o.subscribers, &subscriber{Subscriber: config, index: index, pauseAt: o.plan.Scenario.GetStartTime() + config.Period})
}

func (p *process) readSubscribers() {
	for _, s := range p.subscribers {
		switch err := p.readEvents(s); {
		case errors.Is(err, duty.ErrStoreRead):
			p.history.Append(&history.Event{Subscriber: s.index, ReceivedAt: p.now, Kind: history.ReadErrorKind})
			p.delayReading(s, p.now+restartDelay, false)
		case err != nil && p.ctx.Err() == nil:
			p.failRun("subscription ended", err)
		}
	}
}

func (p *process) readEvents(s *subscriber) (err error) {
	scenario := p.plan.Scenario
	if s.cursor == nil && p.now >= s.resumeAt {
		options := duty.SubscribeOptions{Cursor: s.lastID, FromSlot: new(duty.Slot(scenario.FirstSlot)), OmitDefinitions: !scenario.Subscribers.Definitions}
		if s.Cluster != plan.AllClusters {
			options.Cluster = p.plan.Clusters[s.Cluster].Name
		}
		if s.cursor, err = p.actor.GetLog().Subscribe(options); err != nil {
			return err
		}
	}
	for catchUpTime := scenario.GetSlotStart(scenario.GetLastSlot()); p.now >= s.resumeAt; {
		event, found, err := s.cursor.Poll()
		if !found {
			return err
		}
		p.traceEvent(s, &event)
		s.lastID = event.ID
		p.history.Append(history.NewEvent(s.index, p.now, &event, p.genesisTime))
		if s.Delay > 0 && s.pauseAt <= p.now && p.now < catchUpTime {
			p.delayReading(s, min(p.now+s.Delay, catchUpTime), s.Behavior == plan.BehaviorReconnecting)
		}
	}
	return nil
}

func (o *operator) delayReading(s *subscriber, resumeAt time.Duration, disconnects bool) {
	if s.resumeAt, s.pauseAt = resumeAt, resumeAt+s.Period; disconnects && s.cursor != nil {
		s.cursor.Close()
		s.cursor = nil
	}
	o.scheduleAt(resumeAt, func() {
		if o.process != nil {
			o.process.scheduleAction(o.now, o.process.readSubscribers)
		}
	})
}

// scheduleQuery sends the operator's share of the plan's queries, for any type and the previous, current or next epoch.
func (o *operator) scheduleQuery() {
	queries, epochLength := o.plan.Scenario.Queries, o.plan.Scenario.Chain.SlotsPerEpoch
	if queries.Rate == 0 {
		return
	}
	o.scheduleAt(o.now+time.Duration(o.random.ExpFloat64()*float64(len(o.plan.Operators))/queries.Rate*float64(time.Second)), func() {
		if slot := o.chain.GetSlot(o.now); o.process != nil && !o.isPaused() {
			if o.random.IntN(2) == 0 {
				slot = max(slot+duty.Slot(o.random.Uint64N(2*epochLength)), duty.Slot(epochLength)) - duty.Slot(epochLength)
			}
			o.process.sendQuery(duty.Type(o.random.IntN(int(duty.TypeCount))), slot, o.random.Float64() < queries.ClusterFraction)
		}
		o.scheduleQuery()
	})
}

// queryAllSets follows each event that can make an answer stale, which random queries would rarely hit.
func (p *process) queryAllSets() {
	if slot := p.chain.GetSlot(p.now); p.plan.Scenario.Queries.Rate > 0 {
		for _, dutyType := range [...]duty.Type{duty.Proposer, duty.Attester} {
			p.sendQuery(dutyType, slot, true)
			p.sendQuery(dutyType, p.chain.GetFirstSlot(p.chain.GetEpoch(slot)+1), false)
		}
	}
}

// sendQuery asks for a random validator, or for its cluster.
func (p *process) sendQuery(dutyType duty.Type, slot duty.Slot, isClusterQuery bool) {
	if p.ctx.Err() != nil {
		return
	}
	clusters := p.plan.Operators[p.index].Clusters
	cluster := &p.plan.Clusters[clusters[p.random.IntN(len(clusters))]]
	query := &history.Query{
		Operator: p.index, Type: dutyType, Slot: slot, IsClusterQuery: isClusterQuery, ScheduledAt: p.now, SentAt: p.now, ReceivedAt: p.now,
		Validator: cluster.FirstValidator + duty.ValidatorIndex(p.random.IntN(cluster.ValidatorCount)),
	}
	if isClusterQuery {
		result := p.actor.QueryDuties(dutyType, slot, cluster.Name)
		query.Status, query.Reason, query.DependentRoot = result.Status, result.Reason, result.DependentRoot
		query.Digest = history.ComputeDigest(slices.Collect(result.Definitions.Values())...)
	} else {
		result := p.actor.QueryDuty(dutyType, slot, duty.Validator{Index: query.Validator})
		query.Status, query.Reason, query.DependentRoot = result.Status, result.Reason, result.DependentRoot
		if result.Status == duty.Assigned {
			query.Digest = history.ComputeDigest(result.Definition)
		}
	}
	p.traceQuery(query)
	p.history.Append(query)
}
