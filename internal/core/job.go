package core

import (
	"maps"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

const (
	maxRequestsPerJob = 4
	// hedgeDelay separates the first three attempts of an urgent job, while the budget lasts.
	hedgeDelay = 200 * time.Millisecond
	// stallDelay separates all other concurrent attempts.
	stallDelay = 4 * time.Second
	// Both delays grow with the number of validators in the request.
	hedgeDelayPerValidator = 2 * time.Microsecond
	stallDelayPerValidator = 20 * time.Microsecond
	// Each upstream adds hedgeBurst hedges to the budget, and one more per hedgeInterval.
	hedgeBurst    = 16
	hedgeInterval = time.Second

	minBackoff = 40 * time.Millisecond
	maxBackoff = 2 * time.Second
)

// job is one piece of information that is needed from an upstream, and the attempts to get it.
type job struct {
	inFlight     []*request
	attemptCount int
	failureCount int
	// retryAt is on the monotonic clock.
	retryAt time.Duration
}

// request is an attempt in flight.
type request struct {
	exchange.Request
	job *job
	// sentAt is on the monotonic clock, sentElapsed on the Elapsed clock.
	sentAt, sentElapsed time.Duration
	hasStarted          bool
}

// route is a path of an upstream. A 429 or 503 throttles only its own, so it cannot hold up other duty types.
type route struct {
	kind     exchange.RequestKind
	endpoint dutyset.Endpoint
}

func getRoute(r *exchange.Request) route {
	if r.Kind == exchange.ProbeRoot {
		return route{exchange.FetchDuties, dutyset.AttesterEndpoint}
	}
	return route{r.Kind, r.Endpoint}
}

// getRequestSize returns the number of validators in the request, as a factor for the delays per validator.
func getRequestSize(r *exchange.Request) time.Duration {
	if r.Kind == exchange.LookUpValidators || (r.Kind == exchange.FetchDuties && r.Endpoint != dutyset.ProposerEndpoint) {
		return time.Duration(r.Registry.GetValidatorCount())
	}
	return 0
}

// tokenBucket is a rate limit, stored as the time at which the bucket is full again.
type tokenBucket struct{ fullAt time.Duration }

// sendNextAttempt sends the job's next attempt if one is due. It rotates through the candidates that are not throttled.
func (m *Machine) sendNextAttempt(j *job, template exchange.Request, candidates []*upstreamNode, isUrgent bool) {
	if !m.waitUntil(j.retryAt) {
		return
	}
	for offset := range candidates {
		node := candidates[(j.attemptCount+offset)%len(candidates)]
		isDue, isHedge := m.isAttemptDue(j, &template, node, isUrgent)
		if !isDue || !m.waitUntil(node.load.throttledUntil[getRoute(&template)]) {
			continue
		}
		if isHedge {
			m.hedgeBudget.fullAt = max(m.hedgeBudget.fullAt, m.now.Monotonic) + hedgeInterval/time.Duration(len(m.upstreams))
		}
		if !isHedge && len(j.inFlight) >= maxRequestsPerJob {
			// The older attempts stay, because they finish first on an upstream that is merely slow.
			m.cancelRequests(j, maxRequestsPerJob-1, len(j.inFlight))
		}
		template.ID, template.Upstream, template.Spec = m.advanceOrder(), node.index, m.spec
		node.negotiation.PrepareRequest(&template, m.now.Monotonic)
		sent := &request{Request: template, job: j, sentAt: m.now.Monotonic, sentElapsed: m.now.Elapsed}
		m.requests[sent.ID] = sent
		j.inFlight = append(j.inFlight, sent)
		j.attemptCount += offset + 1
		m.effects.Requests = append(m.effects.Requests, template)
		for _, next := range candidates {
			m.isAttemptDue(j, &template, next, isUrgent) // Arms the wake-up for the next attempt.
		}
		return
	}
}

// isAttemptDue reports whether the attempts in flight allow another at node, and whether the hedge budget pays for it.
func (m *Machine) isAttemptDue(j *job, template *exchange.Request, node *upstreamNode, isUrgent bool) (isDue, isHedge bool) {
	if len(j.inFlight) == 0 {
		return true, false
	}
	size := getRequestSize(template)
	// Time in the upstream's queue is no sign of a slow attempt.
	queueDelay, lastSentAt := node.load.getQueueDelay(), j.inFlight[len(j.inFlight)-1].sentAt
	if m.waitUntil(lastSentAt + queueDelay + stallDelay + size*stallDelayPerValidator) {
		return true, false
	}
	if !isUrgent || !m.waitUntil(m.hedgeBudget.fullAt-hedgeBurst*hedgeInterval) {
		return false, false
	}
	doublingCount := max(len(j.inFlight)-2, 0)
	baseDelay, maxCount := hedgeDelay<<doublingCount, maxRequestsPerJob
	if m.isRecovering(node) {
		baseDelay, maxCount = hedgeDelay/time.Duration(min(len(j.inFlight), 2)), 2*maxRequestsPerJob
	}
	delay := baseDelay + size*hedgeDelayPerValidator<<doublingCount
	if slices.ContainsFunc(j.inFlight, func(r *request) bool { return r.hasStarted }) {
		delay *= 4
	}
	delay = max(delay, node.load.getMinHedgeDelay(lastSentAt))
	return len(j.inFlight) < maxCount && m.waitUntil(lastSentAt+queueDelay+delay), true
}

func (m *Machine) markResponseStarted(requestID uint64) {
	if sent := m.requests[requestID]; sent != nil {
		sent.hasStarted = true
	}
}

func (m *Machine) applyResponse(response exchange.Response) {
	sent := m.requests[response.RequestID]
	if sent == nil {
		return
	}
	delete(m.requests, sent.ID)
	j, node := sent.job, m.upstreams[sent.Upstream]
	position := slices.Index(j.inFlight, sent)
	j.inFlight = slices.Delete(j.inFlight, position, position+1)
	if response.Err != nil {
		m.applyFailure(node, sent, response)
		return
	}
	node.negotiation.ObserveResponse(&sent.Request, &response, m.now.Monotonic)
	m.recordLatency(node, sent)
	switch sent.Kind {
	case exchange.FetchSpec, exchange.FetchGenesis:
		m.applySpecPart(node, sent, &response)
	case exchange.FetchHealth:
		m.applyHealth(node, sent, response.Health)
	case exchange.ProbeRoot:
		m.applyProbe(node, sent, response.Root)
	case exchange.LookUpValidators:
		m.applyLookup(node, response.Registry)
	case exchange.FetchDuties:
		m.applyDutySet(node, sent, response)
	}
}

func (m *Machine) applyFailure(node *upstreamNode, sent *request, response exchange.Response) {
	if response.StatusCode != 0 && !isRejection(&response) && m.isPremature(sent) {
		m.retryWithoutBackoff(sent.job)
		return
	}
	switch node.negotiation.ObserveResponse(&sent.Request, &response, m.now.Monotonic) {
	case exchange.Continue:
		if m.retryWithoutBackoff(sent.job); isRejection(&response) {
			m.applyRejection(node, sent, &response)
		}
		return
	case exchange.RecheckValidators:
		m.recheckValidators(m.validators.registry.GetIndices())
	}
	node.recordFailure(response.Err, response.StatusCode == 0)
	if m.spec != nil && m.getUpstreamEpochDelay(0) > 0 {
		// Upstreams refuse requests before genesis. No backoff may outlast that.
		untilGenesis := m.spec.GenesisTime.Sub(m.now.Latest) - m.config.MaxDrift
		sent.job.retryAt = m.now.Monotonic + max(min(untilGenesis, m.addJitter(maxBackoff)), m.addJitter(2*minBackoff))
		return
	}
	m.delayRetry(sent.job)
	if isRejection(&response) {
		m.applyRejection(node, sent, &response)
	}
}

// isPremature reports whether an upstream with a slower clock may have answered before the request's boundary.
func (m *Machine) isPremature(sent *request) bool {
	if sent.Kind != exchange.FetchDuties && sent.Kind != exchange.ProbeRoot {
		return false
	}
	boundary := dutytable.GetDependency(m.spec, getRoute(&sent.Request).endpoint, sent.Epoch).Boundary
	return boundary > 0 && m.getUpstreamEpochDelay(boundary) > sent.sentAt-m.now.Monotonic
}

// getUpstreamEpochDelay returns the time until epoch has certainly started on every upstream's clock.
func (m *Machine) getUpstreamEpochDelay(epoch duty.Epoch) time.Duration {
	return m.getStartDelay(m.spec.FirstSlot(epoch)) + m.config.MaxDrift
}

// retryWithoutBackoff repeats a premature or renegotiated request without backoff.
func (m *Machine) retryWithoutBackoff(j *job) {
	j.retryAt = m.now.Monotonic + m.addJitter(2*minBackoff)
}

// delayRetry counts a failure and applies exponential backoff.
func (m *Machine) delayRetry(j *job) {
	j.retryAt = m.now.Monotonic + m.addJitter(min(minBackoff<<min(j.failureCount, 16), maxBackoff))
	j.failureCount++
}

// resetJob cancels the job's attempts and forgets its failures.
func (m *Machine) resetJob(j *job) {
	m.cancelRequests(j, 0, len(j.inFlight))
	*j = job{}
}

// completeAttempt is resetJob for information that ages: attempts sent after the answered one stay in flight,
// unless they lengthen a queue.
func (m *Machine) completeAttempt(answered *request) {
	j := answered.job
	cancelCount := 0
	for cancelCount < len(j.inFlight) && j.inFlight[cancelCount].ID < answered.ID {
		cancelCount++
	}
	if m.upstreams[answered.Upstream].load.getQueueDelay() > 0 {
		cancelCount = len(j.inFlight)
	}
	m.cancelRequests(j, 0, cancelCount)
	*j = job{inFlight: j.inFlight}
}

// cancelUpstreamRequests cancels every attempt in flight at the node.
func (m *Machine) cancelUpstreamRequests(node *upstreamNode) {
	for _, requestID := range slices.Sorted(maps.Keys(m.requests)) {
		if sent := m.requests[requestID]; sent.Upstream == node.index {
			position := slices.Index(sent.job.inFlight, sent)
			m.cancelRequests(sent.job, position, position+1)
		}
	}
}

// cancelRequests cancels j.inFlight[start:end].
func (m *Machine) cancelRequests(j *job, start, end int) {
	for _, sent := range j.inFlight[start:end] {
		delete(m.requests, sent.ID)
		m.effects.CancelRequests = append(m.effects.CancelRequests, sent.ID)
	}
	j.inFlight = slices.Delete(j.inFlight, start, end)
}
