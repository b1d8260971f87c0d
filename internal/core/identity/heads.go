package identity

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/quorum"
)

const (
	// maxHeadLead is how long before its slot a head may arrive: the proposer's clock has an error too.
	maxHeadLead = time.Second
	// maxHeadAgeSlots is the greatest age of a current head, besides the selectionTimeout that its response may take.
	maxHeadAgeSlots = 2
)

// head is an upstream's last reported head. Under a wrong slot duration it is early or old. The zero value is unknown.
type head struct {
	slot duty.Slot
	// arrivedAt is the first report of slot. The head of a frozen upstream stays early when its slot starts.
	arrivedAt clock.Counter
	isKnown   bool
	// followsClosely is true if the upstream's previous head was under quorum.OutOfSyncSlots lower, and isNewBlock if
	// it was lower at all. The first head that an upstream reports can have been frozen for any time.
	followsClosely, isNewBlock bool
}

// ApplyHead records the slot of the upstream's head, even if it serves another chain.
func (t *Tracker) ApplyHead(upstream int, slot duty.Slot, now *clock.Reading) {
	n := &t.nodes[upstream]
	h := &n.head
	if !h.isKnown || h.slot != slot {
		isNewBlock := h.isKnown && h.slot < slot
		*h = head{
			slot: slot, arrivedAt: now.Counter, isKnown: true,
			followsClosely: isNewBlock && slot < h.slot+quorum.OutOfSyncSlots, isNewBlock: isNewBlock,
		}
	}
	if t.spec == nil {
		return
	}
	isOfThisChain := t.GetState(upstream) == Matching
	// An upstream with another slot schedule numbers slots differently, so its lag is measured by its head's time.
	ownSpec := t.spec
	if isOfThisChain {
		ownSpec = n.spec
	}
	if isCurrent(*h, ownSpec, now) {
		t.newestCurrentSlot = max(t.newestCurrentSlot, t.spec.SlotAt(ownSpec.SlotStart(slot)))
	}
	if !isOfThisChain {
		return
	}
	if isPast(*h, ownSpec, now) {
		n.newestSlot = max(n.newestSlot, slot)
	}
	if isPast(*h, t.spec, now) && !t.IsOnOtherFork(upstream, t.spec.EpochOf(slot)) {
		t.newestForkSlot = max(t.newestForkSlot, slot)
	}
	if t.spec.SlotAt(ownSpec.SlotStart(n.getNewestSlot()))+quorum.OutOfSyncSlots <= t.newestCurrentSlot {
		n.laggingUntil = t.epoch + 2
	} else if h.followsClosely && isCurrent(*h, ownSpec, now) {
		n.laggingUntil = 0 // It has caught up, as after a restart.
	}
}

// getNewestSlot includes a head that has arrived before the spec.
func (n *node) getNewestSlot() duty.Slot { return max(n.newestSlot, n.head.slot) }

// hasCurrentHead reports whether the upstream's head is current under its own spec.
func (n *node) hasCurrentHead(now *clock.Reading) bool {
	return n.spec != nil && n.head.isKnown && isCurrent(n.head, n.spec, now)
}

// IsCurrentInScheduleConflict reports whether the upstreams have different slot schedules, and this one's head is
// current under its own. It then has a vote on the parameters, although no view takes a head that seems early.
func (t *Tracker) IsCurrentInScheduleConflict(upstream int, now *clock.Reading) bool {
	own := &t.nodes[upstream]
	hasOtherSchedule := func(n node) bool { return n.spec != nil && n.spec.SlotSchedule != own.spec.SlotSchedule }
	return t.GetState(upstream) == Matching && own.hasCurrentHead(now) && slices.ContainsFunc(t.nodes, hasOtherSchedule)
}

// refutesSlotDuration reports whether the head fits the slot duration of spec and not that in use. A late head also
// fits a longer duration by chance, so it counts only as a new block an epoch after the last head that was current.
func (t *Tracker) refutesSlotDuration(h head, spec *duty.ChainSpec, now *clock.Reading) bool {
	isLate := h.isNewBlock && !isCurrent(h, t.spec, now) && h.slot > t.newestCurrentSlot+duty.Slot(spec.SlotsPerEpoch)
	isCurrentUnderSpec := !now.Ambiguous && h.isKnown && isCurrent(h, spec, now)
	return isCurrentUnderSpec && (isLate || !isPast(h, t.spec, now))
}

// NeedsForeignHead reports whether the head of an upstream that has no view can decide the slot duration.
func (t *Tracker) NeedsForeignHead(upstream int) bool {
	spec := t.nodes[upstream].spec
	if t.GetState(upstream) != Foreign || spec == nil || !t.config.permitsSpec(spec) {
		return false
	}
	return !t.isBound || (spec.GenesisTime.Equal(t.spec.GenesisTime) && spec.SlotDuration != t.spec.GetSlotDuration(0))
}

// headFit says how well a head's slot matches a slot duration. An old head is no evidence against one, because an
// upstream can lag by any number of slots.
type headFit uint8

const (
	// noFit means that the head is unknown, or that its slot had not started when it arrived.
	noFit headFit = iota
	// oldFit also results from a wrong duration, under which upstreams serve the duties of another slot.
	oldFit
	// recentFit bounds the error of a wrong duration by two epochs.
	recentFit
	// exactFit means that the head is current, or that the chain is too old for any other duration to explain its age.
	exactFit
)

func computeFit(h head, spec *duty.ChainSpec, now *clock.Reading) headFit {
	switch {
	case isCurrent(h, spec, now):
		return exactFit
	case !isPast(h, spec, now):
		return noFit
	case excludesLongerSlots(h, spec, now):
		return exactFit
	case spec.EpochOf(spec.SlotAt(now.Estimate)) <= spec.EpochOf(h.slot)+1:
		return recentFit
	default:
		return oldFit
	}
}

// findBestFit returns the best fit among the heads of the upstreams that have the genesis of spec. A block is
// evidence for a slot duration whichever parameters its upstream reports.
func (t *Tracker) findBestFit(spec *duty.ChainSpec, now *clock.Reading) (best headFit) {
	for upstream := range t.nodes {
		if n := &t.nodes[upstream]; n.hasGenesisOf(spec) {
			best = max(best, computeFit(n.head, spec, now))
		}
	}
	return best
}

// isPast reports whether, under spec, the head's slot had started when it arrived.
func isPast(h head, spec *duty.ChainSpec, now *clock.Reading) bool {
	return h.isKnown && h.slot <= spec.SlotAt(now.GetLatestAt(h.arrivedAt).Add(maxHeadLead))
}

// excludesLongerSlots reports whether a head that is past under spec is early under any longer duration in
// milliseconds. Its age is then a lag, and not the effect of a slot duration that is too short.
func excludesLongerSlots(h head, spec *duty.ChainSpec, now *clock.Reading) bool {
	longer := *spec
	longer.GenesisTime = spec.GenesisTime.Add(time.Duration(h.slot) * time.Millisecond) // 1 ms for each earlier slot
	return !isPast(h, &longer, now)
}

// hasArrivedOnTime reports whether, under spec, the head was current when it arrived.
func hasArrivedOnTime(h head, spec *duty.ChainSpec, now *clock.Reading) bool {
	arrival := now.Estimate.Add(-now.Counter.Sub(h.arrivedAt))
	return isPast(h, spec, now) && spec.SlotAt(arrival.Add(-selectionTimeout)) <= h.slot+maxHeadAgeSlots
}

// isCurrent reports whether, under spec, the head is of the last slots. An unknown head counts as the genesis block,
// because upstreams can refuse the request before genesis.
func isCurrent(h head, spec *duty.ChainSpec, now *clock.Reading) bool {
	return (!h.isKnown || isPast(h, spec, now)) &&
		spec.SlotAt(now.Estimate.Add(-selectionTimeout)) <= h.slot+maxHeadAgeSlots
}
