package core

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/chainview"
	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/core/identity"
	"bifrost.internal/dutyd/internal/core/quorum"
	"bifrost.internal/dutyd/internal/core/schedule"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

// needList holds what the last step needed from the upstreams. Its slices are reused.
type needList struct {
	needs   []dispatch.Need
	fetches []schedule.Fetch
	// deadline is when the list next changes without an input, apart from the deadlines of the views.
	deadline clock.Instant
}

// listNeeds returns everything that is needed from the upstreams now.
func (m *Machine) listNeeds() []dispatch.Need {
	list := &m.needs
	clear(list.needs)
	clear(list.fetches)
	list.needs = list.needs[:0]
	m.schedule.AnticipateLookup(m.findHeldLookup())
	list.fetches, list.deadline = m.schedule.AppendFetches(list.fetches[:0], &m.now, m.config.MaxDrift)
	m.addDepartureNeeds() // A check that ends requests a probe.
	for upstream := range m.upstreams {
		m.addIdentityNeeds(upstream)
		if m.identity.GetState(upstream) != identity.Foreign {
			m.addProbeNeeds(upstream)
		} else if m.identity.NeedsForeignHead(upstream) {
			m.addNeed(newUpstreamNeed(upstream, exchange.Request{Kind: exchange.FetchHead}, 0, 0, true))
		}
	}
	m.postponeProbes(list.needs)
	for index := range list.fetches {
		fetch := &list.fetches[index]
		if fetch.Request.Kind != exchange.FetchDuties || m.identity.IsSlotDurationProven() {
			m.addFetchNeed(fetch)
		}
	}
	m.addBranchCheckNeeds()
	m.addFinalityNeed()
	m.addHeaderNeeds()
	return list.needs
}

// maxAnticipatedLatency is the latency of a lookup beyond which either the probes have finished too, or they wait in a
// queue that further requests would lengthen.
const maxAnticipatedLatency = time.Second

// findHeldLookup returns the result of the first lookup that awaits the vote, and is of an upstream of this chain, or
// nil. A sole upstream's lookup awaits no vote.
func (m *Machine) findHeldLookup() *dutyset.Registry {
	if len(m.upstreams) == 1 {
		return nil
	}
	for index := range m.heldInputs {
		h := &m.heldInputs[index]
		isPromptLookup := h.omissions != nil && h.receivedAt.Sub(h.attempt.SentAt) <= maxAnticipatedLatency
		if isPromptLookup && m.identity.GetState(h.upstream) == identity.Matching {
			return h.omissions.registry
		}
	}
	return nil
}

func (m *Machine) addNeed(need dispatch.Need) {
	m.needs.deadline = min(m.needs.deadline, m.excludeHeldSources(&need))
	m.needs.needs = append(m.needs.needs, need)
}

// newUpstreamNeed returns a need that only upstream can satisfy. It keeps its backoff while canSend is false.
func newUpstreamNeed(upstream int, request exchange.Request, since, dueAt clock.Instant, canSend bool) dispatch.Need {
	need := dispatch.Need{Request: request, Scope: dispatch.Scope{Upstream: upstream, Since: since}, DueAt: dueAt}
	if canSend {
		need.Sources = []int{upstream}
	}
	return need
}

func (m *Machine) addIdentityNeeds(upstream int) {
	needsGenesis, needsSpec := m.identity.GetNeeds(upstream, m.now.Elapsed)
	if needsGenesis {
		m.addNeed(newUpstreamNeed(upstream, exchange.Request{Kind: exchange.FetchGenesis}, 0, 0, true))
	} else if since := m.getGenesisRecheckTime(upstream); since != 0 {
		m.addNeed(newUpstreamNeed(upstream, exchange.Request{Kind: exchange.FetchGenesis}, since, 0, true))
	}
	if needsSpec {
		m.addNeed(newUpstreamNeed(upstream, exchange.Request{Kind: exchange.FetchSpec}, 0, 0, true))
	}
}

func (m *Machine) addProbeNeeds(upstream int) {
	probe, isPolled := chainview.Probe{IsNeeded: true, IsHeaderNeeded: true}, false
	if m.views != nil {
		isRedundantFallback := m.isRedundantFallback(upstream)
		probe, isPolled = m.views.GetProbe(upstream, isRedundantFallback), m.needsFlagProbe(upstream) ||
			(!isRedundantFallback && m.views.NeedsStallProbe(upstream))
		// A polled header would outdate the one-index requests of a probe in progress.
		isPolled = isPolled || (!probe.IsNeeded && m.isStallDecisive(upstream))
		if isPolled || m.clock.NeedsProbe(upstream) {
			probe.IsNeeded, probe.IsHeaderNeeded, probe.DueAt = true, true, 0
		}
	}
	if !probe.IsNeeded {
		return
	}
	header := newUpstreamNeed(upstream, exchange.Request{Kind: exchange.FetchHead}, probe.InvalidatedAt, probe.DueAt,
		probe.IsHeaderNeeded)
	header.IsPolled = isPolled
	m.addNeed(header)
	for repetition := 1; m.hasLeftRootOptimistically(upstream) &&
		repetition < m.views.CountFlagProbes(upstream); repetition++ {
		header = newUpstreamNeed(upstream, header.Request, probe.InvalidatedAt+clock.Instant(repetition), 0, true)
		header.IsPolled = true
		m.addNeed(header)
	}
	for _, boundary := range probe.Boundaries {
		// An upstream refuses the request until the boundary's epoch starts on its clock.
		startAt := m.now.GetInstant(m.now.Estimate, m.spec.EpochStart(boundary))
		m.needs.deadline = m.needs.deadline.GetNext(m.now.Elapsed, startAt)
		request := exchange.Request{Kind: exchange.ProbeRoot, Registry: m.schedule.GetRegistry(), Epoch: boundary + 1}
		requestCount := 1
		if slices.Contains(probe.DoubtedBoundaries, boundary) {
			requestCount = checkWidth + probe.ExtraRequestCount
		}
		for repetition := range clock.Instant(requestCount) { // Each repetition has its own scope.
			m.addNeed(newUpstreamNeed(upstream, request, probe.HeaderReceivedAt-repetition, probe.DueAt,
				startAt <= m.now.Elapsed || boundary == 0))
		}
	}
}

// isRedundantFallback reports whether upstream is the second of two, and the first confirms every root in use. A
// fallback is often shared by many processes, and its vote cannot change the outcome then. It can while a root is
// suspended, which the lapse of its lease would end.
func (m *Machine) isRedundantFallback(upstream int) bool {
	for index := range m.votes {
		if choice := &m.votes[index].choice; !choice.Supporters.Contains(0) || choice.State == quorum.Suspended {
			return false
		}
	}
	return upstream == 1 && len(m.upstreams) == 2
}

// isStallDecisive reports whether the upstream is stalled, and a tie depends on whether it has caught up.
func (m *Machine) isStallDecisive(upstream int) bool {
	for index := range m.votes {
		v := &m.votes[index]
		if v.choice.DependsOnStall && v.choice.Voters.Contains(upstream) && v.election.Reports[upstream].IsStalled {
			return true
		}
	}
	return false
}

// needsFlagProbe reports whether the vote needs to know if the upstream's optimistic flag lasts.
func (m *Machine) needsFlagProbe(upstream int) bool {
	return m.hasLeftRootOptimistically(upstream) || m.views.IsFlagProbed(upstream)
}

func (m *Machine) hasLeftRootOptimistically(upstream int) bool {
	for index := range m.votes {
		if v := &m.votes[index]; quorum.HasLeftRootOptimistically(&v.election.Reports[upstream], v.choice.Root) {
			return true
		}
	}
	return false
}

// addFetchNeed asks the upstreams that confirm the root of the data, or while none does, those that may.
func (m *Machine) addFetchNeed(fetch *schedule.Fetch) {
	need := dispatch.Need{
		Request: fetch.Request, Scope: dispatch.Scope{Upstream: fetch.Upstream, Since: fetch.Since}, DueAt: fetch.DueAt,
	}
	var v *rootVote
	if len(m.votes) > 0 {
		v = &m.votes[0]
	}
	isRootless := true
	if request := &fetch.Request; request.Kind == exchange.FetchDuties {
		if dependency := dutytable.GetDependency(m.spec, request.Endpoint, request.Epoch); !dependency.IsRootless {
			v = m.findVote(dependency.Boundary)
			need.Root, need.Scope.Since, isRootless = v.choice.Root, v.replacedAt, false
		}
	}
	// No vote can correct a response that names no root, so a later upstream must not overtake a healthy earlier one.
	// A validator's first lookup may. admitLookup then waits for the vote, and doubts its omissions.
	isFirstLookup := fetch.Request.Kind == exchange.LookUpValidators && fetch.Request.Registry.IsLookupPending() &&
		!m.schedule.IsRenewal(fetch.Request.Registry)
	need.IsOrdered = isRootless && !isFirstLookup
	fetch.Answered |= m.listEmptyCommitteeSources(&fetch.Request)
	for upstream := range m.upstreams {
		if fetch.Answered.Contains(upstream) ||
			(isRootless && fetch.Request.Kind == exchange.FetchDuties &&
				m.hasLostVote(upstream)) { // admitSyncSet would drop its response.
			continue
		}
		if m.canFetchFrom(upstream, v) {
			need.Sources = append(need.Sources, upstream)
		} else if isRootless && m.isFirstRootAwaited(upstream, v) {
			need.Sources = append(need.Sources, upstream) // Its response is held until the vote is decided.
		}
	}
	m.addNeed(need)
}

// canFetchFrom reports whether the upstream can be asked for data that must be of the branch of v, which can be nil.
func (m *Machine) canFetchFrom(upstream int, v *rootVote) bool {
	if v == nil {
		return m.identity.GetState(upstream) != identity.Foreign
	}
	if report := &v.election.Reports[upstream]; v.choice.Supporters == 0 || report.LeaseState != chainview.Leased {
		isCandidate := report.Root == v.choice.Root ||
			(v.choice.Supporters == 0 && (report.Root.IsZero() || v.choice.Root.IsZero()))
		return isCandidate && m.identity.GetState(upstream) == identity.Matching &&
			!m.identity.IsOnOtherFork(upstream, m.getEpoch())
	}
	return v.choice.Supporters.Contains(upstream)
}

// isFirstRootAwaited reports whether the upstream may turn out to support the root of v, which can be nil.
func (m *Machine) isFirstRootAwaited(upstream int, v *rootVote) bool {
	if v == nil || m.identity.GetState(upstream) == identity.Foreign || m.identity.IsOnOtherFork(upstream, m.getEpoch()) {
		return false
	}
	report := m.views.GetUpstreamRoot(upstream, v.boundary)
	return report.Root.IsZero() && report.LeaseState == chainview.Awaited
}
