package schedule

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

// The due times of requests that are needed at once. They precede every reading, in this order.
const (
	dueInThisEpoch clock.Instant = 1 + iota
	dueInNextEpoch
)

// priorityDuration is how long a missing set of the current epoch delays the request for the next epoch.
const priorityDuration = 2 * time.Second

// Fetch is a request that the schedule needs.
type Fetch struct {
	Request exchange.Request
	DueAt   clock.Instant
	// Since tells a lookup from those of earlier validator lists.
	Since clock.Instant
}

// AppendFetches appends the requests that are needed now, and returns when that list next grows without an input.
func (s *Schedule) AppendFetches(fetches []Fetch, now *clock.Reading, maxDrift time.Duration) (_ []Fetch, nextDeadline clock.Instant) {
	nextDeadline = clock.Never
	isReached := func(at clock.Instant) bool {
		nextDeadline = nextDeadline.GetNext(now.Elapsed, at)
		return at <= now.Elapsed
	}
	v := &s.validators
	lookup := Fetch{Request: exchange.Request{Kind: exchange.LookUpValidators, Registry: v.registry, Recheck: v.recheck}, Since: v.replacedAt}
	if !s.IsLookupCurrent() || len(v.recheck) > 0 {
		fetches = append(fetches, lookup)
	} else if s.spec != nil && v.registry.NeedsRefresh() && v.lookupEpoch < s.epoch && isReached(getInstant(now, s.getEpochTime(s.prefetchPhase))) {
		lookup.DueAt = getInstant(now, s.getEpochTime(1))
		fetches = append(fetches, lookup)
	}
	for _, t := range s.duties {
		if s.isSetNeeded(t) && isReached(max(getInstant(now, s.getFetchTime(t, maxDrift)), s.getPriorityEnd(t))) {
			fetches = append(fetches, s.newFetch(t, now))
		}
	}
	return fetches, nextDeadline
}

// isSetNeeded reports whether t lacks duties that a request can supply.
func (s *Schedule) isSetNeeded(t *epochDuties) bool {
	registry, previous := s.validators.registry, s.findReusableDuties(t)
	switch {
	case t.epoch < s.epoch || len(registry.GetIndices()) == 0:
		return false
	case t.inUse != nil:
		return !t.inUse.CoversRegistry(registry)
	case previous != nil && previous.epoch == s.epoch && previous.inUse == nil:
		return false // The current epoch's committee will serve this one too.
	default:
		// A first set is requested beside the probes. If it overtakes them, they tell whether it is canonical.
		choice := s.chain.GetChoice(t.Boundary)
		return t.sets == nil || choice.CanFire(choice.Root)
	}
}

// getPriorityEnd returns until when the set of t waits for that of the current epoch, or zero. After a start or a reorg
// all processes fetch at once, so the duties that are due sooner go first.
func (s *Schedule) getPriorityEnd(t *epochDuties) clock.Instant {
	if current := s.findEpochDuties(t.endpoint, s.epoch); t.epoch > s.epoch && current != nil && current.inUse == nil {
		return current.missingSince.Add(priorityDuration)
	}
	return 0
}

// getFetchTime returns the earliest time at which the set of t is requested.
func (s *Schedule) getFetchTime(t *epochDuties, maxDrift time.Duration) (fetchTime time.Time) {
	switch start := s.getEpochTime(0); {
	case t.epoch > s.epoch:
		fetchTime = s.getEpochTime(s.prefetchPhase)
	case t.Boundary != t.epoch || t.epoch == 0:
	case t.endpoint == dutyset.PTCEndpoint:
		// The request blocks some servers, so it follows the proposal of the fork's first slot.
		fetchTime = start.Add(s.spec.Offset(duty.Attester, t.epoch))
	default:
		fetchTime = start
	}
	if fork := s.spec.AltairForkEpoch; t.endpoint == dutyset.SyncEndpoint && fork > 0 {
		// Before the fork on their own clock, some servers return an empty committee.
		if forkTime := s.spec.SlotStart(s.spec.FirstSlot(fork)).Add(2 * maxDrift); forkTime.After(fetchTime) {
			return forkTime
		}
	}
	return fetchTime
}

func (s *Schedule) newFetch(t *epochDuties, now *clock.Reading) Fetch {
	registry := s.validators.registry
	fetch := Fetch{Request: exchange.Request{Kind: exchange.FetchDuties, Spec: s.spec, Registry: registry, Endpoint: t.endpoint, Epoch: t.epoch}}
	switch {
	case t.epoch == s.epoch:
		fetch.DueAt = dueInThisEpoch
	case t.usableSince != 0:
		fetch.DueAt = dueInNextEpoch
	default:
		fetch.DueAt = max(getInstant(now, s.getEpochTime(0.5)), dueInNextEpoch)
	}
	// A proposer response covers all validators anyway, and the fork's PTC response may name another root than the set.
	if t.inUse != nil && t.endpoint != dutyset.ProposerEndpoint && t.Boundary == dutytable.GetPreviousEpoch(t.epoch) {
		fetch.Request.Indices, fetch.Request.Base = t.inUse.ListUncovered(registry), t.inUse.Set
	}
	return fetch
}

// getEpochTime returns the time at a fraction of the current epoch.
func (s *Schedule) getEpochTime(fraction float64) time.Time {
	return s.spec.SlotStart(s.spec.FirstSlot(s.epoch)).Add(time.Duration(fraction * float64(s.spec.SlotsPerEpoch) * float64(s.spec.SlotDuration)))
}

// getInstant returns when the estimate reaches instant, or now if it has.
func getInstant(now *clock.Reading, instant time.Time) clock.Instant {
	return now.Elapsed.Add(max(instant.Sub(now.Estimate), 0))
}
