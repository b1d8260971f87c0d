package main

// visitSourceFaults visits the steps in which a node's source fails or is outdated.
func (m *model) visitSourceFaults(s *state, index int8, visit visitor) {
	n := &s.nodes[index]
	if m.hasStaleSource && n.hasReleased && !n.durable.isListed && !n.isInSource {
		next := *s
		polled := &next.nodes[index]
		polled.isInSource = true
		m.applySource(polled, s.slot)
		polled.isInSource = false
		visit(&next, "node %[1]d reads its earlier list", index, 0)
	}
	if !m.hasFailingSource {
		return
	}
	if n.isDown {
		m.visitDownNode(s, index, visit)
		return
	}
	if n.memory.isListed {
		next := *s
		reloaded := &next.nodes[index]
		reloaded.isInSource, reloaded.memory.isListed, reloaded.hasRemovalFile = false, false, true
		visit(&next, "node %[1]d confirms a removal that it cannot store", index, 0)
	}
	if s.faultCount < m.maxFaults {
		next := *s
		next.faultCount++
		next.nodes[index].stopProcess()
		visit(new(next), "node %[1]d stops", index, 0)

		restarted := &next.nodes[index]
		restarted.isUnconfirmed = n.isUnconfirmed && !m.confirmsByRestart
		m.startWithoutSource(restarted, n.hasRemovalFile && n.durable.isListed && !m.ignoresRemovalFile, s.slot)
		visit(&next, "node %[1]d restarts at once without its source", index, 0)
	}
}

// visitDownNode removes the validator from the source of a node that is down, or starts that node. Nobody deletes its
// marker. The operator does not add the validator to that source again before the node has read it.
func (m *model) visitDownNode(s *state, index int8, visit visitor) {
	if s.nodes[index].isInSource {
		next := *s
		next.nodes[index].isInSource = false
		visit(&next, "the list of node %[1]d loses the validator", index, 0)
	}
	next := *s
	m.startWithoutSource(&next.nodes[index], !m.firesStoredList, s.slot)
	visit(&next, "node %[1]d starts without its source", index, 0)
}

func (n *node) stopProcess() {
	n.isDown, n.memory = true, n.durable
	n.aheadSlot, n.ticket, n.released, n.drainEndSlot = 0, 0, receipt{}, 0
}

// startWithoutSource uses the stored list. A validator of the removal file has the fence of an addition.
func (m *model) startWithoutSource(n *node, isOutdated bool, slot int8) {
	n.isDown, n.isUnconfirmed = false, n.isUnconfirmed || isOutdated
	if n.hasRemovalFile && n.memory.isListed {
		n.memory.firstSlot, n.memory.blocksEpoch = max(n.memory.firstSlot, slot+1), true
	}
}
