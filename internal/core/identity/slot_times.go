package identity

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/record"
)

// hasProofOfSlotTimes reports whether a head proves the slot times of spec. It must be current under spec, on one
// clock: while the interval covers two, an old head is past on one and current on the other. A frozen head becomes
// current under any slots that are too long, so it must be a new block unless it starts no later than under proven,
// which can be nil.
func (t *Tracker) hasProofOfSlotTimes(spec, proven *duty.ChainSpec, now *clock.Reading) bool {
	return !now.Ambiguous && slices.ContainsFunc(t.nodes, func(n node) bool {
		h := n.head
		isCurrentUnderSpec := n.hasGenesisOf(spec) && h.isKnown && isCurrent(h, spec, now)
		isPostponed := proven == nil || spec.SlotStart(h.slot).After(proven.SlotStart(h.slot))
		return isCurrentUnderSpec && (h.isNewBlock || !isPostponed)
	})
}

// findKnownSlotTime returns a slot's start that does not rest on the upstreams' specs, or the zero value. The genesis of
// a named network determines one even if the configuration does not name it.
func (t *Tracker) findKnownSlotTime() record.SlotTime {
	if t.hasSlotTime() {
		return t.slotTime
	}
	for name := range namedNetworks {
		if network, _ := ParseNetwork(name); network.getGenesis().matches(t.spec) {
			return record.NewSlotTime(&duty.ChainSpec{GenesisTime: t.spec.GenesisTime, SlotDuration: network.SlotDuration}, 1)
		}
	}
	return record.SlotTime{}
}

// hasSlotTime reports whether slotTime is of the genesis in use.
func (t *Tracker) hasSlotTime() bool {
	return t.slotTime.Slot != 0 && t.slotTime.GenesisUnixSeconds == t.spec.GenesisTime.Unix()
}

// HasSlotTimeOfAChange reports whether the last result of UpdateSlotTime follows a change of the slot duration. It
// requires a spec.
func (t *Tracker) HasSlotTimeOfAChange() bool {
	unchanged := duty.ChainSpec{GenesisTime: t.spec.GenesisTime, SlotDuration: t.spec.GetSlotDuration(0)}
	return t.hasSlotTime() && record.NewSlotTime(&unchanged, t.slotTime.Slot) != t.slotTime
}

// UpdateSlotTime returns the slot time for the clock's record. Slots are published early under a change of the slot
// duration that has not taken place, even while no head permits duties. So after a change it is the end of each epoch,
// and never moves back.
func (t *Tracker) UpdateSlotTime(now *clock.Reading) record.SlotTime {
	if !t.isBound || t.precedesSlotTime(now) {
		return t.slotTime
	}
	if !t.isSlotDurationProven && !hasChangedSlotDuration(t.spec, now) {
		return t.slotTime
	}
	if !now.Confirmed || t.hasScheduleConflict { // No slot is published.
		if !t.hasSlotTime() && t.config.StoredHeadSlot > 0 { // A reboot has deleted it, and a wipe can follow.
			t.slotTime = record.NewSlotTime(t.spec, t.config.StoredHeadSlot)
		}
		return t.slotTime
	}
	if !t.hasSlotTime() || !continuesSlotTime(t.spec, t.slotTime, now) || hasChangedSlotDuration(t.spec, now) {
		t.slotTime = record.NewSlotTime(t.spec, t.spec.FirstSlot(t.spec.EpochOf(t.spec.SlotAt(now.Latest))+1))
		t.isSlotTimeInherited = false
	}
	return t.slotTime
}

// precedesSlotTime reports whether the current slot can have fired early, under the shorter slots of slotTime. That lead
// has no limit: lagging heads do not stop it, and sync committee duties need no upstream.
func (t *Tracker) precedesSlotTime(now *clock.Reading) bool {
	known := t.slotTime
	isPostponed := t.hasSlotTime() && t.spec.SlotStart(known.Slot).UnixNano() > known.StartUnixNanos
	return isPostponed && t.spec.SlotAt(now.Latest) < known.Slot
}

// continuesSlotTime reports whether spec has the known start, and no change of the slot duration since.
func continuesSlotTime(spec *duty.ChainSpec, known record.SlotTime, now *clock.Reading) bool {
	hasStart := record.NewSlotTime(spec, known.Slot) == known
	return hasStart && countChangesBefore(spec, spec.SlotAt(now.Latest)+1) <= countChangesBefore(spec, known.Slot)
}

// countChangesBefore counts the changes of the slot duration that affect the start of slot, which must be positive.
func countChangesBefore(spec *duty.ChainSpec, slot duty.Slot) int {
	return len(spec.SlotSchedule.ListStartedChanges(spec.EpochOf(slot - 1)))
}

func hasChangedSlotDuration(spec *duty.ChainSpec, now *clock.Reading) bool {
	return countChangesBefore(spec, spec.SlotAt(now.Latest)+1) > 0
}

// HasScheduleConflict reports whether the current slot can have another time than in the spec in use, or can have had
// one in an earlier process, which its subscribers have passed. Neither a slot nor a duty may be published then.
func (t *Tracker) HasScheduleConflict(now *clock.Reading) bool {
	return t.hasScheduleConflict || t.isSlotTimeInherited && t.spec != nil && t.precedesSlotTime(now)
}

// isChangeWithdrawn reports whether most upstreams start the current slot later than the spec in use, because they lack
// a change that no head has proven. Only a new block can prove their times, and duties would be early until then.
func (t *Tracker) isChangeWithdrawn(now *clock.Reading) bool {
	slot := t.spec.SlotAt(now.Latest)
	return t.isMajority(len(t.listSpecs(func(n *node) bool {
		isPostponed := NewChain(n.spec) == NewChain(t.spec) && n.spec.SlotStart(slot).After(t.spec.SlotStart(slot))
		return isPostponed && findFirstDifference(n.spec, t.spec) > t.provenChangeEpoch
	})))
}

// findScheduleConflict reports whether a change is withdrawn, or the heads prefer the schedule of a voter with a current
// head, or the one in use without its last change. Without a head, or on two clocks, the last result stays.
func (t *Tracker) findScheduleConflict(getVote voteGetter, now *clock.Reading) bool {
	hasHead := slices.ContainsFunc(t.nodes, func(n node) bool { return n.hasGenesisOf(t.spec) && n.head.isKnown })
	if now.Ambiguous || !hasHead {
		return t.hasScheduleConflict
	}
	former := removeLastChange(t.spec, now)
	if former != nil && now.Confirmed && slices.ContainsFunc(t.nodes, func(n node) bool {
		return n.hasGenesisOf(t.spec) && isPast(n.head, t.spec, now) && !isPast(n.head, former, now)
	}) {
		t.provenChangeEpoch = findFirstDifference(former, t.spec)
	}
	for upstream := range t.nodes {
		n := &t.nodes[upstream]
		hasOtherSchedule := n.hasCurrentHead(now) && n.spec.SlotSchedule != t.spec.SlotSchedule
		if hasOtherSchedule && getVote(upstream) != nil && t.doHeadsPrefer(n.spec, getVote, now) {
			return true
		}
	}
	return former != nil && (t.doHeadsPrefer(former, getVote, now) || t.isChangeWithdrawn(now))
}

// removeLastChange returns spec without the last change that has started, or nil if none has.
func removeLastChange(spec *duty.ChainSpec, now *clock.Reading) *duty.ChainSpec {
	changeCount := countChangesBefore(spec, spec.SlotAt(now.Latest)+1)
	if changeCount == 0 {
		return nil
	}
	former := *spec
	clear(former.SlotSchedule[changeCount:])
	return &former
}

// GetProvenChangeEpoch returns the epoch of the last change to shorter slots that a head has proven, or zero. Such a
// head is early without the change. Later heads that seem late are then those of empty slots or of a lagging upstream.
func (t *Tracker) GetProvenChangeEpoch() duty.Epoch { return t.provenChangeEpoch }

// doHeadsPrefer reports whether a head has arrived on time under other since that spec differs from the one in use,
// while no upstream with the slot duration in use has such a head under it. If those upstreams are a majority, only
// their heads count: one that has missed a change imports blocks in the slots that are empty on the canonical chain.
func (t *Tracker) doHeadsPrefer(other *duty.ChainSpec, getVote voteGetter, now *clock.Reading) bool {
	epoch := findFirstDifference(other, t.spec)
	if epoch == t.provenChangeEpoch {
		return false
	}
	var voteCount int
	var isOtherSupported, hasDissent bool
	for upstream := range t.nodes {
		n := &t.nodes[upstream]
		if !n.hasGenesisOf(t.spec) {
			continue
		}
		supports := func(spec *duty.ChainSpec) bool {
			return spec.EpochOf(n.head.slot) >= epoch && hasArrivedOnTime(n.head, spec, now)
		}
		if findFirstDifference(n.spec, t.spec) <= epoch {
			hasDissent = hasDissent || supports(other)
			continue
		}
		if supports(t.spec) {
			return false
		}
		isOtherSupported = isOtherSupported || supports(other)
		if getVote(upstream) != nil {
			voteCount++
		}
	}
	return isOtherSupported || hasDissent && !t.isMajority(voteCount)
}

// findFirstDifference returns the first epoch in which two specs of one chain have different slot durations, or
// FarFutureEpoch.
func findFirstDifference(a, b *duty.ChainSpec) duty.Epoch {
	first := duty.FarFutureEpoch
	for _, schedule := range [...]*duty.SlotSchedule{&a.SlotSchedule, &b.SlotSchedule} {
		for _, change := range schedule.ListStartedChanges(duty.FarFutureEpoch) {
			if a.GetSlotDuration(change.Epoch) != b.GetSlotDuration(change.Epoch) {
				first = min(first, change.Epoch)
			}
		}
	}
	return first
}
