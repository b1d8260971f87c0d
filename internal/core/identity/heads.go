package identity

import (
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
}

// ApplyHead records the slot of the upstream's head, whichever chain that is of.
func (t *Tracker) ApplyHead(upstream int, slot duty.Slot, now *clock.Reading) {
	h := &t.nodes[upstream].head
	followsClosely := h.isKnown && h.slot < slot && slot < h.slot+quorum.LagLimit
	if !h.isKnown || h.slot != slot {
		*h = head{slot, now.Counter, true}
	}
	if t.spec == nil {
		return
	}
	isOfThisChain := t.GetState(upstream) == Matching
	if isCurrent(*h, t.spec, now) {
		t.newestCurrentSlot = max(t.newestCurrentSlot, slot)
	}
	if isOfThisChain && isPast(*h, t.spec, now) && !t.IsOnOtherFork(upstream, t.spec.EpochOf(slot)) {
		t.newestForkSlot = max(t.newestForkSlot, slot)
	}
	if isOfThisChain && slot+quorum.LagLimit <= t.newestCurrentSlot {
		t.nodes[upstream].laggingUntil = t.epoch + 2
	} else if followsClosely && isCurrent(*h, t.spec, now) {
		t.nodes[upstream].laggingUntil = 0 // It has caught up, as after a restart.
	}
}

// refutesSlotDuration reports whether the head fits the slot duration of spec and not that in use. A late head also fits
// a longer duration by chance, so it counts only an epoch after the last head that was current.
func (t *Tracker) refutesSlotDuration(h head, spec *duty.ChainSpec, now *clock.Reading) bool {
	isLate := !isCurrent(h, t.spec, now) && h.slot > t.newestCurrentSlot+duty.Slot(spec.SlotsPerEpoch)
	return h.isKnown && isCurrent(h, spec, now) && (isLate || !isPast(h, t.spec, now))
}

// NeedsForeignHead reports whether the head of an upstream that has no view can decide the slot duration.
func (t *Tracker) NeedsForeignHead(upstream int) bool {
	spec := t.nodes[upstream].spec
	if t.GetState(upstream) != Foreign || spec == nil || !t.config.Required.matches(spec) {
		return false
	}
	return !t.isBound || (spec.GenesisTime.Equal(t.spec.GenesisTime) && spec.SlotDuration != t.spec.SlotDuration)
}

// hasHead reports whether an upstream of the chain of spec has a head that passes isAccepted.
func (t *Tracker) hasHead(spec *duty.ChainSpec, now *clock.Reading, isAccepted func(head, *duty.ChainSpec, *clock.Reading) bool) bool {
	return len(t.listSpecs(func(n *node) bool { return NewChain(n.spec) == NewChain(spec) && isAccepted(n.head, spec, now) })) > 0
}

// isPast reports whether, under spec, the head's slot had started when it arrived.
func isPast(h head, spec *duty.ChainSpec, now *clock.Reading) bool {
	return h.isKnown && h.slot <= spec.SlotAt(now.GetLatestAt(h.arrivedAt).Add(maxHeadLead))
}

// isOfLastTwoEpochs reports whether the head is past under spec, and of the current or the previous epoch. An older head
// also fits a duration that is too long, under which upstreams serve the duties of slots that have ended.
func isOfLastTwoEpochs(h head, spec *duty.ChainSpec, now *clock.Reading) bool {
	return isPast(h, spec, now) && spec.EpochOf(spec.SlotAt(now.Estimate)) <= spec.EpochOf(h.slot)+1
}

// excludesLongerSlots reports whether the head is past under spec, and early under any longer duration in milliseconds.
// Its age is then a lag, and not the effect of a slot duration that is too short.
func excludesLongerSlots(h head, spec *duty.ChainSpec, now *clock.Reading) bool {
	longer := duty.ChainSpec{GenesisTime: spec.GenesisTime, SlotDuration: spec.SlotDuration + time.Millisecond}
	return isPast(h, spec, now) && !isPast(h, &longer, now)
}

// isCurrent reports whether, under spec, the head is of the last slots. An unknown head counts as the genesis block,
// because upstreams can refuse the request before genesis.
func isCurrent(h head, spec *duty.ChainSpec, now *clock.Reading) bool {
	return (!h.isKnown || isPast(h, spec, now)) && spec.SlotAt(now.Estimate.Add(-selectionTimeout)) <= h.slot+maxHeadAgeSlots
}
