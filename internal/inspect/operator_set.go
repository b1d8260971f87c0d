package inspect

import (
	"cmp"
	"slices"
)

// member is an operator, and the duty types that its signers receive for a validator.
type member struct {
	node        *nodeState
	signedTypes typeMask
}

// operatorSet is an immutable set. The same additions to the same set return the same pointer, so a million validators
// share a few sets, and a result that depends only on a set is computed once. The zero value is empty.
type operatorSet struct {
	// members is in the order of the targets.
	members    []member
	urls       []string
	successors map[member]*operatorSet
	// lastAdded and lastSuccessor cache the last lookup in successors.
	lastAdded     member
	lastSuccessor *operatorSet
}

// addMember returns the set with added, unless it already has that node.
func (s *operatorSet) addMember(added member) *operatorSet {
	if added == s.lastAdded {
		return s.lastSuccessor
	}
	successor := s.successors[added]
	if successor == nil {
		successor = s.newSuccessor(added)
	}
	s.lastAdded = added
	s.lastSuccessor = successor
	return successor
}

func (s *operatorSet) newSuccessor(added member) *operatorSet {
	successor := s
	if !s.hasNode(added.node) {
		successor = &operatorSet{members: append(slices.Clone(s.members), added)}
		slices.SortFunc(successor.members, func(a, b member) int { return cmp.Compare(a.node.index, b.node.index) })
	}
	if s.successors == nil {
		s.successors = map[member]*operatorSet{}
	}
	s.successors[added] = successor
	return successor
}

func (s *operatorSet) addNode(node *nodeState) *operatorSet { return s.addMember(member{node: node}) }

func (s *operatorSet) hasNode(node *nodeState) bool {
	return slices.ContainsFunc(s.members, func(m member) bool { return m.node == node })
}

// listURLs returns a slice that must not be modified.
func (s *operatorSet) listURLs() []string {
	if s.urls == nil {
		s.urls = make([]string, len(s.members))
		for index, m := range s.members {
			s.urls[index] = m.node.URL
		}
	}
	return s.urls
}
