package replicamodel

import (
	"fmt"
	"slices"
)

type result struct {
	violation violation
	// trace is a shortest path to the violation.
	trace      []string
	stateCount int
	// performed shows that the rules do not achieve safety by firing nothing.
	performed bitSet
}

// findViolation also counts the votes that a slow replica casts after the signer has left the slot.
func (s *state) findViolation() violation {
	if s.signer.hasLeftSlot && listAgreed(new(s.getCastVotes())).getSet()&^s.signer.notified != 0 {
		return silentLoss
	}
	return s.violation
}

// findCounterexample searches breadth first.
func (m *model) findCounterexample() (r result) {
	states, parents, visited := []state{{}}, []int{0}, map[state]struct{}{{}: {}}
	for index := 0; index < len(states) && r.violation == noViolation; index++ {
		r.performed |= states[index].signer.performed
		r.violation = states[index].findViolation()
		if r.violation != noViolation {
			r.trace = m.buildTrace(states, parents, index)
		}
		m.visitSuccessors(states[index], func(successor state, _ step) {
			if _, exists := visited[successor]; !exists {
				visited[successor] = struct{}{}
				states = append(states, successor)
				parents = append(parents, index)
			}
		})
	}
	r.stateCount = len(states)
	return r
}

func (m *model) buildTrace(states []state, parents []int, index int) (trace []string) {
	for ; index != 0; index = parents[index] {
		var found step
		m.visitSuccessors(states[parents[index]], func(successor state, label step) {
			if successor == states[index] {
				found = label
			}
		})
		trace = append(trace, fmt.Sprintf(found.format, found.operands[0], found.operands[1]))
	}
	slices.Reverse(trace)
	return trace
}
