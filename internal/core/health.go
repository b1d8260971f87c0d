package core

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/exchange"
)

const (
	// healthIntervalSlots is the least number of slots between routine health requests to a healthy upstream.
	healthIntervalSlots = 3
	// majorityFreezeSlots is how long a head that most upstreams share must stand still before they lose their votes.
	// Until then the slots may be empty, and the moving head may be on a minority fork.
	majorityFreezeSlots = 8
	// blockPropagationTime is how much later than another a healthy upstream may import a block.
	blockPropagationTime = time.Second
)

// headState is an upstream's head, from events and health responses.
type headState struct {
	slot, formerSlot duty.Slot
	// block is zero unless an event announced the head.
	block duty.Root
	// eventOrder is the order of the last event that moved the head.
	eventOrder uint64
	// seenAt is when the head was first seen, on the monotonic clock. hasMoved is false for the initial head.
	seenAt   time.Duration
	hasMoved bool
	// suspectedOrder is when the head was found standing still. The stream may have stalled instead, so only a
	// health request sent since then can set isStalled.
	suspectedOrder uint64
	// isStalled is true if the head stands still while another has moved. See majorityFreezeSlots.
	isStalled bool
	// isFrozen stays true until the head moves or a majority shares it, even if the upstreams that exposed it
	// become unreachable.
	isFrozen bool
}

func (h *headState) moveTo(slot duty.Slot, block duty.Root, now time.Duration) {
	*h = headState{slot: slot, formerSlot: h.slot, block: block, eventOrder: h.eventOrder, seenAt: now, hasMoved: h.seenAt != 0}
}

func (m *Machine) checkHealth(node *upstreamNode) {
	if node.head.suspectedOrder == 0 && m.isStallSuspected(node) {
		node.head.suspectedOrder = m.advanceOrder()
	}
	m.waitFor(m.clock.NextDeadline().Sub(m.now.Reading.Elapsed))
	isUrgent := node.healthSentAt == 0 || (node.head.suspectedOrder != 0 && !node.head.isStalled) || m.clock.NeedsProbe(node.index)
	if isUrgent || m.isRoutineHealthDue(node) {
		m.sendNextAttempt(&node.healthJob, exchange.Request{Kind: exchange.FetchHealth}, m.upstreams[node.index:node.index+1], isUrgent)
	}
}

// isRoutineHealthDue postpones the health request to a healthy voter during a fetch burst, by at most overloadDuration.
func (m *Machine) isRoutineHealthDue(node *upstreamNode) bool {
	return m.waitUntil(node.nextHealthAt) &&
		(!m.isVoter(node) || node.head.isStalled || !m.isInFetchBurst(node) || m.waitUntil(node.nextHealthAt+overloadDuration))
}

// claimsHealth reports whether the node is reachable and not syncing, whichever fork it follows.
func (m *Machine) claimsHealth(node *upstreamNode) bool {
	timeout := 2*healthIntervalSlots*m.spec.SlotDuration + overloadDuration
	return !node.isSyncing && (!node.needsSpec || !node.hasSpecFailed()) && m.now.Monotonic < max(node.healthySince, node.healthReceivedAt)+timeout
}

// isStallSuspected reports whether the node's head has not been seen to move for two whole slots, while another's has.
// Two moves within blockPropagationTime count as simultaneous.
func (m *Machine) isStallSuspected(node *upstreamNode) bool {
	for _, other := range m.upstreams {
		if node.head.seenAt != 0 && other.head.hasMoved && other.head.seenAt > node.head.seenAt+blockPropagationTime && other.head.slot != node.head.slot && m.isEligible(other) {
			return m.waitUntil(node.head.seenAt+2*m.spec.SlotDuration) && m.waitFor(m.spec.SlotStart(node.head.slot+3).Sub(m.now.Estimate))
		}
	}
	return false
}

// hasMajorityHead reports whether a strict majority of the upstreams had the same head slot as node at
// checkedAt, or at most blockPropagationTime earlier.
func (m *Machine) hasMajorityHead(node *upstreamNode, checkedAt time.Duration) bool {
	count := 0
	for _, other := range m.upstreams {
		hasJustMoved := other.head.hasMoved && other.head.formerSlot == node.head.slot && checkedAt < other.head.seenAt+blockPropagationTime
		if hasJustMoved || (other.head.seenAt != 0 && other.head.slot == node.head.slot) {
			count++
		}
	}
	return 2*count > len(m.upstreams)
}

func (m *Machine) applyHealth(node *upstreamNode, sent *request, health exchange.Health) {
	m.completeAttempt(sent)
	// Without its execution client a node imports no block, and some still report a sync distance of 0.
	health.Syncing = health.Syncing || (health.ExecutionOffline && health.HeadSlot+2 < m.spec.SlotAt(m.now.Earliest))
	m.checkLookupSource(node, health)
	if !m.claimsHealth(node) {
		node.healthySince = m.now.Monotonic
	}
	node.isSyncing, node.healthSentAt, node.healthReceivedAt = health.Syncing, sent.sentAt, m.now.Monotonic
	// For one slot after an event, another head can be that of the branch that the upstream has left.
	followsEvent := sent.ID > node.head.eventOrder && (node.head.block.IsZero() || sent.sentAt >= node.head.seenAt+m.spec.SlotDuration)
	if node.head.seenAt == 0 || (health.HeadSlot != node.head.slot && followsEvent) {
		node.head.moveTo(health.HeadSlot, duty.Root{}, m.now.Monotonic)
		// A head that is older than the connection is not announced.
		if node.head.hasMoved && node.stream.silentSince == 0 && node.healthOrder > node.stream.openedOrder {
			node.stream.silentSince = m.now.Monotonic
		}
	} else if node.head.suspectedOrder != 0 && sent.ID > node.head.suspectedOrder {
		node.head.isStalled = true
		node.head.isFrozen = !m.hasMajorityHead(node, sent.sentAt) || sent.sentAt-node.head.seenAt >= majorityFreezeSlots*m.spec.SlotDuration
	}
	node.healthOrder = sent.ID
	interval := m.spec.SlotDuration * healthIntervalSlots
	if !m.isEligible(node) || node.head.isStalled {
		interval, node.tieBreakDeadline = m.getRejoinInterval(), 0
	}
	node.nextHealthAt = m.now.Monotonic + m.addJitter(interval)

	m.addClockHead(clock.HeadReport{Upstream: node.index, Slot: health.HeadSlot, SentAt: clock.Instant(sent.sentElapsed), Date: health.Date})
}
