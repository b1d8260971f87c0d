package main

import (
	"fmt"
	"slices"
)

// The standby model has two hosts, of which at most one runs. Commits are atomic here, because model.go covers their
// steps. Root r assigns the validator to slot r.
const (
	takeoverTicks    = 2
	standbyFirstTick = -5
	// longAgoTick dates an init that precedes the first start by more than an epoch.
	longAgoTick = -100
	primary     = 0
	standby     = 1
)

var hostNames = [...]string{"primary", "standby"}

type hostStore struct {
	// rootInUse and lockedSlot are noSlot if the store has no attester set, or no lock, of epoch e.
	rootInUse, lockedSlot int8
	// knownRoots has a bit per stored root, and downtimeSlots a bit per slot of a downtime that no lock exempts.
	knownRoots, downtimeSlots uint8
	// blockedRoots has a bit per root under which the fence of a downtime across the epoch's start permits no
	// attestation.
	blockedRoots      uint8
	firstUnfencedSlot int8
	// blocksEpoch is true after an attestation or a fence of the epoch.
	blocksEpoch         bool
	wasDownAtEpochStart bool
	needsSingleRoot     bool
	isNeverUsed         bool
	// hasEarlierFence is true once a start without a set has set a fence. Only blocksEpochAfterFence sets it.
	hasEarlierFence bool
	// isSetOfDowntime is true if the store's first set was fetched in a takeover delay that no process has completed.
	isSetOfDowntime bool
}

var (
	emptyHostStore   = hostStore{rootInUse: noSlot, lockedSlot: noSlot}
	blockedHostStore = hostStore{rootInUse: noSlot, lockedSlot: noSlot, blocksEpoch: true}
)

type host struct {
	store                    hostStore
	hasMarker, isInterrupted bool
	// hadForkAtStop is true if a process with this marker saw a fork that was still served at the last stop.
	// isForkInherited is true if that was not the last process.
	hadForkAtStop, isForkInherited bool
	stoppedAt                      int8
}

type forkState int8

const (
	beforeFork forkState = iota
	forkServed
	// forkSeen means that the guarded host has seen the fork since the other last ran.
	forkSeen
	afterFork
)

type standbyState struct {
	tick, fireCount, canonicalRoot int8
	visitedRoots                   uint8
	// lastHost is the running host. takeoverRemainder is the part of its takeover delay that has not elapsed.
	lastHost, takeoverRemainder int8
	isRunning, hasBackup        bool
	waitsForVerifiedRoot        bool
	// forkRoot is served beside canonicalRoot while fork is forkServed or forkSeen.
	fork     forkState
	forkRoot int8
	// hasSeenFork is true once an upstream has served forkRoot to the running process.
	hasSeenFork bool
	hosts       [2]host
	backup      hostStore
}

// downtimeRules lists deviations from the rules of release 0.3.0.
type downtimeRules struct {
	locksOnlyAtStop bool
	// fencesByDueInstant blocks the duties that are due by 2 x max-drift after the start, instead of whole slots.
	fencesByDueInstant bool
	// trustsStoredSet blocks no epoch whose attester set is stored.
	trustsStoredSet bool
	// blocksEpochWithoutSet blocks an epoch without a stored set after any downtime, also one inside that epoch.
	blocksEpochWithoutSet bool
	// blocksEpochAfterFence does that only if an earlier start has set a fence.
	blocksEpochAfterFence bool
	// marksSetOfDowntime permits no root for a set with isSetOfDowntime.
	marksSetOfDowntime bool
	// skipsFirstStartFence sets no fence at the first start after init. trustsRecentInit omits only its epoch part.
	skipsFirstStartFence, trustsRecentInit bool
	// blocksEpochOnRootChange blocks the epoch if the node was down at its start, and knows two roots.
	blocksEpochOnRootChange bool
	// requiresVerifiedRoot lets such a node attest only once an upstream has confirmed its root to this process.
	requiresVerifiedRoot bool
	omitsTakeoverDelay   bool
	// permitsOnlyStoredRoot lets such a node attest only under the root that was in use before the downtime. A first
	// start has no such root, and can use any.
	permitsOnlyStoredRoot bool
	// storesSetBeforeFence lets a process store a fetched set, and crash before its fence is durable.
	storesSetBeforeFence bool
	// revocation says what a process does with the permitted root when an upstream serves another one.
	revocation revocationRule
	// ignoresOtherChain exempts an upstream of another chain from the revocation, because it has no vote.
	ignoresOtherChain bool
	// revokesAtStop permits no root if an upstream served another one at the stop.
	revokesAtStop bool
	// forgetsForkAtRestart limits revokesAtStop to a fork that the last process has seen itself.
	forgetsForkAtRestart bool
	// expiresInit blocks the epoch of a first start that does not follow its init at once, even inside one epoch.
	expiresInit bool
}

type revocationRule int8

const (
	keepsPermittedRoot revocationRule = iota
	revokesInMemory
	revokesDurably
)

type standbyOrigin int8

const (
	withoutInit standbyOrigin = iota
	afterOldInit
	afterRecentInit
	// afterExpiredInit is an init before or inside the epoch that the first start does not follow at once.
	afterExpiredInit
)

type standbyFaults struct {
	slotCount int8
	// keepsMarker[h] lets host h start with its marker after the other host has run, against the manual.
	keepsMarker [2]bool
	origin      standbyOrigin
	// rootCount bounds the distinct roots. revertsReorgs lets the chain return to an earlier one.
	rootCount     int
	revertsReorgs bool
	// firesStoredSet[h] lets host h fire its stored set after a reorg, because no upstream answers. An upstream that
	// confirms an orphaned root is equal to a reverted reorg.
	firesStoredSet                 [2]bool
	hasEarlierOffset, takesBackups bool
	// hasFork lets an upstream serve another root, which either host can elect. It answers before the guarded host's
	// first lock or attestation, and lasts until that host has seen it, unless hidesFork is true.
	hasFork, hidesFork bool
	// endsForkInDowntime lets a fork that the guarded host saw at its stop end before that host returns.
	endsForkInDowntime bool
	// isForkAnotherChain gives that upstream another genesis. Only a store without a set can bind to it.
	isForkAnotherChain bool
}

type standbyModel struct {
	downtimeRules
	standbyFaults
}

type standbyVisitor func(successor standbyState, label string, hostIndex, argument int8)

func (m *standbyModel) listInitialStates() (states []standbyState) {
	for root := range m.slotCount {
		s := standbyState{tick: standbyFirstTick, canonicalRoot: root, visitedRoots: 1 << root, isRunning: true}
		s.hosts[primary], s.hosts[standby] = host{store: emptyHostStore, hasMarker: true}, host{store: emptyHostStore}
		if h := &s.hosts[standby]; m.origin != withoutInit {
			h.store.isNeverUsed, h.hasMarker, h.stoppedAt = true, true, standbyFirstTick-takeoverTicks
			if m.origin == afterOldInit {
				h.stoppedAt = longAgoTick
			}
		}
		states = append(states, s)
		if m.origin == afterExpiredInit {
			s.hosts[standby].stoppedAt = takeoverTicks
			states = append(states, s)
		}
	}
	return states
}

func (m *standbyModel) getOffset(hostIndex int8) int8 {
	if m.hasEarlierOffset && hostIndex == standby {
		return 0
	}
	return defaultOffset
}

func (m *standbyModel) visitSuccessors(s standbyState, visit standbyVisitor) {
	if s.tick+1 < m.slotCount*ticksPerSlot {
		next := s
		next.tick, next.takeoverRemainder = s.tick+1, max(s.takeoverRemainder-1, 0)
		if store := &next.hosts[s.lastHost].store; s.isRunning && next.takeoverRemainder == 0 {
			store.isSetOfDowntime = false
		}
		visit(next, "t=%[2]d", 0, next.tick)
	}
	m.visitReorgs(s, visit)
	if m.hasFork {
		m.visitForkSteps(s, visit)
	}
	if !s.isRunning {
		m.visitStarts(s, primary, visit)
		m.visitStarts(s, standby, visit)
	}
	if m.takesBackups && !s.hasBackup && s.isRunning {
		next := s
		next.hasBackup, next.backup = true, s.hosts[s.lastHost].store
		visit(next, "back up the %[1]s", s.lastHost, 0)
	}
	if s.isRunning {
		m.visitRunningSteps(s, visit)
	}
}

func (m *standbyModel) visitReorgs(s standbyState, visit standbyVisitor) {
	visitedCount := 0
	for root := range m.slotCount {
		visitedCount += int(s.visitedRoots >> root & 1)
	}
	for root := range m.slotCount {
		isVisited := s.visitedRoots&(1<<root) != 0
		if root != s.canonicalRoot && (isVisited && m.revertsReorgs || !isVisited && visitedCount < m.rootCount) {
			next := s
			next.canonicalRoot, next.visitedRoots = root, s.visitedRoots|1<<root
			visit(next, "reorg to slot %[2]d", 0, root)
		}
	}
}

// visitStarts visits each start of a host, under each clock error and after each fault of its store.
func (m *standbyModel) visitStarts(s standbyState, hostIndex int8, visit standbyVisitor) {
	visitStart := func(h host, label string) {
		next := s
		next.hosts[hostIndex] = h
		for clockError := int8(-maxDrift); clockError <= maxDrift; clockError++ {
			visit(m.startHost(next, hostIndex, s.tick+clockError), label, hostIndex, clockError)
		}
	}
	if h := s.hosts[hostIndex]; h.hasMarker && (!h.store.isNeverUsed || s.tick-h.stoppedAt >= takeoverTicks) {
		visitStart(h, "%[1]s starts with its marker (clock %+[2]d)")
	}
	if m.storesSetBeforeFence {
		next := s
		store := &next.hosts[hostIndex].store
		store.rootInUse = s.canonicalRoot
		store.knownRoots |= 1 << s.canonicalRoot
		visit(next, "%[1]s starts, stores slot %[2]d and crashes before its fence", hostIndex, s.canonicalRoot)
	}
	visitStart(host{store: emptyHostStore}, "%[1]s starts empty (clock %+[2]d)")
	visitStart(host{store: s.hosts[hostIndex].store}, "%[1]s starts without its marker (clock %+[2]d)")
	visitStart(host{store: s.hosts[1-hostIndex].store}, "%[1]s starts with a copy of the other store (clock %+[2]d)")
	if s.hasBackup {
		visitStart(host{store: s.backup}, "%[1]s starts with the backup (clock %+[2]d)")
	}
}

// normalizeState merges states that permit the same firings.
func (m *standbyModel) normalizeState(s *standbyState) {
	if m.revertsReorgs && m.rootCount == int(m.slotCount) {
		s.visitedRoots = 1<<m.slotCount - 1
	}
	for index := range s.hosts {
		h := &s.hosts[index]
		switch isRunning := s.isRunning && int(s.lastHost) == index; {
		case h.store.blocksEpoch || h.store.firstUnfencedSlot == m.slotCount:
			*h = (host{store: blockedHostStore})
			if isRunning {
				s.takeoverRemainder = 0
			}
		case !h.hasMarker:
			*h = host{store: h.store}
		case !isRunning && s.tick-h.stoppedAt >= takeoverTicks:
			h.isInterrupted = false
			if h.stoppedAt < 0 {
				h.stoppedAt = min(h.stoppedAt, standbyFirstTick)
			}
		}
	}
	if !s.isRunning {
		s.lastHost = primary
	}
}

// countBlockedSlots returns the number of slots whose instant at offset precedes dueBefore.
func (m *standbyModel) countBlockedSlots(dueBefore, offset int8) (slotCount int8) {
	for slotCount < m.slotCount && slotCount*ticksPerSlot+offset < dueBefore {
		slotCount++
	}
	return slotCount
}

func (m *standbyModel) startHost(s standbyState, hostIndex, estimate int8) standbyState {
	h := &s.hosts[hostIndex]
	store, latest := &h.store, estimate+maxDrift
	dueBefore := latest + maxDrift + 1
	isFirstStart, isExempt := store.isNeverUsed, store.lockedSlot != noSlot
	s.takeoverRemainder = takeoverTicks
	switch {
	case !h.hasMarker:
		store.firstUnfencedSlot = max(store.firstUnfencedSlot, m.countBlockedSlots(dueBefore, 0))
		store.blocksEpoch = store.blocksEpoch || latest >= 0 && !isExempt
	case s.tick-h.stoppedAt < takeoverTicks && !h.isInterrupted, isFirstStart && m.skipsFirstStartFence:
		s.takeoverRemainder = 0
	default:
		endSlot := m.countBlockedSlots(dueBefore, 0)
		if m.fencesByDueInstant {
			endSlot = m.countBlockedSlots(dueBefore, m.getOffset(hostIndex))
		}
		store.firstUnfencedSlot = max(store.firstUnfencedSlot, endSlot)
		if latest < 0 || isExempt {
			break
		}
		downSince := estimate - maxDrift - (s.tick - h.stoppedAt)
		isTrusted := m.trustsStoredSet && store.rootInUse != noSlot ||
			m.trustsRecentInit && isFirstStart && h.stoppedAt != longAgoTick
		needsSet := downSince < 0 || m.blocksEpochWithoutSet || store.hasEarlierFence
		knowsFork := m.revokesAtStop && h.hadForkAtStop && (!m.forgetsForkAtRestart || !h.isForkInherited)
		isInitExpired := m.expiresInit && isFirstStart && m.origin == afterExpiredInit
		store.blocksEpoch = store.blocksEpoch || needsSet && !isTrusted || isInitExpired ||
			(knowsFork || store.isSetOfDowntime) && downSince < 0
		store.wasDownAtEpochStart = store.wasDownAtEpochStart || m.requiresVerifiedRoot && downSince < 0
		store.needsSingleRoot = store.needsSingleRoot || m.blocksEpochOnRootChange && downSince < 0
		if m.permitsOnlyStoredRoot && downSince < 0 && store.rootInUse != noSlot {
			store.blockedRoots |= ^uint8(1 << store.rootInUse)
		}
		for slot := max(downSince, 0) / ticksPerSlot; slot < endSlot; slot++ {
			store.downtimeSlots |= 1 << slot
		}
	}
	if m.blocksEpochAfterFence && s.takeoverRemainder > 0 && store.rootInUse == noSlot {
		store.hasEarlierFence = true
	}
	if m.omitsTakeoverDelay {
		s.takeoverRemainder = 0
	}
	store.isNeverUsed, h.hasMarker, h.isInterrupted, h.stoppedAt = false, true, false, 0
	h.isForkInherited = false
	store.applyRootChange()
	s.isRunning, s.lastHost = true, hostIndex
	staysSeen := m.endsForkInDowntime && s.hosts[m.getGuardedHost()].hadForkAtStop
	if hostIndex != m.getGuardedHost() && s.fork == forkSeen && !staysSeen {
		s.fork = forkServed
	}
	s.waitsForVerifiedRoot = m.requiresVerifiedRoot && m.firesStoredSet[hostIndex] && store.wasDownAtEpochStart
	if other := &s.hosts[1-hostIndex]; !m.keepsMarker[1-hostIndex] && !other.store.isNeverUsed {
		*other = host{store: other.store}
	}
	return s
}

// applyRootChange blocks the validator if a known root that is not in use assigns it to a downtime.
func (store *hostStore) applyRootChange() {
	if store.rootInUse != noSlot {
		replacedRoots := store.knownRoots &^ (1 << store.rootInUse)
		store.blocksEpoch = store.blocksEpoch || replacedRoots&store.downtimeSlots != 0 ||
			replacedRoots != 0 && store.needsSingleRoot
	}
}

func (m *standbyModel) fetchSet(s standbyState, root int8) standbyState {
	s.waitsForVerifiedRoot = false
	store := &s.hosts[s.lastHost].store
	if m.marksSetOfDowntime && store.rootInUse == noSlot && s.takeoverRemainder > 0 {
		store.isSetOfDowntime = true
	}
	store.rootInUse = root
	store.hasEarlierFence = false // It matters only without a set.
	store.knownRoots |= 1 << root
	store.applyRootChange()
	return s
}

func stopHost(s standbyState) standbyState {
	h := &s.hosts[s.lastHost]
	h.stoppedAt, h.isInterrupted = s.tick, s.takeoverRemainder > 0
	if h.isInterrupted {
		h.stoppedAt -= takeoverTicks - s.takeoverRemainder
	}
	s.isRunning, s.takeoverRemainder, s.waitsForVerifiedRoot = false, 0, false
	h.hadForkAtStop = (s.hasSeenFork || h.hadForkAtStop) && s.isForkServed()
	h.isForkInherited = h.hadForkAtStop && !s.hasSeenFork
	s.hasSeenFork = false
	return s
}

func (m *standbyModel) visitRunningSteps(s standbyState, visit standbyVisitor) {
	visit(stopHost(s), "%[1]s stops", s.lastHost, 0)
	store := s.hosts[s.lastHost].store
	if store.blocksEpoch {
		return
	}
	slot := store.rootInUse
	if slot != s.canonicalRoot || s.waitsForVerifiedRoot {
		visit(m.fetchSet(s, s.canonicalRoot), "%[1]s fetches slot %[2]d", s.lastHost, s.canonicalRoot)
	}
	isServed := slot == s.canonicalRoot || s.isForkServed() && slot == s.forkRoot
	if slot == noSlot || !isServed && !m.firesStoredSet[s.lastHost] {
		return
	}
	if s.takeoverRemainder > 0 || s.waitsForVerifiedRoot || m.isBlockedByFork(&s) {
		return
	}
	if s.tick >= 0 && store.lockedSlot == noSlot {
		next := s
		next.hosts[s.lastHost].store.lockedSlot = slot
		if m.locksOnlyAtStop {
			visit(stopHost(next), "%[1]s stops and locks slot %[2]d", s.lastHost, slot)
			if m.takesBackups && !s.hasBackup {
				next.hasBackup, next.backup = true, next.hosts[s.lastHost].store
				visit(stopHost(next), "%[1]s stops, locks slot %[2]d and is backed up", s.lastHost, slot)
			}
		} else {
			visit(next, "%[1]s locks slot %[2]d", s.lastHost, slot)
		}
	}
	if store.blockedRoots&(1<<slot) != 0 {
		return
	}
	isPermitted := store.lockedSlot == noSlot || slot == store.lockedSlot ||
		slot > store.lockedSlot && store.lockedSlot >= store.firstUnfencedSlot
	for clockError := int8(-maxDrift); clockError <= maxDrift; clockError++ {
		sinceSlotStart := s.tick + clockError - slot*ticksPerSlot
		isInWindow := sinceSlotStart >= max(m.getOffset(s.lastHost), maxDrift) && sinceSlotStart+maxDrift < ticksPerSlot
		if isInWindow && isPermitted && slot >= store.firstUnfencedSlot {
			next := s
			next.fireCount++
			next.hosts[s.lastHost].store = blockedHostStore
			visit(next, "%[1]s FIRES in slot %[2]d", s.lastHost, slot)
		}
	}
}

// findCounterexample searches breadth first. It returns a shortest trace to a second firing, or nil.
func (m *standbyModel) findCounterexample() (trace []string, stateCount int) {
	const noParent = -1
	states, visited := m.listInitialStates(), map[standbyState]struct{}{}
	parents := slices.Repeat([]int32{noParent}, len(states))
	for index := 0; index < len(states); index++ {
		if states[index].fireCount < 2 {
			m.visitSuccessors(states[index], func(successor standbyState, _ string, _, _ int8) {
				m.normalizeState(&successor)
				if _, exists := visited[successor]; !exists {
					visited[successor] = struct{}{}
					states, parents = append(states, successor), append(parents, int32(index))
				}
			})
			continue
		}
		for isLaterStepATick := false; parents[index] != noParent; index = int(parents[index]) {
			var step string
			m.visitSuccessors(states[parents[index]], func(successor standbyState, label string, hostIndex, argument int8) {
				if m.normalizeState(&successor); successor == states[index] && step == "" {
					step = fmt.Sprintf(label, hostNames[hostIndex], argument)
				}
			})
			isTick := states[index].tick != states[parents[index]].tick
			if !isTick || !isLaterStepATick {
				trace = append(trace, step)
			}
			isLaterStepATick = isTick
		}
		slices.Reverse(trace)
		return trace, len(states)
	}
	return nil, len(states)
}
