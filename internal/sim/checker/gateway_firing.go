package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/plan"
)

// dutyKey names one duty among those of a type, under any root.
type dutyKey struct {
	slot      duty.Slot
	validator duty.ValidatorIndex
}

// gatewayEpoch holds what the subscribers of the gateways received for one epoch.
type gatewayEpoch struct {
	epoch duty.Epoch
	// events are in the order of their receipt.
	events map[setKey][]*observation
	// performed marks the events on which the signer acts: fired, before the end of their slot, and with a new ID.
	performed map[*observation]bool

	// The other fields hold the type that is being checked.
	byDuty map[dutyKey][]*observation
	// unresolved holds the events without validators.
	unresolved    map[duty.Slot][]*observation
	requiredTimes map[voteTimes]gatewayRequirement
}

// loadEpoch reads the events of epoch, and runs the signer of docs/signers.md on those of the primary subscribers.
func (g *gatewayCheck) loadEpoch(epoch duty.Epoch) error {
	events, err := g.loadObservations(epoch, epoch)
	g.epoch = &gatewayEpoch{epoch: epoch, events: events, performed: map[*observation]bool{}}
	firstByID := map[duty.EventID]*observation{}
	for dutyType := range duty.TypeCount {
		list := events[setKey{dutyType, epoch}]
		slices.SortStableFunc(list, func(a, b *observation) int { return cmp.Compare(a.at, b.at) })
		for _, event := range list {
			isPermitted := event.Status == duty.Fired && event.at < g.getSlotInterval(event.Slot).end+g.tolerance
			if !isPermitted || !g.plan.Subscribers[event.subscriber].Primary {
				continue
			}
			first := cmp.Or(firstByID[event.id], event)
			firstByID[event.id], g.epoch.performed[event] = first, first == event
			isSameSet := first.Type == event.Type && first.DependentRoot == event.DependentRoot
			if !isSameSet || !slices.Equal(first.Validators, event.Validators) {
				g.addViolation("P2 content_differs", event.operator, event.Slot, "ID %s names the %s, and the %s",
					event.id, g.describeEvent(first), g.describeEvent(event))
			}
		}
	}
	return err
}

// checkGatewayEvents applies the safety rules to the gateways' events of one type and epoch. nodeEvents holds the
// nodes' events of that type by slot.
func (g *gatewayCheck) checkGatewayEvents(key setKey, nodeEvents map[duty.Slot][]*observation) {
	e := g.epoch
	e.byDuty, e.unresolved = map[dutyKey][]*observation{}, map[duty.Slot][]*observation{}
	e.requiredTimes = map[voteTimes]gatewayRequirement{}
	bySlot := groupObservations(e.events[key], func(event *observation) duty.Slot { return event.Slot })
	performed := identityIndex{}
	for _, slot := range slices.Sorted(maps.Keys(bySlot)) {
		clear(g.digests)
		voters := indexVoters(nodeEvents[slot])
		for _, event := range bySlot[slot] {
			g.checkMiss(event)
			if event.isFired() {
				g.checkGatewayFiring(event, voters)
			}
			if len(event.Validators) == 0 {
				e.unresolved[slot] = append(e.unresolved[slot], event)
			}
			for _, validator := range event.Validators {
				g.checkRepeat(event, validator, performed)
				e.byDuty[dutyKey{slot, validator}] = append(e.byDuty[dutyKey{slot, validator}], event)
			}
		}
	}
}

// vote is a replica's firing of a duty of one type and slot.
type vote struct {
	root      duty.Root
	validator duty.ValidatorIndex
}

// indexVoters returns the replicas whose store or whose own subscriber shows each vote.
func indexVoters(events []*observation) map[vote][]int {
	voters := map[vote][]int{}
	for _, event := range events {
		if event.operator >= plan.ReplicaCount || !event.isDurable() {
			continue
		}
		for _, validator := range event.Validators {
			if key := (vote{event.DependentRoot, validator}); !slices.Contains(voters[key], event.operator) {
				voters[key] = append(voters[key], event.operator)
			}
		}
	}
	return voters
}

// checkGatewayFiring verifies the content and the time of an event that is fired or expired. Its root is checked with
// the firings of the two replicas.
func (g *gatewayCheck) checkGatewayFiring(event *observation, voters map[vote][]int) {
	add := func(violated rule, format string, arguments ...any) {
		arguments = append([]any{g.describeEvent(event)}, arguments...)
		g.addViolation(violated, event.operator, event.Slot, "%s: "+format, arguments...)
	}
	if g.mayBeOtherChain(event) {
		return
	}
	g.checkDefinitions(event)
	for _, validator := range event.Validators {
		if replicas := voters[vote{event.DependentRoot, validator}]; len(replicas) < voteQuorum {
			add("P2 fired_without_quorum", "only the replicas %v have fired validator %d", replicas, validator)
			break
		}
	}
	if event.Status != duty.Fired {
		return
	}
	if dueTime := g.findEarliestDueTime(event.Type, event.Slot); event.at < dueTime-g.tolerance {
		add("P2 fired_before_due", "it is due on two replicas at %s", g.formatOffset(event.Slot, dueTime))
	}
	if g.isDeliveredAfter(event.source, &g.plan.Subscribers[event.subscriber], g.getSlotInterval(event.Slot), event.at) {
		add("P2 fired_after_deadline", "it was delivered as fired after the slot's end")
	}
	isPrompt := g.plan.Subscribers[event.subscriber].Primary
	if isPrompt && g.operators[event.operator].cancellations.covers(interval{event.at - g.delays.delivery, event.at}) {
		add("P4 fired_after_cancellation", "it was delivered after SIGTERM")
	}
}

// findEarliestDueTime returns the first time at which two replicas may fire. One with a wrong clock may at any time.
func (g *gatewayCheck) findEarliestDueTime(dutyType duty.Type, slot duty.Slot) time.Duration {
	var dueTimes [plan.ReplicaCount]time.Duration
	for replica, t := range g.replicas.timelines[:plan.ReplicaCount] {
		dueTimes[replica] = g.replicas.getDueBounds(t, dutyType, slot).start
		if period := g.getSlotInterval(slot); t.clock.wrong.overlaps(period) || t.clock.cursorAhead.overlaps(period) {
			dueTimes[replica] = -infinity
		}
	}
	slices.Sort(dueTimes[:])
	return dueTimes[voteQuorum-1]
}

// checkRepeat compares event with the earlier events of the validator's duty, and adds it to performed if the signer
// acts on it.
func (g *gatewayCheck) checkRepeat(event *observation, validator duty.ValidatorIndex, performed identityIndex) {
	add := func(violated rule, earlier *observation) {
		g.addViolation(violated, event.operator, event.Slot, "validator %d is in the %s with ID %s, and in the %s with ID %s",
			validator, g.describeEvent(earlier), earlier.id, g.describeEvent(event), event.id)
	}
	if key := getIdentity(event, validator); g.epoch.performed[event] {
		if performed[key] != nil {
			add("P2 performed_twice", performed[key])
		}
		performed[key] = event
	}
	events := g.epoch.byDuty[dutyKey{event.Slot, validator}]
	index := slices.IndexFunc(events, (*observation).isFired)
	if index >= 0 && event.isFired() && events[index].id != event.id {
		add("P2 id_differs", events[index])
	}
	// Another host can have lacked the votes that this one had, and these two reasons leave open whether a duty fired.
	isMissed := event.Status == duty.Missed && event.Reason != duty.ReasonHistoryUnknown &&
		event.Reason != duty.ReasonAlreadyFired
	index = slices.IndexFunc(events, func(earlier *observation) bool {
		isSameHost := earlier.operator == event.operator
		return isSameHost && g.epoch.performed[earlier] && earlier.DependentRoot == event.DependentRoot
	})
	if index >= 0 && isMissed {
		add("P2 fired_and_missed", events[index])
	}
}
