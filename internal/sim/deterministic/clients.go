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

func (c *component) addSubscriber(index int) {
	config := c.plan.Subscribers[index]
	pauseAt := c.plan.Scenario.GetStartTime() + config.Period
	c.subscribers = append(c.subscribers, &subscriber{Subscriber: config, index: index, pauseAt: pauseAt})
}

func (p *process) readLog() {
	for _, s := range p.subscribers {
		if err := p.readSubscriber(p.actor.GetLog(), s); err != nil && p.ctx.Err() == nil {
			p.failRun("subscription ended", err)
		}
	}
	p.writeLinks()
}

// readSubscriber returns the error that ends the subscription.
func (c *component) readSubscriber(log *eventlog.Log, s *subscriber) error {
	err := c.readEvents(log, s)
	if !errors.Is(err, duty.ErrStoreRead) {
		return err
	}
	c.history.Append(&history.Event{Subscriber: s.index, ReceivedAt: c.now, Kind: history.ReadErrorKind})
	c.delayReading(s, c.now+restartDelay, false)
	return nil
}

func (c *component) readEvents(log *eventlog.Log, s *subscriber) (err error) {
	scenario := c.plan.Scenario
	if s.cursor == nil && c.now >= s.resumeAt {
		options := duty.SubscribeOptions{
			Cursor: s.lastID, FromSlot: new(duty.Slot(scenario.FirstSlot)), OmitDefinitions: !scenario.Subscribers.Definitions,
		}
		if s.StartsLive {
			options.FromSlot = nil
		}
		if s.Cluster != plan.AllClusters {
			options.Cluster = c.plan.Clusters[s.Cluster].Name
		}
		s.cursor, err = log.Subscribe(options)
		if err != nil {
			return err
		}
	}
	for catchUpTime := scenario.GetSlotStart(scenario.GetLastSlot()); c.now >= s.resumeAt; {
		event, found, err := s.cursor.Poll()
		if s.cursor == nil { // A gateway has exited while it waited for its replicas.
			return nil
		} else if !found {
			return err
		}
		c.traceEvent(s, &event)
		s.lastID = event.ID
		c.history.Append(history.NewEvent(s.index, c.now, &event, c.genesisTime))
		if s.Delay > 0 && s.pauseAt <= c.now && c.now < catchUpTime {
			c.delayReading(s, min(c.now+s.Delay, catchUpTime), s.Behavior == plan.BehaviorReconnecting)
		}
	}
	return nil
}

func (c *component) delayReading(s *subscriber, resumeAt time.Duration, disconnects bool) {
	s.resumeAt, s.pauseAt = resumeAt, resumeAt+s.Period
	if disconnects && s.cursor != nil {
		s.cursor.Close()
		s.cursor = nil
	}
	c.scheduleAt(resumeAt, c.scheduleRead)
}

// queryTarget answers duty queries.
type queryTarget interface {
	QueryDuty(duty.Type, duty.Slot, duty.Validator) duty.Result
	QueryDuties(dutyType duty.Type, slot duty.Slot, clusterID string) duty.SetResult
}

func (o *operator) findQueryTarget() queryTarget {
	if o.process == nil || o.process.ctx.Err() != nil {
		return nil
	}
	return o.process.actor
}

// scheduleQuery sends one in targetCount of the plan's queries, for any type and the previous, current or next
// epoch. findTarget returns nil while no process exists.
func (c *component) scheduleQuery(targetCount int, findTarget func() queryTarget) {
	queries, epochLength := c.plan.Scenario.Queries, c.plan.Scenario.Chain.SlotsPerEpoch
	if queries.Rate == 0 {
		return
	}
	gapSeconds := c.random.ExpFloat64() * float64(targetCount) / queries.Rate
	c.scheduleAt(c.now+time.Duration(gapSeconds*float64(time.Second)), func() {
		if slot, target := c.chain.GetSlot(c.now), findTarget(); target != nil && !c.isPaused() {
			if c.random.IntN(2) == 0 {
				slot = max(slot+duty.Slot(c.random.Uint64N(2*epochLength)), duty.Slot(epochLength)) - duty.Slot(epochLength)
			}
			dutyType := duty.Type(c.random.IntN(int(duty.TypeCount)))
			c.sendQuery(target, dutyType, slot, c.random.Float64() < queries.ClusterFraction)
		}
		c.scheduleQuery(targetCount, findTarget)
	})
}

// queryAllSets is called after each event that can make an answer stale, which random queries would rarely hit.
func (p *process) queryAllSets() {
	if slot := p.chain.GetSlot(p.now); p.plan.Scenario.Queries.Rate > 0 && p.ctx.Err() == nil {
		for _, dutyType := range [...]duty.Type{duty.Proposer, duty.Attester} {
			p.sendQuery(p.actor, dutyType, slot, true)
			p.sendQuery(p.actor, dutyType, p.chain.GetFirstSlot(p.chain.GetEpoch(slot)+1), false)
		}
	}
}

// sendQuery asks for a random validator, or for its cluster.
func (c *component) sendQuery(target queryTarget, dutyType duty.Type, slot duty.Slot, isClusterQuery bool) {
	clusters := c.plan.Operators[c.index].Clusters
	cluster := &c.plan.Clusters[clusters[c.random.IntN(len(clusters))]]
	query := &history.Query{
		Operator: c.index, Type: dutyType, Slot: slot, IsClusterQuery: isClusterQuery, ScheduledAt: c.now, SentAt: c.now,
		ReceivedAt: c.now,
		Validator:  cluster.FirstValidator + duty.ValidatorIndex(c.random.IntN(cluster.ValidatorCount)),
	}
	if isClusterQuery {
		result := target.QueryDuties(dutyType, slot, cluster.Name)
		query.Status, query.Reason, query.DependentRoot = result.Status, result.Reason, result.DependentRoot
		query.Digest = history.ComputeDigest(slices.Collect(result.Definitions.Values())...)
	} else {
		result := target.QueryDuty(dutyType, slot, duty.Validator{Index: query.Validator})
		query.Status, query.Reason, query.DependentRoot = result.Status, result.Reason, result.DependentRoot
		if result.Status == duty.Assigned {
			query.Digest = history.ComputeDigest(result.Definition)
		}
	}
	c.traceQuery(query)
	c.history.Append(query)
}
