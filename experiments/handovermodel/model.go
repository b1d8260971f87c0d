package main

// The model has one validator, which proposes in every slot. Its attester root is identified by the slot that it
// assigns, and every use of a root can return any slot of the epoch. That covers reorgs, and nodes on different
// branches. A process fires only inside the true slot. A clock error of max-drift can put its cursor one slot ahead, or
// keep it from opening the true slot, so two nodes' clocks differ by up to 2 × max-drift.
const (
	nodeCount       = 3
	secondEpochSlot = 3
	slotCount       = 5
	none            = -1
)

func getEpoch(slot int8) int8 {
	if slot >= secondEpochSlot {
		return 1
	}
	return 0
}

// store is what a node knows about the validator. Its fields concern the current epoch, and advanceSlot clears them.
type store struct {
	isListed bool
	// firstSlot is the first slot that no fence blocks, and firstProposalSlot the first without a reserved proposal.
	firstSlot, firstProposalSlot int8
	hasAttestation               bool
	// blocksEpoch is the fence of an addition. It is also that of a history loss without a lock.
	blocksEpoch bool
	// permittedSlot is the root of a handover's fence, and nextPermittedSlot that of a fence of the next epoch.
	permittedSlot, nextPermittedSlot int8
	lockedSlot                       int8
	// isReleased keeps a poll and a start from adding the validator.
	isReleased bool
	// isAdopted exists only in a rejected design.
	isAdopted bool
}

var emptyStore = store{permittedSlot: none, nextPermittedSlot: none, lockedSlot: none}

// receipt is the old node's answer. ticket is zero if there is none.
type receipt struct {
	ticket, firstSlot int8
	// root is none if the attestation of the epoch of firstSlot is blocked.
	root int8
}

type node struct {
	// isInSource is true if the node's --validators names the validator.
	isInSource      bool
	memory, durable store
	backup          store
	hasBackup       bool
	// hasRemovalFile is true while the runtime directory names a removal that no commit has stored.
	hasRemovalFile bool
	// hasReleased is true from a release until the validator is added again. Only the environment reads it.
	hasReleased bool
	// isDown is true from a stop until the next start.
	isDown bool
	// isUnconfirmed is true while the stored list is in use without its source, so that nothing fires. It outlasts a
	// restart, because the marker's time does not advance meanwhile.
	isUnconfirmed bool

	// A restart clears the remaining fields.
	// aheadSlot is that of an undelivered proposal that --commit-lead has saved, or zero.
	aheadSlot int8
	ticket    int8
	released  receipt
	// isSuperseded is true once the node has seen a move that conflicts with its release or its ticket. Only the
	// environment reads it.
	isSuperseded bool
	// drainEndSlot is the first slot without a proposal of a released validator, under rules.drainSlotCount.
	drainEndSlot int8
}

type state struct {
	slot  int8
	nodes [nodeCount]node
	// answers holds the last two receipts. They can be delivered at any time, to any node, and more than once.
	answers                         [2]receipt
	proposalCount, attestationCount int8
	ticketCount, faultCount         int8
	editCount                       int8
	// hasMovedDuty is true after a step in which a node fires under a handover's fence.
	hasMovedDuty bool
}

// rules lists deviations from dutyd's rules.
type rules struct {
	acceptsAnyTicket, keepsTicket, answersAnyTicket, acceptsStaleReceipt bool
	omitsRecords, omitsFences, omitsLock, permitsAnyRoot                 bool
	keepsRootInNextEpoch, repeatsInCursorSlot, keepsReleaseAfterAddition bool
	answersBeforeCommit, storesListWithoutFence, deliversAheadRecord     bool
	// ignoresSource releases a validator that the source names, so that only the store keeps it out of a start.
	ignoresSource bool
	// forgetsRelease does not store a release, and keepsReleaseForever repeats its answer at any later time.
	forgetsRelease, keepsReleaseForever bool
	// firesStoredList and ignoresRemovalFile fire the stored list of a start whose source fails: after a downtime, and
	// after a removal that was not stored. confirmsByRestart does so at a second start without a downtime.
	firesStoredList, ignoresRemovalFile, confirmsByRestart bool
	// keepsTicketAfterRelease keeps an unused ticket although its node hands the validator on, and
	// keepsReleaseAfterRefusal a release although another ticket has asked for the validator.
	keepsTicketAfterRelease, keepsReleaseAfterRefusal bool
	// pollsBesideTicket lets a poll add the validator while the node's ticket for it is unused.
	pollsBesideTicket bool
	// storesAdoption keeps an accepted validator that the source lacks across restarts.
	storesAdoption bool
	// drainSlotCount makes the old node answer at once, and still propose in that many slots from the true one on.
	drainSlotCount int8
}

// bounds limits the search. An edit adds the validator to the source of a node that does not have it in use.
type bounds struct {
	usedNodeCount, maxTickets, maxFaults, maxEdits int8
	startSlot, endSlot                             int8
	// checksProposals selects the duty type. A record of the other type only blocks more, so each has its own search.
	checksProposals bool
	// addsDuringHandover lets the operator add the validator to a node while another can still accept a receipt.
	addsDuringHandover bool
	// hasFailingSource lets a start fail to read the source, a removal be confirmed before its commit, and the operator
	// move the validator from a node that is down.
	hasFailingSource bool
	// hasStaleSource lets a poll or a start of a node whose last change was a release read the earlier list. Its disk is
	// neither lost nor restored.
	hasStaleSource bool
	// repeatsOldCommand lets the operator repeat a command in a later epoch, although another node has the validator.
	repeatsOldCommand bool
	// repeatsSupersededCommand lets the operator repeat a command although another node has the validator, if one of
	// its two nodes has seen that move. repeatsAnyCommand has no such condition.
	repeatsSupersededCommand, repeatsAnyCommand bool
	// pollsDuringCommand lets a poll of a node with a ticket read a list that names the validator too early, and
	// pollsBeforeCommand that of any node.
	pollsDuringCommand, pollsBeforeCommand bool
	// standbyStore selects the store of a standby, whose own list still names the validator.
	standbyStore standbyStore
}

type model struct {
	rules
	bounds
}

// visitor receives a successor. The label is a format for the arguments, and is formatted only for a trace.
type visitor func(successor *state, label string, first, second int8)

func (m *model) getInitialState() (s state) {
	s.slot = m.startSlot
	for index := range s.nodes {
		s.nodes[index] = node{memory: emptyStore, durable: emptyStore, backup: emptyStore}
	}
	owner := &s.nodes[0]
	owner.isInSource, owner.memory.isListed, owner.durable.isListed = true, true, true
	return s
}

func (m *model) visitSuccessors(s *state, visit visitor) {
	if s.slot+1 < m.endSlot {
		visit(s.advanceSlot(), "slot %[1]d", s.slot+1, 0)
	}
	for index := range m.usedNodeCount {
		m.visitSourceFaults(s, index, visit)
		m.visitSecondLists(s, index, visit)
		n := &s.nodes[index]
		if n.isDown {
			continue
		}
		if n.memory != n.durable {
			next := *s
			next.nodes[index].durable = n.memory
			visit(&next, "node %[1]d commits", index, 0)
		}
		switch {
		case n.isUnconfirmed:
		case m.checksProposals:
			m.visitProposals(s, index, visit)
		default:
			m.visitAttestations(s, index, visit)
		}
		m.visitListChanges(s, index, visit)
		if !n.isUnconfirmed {
			m.visitHandoverSteps(s, index, visit)
		}
		if s.faultCount < m.maxFaults {
			m.visitFaults(s, index, visit)
		}
	}
}

func (s state) advanceSlot() *state {
	s.slot++
	s.proposalCount = 0
	if s.slot == secondEpochSlot {
		s.attestationCount = 0
	}
	for index := range s.nodes {
		n := &s.nodes[index]
		for _, content := range [...]*store{&n.memory, &n.durable, &n.backup} {
			if s.slot == secondEpochSlot {
				content.hasAttestation, content.lockedSlot = false, none
				content.blocksEpoch = content.nextPermittedSlot == 0
				content.permittedSlot, content.nextPermittedSlot = content.nextPermittedSlot, none
			}
		}
	}
	return &s
}

// listEpochSlots returns the range of the slots in the epoch of slot.
func listEpochSlots(slot int8) (firstSlot, endSlot int8) {
	if getEpoch(slot) == 0 {
		return 0, secondEpochSlot
	}
	return secondEpochSlot, slotCount
}

// passesFences reports whether no fence blocks an attestation in slot, which is in the current epoch.
func (c *store) passesFences(slot int8) bool {
	return slot >= c.firstSlot && !c.blocksEpoch && (c.permittedSlot == none || c.permittedSlot == slot)
}

// passesLock permits the locked slot, and a later one unless a fence blocks the locked one.
func (c *store) passesLock(slot int8) bool {
	return c.lockedSlot == none || slot == c.lockedSlot || slot > c.lockedSlot && c.lockedSlot >= c.firstSlot
}

// visitProposals saves the proposal of the true slot and delivers it, or saves that of the next slot ahead.
func (m *model) visitProposals(s *state, index int8, visit visitor) {
	n := &s.nodes[index]
	content := &n.memory
	canDeliver := content.isListed && s.slot >= content.firstSlot || m.deliversAheadRecord
	if n.aheadSlot != 0 && n.aheadSlot == s.slot && canDeliver {
		next := *s
		next.nodes[index].aheadSlot = 0
		next.proposalCount++
		visit(&next, "node %[1]d PROPOSES what it has saved", index, 0)
	}
	firstSlot := max(s.slot, content.firstSlot, content.firstProposalSlot)
	if firstSlot == s.slot && s.slot < n.drainEndSlot {
		next := *s
		next.nodes[index].memory.firstProposalSlot = s.slot + 1
		next.nodes[index].durable = next.nodes[index].memory
		next.proposalCount++
		visit(&next, "node %[1]d PROPOSES after its release", index, 0)
	}
	for slot := firstSlot; slot <= s.slot+1 && content.isListed; slot++ {
		next := *s
		proposer := &next.nodes[index]
		proposer.memory.firstProposalSlot = slot + 1
		proposer.durable = proposer.memory
		if slot == s.slot {
			next.proposalCount++
			next.hasMovedDuty = !n.isInSource
			visit(&next, "node %[1]d PROPOSES", index, 0)
		} else {
			proposer.aheadSlot = slot
			visit(&next, "node %d saves the proposal of slot %d ahead", index, slot)
		}
	}
}

func (m *model) visitAttestations(s *state, index int8, visit visitor) {
	content := &s.nodes[index].memory
	// A lock names a root, so it also names the slot of a validator that is not listed. Without a fault it only blocks.
	canLock := content.lockedSlot == none && !content.blocksEpoch && s.faultCount < m.maxFaults
	for slot, endSlot := listEpochSlots(s.slot); slot < endSlot && canLock; slot++ {
		next := *s
		next.nodes[index].memory.lockedSlot = slot
		next.nodes[index].durable = next.nodes[index].memory
		visit(&next, "node %d locks slot %d", index, slot)
	}
	if content.isListed && !content.hasAttestation && content.passesFences(s.slot) && content.passesLock(s.slot) {
		next := *s
		next.nodes[index].memory.hasAttestation = true
		next.nodes[index].durable = next.nodes[index].memory
		next.attestationCount++
		next.hasMovedDuty = content.permittedSlot != none
		visit(&next, "node %[1]d ATTESTS", index, 0)
	}
}

// applySource is a reload, or the end of a start. An added validator gets the shortest fence that a clock permits.
func (m *model) applySource(n *node, slot int8) {
	n.memory.isAdopted = n.memory.isAdopted && !n.isInSource
	isListed := n.isInSource && !n.memory.isReleased || n.memory.isAdopted
	if n.isUnconfirmed { // The downtime ends, with the fence of a start.
		n.isUnconfirmed, n.memory.firstSlot = false, max(n.memory.firstSlot, slot+1)
		n.memory.blocksEpoch = n.memory.blocksEpoch || n.memory.lockedSlot == none
	}
	if isListed && !n.memory.isListed {
		n.hasReleased = false
		n.memory.firstSlot, n.memory.blocksEpoch = max(n.memory.firstSlot, slot+1), true
		if !m.keepsReleaseAfterAddition {
			n.released = receipt{}
		}
	}
	n.memory.isListed = isListed
}

// canAddToSource is the manual's condition: no other node has the validator in its source or in use, and no handover
// is in progress.
func (m *model) canAddToSource(s *state, index int8) bool {
	for other := range m.usedNodeCount {
		n := &s.nodes[other]
		isFiring := n.memory.isListed && !n.isDown && !n.isUnconfirmed
		isIgnored := m.ignoresSource && n.memory.isReleased
		if other != index && (n.isInSource && !isIgnored || isFiring) {
			return false
		}
		if s.isValid(n.released) && !m.addsDuringHandover {
			return false
		}
	}
	return m.addsDuringHandover || !s.isValid(s.answers[0]) && !s.isValid(s.answers[1])
}

// isValid reports whether a node would accept answer now.
func (s *state) isValid(answer receipt) bool {
	return s.hasTicket(answer.ticket) && answer.firstSlot >= s.slot
}

func (s *state) hasTicket(ticket int8) bool {
	return ticket != 0 && (s.nodes[0].ticket == ticket || s.nodes[1].ticket == ticket || s.nodes[2].ticket == ticket)
}

// listEdits returns s, and s with the other content of a node's source. An edit has no effect until the node reads it.
func (m *model) listEdits(s *state, index int8) []state {
	n, edited := &s.nodes[index], *s
	edited.nodes[index].isInSource = !n.isInSource
	if !n.isInSource && !n.memory.isListed {
		edited.editCount++
	}
	if !n.isInSource && n.isUnconfirmed { // The node has not seen the removal, so it cannot fence a return.
		return []state{*s}
	}
	if !n.isInSource && (edited.editCount > m.maxEdits || !m.canAddToSource(s, index)) {
		return []state{*s}
	}
	return []state{*s, edited}
}

func (m *model) visitListChanges(s *state, index int8, visit visitor) {
	for _, next := range m.listEdits(s, index) {
		n := &next.nodes[index]
		if next == *s && n.isInSource == n.memory.isListed && !n.isUnconfirmed {
			continue
		}
		n.memory.isReleased = n.memory.isReleased && (m.ignoresSource || !n.isInSource)
		m.applySource(n, s.slot)
		if n.isInSource {
			visit(&next, "node %[1]d reloads a list with the validator", index, 0)
		} else { // The reload returns once its removal is stored.
			n.durable = n.memory
			visit(&next, "node %[1]d reloads a list without the validator", index, 0)
		}
	}
}

func (m *model) visitFaults(s *state, index int8, visit visitor) {
	n := &s.nodes[index]
	restart := func(content store, isHistoryLost bool, label string) {
		for _, next := range m.listEdits(s, index) {
			next.faultCount++
			started := &next.nodes[index]
			*started = node{
				isInSource:  started.isInSource,
				memory:      content,
				durable:     content,
				backup:      n.backup,
				hasBackup:   n.hasBackup,
				hasReleased: n.hasReleased && content == n.durable,
			}
			if isHistoryLost {
				started.memory.firstSlot = max(content.firstSlot, s.slot+1)
				started.memory.blocksEpoch = content.blocksEpoch || content.lockedSlot == none
				started.durable = started.memory // Until its first commit, the next start has the same fence.
			}
			if started.hasRemovalFile = n.hasRemovalFile && !isHistoryLost; started.hasRemovalFile {
				started.memory.isListed = false
			}
			if content.isListed && started.isInSource && !m.ignoresSource { // Its release has not taken place.
				started.memory.isReleased = false
			}
			started.isUnconfirmed = n.isUnconfirmed
			m.applySource(started, s.slot)
			if started.isInSource {
				visit(&next, label+" with the validator", index, 0)
			} else {
				started.durable = started.memory
				visit(&next, label+" without the validator", index, 0)
			}
		}
	}
	restart(n.durable, false, "node %[1]d crashes and restarts")
	restart(n.durable, true, "node %[1]d reboots")
	if m.hasStaleSource {
		return
	}
	restart(emptyStore, true, "node %[1]d loses its disk")
	if n.hasBackup {
		restart(n.backup, true, "node %[1]d restores its backup")
	} else if !s.nodes[0].hasBackup && !s.nodes[1].hasBackup && !s.nodes[2].hasBackup {
		next := *s
		next.nodes[index].backup, next.nodes[index].hasBackup = n.durable, true
		visit(&next, "node %[1]d is backed up", index, 0)
	}
}
