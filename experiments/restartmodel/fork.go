package main

func (s *standbyState) isForkServed() bool { return s.fork == forkServed || s.fork == forkSeen }

// getGuardedHost returns the host that can start with a marker after the other has run.
func (m *standbyModel) getGuardedHost() int8 {
	if m.origin == withoutInit {
		return primary
	}
	return standby
}

// visitForkSteps visits the start and the end of the fork, and what the running process can learn of it.
func (m *standbyModel) visitForkSteps(s standbyState, visit standbyVisitor) {
	for root := int8(0); root < m.slotCount && s.fork == beforeFork; root++ {
		if root != s.canonicalRoot {
			next := s
			next.fork = forkServed
			next.forkRoot = root
			visit(next, "an upstream forks to slot %[2]d", 0, root)
		}
	}
	if s.fork == forkSeen || s.fork == forkServed && m.hidesFork {
		next := s
		next.fork = afterFork
		next.forkRoot = 0
		visit(next, "the fork to slot %[2]d ends", 0, s.forkRoot)
	}
	if !s.isRunning || !s.isForkServed() {
		return
	}
	next := s
	next.hasSeenFork = true
	if s.lastHost == m.getGuardedHost() {
		next.fork = forkSeen
	}
	store := &next.hosts[s.lastHost].store
	if m.getRevocationRule() == revokesDurably && store.wasDownAtEpochStart {
		// The upstreams now serve two roots, so at least one is not the permitted one.
		store.blocksEpoch = true
	}
	visit(next, "%[1]s sees slot %[2]d", s.lastHost, s.forkRoot)
	if !m.isForkAnotherChain || store.rootInUse == noSlot {
		visit(m.fetchSet(next, s.forkRoot), "%[1]s elects slot %[2]d", s.lastHost, s.forkRoot)
	}
}

// getRevocationRule returns the rule that applies to the model's fork.
func (m *standbyModel) getRevocationRule() revocationRule {
	if m.isForkAnotherChain && m.ignoresOtherChain {
		return keepsPermittedRoot
	}
	return m.revocation
}

// isBlockedByFork reports whether the running process still waits for the forked upstream's answer, or has revoked its
// permitted root in memory.
func (m *standbyModel) isBlockedByFork(s *standbyState) bool {
	if s.hasSeenFork {
		return m.getRevocationRule() == revokesInMemory && s.hosts[s.lastHost].store.wasDownAtEpochStart
	}
	return s.lastHost == m.getGuardedHost() && s.isForkServed() && !m.hidesFork
}
