package checker

import (
	"maps"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
)

// fromStore is the subscriber of an observation that a store listing made.
const fromStore = -1

// observation is a duty event as one subscriber received it, or as one listing of the store showed it.
type observation struct {
	history.Outcome
	operator   int
	subscriber int
	// at is the time of the subscriber's receipt or of the listing, and relistedAt that of the last further listing
	// that showed the record as fired, or zero.
	at, relistedAt time.Duration
	source         *sourceState
	// isOverruled marks a record that was written under another root while its set was settled.
	isOverruled bool
	id          duty.EventID
}

// groupObservations returns the groups of equal keys. Each group keeps the order of observations.
func groupObservations[K comparable](observations []*observation, getKey func(*observation) K) map[K][]*observation {
	groups := map[K][]*observation{}
	for _, event := range observations {
		key := getKey(event)
		groups[key] = append(groups[key], event)
	}
	return groups
}

func estimateSize(outcome *history.Outcome) int {
	const observationBytes, validatorBytes = 200, 8
	return observationBytes + validatorBytes*len(outcome.Validators)
}

// checkEpochs verifies the duty events. No duty's identity spans two epochs, so it rereads the sources for one batch of
// epochs at a time, and its memory does not grow with the length of the run.
func (c *checker) checkEpochs() error {
	for epoch := c.getEpochAt(c.scenario.GetStartTime()); epoch <= c.truth.GetEpoch(c.scenario.GetLastSlot()); epoch++ {
		c.epochBytes[epoch]++
	}
	epochsPerBatch := max(c.batchBytes/slices.Max(slices.Collect(maps.Values(c.epochBytes))), 1)
	for epochs := range slices.Chunk(slices.Sorted(maps.Keys(c.epochBytes)), epochsPerBatch) {
		observations, err := c.loadObservations(epochs[0], epochs[len(epochs)-1])
		if err != nil {
			return err
		}
		for _, epoch := range epochs {
			if c.gateway != nil {
				if err := c.gateway.loadEpoch(epoch); err != nil {
					return err
				}
			}
			for dutyType := range duty.TypeCount {
				key := setKey{dutyType, epoch}
				c.checkDutySet(key, observations[key])
			}
		}
	}
	return nil
}

func (c *checker) loadObservations(firstEpoch, lastEpoch duty.Epoch) (map[setKey][]*observation, error) {
	observations := map[setKey][]*observation{}
	return observations, c.readSources(func(source *sourceState, record history.Record) error {
		var loaded observation
		if event, isEvent := record.(*history.Event); isEvent && event.Kind == duty.DutyEvent {
			loaded = observation{
				event.Outcome, c.plan.Subscribers[event.Subscriber].Operator, event.Subscriber, event.ReceivedAt, 0, source, false,
				event.ID,
			}
		} else if stored, isStored := record.(*history.Stored); isStored {
			loaded = observation{stored.Outcome, stored.Operator, fromStore, stored.ReadAt, 0, source, false, stored.ID}
		}
		key := c.truth.getSetKey(loaded.Type, loaded.Slot)
		if loaded.source != nil && key.epoch >= firstEpoch && key.epoch <= lastEpoch {
			observations[key] = append(observations[key], new(loaded))
		}
		return nil
	})
}

func (c *checker) checkDutySet(key setKey, observations []*observation) {
	if !c.truth.IsEnabled(key.dutyType, key.epoch) && len(observations) == 0 {
		return
	}
	observations = c.removeRepeatedReads(observations)
	bySlot := groupObservations(observations, func(event *observation) duty.Slot { return event.Slot })
	for _, slot := range slices.Sorted(maps.Keys(bySlot)) {
		clear(c.digests)
		for _, event := range bySlot[slot] {
			c.checkFiring(event)
			c.checkMiss(event)
		}
		c.addFiringTotals(key, bySlot[slot])
	}
	byOperator := groupObservations(observations, func(event *observation) int { return event.operator })
	for _, operator := range slices.Sorted(maps.Keys(byOperator)) {
		c.checkIdentities(operator, byOperator[operator])
	}
	if c.gateway != nil {
		c.gateway.checkGatewayEvents(key, bySlot)
	}
	c.checkQuorums(key, bySlot)
}

// removeRepeatedReads keeps one observation of an event that the runner read twice: in two listings of the store, or
// in the streams of a runner and of its restarted successor.
func (c *checker) removeRepeatedReads(observations []*observation) []*observation {
	type readKey struct {
		operator, subscriber int
		slot                 duty.Slot
	}
	earlierReads := map[readKey][]*observation{}
	aborted := slices.DeleteFunc(slices.Clone(observations), func(event *observation) bool {
		return !event.Voided || event.subscriber != fromStore
	})
	// A listing shows each record once, so at most one of its events repeats an earlier read.
	listingTimes := map[*observation][]time.Duration{}
	return slices.DeleteFunc(observations, func(event *observation) bool {
		if event.subscriber != fromStore && len(c.sources) == 1 || !event.hasRecord() {
			return false
		}
		key := readKey{event.operator, event.subscriber, event.Slot}
		for _, earlier := range earlierReads[key] {
			isRepeat := earlier.source != event.source && slices.Equal(earlier.Validators, event.Validators)
			if event.subscriber == fromStore {
				isRepeat = !slices.Contains(listingTimes[earlier], event.at) && c.isRelistedRecord(earlier, event, aborted)
			}
			if !isRepeat {
				continue
			}
			// Recovery can give an outcome to a record that an earlier read showed without one.
			if earlier.Status == duty.Unconfirmed || event.subscriber == fromStore && c.isInterruptedCommit(earlier) {
				*earlier = *event
			}
			if earlier.NodeFiredAt == event.NodeFiredAt || event.Status == duty.Unconfirmed {
				listingTimes[earlier] = append(listingTimes[earlier], event.at)
				if event.isFired() {
					earlier.relistedAt = max(earlier.relistedAt, event.at)
				}
				return true
			}
		}
		earlierReads[key] = append(earlierReads[key], event)
		return false
	})
}

// isRelistedRecord reports whether later can be the record earlier, as another listing shows it.
func (c *checker) isRelistedRecord(earlier, later *observation, aborted []*observation) bool {
	isOtherListing := earlier.source != later.source || earlier.at != later.at
	// A record that was saved ahead can get a higher sequence number until it has an outcome.
	isRenumbered := func(undecided, other *observation) bool {
		precedesOther := undecided.id.Incarnation == other.id.Incarnation && undecided.id.Sequence < other.id.Sequence
		return c.scenario.Daemon.CommitLead > 0 && undecided.Status == duty.Unconfirmed && precedesOther
	}
	isSameID := earlier.id == later.id || isRenumbered(earlier, later) || isRenumbered(later, earlier)
	if !isOtherListing || !isSameID && !c.isInterruptedCommit(earlier) {
		return false
	}
	isOutcomeLost := earlier.Status != duty.Unconfirmed && later.Status == duty.Unconfirmed
	if isOutcomeLost && !c.canLoseOutcome(later.operator, interval{earlier.at, later.at}) {
		return false
	}
	return slices.Equal(earlier.Validators, later.Validators) || isNarrowedOutcome(earlier, later, aborted) ||
		isNarrowedOutcome(later, earlier, aborted)
}

// isInterruptedCommit reports whether a listing between a kill and a change of the disk, before the end of the record's
// slot, shows it. Such a record can be unsynced or saved ahead, and the next process can then fire its duties. A second
// delivery is found in the stream.
func (c *checker) isInterruptedCommit(event *observation) bool {
	return event.isDurable() && slices.ContainsFunc(c.operators[event.operator].faults, func(fault appliedFault) bool {
		replacesDisk := fault.Kind.GetTraits().LosesData || fault.Kind == plan.FaultStandby
		// A fence follows any other loss than that of the interrupted commit, and blocks each duty that was due.
		isUnfenced := fault.Kind == plan.FaultRestore || replacesDisk && c.scenario.Daemon.CommitLead > 0
		isDuringFault := fault.Start <= event.at && event.at <= fault.endedBy
		return isUnfenced && isDuringFault && fault.Start < c.scenario.GetSlotStart(event.Slot+1)
	})
}

// canLoseOutcome reports whether a fault in period damages the data directory or the runtime directory.
func (c *checker) canLoseOutcome(operator int, period interval) bool {
	return slices.ContainsFunc(c.operators[operator].faults, func(fault appliedFault) bool {
		traits := fault.Kind.GetTraits()
		return (traits.LosesData || traits.LosesMarker) && period.overlaps(interval{fault.Start, fault.endedBy})
	})
}

// isNarrowedOutcome reports whether decided is the outcome of the record undecided, whose other validators the
// listing of decided has in aborted records.
func isNarrowedOutcome(undecided, decided *observation, aborted []*observation) bool {
	if decided.subscriber != fromStore || undecided.Status != duty.Unconfirmed || decided.Status == duty.Unconfirmed {
		return false
	}
	validators := slices.Clone(decided.Validators)
	for _, part := range aborted {
		isSameListing := part.operator == decided.operator && part.at == decided.at
		isSameDuty := part.Type == decided.Type && part.Slot == decided.Slot
		if part != decided && isSameListing && isSameDuty {
			validators = append(validators, part.Validators...)
		}
	}
	slices.Sort(validators)
	return slices.Equal(validators, undecided.Validators)
}
