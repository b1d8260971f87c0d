package main

import (
	"fmt"
	"hash/maphash"
	"slices"
)

// result is that of one search. trace is nil if no duty fires twice.
type result struct {
	trace      []string
	stateCount int
	// hasMovedDuty shows that the rules do not achieve safety by blocking every duty.
	hasMovedDuty bool
}

// normalizeState merges states that permit the same steps.
func (m *model) normalizeState(s *state) {
	s.hasMovedDuty = false
	for index := range s.nodes {
		n := &s.nodes[index]
		if s.faultCount == m.maxFaults {
			n.backup, n.hasBackup = emptyStore, false
			n.durable = n.memory
		}
		for _, content := range [...]*store{&n.memory, &n.durable, &n.backup} {
			m.normalizeStore(content, s.slot)
		}
		n.hasRemovalFile = n.hasRemovalFile && (n.memory != n.durable || n.isDown)
		if !s.hasTicket(n.released.ticket) && !m.answersAnyTicket {
			n.released = receipt{}
		}
		if n.aheadSlot < s.slot {
			n.aheadSlot = 0
		}
	}
	for index, answer := range s.answers {
		if !s.isValid(answer) && !m.acceptsAnyTicket && !m.acceptsStaleReceipt {
			s.answers[index] = receipt{}
		}
	}
}

func (m *model) normalizeStore(content *store, slot int8) {
	if content.blocksEpoch || m.checksProposals {
		content.blocksEpoch, content.hasAttestation, content.permittedSlot, content.lockedSlot = true, false, none, none
	}
	if m.checksProposals {
		content.nextPermittedSlot = none
	}
	// A lock compares its slot with firstSlot, so a past fence still matters to it.
	if content.firstSlot <= slot && (content.lockedSlot == none || content.firstSlot <= content.lockedSlot) {
		content.firstSlot = 0
	}
	if content.firstProposalSlot <= slot {
		content.firstProposalSlot = 0
	}
}

// findCounterexample searches breadth first, and so returns a shortest trace. It identifies a state by a 64-bit hash:
// among 10^8 states, the probability that a collision hides one is 0.03%.
func (m *model) findCounterexample() (r result) {
	seed, initial := maphash.MakeSeed(), m.getInitialState()
	hashes, parents := []uint64{maphash.Comparable(seed, initial)}, []int32{0}
	visited := map[uint64]struct{}{hashes[0]: {}}
	for level, index := []state{initial}, int32(0); len(level) > 0; {
		var nextLevel []state
		for position := range level {
			s := &level[position]
			if s.proposalCount > 1 || s.attestationCount > 1 {
				return result{trace: m.buildTrace(seed, hashes, parents, index), stateCount: len(hashes)}
			}
			m.visitSuccessors(s, func(successor *state, _ string, _, _ int8) {
				r.hasMovedDuty = r.hasMovedDuty || successor.hasMovedDuty
				hash := m.hashState(seed, successor)
				if _, exists := visited[hash]; !exists {
					visited[hash] = struct{}{}
					nextLevel, hashes, parents = append(nextLevel, *successor), append(
						hashes,
						hash,
					), append(parents, index)
				}
			})
			index++
		}
		level = nextLevel
	}
	r.stateCount = len(hashes)
	return r
}

func (m *model) hashState(seed maphash.Seed, s *state) uint64 {
	m.normalizeState(s)
	return maphash.Comparable(seed, *s)
}

// buildTrace replays the steps that lead to the state at index.
func (m *model) buildTrace(seed maphash.Seed, hashes []uint64, parents []int32, index int32) (trace []string) {
	var path []uint64
	for ; index != 0; index = parents[index] {
		path = append(path, hashes[index])
	}
	current := m.getInitialState()
	for _, hash := range slices.Backward(path) {
		var next state
		var step string
		m.visitSuccessors(&current, func(successor *state, label string, first, second int8) {
			if step == "" && m.hashState(seed, successor) == hash {
				next, step = *successor, fmt.Sprintf(label, first, second)
			}
		})
		current, trace = next, append(trace, step)
	}
	return trace
}
