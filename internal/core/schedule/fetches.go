package schedule

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/quorum"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

// The due times of requests that are needed at once. They precede every reading, in this order.
const (
	dueInThisEpoch clock.Instant = 1 + iota
	dueInNextEpoch
)

const (
	// priorityDuration is how long a missing set of the current epoch delays the request for the next epoch.
	priorityDuration = 2 * time.Second
	// priorityPerValidator extends that by the transfer of an attester row at 20 Mbit/s.
	priorityPerValidator = 100 * time.Microsecond
)

// renewalScope is the Fetch.Upstream that distinguishes a renewal from another lookup.
const renewalScope = 1

// Fetch is a request that the schedule needs.
type Fetch struct {
	Request exchange.Request
	DueAt   clock.Instant
	// Since is when the validator list was replaced. A change of it cancels the lookup of the old list.
	Since clock.Instant
	// Upstream distinguishes the requests that ask several upstreams for the same data.
	Upstream int
	// Answered holds the upstreams that must not be asked, such as those whose response another is to confirm.
	Answered quorum.UpstreamSet
	// IsConfirmation is true if the set is in use, and only the vote on its rows is open.
	IsConfirmation bool
}

// AppendFetches appends the requests that are needed now, and returns when that list next grows without an input.
func (s *Schedule) AppendFetches(
	fetches []Fetch, now *clock.Reading, maxDrift time.Duration,
) (_ []Fetch, nextDeadline clock.Instant) {
	nextDeadline = clock.Never
	v := &s.validators
	lookup := Fetch{
		Request: exchange.Request{Kind: exchange.LookUpValidators, Registry: v.registry, Recheck: v.recheck},
		Since:   v.replacedAt,
	}
	if v.renewal.base != nil {
		renewal := exchange.Request{Kind: exchange.LookUpValidators, Registry: v.renewal.base}
		fetches = append(fetches,
			Fetch{Request: renewal, Since: v.replacedAt, Upstream: renewalScope, Answered: v.renewal.answered})
	}
	// A stored lookup can be old, so a validator that it shows without an activation epoch can be active.
	needsRefresh := v.registry.NeedsRefresh() && (!v.hasLookup || v.isRestored || s.isLookupAheadOfItsSource())
	switch {
	case v.renewal.base != nil && v.renewal.answered == 0:
		// The renewal serves as any other lookup, unless it excludes an upstream that could answer that one.
	case !s.IsLookupCurrent(), len(v.recheck) > 0 && v.isRecheckUrgent, needsRefresh:
		fetches = append(fetches, lookup)
	case len(v.recheck) > 0:
		lookup.DueAt = getInstant(now, s.getEpochTime(1)) // It yields to the duty requests, and is not hedged early.
		fetches = append(fetches, lookup)
	case s.spec != nil && v.registry.NeedsRefresh() && v.lookupEpoch < s.epoch:
		if nextDeadline = getInstant(now, s.getPrefetchTime()); nextDeadline <= now.Elapsed {
			lookup.DueAt = getInstant(now, s.getEpochTime(1))
			fetches, nextDeadline = append(fetches, lookup), clock.Never
		}
	}
	for _, duties := range s.duties {
		if !s.isSetNeeded(duties) {
			continue
		}
		switch readyAt := max(getInstant(now, s.getFetchTime(duties, maxDrift)), s.getPriorityEnd(duties, now)); {
		case readyAt > now.Elapsed:
			nextDeadline = min(nextDeadline, readyAt)
		case duties.IsRootless:
			fetches = s.appendSyncFetches(fetches, s.newFetch(duties, now), duties.syncVotes)
		default:
			fetch := s.newFetch(duties, now)
			if s.addressRowVoters(duties, &fetch, now.Elapsed); fetch.IsConfirmation {
				fetch.DueAt = getInstant(now, s.getEpochTime(1)) // It yields to the missing sets, and is not hedged early.
			}
			fetches = append(fetches, fetch)
		}
	}
	return fetches, nextDeadline
}

// isSetNeeded reports whether duties lacks rows that a request can supply.
func (s *Schedule) isSetNeeded(duties *epochDuties) bool {
	registry, previous := s.getRequestRegistry(), s.findReusableDuties(duties)
	switch {
	case s.validators.speculative != nil && (duties.sets != nil || duties.epoch > s.epoch):
		return false
	case duties.epoch < s.epoch || len(registry.GetIndices()) == 0 || s.sharesEarlierVote(duties):
		return false
	case duties.activeSet != nil:
		return !duties.activeSet.CoversRegistry(registry) || duties.syncVotes.isOpen() || s.hasUnconfirmedSet(duties)
	case previous != nil && previous.epoch == s.epoch && previous.activeSet == nil:
		return false // The current epoch's committee will serve this one too.
	default:
		// A first set is requested beside the probes. If it arrives first, they still decide whether it is canonical.
		choice := s.chain.GetChoice(duties.Boundary)
		hasResponse := duties.sets != nil || (len(duties.rowVotes.responses) > 0 && !choice.Root.IsZero())
		return !hasResponse || choice.CanFire(choice.Root)
	}
}

// getPriorityEnd returns until when the request for duties waits for the set of the current epoch, or zero. After a
// start or a reorg all processes fetch at once, so the duties that are due sooner go first. The extension for a long
// list ends while that transfer still fits before the next epoch.
func (s *Schedule) getPriorityEnd(duties *epochDuties, now *clock.Reading) clock.Instant {
	current := s.findEpochDuties(duties.endpoint, s.epoch)
	if duties.epoch <= s.epoch || current == nil || current.activeSet != nil {
		return 0
	}
	end := current.missingSince.Add(priorityDuration)
	if duties.endpoint != dutyset.AttesterEndpoint {
		return end
	}
	transferTime := time.Duration(len(s.validators.registry.GetIndices())) * priorityPerValidator
	return max(end, min(end.Add(transferTime), now.GetInstant(now.Estimate, s.getEpochTime(1).Add(-transferTime))))
}

// getFetchTime returns the earliest time at which duties is requested.
func (s *Schedule) getFetchTime(duties *epochDuties, maxDrift time.Duration) (fetchTime time.Time) {
	switch start := s.getEpochTime(0); {
	case duties.epoch > s.epoch:
		fetchTime = s.getPrefetchTime()
	case duties.Boundary != duties.epoch || duties.epoch == 0:
	case duties.endpoint == dutyset.PTCEndpoint:
		// The request blocks some servers, so it follows the proposal of the fork's first slot.
		fetchTime = start.Add(s.spec.Offset(duty.Attester, duties.epoch))
	default:
		fetchTime = start
	}
	if fork := s.spec.AltairForkEpoch; duties.endpoint == dutyset.SyncEndpoint && fork > 0 {
		// Before the fork on their own clock, some servers return an empty committee.
		if forkTime := s.spec.EpochStart(fork).Add(2 * maxDrift); forkTime.After(fetchTime) {
			return forkTime
		}
	}
	return fetchTime
}

func (s *Schedule) newFetch(duties *epochDuties, now *clock.Reading) Fetch {
	registry := s.getRequestRegistry()
	fetch := Fetch{
		Request: exchange.Request{
			Kind:     exchange.FetchDuties,
			Spec:     s.spec,
			Registry: registry,
			Endpoint: duties.endpoint,
			Epoch:    duties.epoch,
		},
	}
	switch {
	case duties.epoch == s.epoch:
		fetch.DueAt = dueInThisEpoch
	case duties.usableSince != 0:
		fetch.DueAt = dueInNextEpoch
	default:
		fetch.DueAt = max(getInstant(now, s.getEpochTime(0.5)), dueInNextEpoch)
	}
	fetch.Request.MayReadCommittees = (duties.epoch == s.epoch || duties.usableSince != 0) && s.hasCheckedKeys(registry)
	fetch.Request.Committee = s.findExpectedCommittee(duties)
	// A vote must not inherit the rows of a committee that it is to check.
	if duties.activeSet == nil || duties.activeSet.CoversRegistry(registry) {
		return fetch
	}
	if duties.IsRootless && !duties.syncVotes.isConfirmed {
		return fetch
	}
	// A proposer response covers all validators anyway. Only the whole list shows whether a payload committee is empty.
	if duties.endpoint == dutyset.AttesterEndpoint || duties.endpoint == dutyset.SyncEndpoint {
		fetch.Request.Indices, fetch.Request.Base = duties.activeSet.ListUncovered(registry), duties.activeSet.Set
	}
	return fetch
}

// hasCheckedKeys reports whether an attester response has reported the public keys of registry. The first set of its
// validators cannot be from the committees, so any set shows that.
func (s *Schedule) hasCheckedKeys(registry *dutyset.Registry) bool {
	hasSameMembers := func(k *keyedSet) bool { return k.HasMembersOf(registry) }
	return slices.ContainsFunc(s.duties, func(duties *epochDuties) bool {
		return duties.endpoint == dutyset.AttesterEndpoint && slices.ContainsFunc(duties.sets, hasSameMembers)
	})
}

// findExpectedCommittee returns the previous epoch's sync committee if its members' rows are enough to renew it, or
// nil. A committee without a managed member has no row that another committee would contradict. After a reorg all
// validators are requested, because the committees of two branches can share their first members.
func (s *Schedule) findExpectedCommittee(duties *epochDuties) *dutyset.Set {
	previous := s.findReusableDuties(duties)
	if previous == nil || previous.activeSet == nil || previous.syncVotes.isOpen() {
		return nil
	}
	set := previous.activeSet.Set
	if set.GetDutyCount() > 0 && set.IsOneResponseFor(s.validators.registry) && !previous.syncVotes.hasSeenReorg {
		return set
	}
	return nil
}

// getPrefetchTime returns when this process fetches the next epoch.
func (s *Schedule) getPrefetchTime() time.Time {
	start := s.getEpochTime(minPrefetchPhase)
	window := min(s.getEpochTime(maxPrefetchPhase).Sub(start), maxPrefetchWindow)
	share := maxSpreadListLength / float64(max(s.validators.registry.GetValidatorCount(), maxSpreadListLength))
	return start.Add(time.Duration(s.prefetchPhase * share * float64(window)))
}

// getEpochTime returns the time at a fraction of the current epoch.
func (s *Schedule) getEpochTime(fraction float64) time.Time {
	return s.spec.EpochStart(s.epoch).
		Add(time.Duration(fraction * float64(s.spec.SlotsPerEpoch) * float64(s.spec.SlotDuration)))
}

// getInstant returns when the estimate reaches instant, or now if it has.
func getInstant(now *clock.Reading, instant time.Time) clock.Instant {
	return max(now.GetInstant(now.Estimate, instant), now.Elapsed)
}
