// Package dispatch turns the list of what is needed from the upstreams into requests: it selects an upstream, hedges,
// retries and cancels, by the latencies and rejections that it observes.
//
// Invariant: an upstream's hedges are a bounded fraction of its successes, and a task has a bounded number of attempts
// in flight. Other attempts repeat a lost one, follow an advance of the task's due time, or are a raced task's first at
// their upstream. The task with the earliest due time goes first.
package dispatch

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

const (
	maxAttemptsPerTask = 4
	// yieldingConcurrency is the number of attempts in flight at an upstream from which a yielding need waits.
	yieldingConcurrency = 3
	// hedgeHorizon is how long before its due time a task is hedged. A request with more time left can wait for its
	// answer.
	hedgeHorizon = minTimeout / 2
)

// Task is something that is needed from an upstream. The caller lists it in every step until it is satisfied.
type Task struct {
	// Request has the arguments. Its Kind, Endpoint, Epoch and BlockRoot, with Scope, identify the task.
	Request exchange.Request
	Scope   Scope
	// Root is the root that a duty set is expected to have, or zero.
	Root duty.Root
	// Sources holds the upstreams that can be asked now, in order of preference. It can be empty.
	Sources []int
	DueAt   clock.Instant
	// YieldsUntil is when the task stops waiting for other attempts at its upstream, which can limit concurrent
	// requests.
	YieldsUntil clock.Instant
	// MayLagUntil is zero, or until when a source can still serve the root that Root has replaced.
	MayLagUntil clock.Instant
	// RetryBy is zero, or the start of the next slot whose duties need the answer. The backoff after an error ends
	// there.
	RetryBy clock.Instant
	// MaxBackoff replaces maxBackoff if it is longer, for an answer that no duty waits for.
	MaxBackoff time.Duration
	// IsPolled is true if the answer is expected to change within seconds. The delay after a success then does not
	// grow.
	IsPolled bool
	// IsOrdered is true if a source is asked only once each earlier one has failed or timed out.
	IsOrdered bool
	// IsRaced is true if duties wait for the answer, so that several sources can be asked at once.
	IsRaced bool
	// VoteCount is the number of sources whose answers the waiting duties need, or zero.
	VoteCount int
}

// Scope distinguishes tasks with the same arguments. A task with another scope starts without attempts or backoff.
type Scope struct {
	// Upstream is the subject of a probe or of an identity request.
	Upstream int
	// Since is when the task arose, if an earlier request cannot satisfy it.
	Since clock.Instant
}

type taskKey struct {
	kind      exchange.RequestKind
	endpoint  dutyset.Endpoint
	epoch     duty.Epoch
	blockRoot duty.Root
	scope     Scope
}

func (n *Task) getKey() taskKey {
	return taskKey{n.Request.Kind, n.Request.Endpoint, n.Request.Epoch, n.Request.BlockRoot, n.Scope}
}

// taskState holds the attempts at one task.
type taskState struct {
	key taskKey
	// backoffs and sentAt, the time of the last attempt, have an element per upstream.
	backoffs []Backoff
	sentAt   []clock.Instant
	// listedAt is when the task was last listed.
	listedAt    clock.Instant
	dueAt       clock.Instant
	isPolled    bool
	hasSent     bool
	mayLagUntil clock.Instant
	// advancedAt is when dueAt last moved into the past while an attempt was in flight, or zero.
	advancedAt clock.Instant
}

// Attempt is a request in flight.
type Attempt struct {
	exchange.Request
	Root   duty.Root
	SentAt clock.Instant
	// HasOvertaken is true if an earlier source of the task had neither failed nor timed out at SentAt.
	HasOvertaken bool

	taskState *taskState
	// timeoutAt is when the attempt stops counting against the concurrency limit, and another is due without budget.
	timeoutAt clock.Instant
	// yieldsAt is when other upstreams stop waiting for the attempt. Unlike timeoutAt, only its first row
	// postpones that, or another upstream's response that is no faster.
	yieldsAt clock.Instant
	// retryBy and maxBackoff are those of the task at SentAt.
	retryBy    clock.Instant
	maxBackoff time.Duration
	// partCount is the number of parts of the response that have arrived.
	partCount               int
	firstPartAt, lastPartAt clock.Instant
	// longestPartWait is the longest time from SentAt or from one part to the next.
	longestPartWait time.Duration
	// leaderPartCount is the highest partCount of the task's attempts at firstPartAt.
	leaderPartCount int
	upload          uploadSpeed
	// isSuperseded is true if another attempt at the task is ahead in sending a large request or in
	// delivering a large response, or has answered while isUnmeasured.
	isSuperseded bool
	// isUnmeasured is true if the upstream had never answered at SentAt, so that only a default latency has timed the
	// attempt.
	isUnmeasured bool
}

// Satisfies reports whether the attempt was sent for need.
func (a *Attempt) Satisfies(task *Task) bool { return a.taskState.key == task.getKey() }

// GetStartTime returns when the first batch of the attempt's response was requested. It precedes SentAt if the attempt
// resumes another.
func (a *Attempt) GetStartTime() clock.Instant { return clock.Instant(0).Add(a.StartedAt) }

// GetScope returns the Scope of the attempt's task.
func (a *Attempt) GetScope() Scope { return a.taskState.key.scope }

// GetDueTime returns the DueAt of the attempt's task.
func (a *Attempt) GetDueTime() clock.Instant { return a.taskState.dueAt }

// Dispatcher holds the attempts in flight and a controller per upstream.
type Dispatcher struct {
	random      *rand.Rand
	controllers []controller
	taskStates  []*taskState
	// attempts is in the order of sending.
	attempts []*Attempt
	lastID   uint64
	deadline clock.Instant
	// transferTime is how long the last set of attesters took from its first row to its end.
	transferTime time.Duration
}

// Changes lists the requests to send and the IDs of those to cancel.
type Changes struct {
	Requests       []exchange.Request
	CancelRequests []uint64
}

// New returns a dispatcher that has observed nothing.
func New(upstreamCount int, random *rand.Rand) *Dispatcher {
	return &Dispatcher{
		random: random, controllers: slices.Repeat([]controller{newController()}, upstreamCount), deadline: clock.Never,
	}
}

// Dispatch adds the attempts that are due to changes, and cancels those that are no longer needed. It reorders tasks.
func (d *Dispatcher) Dispatch(now clock.Instant, tasks []Task, changes *Changes) {
	slices.SortStableFunc(tasks, func(a, b Task) int { return cmp.Compare(a.DueAt, b.DueAt) })
	for index := range tasks {
		j := d.ensureTaskState(&tasks[index])
		// A due time that is still ahead moves with each estimate of the clock, so only a move into the past counts.
		if tasks[index].DueAt < min(j.dueAt, j.listedAt) && j.key.kind == exchange.FetchDuties {
			d.advanceTask(now, j)
		}
		j.listedAt, j.dueAt, j.isPolled = now, tasks[index].DueAt, tasks[index].IsPolled
		j.mayLagUntil = tasks[index].MayLagUntil
	}
	d.taskStates = slices.DeleteFunc(d.taskStates, func(j *taskState) bool { return j.listedAt != now })
	d.cancelAttempts(changes, func(a *Attempt) bool { return a.taskState.listedAt != now || a.isSuperseded })
	d.deadline = clock.Never
	for index := range tasks { // First attempts get the concurrency limit before hedges do.
		if j := d.ensureTaskState(&tasks[index]); d.countAttempts(j, anyUpstream) == 0 {
			d.sendAttempt(now, &tasks[index], j, changes)
		}
	}
	for index := range tasks {
		for range tasks[index].Sources { // A raced task can be due at each of them.
			if !d.sendAttempt(now, &tasks[index], d.ensureTaskState(&tasks[index]), changes) {
				break
			}
		}
	}
	for index := range tasks {
		for _, upstream := range tasks[index].Sources {
			dueAt, _ := d.getAttemptTime(now, &tasks[index], d.ensureTaskState(&tasks[index]), upstream)
			d.deadline = d.deadline.GetNext(now, dueAt)
		}
	}
}

// advanceTask follows the start of the epoch of j. An upstream can answer differently from then on, so neither the
// backoff nor an attempt in flight may delay the next attempt. Retry-After still applies. So does the backoff after an
// error, except for proposers, because only a proposal is due at the epoch's start.
func (d *Dispatcher) advanceTask(now clock.Instant, j *taskState) {
	for upstream := range j.backoffs {
		if j.backoffs[upstream].followsSuccess || j.key.endpoint == dutyset.ProposerEndpoint {
			j.backoffs[upstream] = Backoff{}
		}
	}
	if d.findLastAttempt(j) != nil {
		j.advancedAt = now
	}
}

func (d *Dispatcher) ensureTaskState(task *Task) *taskState {
	key := task.getKey()
	for _, j := range d.taskStates {
		if j.key == key {
			return j
		}
	}
	d.taskStates = append(d.taskStates, &taskState{
		key: key, backoffs: make([]Backoff, len(d.controllers)), sentAt: make([]clock.Instant, len(d.controllers)),
	})
	return d.taskStates[len(d.taskStates)-1]
}

const anyUpstream = -1

func (d *Dispatcher) countAttempts(j *taskState, upstream int) (count int) {
	for _, a := range d.attempts {
		if a.taskState == j && (upstream == anyUpstream || a.Upstream == upstream) {
			count++
		}
	}
	return count
}

func (d *Dispatcher) findLastAttempt(j *taskState) *Attempt {
	for _, a := range slices.Backward(d.attempts) {
		if a.taskState == j {
			return a
		}
	}
	return nil
}

// getSizeLatency returns the part of a request's latency that is due to its size.
func getSizeLatency(request *exchange.Request) time.Duration {
	switch {
	case request.Indices != nil:
		return time.Duration(len(request.Indices)) * costPerValidator
	case request.Kind == exchange.LookUpValidators, request.Kind == exchange.FetchDuties &&
		request.Endpoint != dutyset.ProposerEndpoint:
		return time.Duration(request.Registry.GetValidatorCount()) * costPerValidator
	default:
		return 0
	}
}

// sendAttempt sends the task's next attempt, and reports whether one was due. It prefers the sources with the fewest
// attempts in flight. Once the last attempt is lost it prefers the one that was asked least recently, because a stalled
// attempt stays in flight after its upstream has recovered.
func (d *Dispatcher) sendAttempt(now clock.Instant, task *Task, j *taskState, changes *Changes) bool {
	last := d.findLastAttempt(j)
	isLastLost := last != nil && last.timeoutAt <= now
	compareSources := func(a, b int) int {
		if isLastLost {
			return cmp.Or(d.compareResponsiveness(a, b), cmp.Compare(j.sentAt[a], j.sentAt[b]))
		}
		return cmp.Or(d.compareResponsiveness(a, b), cmp.Compare(d.countAttempts(j, a), d.countAttempts(j, b)))
	}
	best, isBestHedge := anyUpstream, false
	for _, upstream := range task.Sources {
		dueAt, isHedge := d.getAttemptTime(now, task, j, upstream)
		if dueAt <= now && (best == anyUpstream || compareSources(upstream, best) < 0) {
			best, isBestHedge = upstream, isHedge
		}
	}
	if best == anyUpstream {
		return false
	}
	c := &d.controllers[best]
	if isBestHedge {
		c.tokens, c.hedgeCount = c.tokens-1, c.hedgeCount+1
	} else if isLastLost {
		d.controllers[last.Upstream].isUnresponsive = true
	}
	if d.countAttempts(j, anyUpstream) == maxAttemptsPerTask {
		evicted := d.selectEvictedAttempt(now, j)
		d.cancelAttempts(changes, func(a *Attempt) bool { return a == evicted })
	}
	d.lastID++
	attempt := &Attempt{
		Request: task.Request, Root: task.Root, SentAt: now, taskState: j, retryBy: task.RetryBy,
		maxBackoff: max(task.MaxBackoff, maxBackoff),
		timeoutAt:  now.Add(c.getTimeout(getSizeLatency(&task.Request))),
	}
	attempt.yieldsAt, attempt.isUnmeasured = attempt.timeoutAt, c.successCount == 0
	attempt.ID, attempt.Upstream, attempt.HasOvertaken = d.lastID, best, d.getPrecedenceEnd(task, j, best) > now
	attempt.MayReadCommittees = attempt.MayReadCommittees && !j.hasSent
	j.hasSent = true
	j.sentAt[best] = now
	c.negotiation.PrepareRequest(&attempt.Request, now.Sub(0))
	d.attempts, changes.Requests = append(d.attempts, attempt), append(changes.Requests, attempt.Request)
	return true
}

// compareResponsiveness orders the upstreams that answer before the others.
func (d *Dispatcher) compareResponsiveness(a, b int) int {
	switch {
	case d.IsUnresponsive(a) == d.IsUnresponsive(b):
		return 0
	case d.IsUnresponsive(a):
		return 1
	default:
		return -1
	}
}

// selectEvictedAttempt returns the newest lost attempt at j, or else the second oldest. The oldest stays, because it
// finishes first on an upstream that is merely slow.
func (d *Dispatcher) selectEvictedAttempt(now clock.Instant, j *taskState) *Attempt {
	candidates := slices.DeleteFunc(slices.Clone(d.attempts), func(a *Attempt) bool { return a.taskState != j })[1:]
	for _, a := range slices.Backward(candidates) {
		if a.yieldsAt <= now {
			return a
		}
	}
	return candidates[0]
}

func (d *Dispatcher) cancelAttempts(changes *Changes, isCancelled func(*Attempt) bool) {
	d.attempts = slices.DeleteFunc(d.attempts, func(a *Attempt) bool {
		if !isCancelled(a) {
			return false
		}
		changes.CancelRequests = append(changes.CancelRequests, a.ID)
		return true
	})
}

// IsUnresponsive reports whether a request to upstream has had no response, and none has arrived since.
func (d *Dispatcher) IsUnresponsive(upstream int) bool { return d.controllers[upstream].isUnresponsive }

// GetNextDeadline returns when the next attempt at the last Dispatch's tasks is due.
func (d *Dispatcher) GetNextDeadline() clock.Instant { return d.deadline }

// CheckInvariants returns an error if an upstream has had more hedges than its successes pay for, or a task has too
// many attempts.
func (d *Dispatcher) CheckInvariants() error {
	for upstream := range d.controllers {
		if c := &d.controllers[upstream]; float64(c.hedgeCount) > initialTokens+tokensPerSuccess*float64(c.successCount) {
			return fmt.Errorf("dispatch: upstream %d has had %d hedges for %d successes", upstream, c.hedgeCount, c.successCount)
		}
	}
	for _, j := range d.taskStates {
		if count := d.countAttempts(j, anyUpstream); count > maxAttemptsPerTask {
			return fmt.Errorf("dispatch: a %s request has %d attempts in flight, the limit is %d",
				j.key.kind, count, maxAttemptsPerTask)
		}
	}
	return nil
}
