package core

import (
	"bifrost.internal/dutyd/internal/core/chainview"
	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/core/quorum"
	"bifrost.internal/dutyd/internal/dutyset"
)

// A lookup and a sync committee name no root. They count as being of their upstream's branch, so they follow the vote on
// the root of the current epoch's attestations.

// admitLookup admits a lookup once the head of its upstream is known, which tells how old a state has answered, and the
// upstream wins the vote.
func (m *Machine) admitLookup(attempt *dispatch.Attempt, registry *dutyset.Registry) {
	upstream, timeoutAt := attempt.Upstream, m.now.Elapsed.Add(chainview.AnswerTimeout)
	m.admitInput(heldInput{
		upstream: upstream, since: m.now.Elapsed, attempt: attempt, isRootless: true,
		isReady: func() bool {
			// A probe can fail for want of a confirmed validator, so a vote without any root is waited for only while an answer
			// is expected. The retries of that probe cause the step after timeoutAt.
			isAwaited := m.getAwaitedUpstreams() != 0 && m.now.Elapsed < timeoutAt
			isUncontested := len(m.upstreams) == 1 || (len(m.votes) > 0 && m.getSupporters() == 0 && !isAwaited)
			return m.views.HasHead(upstream) && (isUncontested || m.getSupporters().Contains(upstream))
		},
		apply: func() { m.applyLookup(attempt, registry) },
	})
}

func (m *Machine) applyLookup(attempt *dispatch.Attempt, registry *dutyset.Registry) {
	epoch, sourceEpoch := m.spec.EpochOf(m.getSlot()), m.spec.EpochOf(m.views.GetHead(attempt.Upstream).Slot)
	switch {
	case m.schedule.IsRenewal(attempt.Registry):
		// The firer knows a validator's attestations by its index, so under another index its key could attest twice.
		m.firer.FenceReassignedKeys(registry.ListReassignedKeys(m.schedule.GetRegistry()))
		m.schedule.ApplyRenewal(registry, attempt.Upstream, epoch, sourceEpoch)
	case attempt.HasOvertaken:
		m.schedule.ApplyOvertakingLookup(&attempt.Request, registry, epoch, sourceEpoch, m.now.Elapsed)
	default:
		m.schedule.ApplyLookup(&attempt.Request, registry, epoch, sourceEpoch)
	}
	if m.schedule.GetRegistry() == registry {
		m.schedule.RecordLookupSource(attempt.Upstream)
	}
}

// admitSyncSet admits a sync committee once its upstream has shown the chain and wins the vote.
func (m *Machine) admitSyncSet(attempt *dispatch.Attempt, set *dutyset.Set) {
	upstream, since := attempt.Upstream, m.now.Elapsed
	if held := m.schedule.FindSet(attempt.Endpoint, attempt.Epoch); m.coversAllValidators(held) && held != nil && held.HasSameSyncCommittee(set) {
		since = 0 // It only confirms the committee in use.
	}
	m.admitInput(heldInput{
		upstream: upstream, since: since, attempt: attempt, isRootless: true,
		isReady: func() bool { return m.getSupporters().Contains(upstream) && m.votes[0].choice.IsDecided },
		apply:   func() { m.schedule.AddSyncVote(attempt.Epoch, set, upstream, m.now.Elapsed) },
	})
}

// reviewRootlessData applies the last vote to the lookup and the sync committees.
func (m *Machine) reviewRootlessData() {
	m.schedule.ReviewSources(m.now.Elapsed, m.getSupporters(), m.getOutvotedUpstreams())
	m.syncVoteDeadline = m.schedule.ElectSyncCommittees(m.now.Elapsed, m.getSupporters(), m.getAwaitedUpstreams())
}

// hasLostVote reports whether the vote is decided without the upstream's support, and its view is not pending.
func (m *Machine) hasLostVote(upstream int) bool {
	if len(m.votes) == 0 {
		return false
	}
	choice, state := &m.votes[0].choice, m.votes[0].election.Reports[upstream].LeaseState
	return choice.IsDecided && !choice.Supporters.Contains(upstream) && (state == chainview.Leased || state == chainview.Absent)
}

// getOutvotedUpstreams returns the upstreams that have lost the vote with another final root, and so are not merely behind.
func (m *Machine) getOutvotedUpstreams() (upstreams quorum.UpstreamSet) {
	for upstream := 0; len(m.votes) > 0 && upstream < len(m.upstreams); upstream++ {
		report := &m.votes[0].election.Reports[upstream]
		if m.hasLostVote(upstream) && report.LeaseState == chainview.Leased && report.IsFinal && report.Root != m.votes[0].choice.Root {
			upstreams |= 1 << upstream
		}
	}
	return upstreams
}

// getAwaitedUpstreams returns the upstreams whose first root of the current epoch's attestations is expected.
func (m *Machine) getAwaitedUpstreams() (upstreams quorum.UpstreamSet) {
	for upstream := 0; len(m.votes) > 0 && upstream < len(m.upstreams); upstream++ {
		if m.isFirstRootAwaited(upstream, &m.votes[0]) {
			upstreams |= 1 << upstream
		}
	}
	return upstreams
}
