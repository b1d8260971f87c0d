package main

// visitHandoverSteps visits the three requests. The command has no state, so its crash is any sequence that omits a
// step.
func (m *model) visitHandoverSteps(s *state, index int8, visit visitor) {
	n := &s.nodes[index]
	if n.ticket == 0 && s.ticketCount < m.maxTickets && !n.memory.isListed {
		next := *s
		next.ticketCount++
		next.nodes[index].ticket = next.ticketCount
		visit(&next, "node %d issues ticket %d", index, next.ticketCount)
	}
	for other := range m.usedNodeCount {
		if ticket := s.nodes[other].ticket; other != index && ticket != 0 {
			m.visitReleases(s, index, ticket, visit)
			m.visitAnswers(s, index, ticket, visit)
			m.visitRefusal(s, index, ticket, visit)
		}
	}
	for _, answer := range s.answers {
		if answer.ticket != 0 && (answer.ticket == n.ticket || m.acceptsAnyTicket) {
			m.visitAcceptance(s, index, answer, visit)
		}
	}
}

// visitReleases removes the validator from the source, and from the list in use at any instant.
// dutyd waits for one that costs no duty, which safety does not need.
func (m *model) visitReleases(s *state, index, ticket int8, visit visitor) {
	n := &s.nodes[index]
	if !n.memory.isListed || n.released.ticket == ticket {
		return
	}
	// A slow clock has not opened the true slot yet.
	for cursorSlot := s.slot; cursorSlot <= s.slot+1; cursorSlot++ {
		firstSlot := max(m.getFirstSlot(n, s.slot, cursorSlot), s.slot+m.drainSlotCount)
		root, endSlot := listEpochSlots(firstSlot)
		if m.checksProposals {
			endSlot = root + 1
		}
		for ; root < endSlot; root++ {
			next := *s
			released := &next.nodes[index]
			released.memory.isAdopted, released.memory.isListed = false, false
			released.isInSource, released.memory.isReleased = n.isInSource && m.ignoresSource, !m.forgetsRelease
			released.hasRemovalFile = true
			if !m.keepsTicketAfterRelease && !m.keepsTicket {
				released.ticket = 0
			}
			released.isSuperseded = m.repeatsSupersededCommand && released.ticket != 0
			if m.drainSlotCount > 0 {
				released.drainEndSlot = s.slot + m.drainSlotCount
			}
			released.durable.isReleased = released.memory.isReleased // The names are stored before the removal.
			released.hasReleased = m.hasStaleSource
			if m.ignoresSource && !m.forgetsRelease {
				released.durable = released.memory
			}
			released.released = receipt{ticket, firstSlot, root}
			if (root >= firstSlot || m.permitsAnyRoot) && !m.permitsAttestation(&n.memory, s.slot, root) {
				released.released.root = none
			}
			if m.permitsAnyRoot && released.released.root != none {
				released.released.root = slotCount
			}
			visit(&next, "node %d releases from slot %d", index, firstSlot)
		}
	}
}

// visitRefusal refuses the request of a second ticket, after which the operator adds the validator by hand. A release
// ends once no receipt of it is valid.
func (m *model) visitRefusal(s *state, index, ticket int8, visit visitor) {
	release := s.nodes[index].released
	if !m.repeatsSupersededCommand || release.ticket == 0 || release.ticket == ticket ||
		s.isValid(release) || s.hasOtherValidAnswer(ticket) {
		return
	}
	next := *s
	if n := &next.nodes[index]; m.keepsReleaseAfterRefusal {
		n.isSuperseded = true
	} else {
		n.released = receipt{}
	}
	visit(&next, "node %d refuses ticket %d", index, ticket)
}

// isSuperseded reports whether the old node or the issuer of ticket has seen a conflicting move.
func (s *state) isSuperseded(oldIndex, ticket int8) bool {
	for index := range s.nodes {
		if n := &s.nodes[index]; n.isSuperseded && (index == int(oldIndex) && n.ticket == 0 || n.ticket == ticket) {
			return true
		}
	}
	return false
}

// getFirstSlot returns the first slot from cursorSlot in which no record and no fence of the old node blocks a duty.
func (m *model) getFirstSlot(n *node, trueSlot, cursorSlot int8) int8 {
	firstSlot := cursorSlot
	if !m.omitsFences {
		firstSlot = max(firstSlot, n.memory.firstSlot)
	}
	switch {
	case m.omitsRecords:
	case m.deliversAheadRecord:
		firstSlot = max(firstSlot, min(n.memory.firstProposalSlot, trueSlot+1))
	default:
		firstSlot = max(firstSlot, n.memory.firstProposalSlot)
	}
	return firstSlot
}

// permitsAttestation reports whether the old node would have attested in slot.
func (m *model) permitsAttestation(content *store, trueSlot, slot int8) bool {
	if getEpoch(slot) != getEpoch(trueSlot) {
		return m.omitsFences || content.nextPermittedSlot == none || content.nextPermittedSlot == slot
	}
	passesRecords := !content.hasAttestation || m.omitsRecords
	return passesRecords && (content.passesFences(slot) || m.omitsFences) && (content.passesLock(slot) || m.omitsLock)
}

// isOwned reports whether another node has the validator, or is handing it over. The operator then does not repeat a
// command. dutyd checks that for the command's two nodes, and cannot for a third.
func (m *model) isOwned(s *state, oldIndex int8) bool {
	for index := range m.usedNodeCount {
		if n := &s.nodes[index]; index != oldIndex &&
			(n.memory.isListed || n.isInSource || s.hasTicket(n.released.ticket)) {
			return true
		}
	}
	return false
}

func (s *state) hasOtherValidAnswer(ticket int8) bool {
	return s.answers[0].ticket != ticket && s.isValid(s.answers[0]) ||
		s.answers[1].ticket != ticket && s.isValid(s.answers[1])
}

// visitAnswers sends the receipt, once the removal is durable. The answer to a repeated request begins after the
// cursor.
func (m *model) visitAnswers(s *state, index, ticket int8, visit visitor) {
	n := &s.nodes[index]
	answer := n.released
	if answer.ticket == 0 || answer.ticket != ticket && !m.answersAnyTicket ||
		n.durable.isListed && !m.answersBeforeCommit {
		return
	}
	answer.ticket = ticket
	sendAnswer := func(label string) {
		if answer != s.answers[0] {
			next := *s
			next.answers = [2]receipt{answer, s.answers[0]}
			visit(&next, label, index, ticket)
		}
	}
	sendAnswer("node %d answers ticket %d")
	// The release expires an epoch's duration after its first slot. The other cases permit any delay, which covers
	// epochs of any length.
	isExpired := m.repeatsOldCommand && s.slot >= n.released.firstSlot+slotCount-secondEpochSlot
	if isExpired && !m.keepsReleaseForever {
		return
	}
	ignoresOwner := isExpired || m.repeatsAnyCommand || s.isSuperseded(index, ticket)
	if m.isOwned(s, index) && !ignoresOwner || s.hasOtherValidAnswer(ticket) {
		return
	}
	answer.firstSlot = max(answer.firstSlot, s.slot+1)
	if m.repeatsInCursorSlot {
		answer.firstSlot = max(n.released.firstSlot, s.slot)
	}
	if getEpoch(answer.firstSlot) != getEpoch(n.released.firstSlot) {
		if answer.root = none; m.keepsRootInNextEpoch {
			answer.root = slotCount
		}
	}
	sendAnswer("node %d answers ticket %d again")
}

// visitAcceptance adds the validator under the receipt's fence. A root of slotCount stands for any root.
func (m *model) visitAcceptance(s *state, index int8, answer receipt, visit visitor) {
	if s.nodes[index].memory.isListed || answer.firstSlot < s.slot && !m.acceptsStaleReceipt {
		return
	}
	next := *s
	n := &next.nodes[index]
	if !m.keepsTicket {
		n.ticket = 0
	}
	if !m.keepsReleaseAfterAddition {
		n.released = receipt{}
	}
	content := &n.memory
	content.isAdopted = m.storesAdoption && !n.isInSource
	content.isListed, content.isReleased, n.hasReleased = true, false, false
	content.firstSlot = max(content.firstSlot, answer.firstSlot)
	switch {
	case answer.root == slotCount, getEpoch(answer.firstSlot) < getEpoch(s.slot):
	case getEpoch(answer.firstSlot) > getEpoch(s.slot):
		// Slot 0 is not in the next epoch, so it stands for a blocked one.
		if content.nextPermittedSlot != none && content.nextPermittedSlot != answer.root {
			answer.root = none
		}
		content.nextPermittedSlot = max(answer.root, 0)
	case answer.root == none, content.permittedSlot != none && content.permittedSlot != answer.root:
		content.blocksEpoch = true
	default:
		content.permittedSlot = answer.root
	}
	if m.storesListWithoutFence {
		n.durable.isListed = true
	}
	visit(&next, "node %d accepts the receipt of ticket %d", index, answer.ticket)
}
