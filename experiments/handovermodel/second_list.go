package main

// standbyStore is what the data directory of a standby holds when it replaces node 0.
type standbyStore int8

const (
	noStandby standbyStore = iota
	// ownStore has never seen the validator.
	ownStore
	// earlierCopy is node 0's store before any move, as a backup or an asynchronous mirror can be.
	earlierCopy
	// synchronousCopy has each commit of node 0.
	synchronousCopy
)

// visitSecondLists visits the steps in which a node reads a list that names the validator while another node has it.
// The list is corrected right after that read, which is the best case for any rule.
func (m *model) visitSecondLists(s *state, index int8, visit visitor) {
	n := &s.nodes[index]
	readList := func(next *state, label string) {
		reader := &next.nodes[index]
		reader.isInSource = true
		m.applySource(reader, s.slot)
		reader.isInSource = n.isInSource
		visit(next, label, index, 0)
	}
	isHeld := n.ticket != 0 && !m.pollsBesideTicket
	if (m.pollsBeforeCommand || m.pollsDuringCommand && n.ticket != 0) && !isHeld {
		readList(new(*s), "node %[1]d polls a list that names the validator too early")
	}
	if m.standbyStore == noStandby || index != 0 || s.faultCount == m.maxFaults {
		return
	}
	content := emptyStore
	if content.isListed = m.standbyStore == earlierCopy; m.standbyStore == synchronousCopy {
		content = n.durable
	}
	content.firstSlot, content.blocksEpoch = max(content.firstSlot, s.slot+1), true
	next := *s
	next.faultCount++
	next.nodes[index] = node{memory: content, durable: content, backup: emptyStore}
	readList(&next, "the standby of node %[1]d replaces it")
}
