package core

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/upstream"
)

const (
	// healthIntervalSlots is the least number of slots between routine health requests to a healthy upstream.
	healthIntervalSlots = 3
	// majorityFreezeSlots is how long a head that most upstreams share must stand still before they lose their votes.
	// Until then the slots may be empty, and the moving head may be on a minority fork.
	majorityFreezeSlots = 8
	// blockPropagationTime is how much later than another a healthy upstream may import a block.
	blockPropagationTime = time.Second
	// otherChainInterval is the least time between requests for the identity of an upstream on another chain.
	otherChainInterval = 600 * time.Millisecond
)

// upstreamNode is what the machine knows about one beacon node.
type upstreamNode struct {
	index     int
	lastError error
	load      loadState

	spec *duty.ChainSpec
	// needsSpec is true until the chain's identity has been read since the node was last disconnected.
	needsSpec bool
	// specOrder is the order of the last answered spec request. One after recheckSpecOrder is needed.
	specOrder, recheckSpecOrder uint64
	specJob                     job
	// chainOrder is the order until which the node is known to have served this chain.
	chainOrder uint64

	isSyncing bool
	// healthSentAt is the send time of the last answered health request, on the monotonic clock. Zero means none.
	healthSentAt time.Duration
	// healthReceivedAt is when its response arrived.
	healthReceivedAt time.Duration
	// healthOrder is the order of that request.
	healthOrder  uint64
	nextHealthAt time.Duration
	healthJob    job

	stream streamState
	head   headState
	lease  leaseState
	// tieBreakDeadline is on the monotonic clock. See awaitTieBreak.
	tieBreakDeadline time.Duration
	// probePhase is uniform in [0, 1), and selects the probe lead.
	probePhase float64
	// lastHead supplies the roots of boundaries that are reached before the next event.
	lastHead headEvent
	// replacedHead is the event that preceded the last chain_reorg.
	replacedHead headEvent
}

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

func (n *upstreamNode) recordFailure(err error, isDisconnected bool) {
	n.lastError, n.tieBreakDeadline = err, 0
	if isDisconnected && n.stream.phase != streamOpen {
		n.needsSpec, n.lease.awaitedUntil = true, 0
	}
}

// isEligible reports whether nothing is known that disqualifies the node's view of the chain.
func (m *Machine) isEligible(node *upstreamNode) bool {
	return isSameChain(node.spec, m.spec) && !node.isSyncing && !node.head.isFrozen && !m.hasMissedFork(node)
}

// hasMissedFork reports whether the node does not know a fork that has started, and so follows an obsolete chain.
func (m *Machine) hasMissedFork(node *upstreamNode) bool {
	epoch := m.getEpoch()
	return (epoch >= m.spec.FuluForkEpoch && node.spec.FuluForkEpoch == duty.FarFutureEpoch) ||
		(epoch >= m.spec.GloasForkEpoch && node.spec.GloasForkEpoch == duty.FarFutureEpoch)
}

// canServe reports whether the node can be asked for validators, roots and duties.
func (m *Machine) canServe(node *upstreamNode) bool { return m.isEligible(node) && !node.needsSpec }

// connectUpstreams verifies each upstream's chain, then follows its stream and its health.
func (m *Machine) connectUpstreams() {
	for index, node := range m.upstreams {
		switch {
		case m.awaitFirstStream(node):
		case node.needsSpec:
			node.specJob.retryAt = min(node.specJob.retryAt, m.now.Monotonic+m.getRejoinInterval()*3/2)
			isUrgent := node.specJob.failureCount == 0 || m.isOverloaded(node)
			m.sendNextAttempt(&node.specJob, upstream.Request{Kind: upstream.FetchSpec}, m.upstreams[index:index+1], isUrgent)
		case isSameChain(node.spec, m.spec):
			if node.specOrder < node.recheckSpecOrder {
				m.sendNextAttempt(&node.specJob, upstream.Request{Kind: upstream.FetchSpec}, m.upstreams[index:index+1], true)
			}
			m.maintainStream(node)
			m.checkHealth(node)
		case m.waitUntil(node.nextHealthAt):
			m.sendNextAttempt(&node.specJob, upstream.Request{Kind: upstream.FetchSpec}, m.upstreams[index:index+1], false)
		}
	}
}

// getRejoinInterval returns the time, before jitter, between requests to an upstream that is unreachable or ineligible.
func (m *Machine) getRejoinInterval() time.Duration {
	if m.spec == nil {
		return maxBackoff
	}
	return min(maxBackoff, m.spec.SlotDuration/3)
}

func (m *Machine) applySpec(node *upstreamNode, sent *request, spec *duty.ChainSpec) {
	m.resetJob(&node.specJob)
	if node.needsSpec || !isSameChain(node.spec, spec) || !isSameChain(spec, m.spec) {
		node.healthSentAt, node.healthOrder, node.nextHealthAt = 0, 0, m.now.Monotonic+m.addJitter(otherChainInterval)
	}
	node.spec, node.specOrder, node.needsSpec, node.lastError = spec, sent.ID, false, nil
	if m.spec == nil || isSameChain(spec, m.spec) {
		node.chainOrder = max(node.chainOrder, sent.ID)
	} else {
		m.discardUncheckedRoots(node)
	}
	if !isSameChain(spec, m.spec) {
		m.cancelUpstreamRequests(node)
		node.tieBreakDeadline = 0
	}
	m.adoptForkSchedule()
}

func (m *Machine) checkHealth(node *upstreamNode) {
	checkTime, isCheckNeeded := m.clock.GetNextCheckTime()
	if node.head.suspectedOrder == 0 && m.isStallSuspected(node) {
		node.head.suspectedOrder = m.advanceOrder()
	}
	isCheckDue := isCheckNeeded && node.healthSentAt < checkTime && m.waitUntil(checkTime)
	isClockAmbiguous := !m.now.Confirmed || m.now.Latest.Sub(m.now.Earliest) > 2*m.config.MaxDrift
	// One upstream's response advances checkTime, but confirmation needs timely responses from half of them.
	isCheckPending := !m.now.Confirmed && len(node.healthJob.inFlight) > 0 && node.healthJob.inFlight[0].sentAt >= node.healthReceivedAt
	isUrgent := node.healthSentAt == 0 || isCheckPending || (node.head.suspectedOrder != 0 && !node.head.isStalled) || (isCheckDue && isClockAmbiguous)
	if isUrgent || (isCheckDue && !m.isOverloaded(node)) || m.isRoutineHealthDue(node) {
		m.sendNextAttempt(&node.healthJob, upstream.Request{Kind: upstream.FetchHealth}, m.upstreams[node.index:node.index+1], isUrgent)
	}
}

// isRoutineHealthDue postpones the health request to a healthy voter during a fetch burst, by at most overloadDuration.
func (m *Machine) isRoutineHealthDue(node *upstreamNode) bool {
	return m.waitUntil(node.nextHealthAt) &&
		(!m.isVoter(node) || node.head.isStalled || !m.isInFetchBurst(node) || m.waitUntil(node.nextHealthAt+overloadDuration))
}

// isStallSuspected reports whether the node's head has not been seen to move for two whole slots, while another's has.
func (m *Machine) isStallSuspected(node *upstreamNode) bool {
	for _, other := range m.upstreams {
		if node.head.seenAt != 0 && other.head.hasMoved && other.head.seenAt > node.head.seenAt && other.head.slot != node.head.slot && m.isEligible(other) {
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

func (m *Machine) applyHealth(node *upstreamNode, sent *request, health upstream.Health) {
	m.completeAttempt(sent)
	// Without its execution client a node imports no block, and some still report a sync distance of 0.
	health.Syncing = health.Syncing || (health.ExecutionOffline && health.HeadSlot+2 < m.spec.SlotAt(m.now.Earliest))
	if m.validators.uncheckedSource == node && !node.isSyncing && !health.Syncing {
		m.validators.uncheckedSource = nil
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

	check := clock.SlotCheck{
		Upstream: node.index, SentAt: sent.sentAt, ReceivedAt: m.now.Monotonic,
		SlotEnd: m.spec.SlotStart(health.CurrentSlot + 1), SlotDuration: m.spec.SlotDuration,
		HeadOnly: health.Syncing || health.CurrentSlot == health.HeadSlot, Date: health.Date,
	}
	if health.CurrentSlot > 0 {
		check.SlotStart = m.spec.SlotStart(health.CurrentSlot)
	}
	m.clock.AddSlotCheck(check)
	m.now = m.clock.Read(m.now.Sample)
}
