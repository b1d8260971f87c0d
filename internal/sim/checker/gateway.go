package checker

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/sim/report"
)

const (
	// voteQuorum is the number of replicas that a firing or an answer of a gateway needs.
	voteQuorum = 2
	// reconnectTime is the time within which a gateway connects to a replica, and a signer to a gateway.
	reconnectTime = 250 * time.Millisecond
)

var replicaIndices = []int{0, 1, 2}

// gatewayCheck checks the gateways of a replicated operator. The embedded checker has plan.Gateways as its plan, and
// so applies a node's rules for streams, definitions and exits to each gateway. The replicas are checked as nodes.
type gatewayCheck struct {
	*checker
	replicas *checker
	// reachable is when a replica with a right clock and a working disk certainly answers a gateway, and unreachable
	// when it certainly does not.
	reachable, unreachable [plan.ReplicaCount]intervalSet
	// connected is indexed by gateway. It is when that gateway has had the time to connect to each replica.
	connected [][plan.ReplicaCount]intervalSet
	// slotReceipts is indexed by subscriber, and holds the time of each slot event.
	slotReceipts []map[duty.Slot]time.Duration
	summary      *report.Gateway

	// epoch holds the duty events of the epoch that is being checked.
	epoch    *gatewayEpoch
	instants map[time.Duration]*dueInstant
	losses   []miss
}

// checkGateways applies every rule but those for duties, which follow with the nodes' duties. It does nothing without
// replicas.
func (c *checker) checkGateways(observed *history.History) (err error) {
	if c.plan.Gateways == nil {
		return nil
	}
	g := &gatewayCheck{replicas: c, instants: map[time.Duration]*dueInstant{}}
	own := *observed
	own.Sources, own.IsUpgrade = observed.GatewaySources, false
	g.checker, err = newChecker(c.plan.Gateways, &own, []Option{WithNodes(c.nodes...)})
	if err != nil {
		return err
	}
	if err := g.readSources(g.scanRecord); err != nil {
		return err
	}
	g.summary = &report.Gateway{LostDuties: map[string]int{}}
	c.gateway, c.report.Gateway, g.report = g, g.summary, c.report
	harness := c.report.Harness
	g.checkCompleteness()
	c.report.Harness.ClockUncertaintyMS, g.tolerance = harness.ClockUncertaintyMS, c.tolerance
	for _, source := range g.sources {
		for _, runner := range c.sources {
			source.stalls = mergeIntervals(source.stalls, runner.stalls)
		}
	}
	for range g.plan.Subscribers {
		g.slotReceipts = append(g.slotReceipts, map[duty.Slot]time.Duration{})
	}
	g.buildLinks()
	g.buildGatewayTimelines()
	g.checkProcesses()
	if err := g.readSources(g.checkClientRecord); err != nil {
		return err
	}
	g.limitReplays()
	g.checkStreamEnds()
	return nil
}

// limitReplays ends the range of each subscriber that is behind, if under two replicas are reachable for the replay
// in the last slot. The records of two decide a slot.
func (g *gatewayCheck) limitReplays() {
	catchUp := g.getSlotInterval(g.scenario.GetLastSlot())
	catchUp.start -= responseTimeout
	reachableCount := 0
	for _, reachable := range g.reachable {
		if reachable.covers(catchUp) {
			reachableCount++
		}
	}
	if reachableCount >= voteQuorum {
		return
	}
	for index, subscriber := range g.plan.Subscribers {
		if stream := &g.streams[index]; subscriber.Delay > 0 {
			stream.lastSlot = max(stream.nextSlot, stream.firstSlot) - 1
		}
	}
}

func (g *gatewayCheck) buildLinks() {
	for replica, t := range g.replicas.timelines[:plan.ReplicaCount] {
		g.reachable[replica] = t.responsive.subtract(mergeIntervals(t.diskBlocked, t.clock.wrong, t.external))
		g.unreachable[replica] = intervalSet{{-infinity, infinity}}.subtract(mergeIntervals(t.runs))
		for _, fault := range t.faults {
			isPaused := fault.Kind.GetTraits().PausesProcess && !fault.External
			g.unreachable[replica].addIf(isPaused, interval{fault.startedBy, fault.End})
		}
		for _, fault := range g.replicas.plan.ListFaults(plan.TargetLink, replica) {
			g.reachable[replica] = g.reachable[replica].subtract(intervalSet{{fault.Start, fault.End + g.delays.signal}})
			g.unreachable[replica].addIf(true, interval{fault.Start + g.delays.signal, fault.End})
		}
	}
}

// buildGatewayTimelines replaces what a node's timeline derives from its upstreams and time sources. A gateway learns
// the chain from two replicas, and two replicas with wrong clocks can start its slot early.
func (g *gatewayCheck) buildGatewayTimelines() {
	g.buildTimelines(g.operators)
	g.timeSources = g.replicas.timeSources
	var wrongClocks []intervalSet
	for _, t := range g.replicas.timelines[:plan.ReplicaCount] {
		wrongClocks = append(wrongClocks, t.clock.wrong)
	}
	for _, t := range g.timelines {
		var connected [plan.ReplicaCount]intervalSet
		var notified, otherChains []intervalSet
		for replica, node := range g.replicas.timelines[:plan.ReplicaCount] {
			connected[replica] = delayStarts(t.responsive.intersect(g.reachable[replica]), reconnectTime)
			notified = append(notified, connected[replica].subtract(node.chainUnknown))
			otherChains = append(otherChains, node.otherChain)
		}
		t.chainUnknown, t.otherChain = nil, findMajority(otherChains)
		for _, run := range t.runs {
			// A replica that has just learned the chain reports it with its next status.
			learned, _ := findMajority(notified).intersect(intervalSet{run}).findFirstFit(run.start, responseTimeout)
			t.chainUnknown.extend(interval{run.start, min(learned.start+responseTimeout, run.end)})
		}
		t.clock.wrong, t.clock.unbounded = findMajority(wrongClocks), nil
		g.connected = append(g.connected, connected)
	}
}

// delayStarts removes the first delay of each member of set.
func delayStarts(set intervalSet, delay time.Duration) (delayed intervalSet) {
	for _, member := range set {
		delayed.extend(interval{member.start + delay, member.end})
	}
	return delayed
}

func (g *gatewayCheck) checkClientRecord(source *sourceState, record history.Record) error {
	switch record := record.(type) {
	case *history.Event:
		if record.Kind == duty.SlotEvent {
			stream := &g.streams[record.Subscriber]
			if stream.source == nil && g.plan.Subscribers[record.Subscriber].StartsLive {
				stream.firstSlot = record.Slot
			}
			g.slotReceipts[record.Subscriber][record.Slot] = record.ReceivedAt
		}
		g.checkStreamEvent(source, record)
	case *history.Query:
		g.checkGatewayQuery(source, record)
	case *history.Readiness:
		if err := validateIndex("gateway", record.Operator, len(g.operators)); err != nil {
			return err
		}
		g.checkReadiness(record)
	}
	return nil
}

// countUnreachable returns the number of replicas that cannot have answered a gateway in period.
func (g *gatewayCheck) countUnreachable(period interval) (count int) {
	for _, unreachable := range g.unreachable {
		if unreachable.covers(period) {
			count++
		}
	}
	return count
}

// checkReadiness requires a gateway to report within responseTimeout that it has lost its quorum.
func (g *gatewayCheck) checkReadiness(sample *history.Readiness) {
	if !sample.IsReady {
		g.summary.NotReadyCount++
		return
	}
	g.summary.ReadyCount++
	recent := interval{sample.SentAt - responseTimeout, sample.ReceivedAt}
	count := g.countUnreachable(recent)
	if plan.ReplicaCount-count < voteQuorum && !g.timelines[sample.Operator].paused.overlaps(recent) {
		g.addViolation("P1 ready_without_quorum", sample.Operator, g.scenario.GetSlotAt(sample.SentAt),
			"the gateway was ready at %s, although %d replicas had been unreachable for %s",
			g.formatTime(sample.SentAt), count, responseTimeout)
	}
}

// checkGatewayQuery verifies an answer as if each replica had given it. Two of them must be permitted to give a
// resolved answer, and unresolved is wrong if two connected ones are not.
func (g *gatewayCheck) checkGatewayQuery(source *sourceState, query *history.Query) {
	period := interval{query.SentAt, query.ReceivedAt}
	checked := interval{g.scenario.GetStartTime(), g.scenario.GetEndTime()}
	if checked.overlaps(period) && g.timelines[query.Operator].responsive.covers(g.widenPeriod(period)) {
		g.checkAvailability(source, query)
	}
	if query.Error != "" {
		return
	}
	var violations []report.Violation
	for replica := range plan.ReplicaCount {
		violation, isViolated := g.checkReplicaAnswer(replica, source, *query)
		if query.Status == duty.Unresolved {
			isViolated = isViolated && g.connected[query.Operator][replica].covers(period)
		} else if g.unreachable[replica].covers(interval{period.start - maxFiringDelay, period.end}) {
			violation, isViolated = report.Violation{Rule: "answer_without_quorum", Message: "it is unreachable"}, true
		}
		if isViolated {
			violation.Operator = g.replicas.plan.Operators[replica].Name
			violations = append(violations, violation)
		}
	}
	if len(violations) > plan.ReplicaCount-voteQuorum {
		first, second := violations[0], violations[1]
		g.addQueryViolation(rule("P3 "+first.Rule), query, "neither %s (%s) nor %s (%s) may answer that",
			first.Operator, first.Message, second.Operator, second.Message)
	} else if query.Status != duty.Unresolved {
		g.summary.ResolvedAnswerCount++
	}
}

// checkReplicaAnswer returns the violation that query would be if the replica had answered it.
func (g *gatewayCheck) checkReplicaAnswer(
	replica int, source *sourceState, query history.Query,
) (report.Violation, bool) {
	probe := *g.replicas
	probe.report = &report.Report{ViolationCounts: map[report.Promise]map[string]int{}}
	query.Operator = replica
	use := rootUse{
		timeline: probe.getTimeline(replica, query.Validator), key: probe.truth.getSetKey(query.Type, query.Slot),
		slot: query.Slot, root: query.DependentRoot, period: interval{query.SentAt, query.ReceivedAt}, source: source,
	}
	if query.Status == duty.Unresolved {
		probe.checkResolution(use, &query)
	} else if !use.otherChain.overlaps(use.period) {
		probe.checkAnswer(use, &query)
	}
	return append(probe.report.Violations, report.Violation{})[0], probe.report.ViolationCount > 0
}

// summarizeGateways completes report.Gateway. It attributes each lost duty to the last fault before its due time.
func (g *gatewayCheck) summarizeGateways() {
	var lags histogram
	for _, instant := range g.instants {
		lags.addDuration(instant.performedAt - instant.votedAt)
	}
	g.summary.AddedLagMS = lags.getDistribution()
	g.summary.QueryLatencyMS, g.summary.ExitTimeMS = g.queryLatency.getDistribution(), g.exitTimes.getDistribution()
	var starts []time.Duration
	for _, fault := range g.replicas.plan.Faults {
		isAffected := func(replica int) bool { return g.replicas.affectsOperator(&fault, replica) }
		if slices.ContainsFunc(replicaIndices, isAffected) {
			starts = append(starts, fault.Start)
			g.summary.Faults = append(g.summary.Faults, report.GatewayFault{
				Description: fault.String(), StartS: g.getRunSeconds(fault.Start),
			})
		}
	}
	for _, lost := range g.losses {
		if index, _ := slices.BinarySearch(starts, lost.dueTime+minActionTime); index > 0 {
			g.summary.Faults[index-1].LostDutyCount += lost.count
		}
	}
}
