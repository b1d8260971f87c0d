package checker

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
)

// identity is what must not fire twice among the duties of one type and epoch: the low 32 bits of a slot, then a
// validator.
type identity uint64

// getIdentity omits an attestation's slot, because a reorg can move it.
func getIdentity(event *observation, validator duty.ValidatorIndex) identity {
	if event.Type == duty.Attester {
		return identity(validator)
	}
	return identity(event.Slot)<<32 ^ identity(validator)
}

// identityIndex maps each identity to the event in which the store or one subscriber has it.
type identityIndex map[identity]*observation

// findMissing returns the first validator of event that passes filter and that the index lacks.
func (i identityIndex) findMissing(
	event *observation, filter func(duty.ValidatorIndex) bool,
) (duty.ValidatorIndex, bool) {
	for _, validator := range event.Validators {
		if filter(validator) && i[getIdentity(event, validator)] == nil {
			return validator, true
		}
	}
	return 0, false
}

// checkIdentities verifies, for one operator, duty type and epoch, that no identity fired twice and that the store and
// every subscriber have the same firings.
func (c *checker) checkIdentities(operator int, observations []*observation) {
	missed := slices.DeleteFunc(slices.Clone(observations), func(event *observation) bool {
		return event.Status != duty.Missed
	})
	observations = slices.DeleteFunc(observations, func(event *observation) bool { return !event.isDurable() })
	bySubscriber := groupObservations(observations, func(event *observation) int { return event.subscriber })
	stored := c.indexIdentities(operator, bySubscriber[fromStore])
	for _, subscriber := range c.operators[operator].subscribers {
		delivered := c.indexIdentities(operator, bySubscriber[subscriber])
		isSubscribed := func(validator duty.ValidatorIndex) bool { return c.isSubscribed(subscriber, validator) }
		for _, event := range bySubscriber[subscriber] {
			validator, isMissing := stored.findMissing(event, isSubscribed)
			if isMissing && event.isFired() && !c.mayHaveSlowClock(event) {
				c.checkMissingRecord(event, validator)
			}
		}
		for _, event := range bySubscriber[subscriber] {
			c.checkContent(event, stored, bySubscriber[fromStore])
		}
		for _, event := range missed {
			c.checkSingleOutcome(event, subscriber, delivered)
		}
		for _, event := range bySubscriber[fromStore] {
			if validator, isMissing := delivered.findMissing(event, isSubscribed); isMissing && event.isFired() &&
				c.mustBeDelivered(subscriber, event) && !c.mayHideAbort(event, missed) {
				c.addViolation("P1 stored_not_delivered", operator, event.Slot, "%s: %s never received validator %d",
					c.describeEvent(event), c.plan.Subscribers[subscriber].Name, validator)
			}
		}
	}
}

func (c *checker) indexIdentities(operator int, events []*observation) identityIndex {
	index := identityIndex{}
	for _, event := range events {
		isReported := false
		for _, validator := range event.Validators {
			key := getIdentity(event, validator)
			if earlier := index[key]; earlier != nil && c.isRedelivery(earlier, event) {
				continue
			} else if earlier != nil && c.isUnannouncedStandbyRepeat(earlier, event) {
				if event.subscriber == operator {
					c.report.UnannouncedStandbyRepeatCount++
				}
			} else if earlier != nil && !isReported {
				isReported = true
				c.addViolation("P2 fired_twice", operator, event.Slot, "validator %d is in the %s, and in the %s",
					validator, c.describeEvent(earlier), c.describeEvent(event))
			}
			index[key] = event
		}
	}
	return index
}

// checkContent requires a delivered firing to have the fired_at of its stored record.
func (c *checker) checkContent(event *observation, stored identityIndex, records []*observation) {
	if len(event.Validators) == 0 || !event.isFired() {
		return
	}
	record := stored[getIdentity(event, event.Validators[0])]
	isComparable := record != nil && record.isFired() && record.Slot == event.Slot
	hasMatch := slices.ContainsFunc(records, func(other *observation) bool {
		return other.NodeFiredAt == event.NodeFiredAt
	})
	if isComparable && !hasMatch && c.savesFinalRecords() {
		c.addViolation("P2 content_differs", event.operator, event.Slot, "%s: fired_at is %s, but %s in the store",
			c.describeEvent(event), c.formatOffset(event.Slot, event.NodeFiredAt), c.formatOffset(event.Slot,
				record.NodeFiredAt))
	}
}

// isRedelivery reports whether a stream can have sent one record as earlier and as later. A record that was saved ahead
// can have lost its outcome. Otherwise the subscriber must have resumed with a cursor that the store can lack: the ID
// of a miss, which need not be stored, or an ID from another disk.
func (c *checker) isRedelivery(earlier, later *observation) bool {
	if later.subscriber == fromStore || later.Slot != earlier.Slot {
		return false
	}
	t, between := c.timelines[later.operator], interval{earlier.at, later.at}
	// A subscriber can read earlier from its buffer after the restart.
	restarts := interval{c.getFiringTime(earlier).start, later.at}
	isSameRecord := later.NodeFiredAt == earlier.NodeFiredAt && later.DependentRoot == earlier.DependentRoot
	followsMiss := slices.ContainsFunc(c.streams[later.subscriber].missTimes[later.Slot], func(at time.Duration) bool {
		return between.overlaps(interval{at, at})
	})
	mayLackCursor := followsMiss && t.getRunStart(later.at) > restarts.start || t.losesRecords(restarts)
	return later.Status == duty.Unconfirmed || isSameRecord && mayLackCursor
}

// isUnannouncedStandbyRepeat reports whether a standby attested in a downtime across the epoch's start, under a root
// that the primary has not seen since it returned with its marker. That gives the input of a downtime without
// a standby.
func (c *checker) isUnannouncedStandbyRepeat(a, b *observation) bool {
	if b.Slot < a.Slot {
		a, b = b, a
	}
	t, key := c.timelines[a.operator], c.truth.getSetKey(a.Type, a.Slot)
	return a.Type == duty.Attester && slices.ContainsFunc(t.faults, func(standby appliedFault) bool {
		if standby.Kind != plan.FaultStandby || !standby.IsActive(c.getFiringTime(a).start) {
			return false
		}
		stoppedAt := t.responsive.findLastEnd(standby.Start - 1)
		returned := interval{standby.End, c.getFiringTime(b).end}
		isAnnounced := slices.ContainsFunc(t.faults, func(fault appliedFault) bool {
			return fault.Kind.GetTraits().LosesMarker && returned.start <= fault.Start && fault.Start < returned.end
		})
		isUnseen := !c.hasSeenRoot(rootUse{timeline: t, key: key, root: a.DependentRoot, period: returned})
		crossesEpochStart := stoppedAt < c.getEpochStart(key.epoch)+c.scenario.Daemon.MaxDrift
		// The primary may attest only under a root that it can have stored before the downtime.
		stored := rootUse{timeline: t, key: key, root: b.DependentRoot, period: interval{stoppedAt, stoppedAt}}
		mayBeStored := c.findLastServed(stored, c.getEpochStart(c.truth.getBoundary(key))) != -infinity
		hasUnseenRootChange := !isAnnounced && isUnseen && a.DependentRoot != b.DependentRoot
		isAcrossEpochStart := crossesEpochStart && mayBeStored
		return isAcrossEpochStart && hasUnseenRootChange && returned.getLength() > 0
	})
}

// hasSeenRoot reports whether a process that started at the beginning of use.period has received the root by its end,
// or had to: an upstream served it after the recovery time. Behind a balancer no request need reach that root's
// backend, so there only the record of a receipt counts, if the driver keeps those.
func (c *checker) hasSeenRoot(use rootUse) bool {
	boundary := c.truth.getBoundary(use.key)
	for _, upstream := range c.plan.Operators[use.operator].Upstreams {
		key := history.Notice{Operator: use.operator, Upstream: upstream, Boundary: boundary, Root: use.root}
		if slices.ContainsFunc(c.notices[key], func(notice history.Notice) bool {
			return use.period.start <= notice.ReceivedAt && notice.ReceivedAt < use.period.end
		}) {
			return true
		}
	}
	recovered := interval{
		min(use.period.start+c.getRecoveryTime(use.timeline, use.period.start), use.period.end), use.period.end,
	}
	if len(c.notices) == 0 {
		return c.findLastServed(use, use.period.start) >= recovered.start
	}
	return use.upstreams.hasState(recovered, func(state *upstreamState) bool {
		return state.listRoots(boundary).servesOnly(use.root)
	})
}

// mayHideAbort reports whether a stored firing can have been aborted by a frame that was not durable when its process
// ended, or when the store was copied or listed, or that was corrupted later. missed holds the operator's misses of the
// same type and epoch.
func (c *checker) mayHideAbort(event *observation, missed []*observation) bool {
	t, slot := c.timelines[event.operator], c.getSlotInterval(event.Slot)
	isReported := slices.ContainsFunc(missed, func(miss *observation) bool {
		return miss.Voided && miss.Slot == event.Slot
	})
	blocked := mergeIntervals(t.diskBlocked, t.paused, t.clock.wrong)
	isDelayed := blocked.overlaps(slot) || t.getSyncLatency(slot) > 0
	commitTime := minActionTime + storeSyncCount*t.getSyncLatency(slot)
	commit, _ := t.running.subtract(blocked).findFirstFit(slot.end, commitTime)
	pending := interval{slot.start, commit.start + commitTime}
	isPending := func(at time.Duration) bool { return pending.overlaps(interval{at, at}) }
	isInterrupted := slices.ContainsFunc(t.losses, func(end loss) bool {
		return isPending(end.at) || isPending(end.retainedUntil)
	})
	listedAt := max(event.at, event.relistedAt)
	// A damaged abort leaves the same readable bytes as any other damaged frame after a delivered record.
	isCorrupted := slices.ContainsFunc(t.faults, func(fault appliedFault) bool {
		return fault.Kind == plan.FaultCorrupt && slot.start <= fault.Start && fault.Start < listedAt
	})
	return (isReported || isDelayed) && (isInterrupted || isCorrupted || isPending(listedAt))
}

// checkSingleOutcome rejects a report, by the store or to subscriber, that a duty missed which subscriber got as fired.
func (c *checker) checkSingleOutcome(missed *observation, subscriber int, delivered identityIndex) {
	isOfOtherSubscriber := missed.subscriber != subscriber && missed.subscriber != fromStore
	if isOfOtherSubscriber || missed.Reason == duty.ReasonHistoryUnknown || missed.Reason == duty.ReasonAlreadyFired {
		return
	}
	for _, validator := range missed.Validators {
		fired := delivered[getIdentity(missed, validator)]
		isFiredInSlot := fired != nil && fired.isFired() && fired.Slot == missed.Slot
		isMissedLater := isFiredInSlot && fired.DependentRoot == missed.DependentRoot && missed.at > fired.at
		if isMissedLater && !c.isServedByStandby(fired) {
			c.addViolation("P2 fired_and_missed", missed.operator, missed.Slot, "validator %d is in the %s, and in the %s",
				validator, c.describeEvent(fired), c.describeEvent(missed))
			return
		}
	}
}

// isServedByStandby reports whether two disks can each have an outcome of the event's slot.
func (c *checker) isServedByStandby(event *observation) bool {
	return slices.ContainsFunc(c.operators[event.operator].faults, func(fault appliedFault) bool {
		return fault.Kind == plan.FaultStandby && c.getSlotInterval(event.Slot).overlaps(interval{fault.Start, fault.endedBy})
	})
}

// checkMissingRecord verifies a delivered firing that no listing of the store contains.
func (c *checker) checkMissingRecord(event *observation, validator duty.ValidatorIndex) {
	operator, slot := event.operator, c.getSlotInterval(event.Slot)
	switch {
	case slices.ContainsFunc(c.operators[operator].faults, func(fault appliedFault) bool {
		// No listing can precede the loss of a disk that another tool causes.
		return fault.External && fault.Kind.GetTraits().LosesData && fault.End >= slot.start
	}):
	case slices.ContainsFunc(c.operators[operator].storeReads, func(read history.StoreRead) bool {
		return read.FirstSlot <= event.Slot && read.ReadAt >= min(event.at, slot.end)
	}):
		c.addViolation("P2 delivered_not_stored", operator, event.Slot, "%s: the store has no durable record of validator %d",
			c.describeEvent(event), validator)
	default:
		c.addViolation("run incomplete_history", operator, event.Slot, "no listing of the store covers the slot")
	}
}

// mustBeDelivered reports whether a subscriber's stream passed a stored event while the operator still had it.
func (c *checker) mustBeDelivered(subscriber int, event *observation) bool {
	stream := &c.streams[subscriber]
	passedAt, hasLoss := stream.passedAt[event.Slot]
	if hasLoss && c.timelines[event.operator].losesRecords(interval{
		min(c.getFiringTime(event).start, passedAt), passedAt,
	}) {
		return false
	}
	isInStream := event.Slot >= stream.firstSlot && event.Slot+1 < stream.nextSlot
	return isInStream && !slices.Contains(stream.lostSlots, event.Slot) && !c.mayHaveSlowClock(event)
}
