package core

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/chainview"
	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/core/quorum"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

// A server whose state lacks a committee answers with status 200 and no rows, as any does if no listed validator is a
// member. So a committee without rows counts only from a head that must have it, and only once another upstream could
// have supplied rows. For sync committees, the schedule's vote does the latter. The head can be that of another backend
// of a load balancer, so a payload committee that no other upstream confirms must also be repeated.

// emptyRepetitionCount is the number of those repetitions. They are sent together, so they reach every backend of a
// round-robin load balancer with up to that many, and miss one of two random ones in 0.4% of the checks.
const emptyRepetitionCount = 2 * checkWidth

// minPredictiveSeatCount is the number of seats in one epoch's payload committees from which an empty next one is
// requested again before its epoch. For any list, both that many seats and then none occur in under 0.5% of the epochs.
const minPredictiveSeatCount = 6

// emptyCommittee is an upstream's last response without rows for the payload committees of an epoch.
type emptyCommittee struct {
	epoch duty.Epoch
	root  duty.Root
	// headEpoch is that of the upstream's head. It is asked again once that changes, or at retryAt.
	headEpoch duty.Epoch
	retryAt   clock.Instant
	// canHaveCommittee is false if that head can lack the committee.
	canHaveCommittee bool
	// unanswered has a bit for each outstanding repetition. The one of bit n has the scope repeatedAt + n.
	unanswered uint8
	repeatedAt clock.Instant
}

func (m *Machine) getHeadEpoch(upstream int) duty.Epoch {
	return m.spec.EpochOf(m.views.GetHead(upstream).Slot)
}

// headEpoch is the epoch of an upstream's head. since is when the head moved there, or zero for its first head.
type headEpoch struct {
	epoch   duty.Epoch
	since   clock.Instant
	isKnown bool
}

func (m *Machine) updateHeadEpochs() {
	for upstream := 0; m.views != nil && upstream < len(m.upstreams); upstream++ {
		h := &m.upstreams[upstream].headEpoch
		if epoch := m.getHeadEpoch(upstream); !h.isKnown {
			*h = headEpoch{epoch: epoch, isKnown: m.views.HasHead(upstream)}
		} else if epoch != h.epoch {
			*h = headEpoch{epoch: epoch, since: m.now.Elapsed, isKnown: true}
		}
	}
}

// getAltairHeadTime returns when an upstream's head last entered the Altair fork's epoch, or zero. Earlier requests for
// a sync committee can have had an empty answer, so their backoff ends then.
func (m *Machine) getAltairHeadTime() (since clock.Instant) {
	for upstream := range m.upstreams {
		if h := &m.upstreams[upstream].headEpoch; h.epoch == m.spec.AltairForkEpoch {
			since = max(since, h.since)
		}
	}
	return since
}

// getAnsweringEpoch returns the lowest epoch of a head that can have answered attempt.
func (m *Machine) getAnsweringEpoch(attempt *dispatch.Attempt) duty.Epoch {
	epoch := m.getHeadEpoch(attempt.Upstream)
	if attempt.SentAt < m.upstreams[attempt.Upstream].headEpoch.since {
		return dutytable.GetPreviousEpoch(epoch)
	}
	return epoch
}

// mayLackCommittee reports whether set has no rows, and the head of its upstream can explain that: it precedes the
// fork of these duties, or the epoch of a payload committee.
func (m *Machine) mayLackCommittee(attempt *dispatch.Attempt, set *dutyset.Set) bool {
	if set.GetDutyCount() > 0 {
		return false
	}
	headEpoch := m.getAnsweringEpoch(attempt)
	if attempt.Endpoint == dutyset.PTCEndpoint {
		return headEpoch < attempt.Epoch
	}
	return m.views.HasHead(attempt.Upstream) && !dutytable.GetDependency(m.spec, attempt.Endpoint, headEpoch).Exists
}

func isEmptyPayloadCommittee(attempt *dispatch.Attempt, set *dutyset.Set) bool {
	return attempt.Endpoint == dutyset.PTCEndpoint && set.GetDutyCount() == 0
}

// rejectEmptyCommittee reports whether set is a payload committee without rows that is no answer yet, and records it.
// A plausible one counts once another upstream has given it too. If none answers in time, the repetitions decide.
func (m *Machine) rejectEmptyCommittee(attempt *dispatch.Attempt, set *dutyset.Set) bool {
	if !isEmptyPayloadCommittee(attempt, set) {
		return false
	}
	added := emptyCommittee{
		epoch: attempt.Epoch, root: set.DependentRoot, headEpoch: m.getAnsweringEpoch(attempt),
		retryAt: m.now.Elapsed.Add(chainview.AnswerTimeout), canHaveCommittee: !m.mayLackCommittee(attempt, set),
	}
	previous := &m.upstreams[attempt.Upstream].emptyCommittees[attempt.Epoch%2]
	isRepeated := previous.confirms(&added)
	switch {
	case !added.canHaveCommittee:
	case m.isConfirmedByAnother(attempt.Upstream, &added):
		return false
	case isRepeated && previous.unanswered != 0:
		return previous.recordRepetition(attempt, m.now.Elapsed)
	case !m.hasOtherSource(attempt), isRepeated && attempt.SentAt >= previous.retryAt:
		added.unanswered = 1<<emptyRepetitionCount - 1
		added.repeatedAt = m.now.Elapsed
		added.retryAt = clock.Never
	}
	if attempt.Epoch > m.getEpoch() && !added.canHaveCommittee {
		added.retryAt = m.now.GetInstant(m.now.Earliest, m.spec.EpochStart(attempt.Epoch))
		previous := m.schedule.FindSet(dutyset.PTCEndpoint, attempt.Epoch-1)
		if previous == nil || previous.GetDutyCount() >= minPredictiveSeatCount {
			added.retryAt = m.now.Elapsed.Add(m.views.GetLeaseDuration())
		}
	}
	*previous = added
	return true
}

func (c *emptyCommittee) confirms(other *emptyCommittee) bool {
	return c.canHaveCommittee && c.epoch == other.epoch && c.root == other.root
}

// recordRepetition records a further response without rows, and reports whether any is outstanding.
func (c *emptyCommittee) recordRepetition(attempt *dispatch.Attempt, now clock.Instant) bool {
	if since := attempt.GetScope().Since; since >= c.repeatedAt {
		c.unanswered &^= 1 << (since - c.repeatedAt)
	}
	if c.unanswered == 0 {
		c.retryAt = now
	}
	return c.unanswered != 0
}

func (m *Machine) isConfirmedByAnother(source int, added *emptyCommittee) bool {
	for upstream := range m.upstreams {
		if upstream != source && m.upstreams[upstream].emptyCommittees[added.epoch%2].confirms(added) {
			return true
		}
	}
	return false
}

// addRepetitionTasks adds a copy of task for each outstanding repetition at upstream.
func (m *Machine) addRepetitionTasks(task dispatch.Task, upstream int) {
	c := &m.upstreams[upstream].emptyCommittees[task.Request.Epoch%2]
	for repetition := range clock.Instant(emptyRepetitionCount) {
		if c.unanswered&(1<<repetition) != 0 {
			task.Scope = dispatch.Scope{Upstream: upstream, Since: c.repeatedAt + repetition}
			task.Sources = []int{upstream}
			m.addTask(task)
		}
	}
}

// awaitsEmptyCommittee reports whether the payload committees of epoch lack only a head that confirms a response
// without rows, or have had one for less than gracePeriod. A payload attestation is about the block of its slot, so no
// duty can be lost before the epoch's first block.
func (m *Machine) awaitsEmptyCommittee(endpoint dutyset.Endpoint, epoch duty.Epoch, gracePeriod time.Duration) bool {
	entry, isEmpty := m.schedule.FindEntry(endpoint, epoch), false
	if endpoint != dutyset.PTCEndpoint || entry.Set != nil || entry.Choice == nil {
		return false
	}
	for upstream := range m.upstreams {
		u := &m.upstreams[upstream]
		if u.headEpoch.epoch >= epoch && m.now.Elapsed >= u.headEpoch.since.Add(gracePeriod) {
			return false
		}
		response := &u.emptyCommittees[epoch%2]
		isEmpty = isEmpty || (response.epoch == epoch && entry.Choice.CanFire(response.root))
	}
	return isEmpty
}

// hasOtherSource reports whether another upstream can be asked for the set of attempt, now or before its epoch.
func (m *Machine) hasOtherSource(attempt *dispatch.Attempt) bool {
	if attempt.Epoch > m.getEpoch() {
		return len(m.upstreams) > 1
	}
	v := m.findVote(m.getRequestBoundary(&attempt.Request))
	for upstream := 0; v != nil && upstream < len(m.upstreams); upstream++ {
		if upstream != attempt.Upstream && m.mayBeSource(upstream, v) {
			return true
		}
	}
	return false
}

// listEmptyCommitteeSources returns the upstreams that have answered request without rows, and are not due again.
func (m *Machine) listEmptyCommitteeSources(request *exchange.Request) (upstreams quorum.UpstreamSet) {
	if request.Kind != exchange.FetchDuties || request.Endpoint != dutyset.PTCEndpoint {
		return 0
	}
	for upstream := range m.upstreams {
		c := &m.upstreams[upstream].emptyCommittees[request.Epoch%2]
		isCurrent := c.headEpoch == m.getHeadEpoch(upstream) || c.unanswered != 0
		if c.epoch == request.Epoch && m.now.Elapsed < c.retryAt && isCurrent {
			upstreams |= 1 << upstream
			m.tasks.deadline = min(m.tasks.deadline, c.retryAt)
		}
	}
	return upstreams
}
