package deliveries

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// maxListedSubscribers bounds the subscribers that one duty names, because 10,000 can receive each of 2,500 duties.
const maxListedSubscribers = 8

// unknownRank precedes every rank of an Order.
const unknownRank = -1

// statusOrder ranks the deliveries of one duty, from the best.
var statusOrder = []duty.Status{duty.InTime, duty.Released, duty.Unknown, duty.Late}

// Process describes the process that a History belongs to.
type Process struct {
	// FirstSlot is the slot in which it started, and Process generation is that of its event IDs.
	FirstSlot   duty.Slot
	Incarnation uint64
	// HasUnorderedIDs is true in a gateway, where the IDs of a slot's duty events do not give their order.
	HasUnorderedIDs bool
	// Order is nil, or the order in which every subscriber of that gateway has received the slot's firings.
	Order Order
}

// Order ranks the firings of one slot.
type Order interface {
	FindEventRank(duty.EventID) (rank int64, found bool)
	FindRowRank(fired *record.Record, rowIndex int) (rank int64, found bool)
}

// Slot holds a copy of the deliveries of one slot.
type Slot struct {
	process   Process
	isEvicted bool
	// names holds the results of rename, which can be nil.
	rename func(name string, clusterIDs []string) string
	names  map[*subscriber]string
	gate   gateSlot
	fired  firedSlot
	// firedSets caches fired.validators.
	firedSets [duty.TypeCount]map[duty.ValidatorIndex]bool
	// unfilteredRuns holds the runs without a cluster filter, and clusterRuns the others.
	unfilteredRuns []run
	clusterRuns    map[record.ClusterKey][]run
	// boundaries holds the sorted ranks at which one of unfilteredRuns starts or stops covering the slot's firings.
	boundaries []int64
	// unfiltered caches the result of listDeliveries for unfilteredRuns.
	unfiltered map[eventClass][]duty.SubscriberOutcome
}

// eventClass identifies events with equal deliveries. Its id is zero in a gateway, which has one event per validator.
type eventClass struct {
	dutyType duty.Type
	id       duty.EventID
	// boundaryCount is the number of Slot.boundaries up to the event's rank.
	boundaryCount int
}

// ReadSlot returns the deliveries of slot so far.
func (h *History) ReadSlot(slot duty.Slot, process Process) *Slot {
	s := &Slot{process: process, clusterRuns: map[record.ClusterKey][]run{}}
	s.unfiltered = map[eventClass][]duty.SubscriberOutcome{}
	h.mutex.Lock()
	runs := h.listRuns(slot)
	s.fired = h.firings.findPartialSlot(slot)
	s.isEvicted = slot < h.firstCompleteSlot
	if entry := h.gate.slots[slot]; entry != nil {
		s.gate = gateSlot{maps.Clone(entry.isReleased), slices.Clone(entry.attesters)}
	}
	h.mutex.Unlock()
	for _, r := range runs {
		if r.subscriber.clusters == nil {
			s.unfilteredRuns = append(s.unfilteredRuns, r)
			first, last := s.findRanks(&r, slot)
			s.boundaries = append(s.boundaries, first, last+1)
			continue
		}
		for _, cluster := range r.subscriber.clusters.GetKeys() {
			s.clusterRuns[cluster] = append(s.clusterRuns[cluster], r)
		}
	}
	slices.Sort(s.boundaries)
	s.boundaries = slices.Compact(s.boundaries)
	return s
}

func isDutyEventOf(id duty.EventID, slot duty.Slot) bool { return id.Slot == slot && id.Sequence > 0 }

// findRanks returns the ranks of the first and the last firing of slot that r certainly has, if it ends among those.
func (s *Slot) findRanks(r *run, slot duty.Slot) (first, last int64) {
	last = math.MaxInt64 - 1
	hasFirst, hasLast := s.process.Order != nil, s.process.Order != nil
	if hasFirst && isDutyEventOf(r.first, slot) {
		first, hasFirst = s.process.Order.FindEventRank(r.first)
	}
	if hasLast && r.last.Slot <= slot {
		last, hasLast = s.process.Order.FindEventRank(r.last)
	}
	if !hasFirst || !hasLast {
		return 0, unknownRank
	}
	return first, last
}

func (s *Slot) getRank(fired *record.Record, rowIndex int) int64 {
	if s.process.Order != nil {
		if rank, found := s.process.Order.FindRowRank(fired, rowIndex); found {
			return rank
		}
	}
	return unknownRank
}

// RenameSubscribers applies duty.ExplainOptions.RenameSubscriber. It must precede GetOutcome.
func (s *Slot) RenameSubscribers(rename func(name string, clusterIDs []string) string) {
	s.rename = rename
	s.names = map[*subscriber]string{}
}

// GetOutcome returns the delivery of one row of a record of the slot.
func (s *Slot) GetOutcome(fired *record.Record, rowIndex int) duty.DeliveryOutcome {
	event := &fired.Header
	if s.isUnfired(event.Type, fired.Rows.Validators[rowIndex]) {
		if reason := s.getIncompleteReason(event); reason != "" {
			return duty.DeliveryOutcome{Status: duty.Unknown, Reason: reason}
		}
		return duty.DeliveryOutcome{Status: duty.NotDelivered}
	}
	class, rank := eventClass{dutyType: event.Type, id: event.ID}, s.getRank(fired, rowIndex)
	if s.process.HasUnorderedIDs {
		class.id = duty.EventID{}
		class.boundaryCount, _ = slices.BinarySearch(s.boundaries, rank+1)
	}
	shared, isCached := s.unfiltered[class]
	if !isCached {
		shared = s.listDeliveries(s.unfilteredRuns, event, rank)
		s.unfiltered[class] = shared
	}
	cluster := fired.Rows.Clusters[rowIndex]
	own := s.listDeliveries(s.clusterRuns[cluster], event, rank)
	if status := s.gate.getStatus(event.Type, fired.Rows.Validators[rowIndex], cluster); status != "" {
		own = append(own, duty.SubscriberOutcome{Name: GateName, Status: status})
	}
	sharedCount := min(len(shared), maxListedSubscribers)
	listed := sortDeliveries(append(own, shared[:sharedCount]...))
	outcome := duty.DeliveryOutcome{Status: duty.NotDelivered, Reason: s.getIncompleteReason(event)}
	outcome.Subscribers = listed[:min(len(listed), maxListedSubscribers)]
	outcome.OmittedCount = len(listed) - len(outcome.Subscribers) + len(shared) - sharedCount
	if len(listed) > 0 {
		outcome.Status = listed[0].Status
	}
	switch {
	case outcome.Status == duty.InTime, outcome.Status == duty.Released:
	case outcome.Reason != "":
		outcome.Status = duty.Unknown
	case outcome.Status == duty.Unknown:
		outcome.Reason = duty.ReasonDisconnected
	}
	return outcome
}

// getIncompleteReason returns the empty reason if the history has every delivery of event.
func (s *Slot) getIncompleteReason(event *duty.Event) duty.Reason {
	isOwnEvent := !s.process.HasUnorderedIDs && event.ID.Incarnation == s.process.Incarnation
	switch {
	case event.Slot <= s.process.FirstSlot && !isOwnEvent:
		return duty.ReasonRestart
	case s.isEvicted:
		return duty.ReasonPruned
	}
	return ""
}

func (s *Slot) listDeliveries(runs []run, event *duty.Event, rank int64) (deliveries []duty.SubscriberOutcome) {
	for index := range runs {
		if status := s.getRunStatus(&runs[index], event, rank); status != "" {
			deliveries = append(deliveries, duty.SubscriberOutcome{Name: s.getName(runs[index].subscriber), Status: status})
		}
	}
	return sortDeliveries(deliveries)
}

func (s *Slot) getName(receiver *subscriber) string {
	if s.rename == nil {
		return receiver.name
	}
	if _, isRenamed := s.names[receiver]; !isRenamed {
		s.names[receiver] = s.rename(receiver.name, receiver.clusters.GetIDs())
	}
	return s.names[receiver]
}

// getRunStatus returns the empty status if r, which overlaps the slot of event, does not have event.
func (s *Slot) getRunStatus(r *run, event *duty.Event, rank int64) duty.Status {
	id := event.ID
	if s.process.HasUnorderedIDs { // Only the slot counts, and that a duty event follows its slot event.
		id = duty.EventID{Slot: event.Slot, Sequence: 1}
	}
	switch types := r.subscriber.types; {
	case len(types) > 0 && !slices.Contains(types, event.Type):
		return ""
	case s.process.HasUnorderedIDs && (isDutyEventOf(r.first, event.Slot) || isDutyEventOf(r.last, event.Slot)):
		if first, last := s.findRanks(r, event.Slot); rank < first || rank > last {
			return duty.Unknown
		}
	case id.Compare(r.first) < 0, id.Compare(r.last) > 0:
		return ""
	}
	if r.isLate {
		return duty.Late
	}
	return duty.InTime
}

// sortDeliveries keeps the best delivery of each name, and sorts those by status and name.
func sortDeliveries(deliveries []duty.SubscriberOutcome) []duty.SubscriberOutcome {
	compareStatuses := func(a, b duty.SubscriberOutcome) int {
		return slices.Index(statusOrder, a.Status) - slices.Index(statusOrder, b.Status)
	}
	slices.SortFunc(deliveries, func(a, b duty.SubscriberOutcome) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), compareStatuses(a, b))
	})
	deliveries = slices.CompactFunc(deliveries, func(a, b duty.SubscriberOutcome) bool { return a.Name == b.Name })
	slices.SortStableFunc(deliveries, compareStatuses)
	return deliveries
}
