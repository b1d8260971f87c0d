// Package replicamodel is an exhaustive model of one slot at a gateway, from the first vote until a signer has left
// the slot. See README.md.
package replicamodel

import (
	"math/bits"
	"slices"
)

// dutyID is 0 for no duty. A rebuild lists duties in the order of their IDs.
type dutyID uint8

const (
	dutyA dutyID = iota + 1
	dutyB
	// conflictOfA is the validator's duty A in another cluster, or in another slot of a fork. No signer skips it as A.
	conflictOfA
)

// bitSet holds duty IDs or replica indices.
type bitSet uint8

const allDuties bitSet = 1<<dutyA | 1<<dutyB | 1<<conflictOfA

func (s bitSet) hasDuty(id dutyID) bool { return s&(1<<id) != 0 }
func (s bitSet) hasQuorum() bool        { return bits.OnesCount8(uint8(s)) >= 2 }

// dutyList ends at its first 0.
type dutyList [4]dutyID

func (l dutyList) getLength() uint8 { return uint8(slices.Index(l[:], 0)) }

func (l dutyList) appendDuty(id dutyID) dutyList {
	l[l.getLength()] = id
	return l
}

func (l dutyList) getRange(start, end uint8) (part dutyList) {
	copy(part[:], l[start:end])
	return part
}

func (l dutyList) getSet() (set bitSet) {
	for _, id := range l[:l.getLength()] {
		set |= 1 << id
	}
	return set
}

// rules selects a design. The zero value is the product, and each field removes one of its rules.
type rules struct {
	firesAtFirstVote, ignoresCluster, ignoresURL, hasProcessIDs bool
	// endsWithoutWaiting ends a slot at the second replica's slot event.
	endsWithoutWaiting bool
	// Each of these resumes after a requested cursor in one more case.
	resumesInHeadSlot, resumesInRebuiltSlot, resumesInMemory, trustsTwoHistories, trustsPartialHistory bool
	// ignoresRebuildOrder resumes in memory if all replicas have one order, although a rebuild has another.
	ignoresRebuildOrder bool
	// rebuildsForEachEvent lets a cursor continue in another rebuild of its slot.
	rebuildsForEachEvent bool
	// trustsAgreedType omits the event without validators if the type has a duty with two votes.
	trustsAgreedType bool
	// trustsRestartedReplica takes the order of a replica whose restart can have invalidated a vote.
	trustsRestartedReplica bool
}

// wipeMode says what replica 0 can do after it has lost its data directory.
type wipeMode uint8

const (
	noWipe wipeMode = iota
	// fencedWipe casts no further vote, as a replica with a right clock.
	fencedWipe
	// repeatingWipe casts its vote again, and conflictingWipe any vote. Both need a wrong clock.
	repeatingWipe
	conflictingWipe
	// invalidatingRestart keeps the directory. The new process sends any of the stored votes as expired without a cause.
	invalidatingRestart
)

type model struct {
	rules
	duties []dutyID
	wipe   wipeMode
}

type replica struct {
	votes    dutyList
	hasEnded bool
	// wipedCount is the number of votes that a wipe has deleted. They can still be in a gateway's socket.
	wipedCount uint8
	isWiped    bool
	// invalidated holds the votes that a restart has invalidated.
	invalidated bitSet
}

// slotEvents holds a slot's firings in order, and the misses that follow them.
type slotEvents struct {
	firings dutyList
	// reported is allDuties if the slot has an event without validators.
	reported     bitSet
	isOrderKnown bool
}

// history is what a gateway has read of one replica.
type history struct {
	votes                  dutyList
	hasRecords, isComplete bool
	hasRestarted           bool
}

type slotPhase uint8

const (
	headSlot slotPhase = iota
	endedInMemory
	archived
)

type gateway struct {
	// readCounts counts each stream's events. The next slot's event follows the votes.
	readCounts [3]uint8
	events     slotEvents
	phase      slotPhase
	// hasStartedInSlot means that its streams have no upcoming notices, which name a duty before any vote.
	hasStartedInSlot bool
	// invalidated holds the votes of replica 0 that it has read as expired without a cause.
	invalidated bitSet
}

type signer struct {
	cursor dutyID
	// isRequested is true until the gateway has compared the cursor of a new connection with the slot's events.
	isRequested, hasRebuild, hasLeftSlot bool
	rebuild                              slotEvents
	// knownIDs is what it skips, and informed what it has received in any event.
	knownIDs, performed, notified bitSet
}

type state struct {
	replicas  [3]replica
	gateway   gateway
	signer    signer
	violation violation
}

type violation uint8

const (
	noViolation violation = iota
	performedTwice
	// silentLoss is a duty with two votes for which the signer has left the slot without any event.
	silentLoss
	// falseMiss is a duty that is missed although two of its votes had reached the gateway's host.
	falseMiss
)

// listVoters returns the replicas of histories that have voted for id.
func listVoters(histories *[3]history, id dutyID) (voters bitSet) {
	for index := range histories {
		if histories[index].votes.getSet().hasDuty(id) {
			voters |= 1 << index
		}
	}
	return voters
}

// listAgreed returns the duties with two votes.
func listAgreed(histories *[3]history) (agreed dutyList) {
	for id := dutyA; id <= conflictOfA; id++ {
		if listVoters(histories, id).hasQuorum() {
			agreed = agreed.appendDuty(id)
		}
	}
	return agreed
}

// listReported follows tally.listRemaining, for streams without upcoming notices.
func (m *model) listReported(histories *[3]history, firings dutyList) (reported bitSet) {
	var complete bitSet
	for index := range histories {
		if histories[index].isComplete {
			complete |= 1 << index
		}
	}
	if !complete.hasQuorum() && (firings.getLength() == 0 || !m.trustsAgreedType) {
		return allDuties
	}
	for _, id := range m.duties {
		if voters := listVoters(histories, id); voters != 0 && !(complete &^ voters).hasQuorum() {
			reported |= 1 << id
		}
	}
	return reported &^ firings.getSet()
}

// isOrderKnown follows the function of that name in internal/replicas.
func (m *model) isOrderKnown(histories *[3]history, firings dutyList) bool {
	for _, h := range histories {
		isAbstention := h.votes.getLength() == 0 && (h.isComplete || m.trustsPartialHistory)
		if (!h.hasRecords && !m.trustsTwoHistories) || (h.hasRestarted && !m.trustsRestartedReplica) {
			return false
		}
		if h.hasRecords && h.votes != firings && !isAbstention {
			return false
		}
	}
	return true
}

// listRebuilds returns every result of a rebuild. Replica 0 can send any part of its history, or nothing. The others
// send what they have, because a live duty can end the wait for one that has not ended the slot.
func (m *model) listRebuilds(s *state) (rebuilds []slotEvents) {
	var histories [3]history
	for index, r := range s.replicas {
		histories[index] = history{
			r.votes.getRange(r.wipedCount, r.votes.getLength()), !r.isWiped, r.hasEnded && !r.isWiped, r.invalidated != 0,
		}
	}
	whole := histories[0]
	answers := []history{whole, {}}
	for length := range whole.votes.getLength() + 1 {
		answers = append(answers, history{whole.votes.getRange(0, length), whole.hasRecords, false, whole.hasRestarted})
	}
	for _, histories[0] = range answers {
		firings := listAgreed(&histories)
		isOrderKnown := m.resumesInRebuiltSlot || m.isOrderKnown(&histories, firings)
		rebuilds = append(rebuilds, slotEvents{firings, m.listReported(&histories, firings), isOrderKnown})
	}
	return rebuilds
}

// getStreams returns what the gateway has read from its live streams.
func (s *state) getStreams() (streams [3]history) {
	for index, r := range s.replicas {
		readCount, voteCount := s.gateway.readCounts[index], r.votes.getLength()
		streams[index] = history{
			r.votes.getRange(0, min(readCount, voteCount)), true, readCount > voteCount && !r.isWiped, r.invalidated != 0,
		}
	}
	return streams
}

// getCastVotes includes the votes that a wipe has deleted.
func (s *state) getCastVotes() (histories [3]history) {
	for index, r := range s.replicas {
		histories[index].votes = r.votes
	}
	return histories
}

func (s *state) hasUnreadEvent(index int) bool {
	r, readCount := &s.replicas[index], s.gateway.readCounts[index]
	return readCount < r.votes.getLength() || (r.hasEnded && readCount == r.votes.getLength())
}

// hasSlotEnded is true once two replicas have ended the slot. No gateway with a right clock ends it earlier.
func (s *state) hasSlotEnded() bool {
	var ended bitSet
	for index, r := range s.replicas {
		if r.hasEnded {
			ended |= 1 << index
		}
	}
	return ended.hasQuorum()
}
