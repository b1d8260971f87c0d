package core

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

// justification finds out whether the epoch before epoch is justified on the branch of root, on which the epoch's
// attestations depend. The answer does not name root, so it counts only from an upstream whose head is known to have
// it.
type justification struct {
	epoch       duty.Epoch
	root        duty.Root
	isJustified bool
	retries     []finalityRetry
}

// finalityRetry says when one upstream is asked again.
type finalityRetry struct {
	headSlot duty.Slot
	backoff  dispatch.Backoff
	// checkpoint is the block that a positive answer has reported, until its ancestry is known. It is zero otherwise.
	checkpoint duty.Root
}

// updateJustification starts again for each epoch and root.
func (m *Machine) updateJustification() {
	j := &m.justification
	isOutdated := func() bool { return j.retries == nil || j.epoch != m.getEpoch() || j.root != m.votes[0].choice.Root }
	if len(m.votes) > 0 && isOutdated() {
		*j = justification{
			epoch: m.getEpoch(), root: m.votes[0].choice.Root, retries: make([]finalityRetry, len(m.upstreams)),
		}
	}
	for upstream := range m.justification.retries {
		m.resolveCheckpoint(upstream)
	}
}

// resolveCheckpoint accepts the upstream's justified block if it descends from the root in use. A load balancer can
// answer from another backend, and an answer can overtake the events of a reorg. Where no upstream serves the block's
// header, only an event that names another first block of its epoch refutes it.
func (m *Machine) resolveCheckpoint(upstream int) {
	j := &m.justification
	retry := &j.retries[upstream]
	if retry.checkpoint.IsZero() || j.isJustified {
		return
	}
	boundary := m.getAttesterBoundary()
	ancestor, isPending := m.resolveAncestor(upstream, retry.checkpoint, boundary, m.getAgreeingUpstreams())
	if isPending {
		return
	}
	retry.checkpoint = duty.Root{}
	if ancestor.IsZero() {
		j.isJustified = m.refusesHeaders(upstream) && !m.views.HasFirstBlock(upstream, boundary, j.root)
	} else {
		j.isJustified = ancestor == j.root
	}
	m.postponeFinalityRequest(upstream)
}

// postponeFinalityRequest doubles the distance from the epoch's start at which the upstream is asked again.
func (m *Machine) postponeFinalityRequest(upstream int) {
	j := &m.justification
	firstSlot := m.spec.FirstSlot(j.epoch)
	j.retries[upstream].headSlot = 2*max(m.views.GetHead(upstream).Slot, firstSlot) - firstSlot + 1
}

// canShowJustification reports whether the upstream's head is in the epoch and has the root in use. A node that has
// just left a fork or caught up still has a lease on its old root, but answers for its new head.
func (m *Machine) canShowJustification(upstream int) bool {
	report := m.getAttesterRoot(upstream)
	return report.IsOfHead && report.Root == m.justification.root &&
		report.HeadSlot >= m.spec.FirstSlot(m.justification.epoch)
}

func (m *Machine) addFinalityTask() {
	j := &m.justification
	if len(m.votes) == 0 || j.isJustified || !m.firer.NeedsJustification(j.epoch) {
		return
	}
	if m.schedule.FindSet(dutyset.AttesterEndpoint, j.epoch) == nil {
		return // There is no set to lock, and its request goes first.
	}
	task := dispatch.Task{Request: exchange.Request{Kind: exchange.FetchFinality, Epoch: j.epoch}}
	for upstream, retry := range j.retries {
		if !retry.checkpoint.IsZero() {
			return // Its header decides whether another answer is needed.
		}
		isDue := m.views.GetHead(upstream).Slot >= retry.headSlot
		// No duty waits for the lock, so its requests yield to those of other processes at an overloaded upstream.
		retryAt := max(retry.backoff.GetRetryTime(), m.upstreams[upstream].overloadedUntil)
		if retryAt > m.now.Elapsed {
			m.tasks.deadline = min(m.tasks.deadline, retryAt)
		} else if m.votes[0].choice.VotesFor.Contains(upstream) && m.canShowJustification(upstream) && isDue {
			task.Sources = append(task.Sources, upstream)
		}
	}
	if task.Sources != nil {
		m.addTask(task)
	}
}

// applyFinality records an answer, or the lack of the endpoint. A node's state endpoints can lag behind its head event,
// so a negative answer is repeated at doubling distances from the epoch's start. Some nodes set the optimistic flag for
// a moment after each block, so that answer is repeated after a time, not after a block.
func (m *Machine) applyFinality(attempt *dispatch.Attempt, response *exchange.Response) {
	j := &m.justification
	if attempt.Epoch != j.epoch || j.retries == nil || !m.canShowJustification(attempt.Upstream) {
		return
	}
	retry := &j.retries[attempt.Upstream]
	switch {
	case response.Err != nil:
		retry.headSlot = m.spec.FirstSlot(j.epoch + 1)
	case response.Finality.JustifiedEpoch+1 < j.epoch:
		m.postponeFinalityRequest(attempt.Upstream)
	case response.Finality.IsOptimistic:
		retry.backoff.AddFailure(m.now.Elapsed, m.random, dispatch.MinBackoff, m.spec.SlotDuration)
	case response.Finality.JustifiedEpoch == 0, response.Root == j.root: // The genesis checkpoint has a zero root.
		j.isJustified = true
	default:
		retry.checkpoint = response.Root
	}
}
