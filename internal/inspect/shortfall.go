package inspect

import (
	"bytes"
	"cmp"
	"slices"

	"bifrost.internal/dutyd/duty"
)

// Shortfall holds a cluster's duties of one slot and type that fewer operators than the threshold are known to have
// fired under one root. If no operator resolved the duties, Validators is empty, and so is Cluster if several are
// affected.
type Shortfall struct {
	Slot       duty.Slot             `json:"slot"`
	Type       duty.Type             `json:"type"`
	Cluster    string                `json:"cluster"`
	Validators []duty.ValidatorIndex `json:"validators"`
	FiredCount int                   `json:"fired_count"`
	// Certain is false if operators whose outcome is unknown can have completed the quorum, or if Validators is empty.
	Certain bool `json:"certain"`
}

// dutyGroup identifies duties of which a validator has at most one. Attestations and aggregations have slot 0, because
// a reorg can move them within their epoch.
type dutyGroup struct {
	epoch    duty.Epoch
	slot     duty.Slot
	dutyType duty.Type
}

type nodeEvent struct {
	node *nodeState
	*duty.Event
}

// compareAssignments returns 0 for events of the same slot and dependent root. Only their firings form a quorum.
func compareAssignments(a, b nodeEvent) int {
	return cmp.Or(cmp.Compare(a.Slot, b.Slot), bytes.Compare(a.DependentRoot[:], b.DependentRoot[:]))
}

// dutyTally counts the firings of one validator's duty. It is small, because each access is to another cache line. The
// zero value means that no event names the duty.
type dutyTally struct {
	// assignment and best number events from 1. assignment starts the one whose firings currentCount counts, and best
	// the one that most operators, firedCount, have fired.
	assignment, best         int32
	currentCount, firedCount int16
}

// shortDuty is a duty without a quorum.
type shortDuty struct {
	validator  *fleetValidator
	slot       duty.Slot
	firedCount int
	// known have fired or missed the duty, and uncertain may have fired it without a record.
	known, uncertain *operatorSet
}

// shortfallFinder handles one dutyGroup at a time, so that one tally per validator serves them all.
type shortfallFinder struct {
	*fleet
	threshold, downCount int
	unresolved           map[batchKey]map[*nodeState]bool
	// tallies and shortNumbers are parallel to fleet.validators. The latter has an index into short plus 1, or 0.
	tallies      []dutyTally
	shortNumbers []int32
	// counted holds the positions whose tally is not zero.
	counted []int32
	short   []shortDuty
}

func (f *fleet) listShortfalls(threshold int) []Shortfall {
	finder := shortfallFinder{fleet: f, threshold: threshold, unresolved: findUnresolvedBatches(f.nodes)}
	finder.tallies = make([]dutyTally, len(f.validators))
	finder.shortNumbers = make([]int32, len(f.validators))
	for _, node := range f.nodes {
		if !node.hasValidators {
			finder.downCount++
		}
	}
	// Each batch has one slot and type. Sorting those instead of millions of rows saves seconds once a whole fleet
	// fails.
	batches := slices.Collect(slices.Chunk(listUnresolvedBatches(finder.unresolved, f.clusters), 1))
	for group, events := range groupEvents(f.nodes) {
		batches = append(batches, finder.listBatches(group.dutyType, events)...)
	}
	slices.SortStableFunc(batches, func(a, b []Shortfall) int {
		return cmp.Or(cmp.Compare(a[0].Slot, b[0].Slot), cmp.Compare(a[0].Type, b[0].Type))
	})
	if len(batches) == 0 {
		return []Shortfall{}
	}
	return slices.Concat(batches...)
}

// groupEvents sorts each group by assignment.
func groupEvents(nodes []*nodeState) map[dutyGroup][]nodeEvent {
	groups := map[dutyGroup][]nodeEvent{}
	for _, node := range nodes {
		for index := range node.events {
			event := &node.events[index]
			// An attestation that a reorg has aborted exists on every branch, and its record blocks the new one.
			if event.Reason == duty.ReasonAlreadyFired || event.Reason == duty.ReasonReorg && event.Type != duty.Attester {
				continue // The duty belongs to another slot, or no longer exists.
			}
			group := dutyGroup{event.Epoch, event.Slot, event.Type}
			if event.Type == duty.Attester || event.Type == duty.Aggregator {
				group.slot = 0
			}
			groups[group] = append(groups[group], nodeEvent{node, event})
		}
	}
	for _, events := range groups {
		slices.SortStableFunc(events, compareAssignments)
	}
	return groups
}

// listBatches returns the shortfalls of one group, by slot.
func (s *shortfallFinder) listBatches(dutyType duty.Type, events []nodeEvent) (batches [][]Shortfall) {
	s.countFirings(events)
	s.collectShortDuties(events)
	if len(s.short) == 0 {
		return nil
	}
	s.findKnownOutcomes(events)
	entriesBySlot := map[duty.Slot][]shortEntry{}
	for index := range s.short {
		short := &s.short[index]
		entry := shortEntry{short.validator.index, short.validator.cluster.rank, int16(short.firedCount), false}
		entry.isCertain = short.firedCount+s.countUnknownOutcomes(short, dutyType) < s.threshold
		entriesBySlot[short.slot] = append(entriesBySlot[short.slot], entry)
	}
	clear(s.shortNumbers)
	for slot, entries := range entriesBySlot {
		batches = append(batches, s.listRows(slot, dutyType, entries))
	}
	return batches
}

// shortEntry is a shortDuty as it is reported.
type shortEntry struct {
	index       duty.ValidatorIndex
	clusterRank int32
	firedCount  int16
	isCertain   bool
}

// getRowKey is equal for the entries of one Shortfall, and orders the rows by cluster and then by firedCount.
func (e shortEntry) getRowKey() int64 {
	key := int64(e.clusterRank)<<32 | int64(e.firedCount)<<1
	if e.isCertain {
		key |= 1
	}
	return key
}

func (s *shortfallFinder) listRows(slot duty.Slot, dutyType duty.Type, entries []shortEntry) []Shortfall {
	slices.SortFunc(entries, func(a, b shortEntry) int {
		return cmp.Or(cmp.Compare(a.getRowKey(), b.getRowKey()), cmp.Compare(a.index, b.index))
	})
	rows, indices, start := make([]Shortfall, 0, len(entries)), make([]duty.ValidatorIndex, len(entries)), 0
	for number, entry := range entries {
		indices[number] = entry.index
		if end := number + 1; end == len(entries) || entries[end].getRowKey() != entry.getRowKey() {
			id := s.clusters[entry.clusterRank].id
			rows = append(rows, Shortfall{slot, dutyType, id, indices[start:end:end], int(entry.firedCount), entry.isCertain})
			start = end
		}
	}
	return rows
}

func (s *shortfallFinder) countFirings(events []nodeEvent) {
	var assignment int32
	for eventIndex, event := range events {
		if eventIndex == 0 || compareAssignments(events[eventIndex-1], event) != 0 {
			assignment = int32(eventIndex + 1)
		}
		var increment int16
		if hasFired(event.Event) {
			increment = 1
		}
		for _, index := range event.Validators {
			position := s.findPosition(index)
			if position < 0 {
				continue
			}
			tally := &s.tallies[position]
			if tally.assignment == 0 {
				s.counted = append(s.counted, int32(position))
			}
			if tally.assignment != assignment {
				tally.assignment = assignment
				tally.currentCount = 0
			}
			tally.currentCount += increment
			if tally.currentCount >= tally.firedCount {
				tally.firedCount = tally.currentCount
				tally.best = assignment
			}
		}
	}
}

// collectShortDuties replaces short, and clears the tallies.
func (s *shortfallFinder) collectShortDuties(events []nodeEvent) {
	s.short = s.short[:0]
	for _, position := range s.counted {
		if tally := s.tallies[position]; int(tally.firedCount) < s.threshold {
			slot := events[tally.best-1].Slot
			s.short = append(s.short, shortDuty{&s.validators[position], slot, int(tally.firedCount), s.empty, s.empty})
			s.shortNumbers[position] = int32(len(s.short))
		}
		s.tallies[position] = dutyTally{}
	}
	s.counted = s.counted[:0]
}

// findKnownOutcomes lets a node's firing, or else its first event, decide whether its outcome is known.
func (s *shortfallFinder) findKnownOutcomes(events []nodeEvent) {
	for _, event := range events {
		// The operator's standby can have fired in a downtime.
		mayHaveFired := event.Status == duty.Unconfirmed || event.Reason == duty.ReasonHistoryUnknown ||
			event.Reason == duty.ReasonDowntime
		for _, index := range event.Validators {
			position := s.findPosition(index)
			if position < 0 || s.shortNumbers[position] == 0 {
				continue
			}
			short := &s.short[s.shortNumbers[position]-1]
			if hasFired(event.Event) || !mayHaveFired && !short.uncertain.hasNode(event.node) {
				short.known = short.known.addNode(event.node)
			} else {
				short.uncertain = short.uncertain.addNode(event.node)
			}
		}
	}
}

// countUnknownOutcomes counts the operators that may have fired the duty.
func (s *shortfallFinder) countUnknownOutcomes(short *shortDuty, dutyType duty.Type) int {
	count := s.downCount + short.validator.cluster.hiddenCount
	for _, m := range short.validator.cluster.members.members {
		if short.known.hasNode(m.node) {
			continue
		}
		// A node without an event for the duty can have taken over the validator from another since.
		hasMissedBatch := m.node.hasHistory(short.slot) && s.unresolved[batchKey{short.slot, dutyType}][m.node]
		if short.uncertain.hasNode(m.node) || !hasMissedBatch {
			count++
		}
	}
	return count
}
