package replicamodel

import "slices"

// step labels a transition. The operands are those of format.
type step struct {
	format   string
	operands [2]int
}

type visitor func(successor state, label step)

func (m *model) visitSuccessors(s state, visit visitor) {
	for index := range s.replicas {
		m.visitReplicaSteps(s, index, visit)
	}
	if s.signer.hasLeftSlot {
		return
	}
	m.visitGatewaySteps(s, visit)
	m.visitReplacements(s, visit)
	switch {
	case s.gateway.phase != archived:
		visit(m.deliverEvent(s, s.gateway.events))
	case s.signer.hasRebuild:
		visit(m.deliverEvent(s, s.signer.rebuild))
	default:
		for _, rebuild := range m.listRebuilds(&s) {
			if !m.rebuildsForEachEvent {
				s.signer.rebuild = rebuild
				s.signer.hasRebuild = true
			}
			visit(m.deliverEvent(s, rebuild))
		}
	}
}

func (m *model) visitReplicaSteps(s state, index int, visit visitor) {
	r := s.replicas[index]
	if index == 0 && m.wipe == invalidatingRestart {
		m.visitRestarts(s, visit)
	} else if index == 0 && m.wipe != noWipe && !r.isWiped {
		next := s
		next.replicas[0].isWiped = true
		next.replicas[0].wipedCount = r.votes.getLength()
		visit(next, step{format: "replica %[1]d is wiped"})
	}
	if r.hasEnded {
		return
	}
	for _, id := range m.duties {
		if m.canVote(r, id) {
			next := s
			next.replicas[index].votes = r.votes.appendDuty(id)
			visit(next, step{"replica %[1]d votes for duty %[2]d", [2]int{index, int(id)}})
		}
	}
	s.replicas[index].hasEnded = true
	visit(s, step{"replica %[1]d ends the slot", [2]int{index}})
}

// visitRestarts invalidates votes only while the slot is open, because only then a gateway delivers another order.
func (m *model) visitRestarts(s state, visit visitor) {
	r := s.replicas[0]
	for _, id := range r.votes[:r.votes.getLength()] {
		if !r.hasEnded && !s.hasSlotEnded() {
			s.replicas[0].invalidated = r.invalidated | 1<<id
			visit(s, step{"replica %[1]d restarts, and invalidates duty %[2]d", [2]int{0, int(id)}})
		}
	}
}

func (m *model) canVote(r replica, id dutyID) bool {
	const validatorA bitSet = 1<<dutyA | 1<<conflictOfA
	stored := r.votes.getRange(r.wipedCount, r.votes.getLength()).getSet()
	switch {
	case stored.hasDuty(id), id != dutyB && stored&validatorA != 0:
		return false
	case !r.isWiped:
		return true
	case m.wipe == repeatingWipe:
		return r.votes.getSet().hasDuty(id)
	}
	return m.wipe == conflictingWipe
}

func (m *model) visitGatewaySteps(s state, visit visitor) {
	switch s.gateway.phase {
	case headSlot:
		for index := range s.replicas {
			if s.hasUnreadEvent(index) {
				visit(m.readStream(s, index), step{"the gateway reads from replica %[1]d", [2]int{index}})
			}
		}
		if !s.hasSlotEnded() {
			return
		}
		// The 50 ms of the wait suffice to read what has arrived. Nothing arrives from a replica that is cut off.
		hasTimedOut := !s.hasUnreadEvent(1) && !s.hasUnreadEvent(2)
		if m.isCountComplete(&s) || (hasTimedOut && !s.hasUnreadEvent(0)) {
			visit(m.endSlot(s, false), step{format: "the gateway ends slot %[1]d"})
		} else if hasTimedOut {
			visit(m.endSlot(s, true), step{format: "the gateway ends the slot while replica %[1]d is cut off"})
		}
	case endedInMemory:
		s.gateway = gateway{phase: archived}
		if !s.signer.isRequested { // The log restarts in the rebuild, and omits what it has delivered from memory.
			s.signer.cursor = 0
		}
		visit(s, step{format: "slot %[1]d leaves memory"})
	}
}

// readStream counts the next event of a replica.
func (m *model) readStream(s state, index int) state {
	id, earlier := s.replicas[index].votes[s.gateway.readCounts[index]], s.getStreams()
	s.gateway.readCounts[index]++
	if index == 0 && s.replicas[0].invalidated.hasDuty(id) {
		s.gateway.invalidated |= 1 << id
		return s
	}
	equalDuties := []dutyID{id}
	if m.ignoresCluster && id != dutyB {
		equalDuties = []dutyID{dutyA, conflictOfA}
	}
	var voters bitSet
	for _, equal := range equalDuties {
		voters |= listVoters(&earlier, equal)
		if id == 0 || s.gateway.events.firings.getSet().hasDuty(equal) {
			return s
		}
	}
	if s.gateway.invalidated.hasDuty(id) {
		voters &^= 1
	}
	if !m.ignoresURL {
		voters &^= 1 << index
	}
	if voters != 0 || m.firesAtFirstVote {
		s.gateway.events.firings = s.gateway.events.firings.appendDuty(id)
	}
	return s
}

// isCountComplete follows Machine.findStartedSlot.
func (m *model) isCountComplete(s *state) bool {
	streams := s.getStreams()
	var announcing, voted bitSet
	for index, r := range s.replicas {
		if s.gateway.readCounts[index] > r.votes.getLength() {
			announcing |= 1 << index
			voted |= streams[index].votes.getSet()
		}
	}
	canLackSecondVote := announcing != 1<<len(streams)-1 && voted&^s.gateway.events.firings.getSet() != 0
	return announcing.hasQuorum() && (m.endsWithoutWaiting || !canLackSecondVote)
}

func (m *model) endSlot(s state, isCutOff bool) state {
	streams, arrived, events := s.getStreams(), s.getCastVotes(), s.gateway.events
	agreed := listAgreed(&streams)
	for _, id := range agreed[:agreed.getLength()] {
		if s.gateway.invalidated.hasDuty(id) && !events.firings.getSet().hasDuty(id) {
			events.firings = events.firings.appendDuty(id)
		}
	}
	if isCutOff {
		arrived[0] = streams[0]
	}
	if listAgreed(&arrived).getSet()&^events.firings.getSet() != 0 && !m.ignoresCluster {
		s.violation = falseMiss
	}
	events.reported = allDuties &^ events.firings.getSet()
	if s.gateway.hasStartedInSlot {
		events.reported = m.listReported(&streams, events.firings)
	}
	isRebuildOrder := events.firings == listAgreed(&streams) || m.ignoresRebuildOrder
	hasOtherOrder := slices.ContainsFunc(streams[:], func(h history) bool {
		return h.votes != events.firings || (h.hasRestarted && !m.trustsRestartedReplica)
	})
	events.isOrderKnown = isRebuildOrder && !hasOtherOrder
	if m.resumesInMemory {
		events.isOrderKnown = !s.gateway.hasStartedInSlot
	}
	s.gateway = gateway{phase: endedInMemory, events: events}
	return s
}

// visitReplacements moves the signer to another process. One that has run at the same time starts with nothing read,
// because any state of it is reachable before the signer's next event.
func (m *model) visitReplacements(s state, visit visitor) {
	s.signer.isRequested = s.signer.cursor != 0
	s.signer.hasRebuild = false
	s.signer.rebuild = slotEvents{}
	visit(s, step{format: "the signer reconnects in slot %[1]d"})
	if m.hasProcessIDs {
		s.signer.knownIDs = 0
	}
	s.gateway = gateway{}
	visit(s, step{format: "the signer moves to an overlapping gateway in slot %[1]d"})
	s.gateway.hasStartedInSlot = true
	visit(s, step{format: "the gateway is killed, and restarts in slot %[1]d"})
	if s.hasSlotEnded() {
		s.gateway = gateway{phase: archived}
		visit(s, step{format: "the gateway is killed, and restarts after slot %[1]d"})
	}
}

// deliverEvent gives the signer the firing after its cursor, or else the misses.
func (m *model) deliverEvent(s state, events slotEvents) (state, step) {
	reader, isLive := &s.signer, s.gateway.phase == headSlot
	if resumes := events.isOrderKnown || (isLive && m.resumesInHeadSlot); reader.isRequested && !resumes {
		reader.cursor = 0
	}
	reader.isRequested = false
	nextIndex := slices.Index(events.firings[:events.firings.getLength()], reader.cursor) + 1
	id := events.firings[nextIndex]
	if id == 0 && isLive {
		return s, step{format: "the signer waits in slot %[1]d"}
	}
	if id == 0 {
		s.signer = signer{hasLeftSlot: true, notified: reader.notified | events.reported}
		s.gateway = gateway{}
		return s, step{format: "the signer receives the misses, and leaves slot %[1]d"}
	}
	reader.cursor = id
	reader.notified |= 1 << id
	if isLive && !reader.knownIDs.hasDuty(id) {
		if reader.performed.hasDuty(id) || (id != dutyB && reader.performed&^(1<<dutyB) != 0) {
			s.violation = performedTwice
		}
		reader.performed |= 1 << id
		reader.knownIDs |= 1 << id
	}
	return s, step{"the signer receives duty %[1]d", [2]int{int(id)}}
}
