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

// taskList holds what the last step needed from the upstreams. Its slices are reused.
type taskList struct {
	tasks   []dispatch.Task
	fetches []schedule.Fetch
	// deadline is when the list next changes without an input, apart from the deadlines of the views.
	deadline clock.Instant
}

// listTasks returns everything that is needed from the upstreams now.
func (m *Machine) listTasks() []dispatch.Task {
	list := &m.tasks
	clear(list.tasks)
	clear(list.fetches)
	list.tasks = list.tasks[:0]
	m.schedule.SetSpeculativeLookup(m.findBufferedLookup())
	list.fetches, list.deadline = m.schedule.AppendFetches(list.fetches[:0], &m.now, m.config.MaxDrift)
	m.addRewindTasks() // A check that ends requests a probe.
	for upstream := range m.upstreams {
		m.addIdentityTasks(upstream)
		if m.identity.GetState(upstream) != identity.Foreign {
			m.addProbeTasks(upstream)
			m.addHeaderWalkTasks(upstream)
		} else if m.identity.NeedsForeignHead(upstream) {
			m.addTask(newUpstreamTask(upstream, exchange.Request{Kind: exchange.FetchHead}, 0, 0, true))
		}
	}
	m.postponeProbes(list.tasks)
	for index := range list.fetches {
		fetch := &list.fetches[index]
		if fetch.Request.Kind != exchange.FetchDuties || m.identity.IsSlotDurationProven() {
			m.addFetchTask(fetch)
		}
	}
	m.addBranchCheckTasks()
	m.addFinalityTask()
	m.addHeaderTasks()
	m.addBoundaryRootTasks()
	m.addParticipationTasks()
	m.addExecutionStatusTasks()
	return list.tasks
}

// maxSpeculativeLatency is the latency of a lookup beyond which either the probes have finished too, or they wait in a
// queue that further requests would lengthen.
const maxSpeculativeLatency = time.Second

// findBufferedLookup returns the result of the first lookup that waits for the vote, and is of an upstream of this
// chain, or nil. A sole upstream's lookup waits for no vote.
func (m *Machine) findBufferedLookup() *dutyset.Registry {
	if len(m.upstreams) == 1 {
		return nil
	}
	for index := range m.bufferedInputs {
		h := &m.bufferedInputs[index]
		isPromptLookup := h.omissions != nil && h.receivedAt.Sub(h.attempt.SentAt) <= maxSpeculativeLatency
		if isPromptLookup && m.identity.GetState(h.upstream) == identity.Matching {
			return h.omissions.registry
		}
	}
	return nil
}

func (m *Machine) addTask(task dispatch.Task) {
	m.tasks.deadline = min(m.tasks.deadline, m.excludeBufferedSources(&task))
	m.tasks.tasks = append(m.tasks.tasks, task)
}

// newUpstreamTask returns a task that only upstream can satisfy. It keeps its backoff while canSend is false.
func newUpstreamTask(upstream int, request exchange.Request, since, dueAt clock.Instant, canSend bool) dispatch.Task {
	task := dispatch.Task{Request: request, Scope: dispatch.Scope{Upstream: upstream, Since: since}, DueAt: dueAt}
	if canSend {
		task.Sources = []int{upstream}
	}
	return task
}

func (m *Machine) addIdentityTasks(upstream int) {
	needsGenesis, needsSpec := m.identity.GetRequiredRequests(upstream, m.now.Elapsed)
	if needsGenesis {
		m.addTask(newUpstreamTask(upstream, exchange.Request{Kind: exchange.FetchGenesis}, 0, 0, true))
	} else if since := m.getGenesisRecheckTime(upstream); since != 0 {
		m.addTask(newUpstreamTask(upstream, exchange.Request{Kind: exchange.FetchGenesis}, since, 0, true))
	}
	if needsSpec {
		m.addTask(newUpstreamTask(upstream, exchange.Request{Kind: exchange.FetchSpec}, 0, 0, true))
	}
}

func (m *Machine) addProbeTasks(upstream int) {
	probe, isPolled := chainview.Probe{IsNeeded: true, IsHeaderNeeded: true}, false
	if m.views != nil {
		isRedundantFallback := m.isRedundantFallback(upstream)
		probe, isPolled = m.views.GetProbe(upstream, isRedundantFallback), m.needsFlagProbe(upstream) ||
			(!isRedundantFallback && m.views.NeedsLagProbe(upstream))
		// A polled header would outdate the one-index requests of a probe in progress.
		isPolled = isPolled || (!probe.IsNeeded && m.isLagDecisive(upstream))
		if isPolled || m.clock.NeedsProbe(upstream) {
			probe.IsNeeded, probe.IsHeaderNeeded, probe.DueAt = true, true, 0
		}
	}
	if !probe.IsNeeded {
		return
	}
	header := newUpstreamTask(upstream, exchange.Request{Kind: exchange.FetchHead}, probe.InvalidatedAt, probe.DueAt,
		probe.IsHeaderNeeded)
	header.IsPolled = isPolled
	m.addTask(header)
	for repetition := 1; m.hasLeftRootOptimistically(upstream) &&
		repetition < m.views.CountFlagProbes(upstream); repetition++ {
		header = newUpstreamTask(upstream, header.Request, probe.InvalidatedAt+clock.Instant(repetition), 0, true)
		header.IsPolled = true
		m.addTask(header)
	}
	for _, boundary := range probe.Boundaries {
		// An upstream refuses the request until the boundary's epoch starts on its clock.
		startAt := m.now.GetInstant(m.now.Estimate, m.spec.EpochStart(boundary))
		m.tasks.deadline = m.tasks.deadline.GetNext(m.now.Elapsed, startAt)
		request := exchange.Request{Kind: exchange.ProbeRoot, Registry: m.schedule.GetRegistry(), Epoch: boundary + 1}
		requestCount := 1
		if slices.Contains(probe.UnconfirmedBoundaries, boundary) {
			requestCount = checkWidth + probe.ExtraRequestCount
		}
		for repetition := range clock.Instant(requestCount) { // Each repetition has its own scope.
			m.addTask(newUpstreamTask(upstream, request, probe.HeaderReceivedAt-repetition, probe.DueAt,
				startAt <= m.now.Elapsed || boundary == 0))
		}
	}
}

// isRedundantFallback reports whether upstream is the second of two, and the first confirms every root in use. A
// fallback is often shared by many processes, and its vote cannot change the outcome then. It can while a root has an
// evidence conflict, which the expiry of its lease would end.
func (m *Machine) isRedundantFallback(upstream int) bool {
	for index := range m.votes {
		if choice := &m.votes[index].choice; !choice.VotesFor.Contains(0) || choice.State == quorum.EvidenceConflict {
			return false
		}
	}
	return upstream == 1 && len(m.upstreams) == 2
}

// isLagDecisive reports whether the upstream is lagging, and a tie depends on whether it has caught up.
func (m *Machine) isLagDecisive(upstream int) bool {
	for index := range m.votes {
		v := &m.votes[index]
		if v.choice.DependsOnLag && v.choice.Voters.Contains(upstream) && v.election.Reports[upstream].IsLagging {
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

// addFetchTask asks the upstreams that confirm the root of the data, or while none does, those that may.
func (m *Machine) addFetchTask(fetch *schedule.Fetch) {
	task := dispatch.Task{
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
			task.Root, task.Scope.Since, isRootless = v.choice.Root, v.replacedAt, false
			if v.replacedAt != 0 { // After a lease, responses with the orphaned root would elect it again.
				task.MayLagUntil = v.replacedAt.Add(m.views.GetLeaseDuration())
			}
			// Every validator attests in this epoch, but few propose, and their duplicates would share the queues.
			isDueNow := request.Endpoint == dutyset.AttesterEndpoint && request.Epoch == m.getEpoch()
			task.IsRaced = isDueNow && !fetch.IsConfirmation && m.now.Elapsed < task.MayLagUntil
			if request.Epoch == m.getEpoch() && fetch.Answered == 0 && !fetch.IsConfirmation {
				task.VoteCount = (len(m.upstreams) + 1) / 2 // The first upstream wins a tie.
			}
		} else {
			task.Scope.Since = m.getAltairHeadTime()
		}
	}
	if fetch.IsConfirmation {
		task.MaxBackoff = m.views.GetLeaseDuration()
		task.MayLagUntil = 0
	} else if fetch.Request.Kind == exchange.FetchDuties && fetch.Request.Epoch == m.getEpoch() {
		task.RetryBy = m.now.GetInstant(m.now.Earliest, m.spec.SlotStart(m.spec.SlotAt(m.now.Earliest)+1))
	}
	// No vote can correct a response that names no root, so a later upstream must not overtake a healthy earlier one.
	// A validator's first lookup may. receiveLookup then waits for the vote, and treats its omissions as unconfirmed.
	isFirstLookup := fetch.Request.Kind == exchange.LookUpValidators && fetch.Request.Registry.IsLookupPending() &&
		!m.schedule.IsRenewal(fetch.Request.Registry)
	task.IsOrdered = isRootless && !isFirstLookup
	emptySources := m.listEmptyCommitteeSources(&fetch.Request)
	for upstream := range m.upstreams {
		// receiveSyncSet would drop the response of an upstream that has lost the vote.
		isSyncSet := isRootless && fetch.Request.Kind == exchange.FetchDuties
		if fetch.Answered.Contains(upstream) || (isSyncSet && m.hasLostVote(upstream)) {
			continue
		}
		if fetch.IsConfirmation && !m.canConfirmRows(upstream, v) {
			continue
		}
		switch canFetch := m.canFetchFrom(upstream, v); {
		case canFetch && emptySources.Contains(upstream):
			m.addRepetitionTasks(task, upstream)
		case canFetch:
			task.Sources = append(task.Sources, upstream)
		case isRootless && m.isFirstRootPending(upstream, v):
			task.Sources = append(task.Sources, upstream) // Its response is buffered until the vote is decided.
		}
	}
	m.addTask(task)
}

// canFetchFrom reports whether the upstream can be asked for data that must be of the branch of v, which can be nil.
func (m *Machine) canFetchFrom(upstream int, v *rootVote) bool {
	if v == nil {
		return m.identity.GetState(upstream) != identity.Foreign
	}
	if report := &v.election.Reports[upstream]; v.choice.VotesFor == 0 || report.LeaseState != chainview.Leased {
		isRootUnknown := report.Root.IsZero() || v.choice.Root.IsZero()
		isCandidate := report.Root == v.choice.Root || (v.choice.VotesFor == 0 && isRootUnknown)
		return isCandidate && m.identity.GetState(upstream) == identity.Matching &&
			!m.identity.IsOnOtherFork(upstream, m.getEpoch())
	}
	return v.choice.VotesFor.Contains(upstream)
}

// isFirstRootPending reports whether the upstream may turn out to support the root of v, which can be nil.
func (m *Machine) isFirstRootPending(upstream int, v *rootVote) bool {
	if v == nil || m.identity.GetState(upstream) == identity.Foreign || m.identity.IsOnOtherFork(upstream, m.getEpoch()) {
		return false
	}
	report := m.views.GetUpstreamRoot(upstream, v.boundary)
	return report.Root.IsZero() && report.LeaseState == chainview.Pending
}
