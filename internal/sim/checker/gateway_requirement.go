package checker

import (
	"cmp"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/plan"
)

// voteTimes holds the time at which each replica's own subscriber received a firing of one slot, or zero.
type voteTimes struct {
	slot  duty.Slot
	times [plan.ReplicaCount]time.Duration
}

// gatewayRequirement says whether the signer must receive a duty.
type gatewayRequirement struct {
	// exemption is empty if it must, from requiredAt on.
	exemption  missClass
	requiredAt time.Duration
	// votedAt is the time of the second vote if a gateway was certainly connected for it, and otherwise infinity.
	votedAt time.Duration
}

// dueInstant holds the last second vote, and the signer's last receipt, among the duties of one ideal due time.
type dueInstant struct{ votedAt, performedAt time.Duration }

// checkReplicatedSeat verifies the firings of replicas 1 and 2 as those of any node, and then the signer's receipt. It
// replaces the result of replica 0 in seats by the signer's, so that the cluster's quorum counts the gateway.
func (q *quorumCheck) checkReplicatedSeat(
	validator duty.ValidatorIndex, seats *[plan.SeatCount]seatResult, isIdeal bool,
) {
	g, seat := q.gateway, q.findSeat(0, validator)
	replicas := []seatResult{seats[seat], q.checkSeat(validator, plan.SeatCount, isIdeal),
		q.checkSeat(validator, plan.SeatCount+1, isIdeal)}
	votes := voteTimes{slot: q.slot}
	for replica, result := range replicas {
		// A gateway reads only the replicas of its own chain. A duty without a root does not show the difference.
		if !q.timelines[replica].otherChain.overlaps(q.getSlotInterval(q.slot)) {
			votes.times[replica] = result.receivedAt
		}
	}
	required, events := g.getGatewayRequirement(votes), g.epoch.byDuty[dutyKey{q.slot, validator}]
	// The duty takes the due time and the class of the replica that was to cast the second vote.
	slices.SortStableFunc(replicas, func(a, b seatResult) int {
		return cmp.Or(cmp.Compare(cmp.Or(a.receivedAt, infinity), cmp.Or(b.receivedAt, infinity)),
			cmp.Compare(a.exemption, b.exemption))
	})
	second := replicas[voteQuorum-1]
	result := seatResult{dueTime: second.dueTime, exemption: required.exemption}
	result.isDisturbed = second.isDisturbed || required.votedAt == infinity
	if second.receivedAt == 0 {
		result.exemption = second.exemption
	}
	var performed *observation
	for _, event := range events {
		if g.epoch.performed[event] && event.DependentRoot == q.root.root {
			performed, result.receivedAt = event, event.at
		}
	}
	seats[seat] = result
	if required.exemption == "" {
		g.checkDelivery(q, validator, required, performed)
	}
	g.checkReplays(q, votes, validator)
	if performed == nil && isIdeal {
		g.summary.LostDutyCount++
		g.summary.LostDuties[string(cmp.Or(result.exemption, "avoidable"))]++
		g.losses = append(g.losses, miss{result.dueTime, 1})
		g.checkLossReport(q, validator)
	} else if performed != nil {
		g.summary.PerformedDutyCount++
		g.addLag(q.truth.GetDueTime(q.key.dutyType, q.slot), required.votedAt, performed.at)
	}
}

func (g *gatewayCheck) addLag(idealTime, votedAt, performedAt time.Duration) {
	if votedAt != infinity {
		instant := cmp.Or(g.instants[idealTime], &dueInstant{})
		g.instants[idealTime] = &dueInstant{max(instant.votedAt, votedAt), max(instant.performedAt, performedAt)}
	}
}

// checkDelivery verifies a required duty. performed is the event on which the signer acted, or nil.
func (g *gatewayCheck) checkDelivery(
	q *quorumCheck, validator duty.ValidatorIndex, required gatewayRequirement, performed *observation,
) {
	g.summary.RequiredDutyCount++
	violated, outcome := rule("P5 not_delivered"), "the signer did not perform it"
	if performed != nil {
		delay := interval{required.requiredAt, max(performed.at, required.requiredAt)}
		if delay.getLength()-performed.source.stalls.measureOverlap(delay) <= maxFiringDelay {
			return
		}
		violated, outcome = "P5 delivered_late", "the signer received it at "+g.formatOffset(q.slot, performed.at)
	}
	g.addViolation(violated, 0, q.slot, "a gateway could have two votes for the %s duty of validator %d at %s, but %s",
		q.key.dutyType, validator, g.formatOffset(q.slot, required.requiredAt), outcome)
}

// getGatewayRequirement requires a duty if one gateway process can read two votes, and then runs for minActionTime
// before its own deadline.
func (g *gatewayCheck) getGatewayRequirement(votes voteTimes) gatewayRequirement {
	result, isCached := g.epoch.requiredTimes[votes]
	if isCached {
		return result
	}
	result = gatewayRequirement{requiredAt: infinity, votedAt: infinity}
	period := g.getSlotInterval(votes.slot)
	for _, t := range g.timelines {
		window := intervalSet{{period.start, g.findDeadline(t, votes.slot)}}
		for _, process := range t.running.selectOverlapping(period) {
			readAt := g.findReadTime(t.operator, process, votes)
			usable, _ := window.intersect(intervalSet{process}).subtract(t.paused).findFirstFit(readAt, minActionTime)
			result.requiredAt = min(result.requiredAt, usable.start)
		}
	}
	if result.requiredAt == g.findSecondVoteTime(votes) {
		result.votedAt = result.requiredAt
	}
	result.exemption = g.classifyRequirement(votes, result.requiredAt)
	g.epoch.requiredTimes[votes] = result
	return result
}

// classifyRequirement returns why the first gateway may lack a duty, or "" if it is required.
func (g *gatewayCheck) classifyRequirement(votes voteTimes, requiredAt time.Duration) missClass {
	deadline, timelyCount := g.findDeadline(g.timelines[0], votes.slot), 0
	for _, votedAt := range votes.times {
		if votedAt != 0 && votedAt+minActionTime <= deadline {
			timelyCount++
		}
	}
	switch {
	case requiredAt != infinity:
		return ""
	case timelyCount < voteQuorum:
		return "no_window"
	case !g.timelines[0].responsive.covers(interval{g.getSlotInterval(votes.slot).start - 2*reconnectTime, deadline}):
		return "gateway_down"
	}
	return "replica_unreachable"
}

// findDeadline returns the true time at which the wall clock of t passes the deadline of slot.
func (m *model) findDeadline(t *timeline, slot duty.Slot) time.Duration {
	if window := m.getPlainWindow(t, duty.Proposer, slot); len(window) > 0 {
		return window.getBounds().end
	}
	return -infinity
}

// findSecondVoteTime disregards the vote of a replica that was certainly cut off.
func (g *gatewayCheck) findSecondVoteTime(votes voteTimes) time.Duration {
	for replica, votedAt := range votes.times {
		if votedAt == 0 || g.unreachable[replica].contains(votedAt) {
			votes.times[replica] = infinity
		}
	}
	slices.Sort(votes.times[:])
	return votes.times[voteQuorum-1]
}

// findReadTime returns the time by which one process of a gateway can have read two votes. After a connection, it can
// read a vote until the deadline or the end of the process that cast it.
func (g *gatewayCheck) findReadTime(gateway int, process interval, votes voteTimes) time.Duration {
	// The gateway connects once two replicas have named the chain, and the signer once the gateway listens.
	connected := g.connected[gateway]
	started, _ := findMajority(connected[:]).intersect(intervalSet{process}).findFirstFit(process.start, minActionTime)
	process.start = started.start + reconnectTime
	var readTimes [plan.ReplicaCount]time.Duration
	for replica, votedAt := range votes.times {
		readTimes[replica] = infinity
		if t := g.replicas.timelines[replica]; votedAt != 0 && process.getLength() > 0 {
			end := min(max(g.replicas.findDeadline(t, votes.slot), votedAt+minActionTime), t.running.findNextEdge(votedAt))
			readable := intervalSet{process}.intersect(connected[replica]).subtract(intervalSet{{end, infinity}})
			read, _ := readable.findFirstFit(votedAt, minActionTime)
			readTimes[replica] = read.start
		}
	}
	slices.Sort(readTimes[:])
	return readTimes[voteQuorum-1]
}

// findPassTime reports whether the subscriber has received slot and the next one, and returns the time of the latter.
func (g *gatewayCheck) findPassTime(subscriber int, slot duty.Slot) (passedAt time.Duration, hasPassed bool) {
	passedAt, hasNext := g.slotReceipts[subscriber][slot+1]
	return passedAt, hasNext && slot >= g.streams[subscriber].firstSlot
}

// checkReplays requires each subscriber to receive a duty as fired or expired, however late it reads the slot, if two
// replicas that fired it have been reachable and have kept their records since.
func (g *gatewayCheck) checkReplays(q *quorumCheck, votes voteTimes, validator duty.ValidatorIndex) {
	period, events := g.getSlotInterval(q.slot), g.epoch.byDuty[dutyKey{q.slot, validator}]
	for index, subscriber := range g.plan.Subscribers {
		passedAt, hasPassed := g.findPassTime(index, q.slot)
		isDelivered := slices.ContainsFunc(events, func(event *observation) bool {
			return event.subscriber == index && event.isFired()
		})
		if isDelivered || !hasPassed || !g.isSubscribed(index, validator) {
			continue
		}
		unread, count := interval{period.start - responseTimeout, passedAt}, 0
		for replica, votedAt := range votes.times {
			isRetained := unread.getLength() < g.scenario.Daemon.Retention && !g.replicas.timelines[replica].losesRecords(unread)
			isInTime := votedAt != 0 && votedAt+minActionTime < period.end
			if isRetained && isInTime && g.reachable[replica].covers(unread) {
				count++
			}
		}
		if count >= voteQuorum {
			g.addViolation("P1 stored_not_delivered", subscriber.Operator, q.slot,
				"%s passed the slot at %s without the %s duty of validator %d, which %d reachable replicas have fired (%s)",
				subscriber.Name, g.formatTime(passedAt), q.key.dutyType, validator, count,
				cmp.Or(g.findReport(index, q.slot, validator), "no event reports it"))
		}
	}
}

// findReport describes the event that tells the subscriber of a duty, or that the slot's duties are unknown. It returns
// "" if there is none.
func (g *gatewayCheck) findReport(subscriber int, slot duty.Slot, validator duty.ValidatorIndex) string {
	for _, event := range slices.Concat(g.epoch.byDuty[dutyKey{slot, validator}], g.epoch.unresolved[slot]) {
		if event.subscriber == subscriber {
			return "it is " + formatStatus(event.Status, event.Reason)
		}
	}
	if slices.Contains(g.streams[subscriber].unknownSlots, slot) {
		return "the slot's duties are unknown"
	}
	return ""
}

// checkLossReport requires the first signer stream to get an event for a duty that was not performed, unless two
// replicas that the gateway can hear may have other duties. The event can also say that the duties are unknown.
func (g *gatewayCheck) checkLossReport(q *quorumCheck, validator duty.ValidatorIndex) {
	period := g.getSlotInterval(q.slot)
	isReported := g.findReport(0, q.slot, validator) != ""
	// A node disables a type that has no window on any clock.
	isDisabled := g.getWallWindow(q.key.dutyType, q.slot).getLength() < minActionTime
	passedAt, hasPassed := g.findPassTime(0, q.slot)
	if isReported || isDisabled || !hasPassed {
		return
	}
	unsettledCount := 0
	for replica := range plan.ReplicaCount {
		t := q.getTimeline(replica, validator)
		isSettled := q.getSettledPeriods(t, q.key, q.slot, period).covers(period) && !t.unlisted.overlaps(period)
		if !isSettled && !g.unreachable[replica].covers(interval{period.start, max(passedAt, period.end)}) {
			unsettledCount++
		}
	}
	if unsettledCount < voteQuorum {
		g.addViolation("P1 miss_not_reported", 0, q.slot, "no event reports that the %s duty of validator %d was lost",
			q.key.dutyType, validator)
	}
}
