package replicas

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
)

// replica is what a Machine knows of one URL.
type replica struct {
	stream
	// status is nil unless the last status request has succeeded.
	status                *duty.NodeStatus
	statusID, statusError string
	// clockGap is the distance between its clock's interval and the gateway's. If it is positive, one of them is wrong.
	clockGap time.Duration
	// revokedUntil is duty.StoreStatus.RevokedUntil of the last successful status request.
	revokedUntil time.Time
	// roundTrip is the duration of the last successful status request.
	roundTrip time.Duration
	// chain is from the last status that had one.
	chain *duty.ChainSpec
	// lastGeneration is the last processGeneration, and outlasts the stream.
	lastGeneration uint64

	voteCount, disagreementCount, absenceCount uint64
	voteLag                                    time.Duration
}

// stream is the state of one connection.
type stream struct {
	Voter
	isOpen bool
	err    string
	// requestedSlot had begun at the connection, so the stream has no upcoming notice of it.
	requestedSlot duty.Slot
	// slot is that of the last slot event if hasSentSlot is true, and otherwise the requested one.
	slot          duty.Slot
	hasSentSlot   bool
	head, payload duty.Block
	// processGeneration is that of the last slot event.
	processGeneration uint64
	// laggingPollCount counts the consecutive status responses at which a slot event was overdue.
	laggingPollCount int
	// epochs holds the last notice of each type and epoch.
	epochs map[epochKey]outcome
	// wasUnresolved is true for the types whose set was unresolved at the last slot event. Only a resolved set has
	// upcoming notices, and none follows its slot's event.
	wasUnresolved [duty.TypeCount]bool
	// proposals holds the last proposer_preferences notice of each future slot.
	proposals map[duty.Slot]*report
}

type epochKey struct {
	epoch    duty.Epoch
	dutyType duty.Type
}

func (r *replica) setStatus(report StatusReport, now *clock.Reading) {
	r.status = report.Status
	r.statusError = report.Error
	if report.Status == nil {
		return
	}
	r.statusID = report.ID
	r.revokedUntil = report.Status.Store.RevokedUntil
	r.roundTrip = report.Duration
	r.clockGap = 0
	if replicaClock := &report.Status.Clock; replicaClock.Confirmed {
		r.clockGap = max(replicaClock.Earliest.Sub(now.Latest), now.Earliest.Sub(replicaClock.Latest)-report.Duration)
	}
	if report.Status.Chain != nil {
		r.chain = report.Status.Chain
	}
}

func (s *stream) countLaggingPoll(dueSlot duty.Slot) {
	s.laggingPollCount++
	hasDueSlot := s.slot > dueSlot || (s.hasSentSlot && s.slot == dueSlot)
	if !s.isOpen || hasDueSlot {
		s.laggingPollCount = 0
	}
}

// isLagging is true for a replica that has no slot events yet, or a slow clock. One status request is no proof, because
// its response can precede the events that have arrived during a pause of the gateway.
func (s *stream) isLagging() bool { return s.laggingPollCount > 1 }

func (r *replica) hasOtherChain(spec *duty.ChainSpec) bool {
	return r.chain != nil && spec != nil && !isSameChain(r.chain, spec)
}

// isReachable is false for a replica that is paused or cut off, whose stream stays open and silent.
func (r *replica) isReachable() bool { return r.isOpen && r.status != nil }

func (r *replica) hasReached(slot duty.Slot) bool {
	return r.isReachable() && r.hasSentSlot && r.slot >= slot
}

func (s *stream) recordUnresolvedTypes(epoch duty.Epoch) {
	for dutyType := range duty.TypeCount {
		s.wasUnresolved[dutyType] = s.epochs[epochKey{epoch, dutyType}].status == duty.Unresolved
	}
}

// hasKnownDuties is true for unverified duties too, because those fire through an outage of the upstreams.
func (r *replica) hasKnownDuties(key epochKey) bool {
	notice, found := r.epochs[key]
	return !found || notice.status == duty.Resolved || notice.reason == duty.ReasonUnverified
}

// countDisagreements compares the replica's votes of an ended slot with the duties that had two.
func (r *replica) countDisagreements(tallies *slotTallies) {
	for dutyType := range tallies {
		matchedCount := 0
		for _, vote := range tallies[dutyType].reports {
			if vote.Index != r.Index || !vote.isVote() {
				continue
			}
			for _, isMatched := range vote.isMatched {
				if isMatched {
					matchedCount++
				} else {
					r.disagreementCount++
				}
			}
		}
		r.absenceCount += uint64(max(len(tallies[dutyType].agreed)-matchedCount, 0))
	}
}
