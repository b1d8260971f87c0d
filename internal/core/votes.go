package core

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/chainview"
	"bifrost.internal/dutyd/internal/core/quorum"
)

// rootVote is the last election on one boundary, and its outcome.
type rootVote struct {
	boundary duty.Epoch
	election quorum.Election
	choice   quorum.Choice
	// replacedAt is when a root in use last gave way to another.
	replacedAt clock.Instant
	// needsBoundaryRoot is true while the root in use waits for the request by slot. unrefutedRoot is the last root that
	// needs no such request any more.
	needsBoundaryRoot bool
	unrefutedRoot     duty.Root
	// hasRefutedRoot is true once that request has refuted a root. Each later root then needs it too.
	hasRefutedRoot bool
	// signedBlocks holds the samples that count in the election, and sampledBlocks their block roots.
	signedBlocks  []quorum.SignedBlock
	sampledBlocks []duty.Root
}

func newVote(boundary duty.Epoch, upstreamCount int) rootVote {
	return rootVote{boundary: boundary, election: quorum.Election{Reports: make([]chainview.UpstreamRoot, upstreamCount)}}
}

func (m *Machine) findVote(boundary duty.Epoch) *rootVote {
	for index := range m.votes {
		if m.votes[index].boundary == boundary {
			return &m.votes[index]
		}
	}
	return nil
}

// endVotes removes the votes that epoch does not have. Nothing can confirm a root with an evidence conflict afterwards,
// so its sets go out of use first.
func (m *Machine) endVotes(epoch duty.Epoch) {
	hasEnded := func(v rootVote) bool { return v.boundary+1 < epoch }
	for index := range m.votes {
		if v := &m.votes[index]; hasEnded(*v) && v.choice.State == quorum.EvidenceConflict {
			v.choice.State = quorum.OrphanedAncestor
			m.schedule.ApplyRootsInUse(m.now.Elapsed)
		}
	}
	m.votes = slices.DeleteFunc(m.votes, hasEnded)
}

// countVotes chooses each boundary's root. An upstream on another fork schedule follows another chain, and has no vote.
func (m *Machine) countVotes() {
	for upstream := 0; upstream < len(m.upstreams) && len(m.votes) > 0; upstream++ {
		m.requestHeader(upstream, m.views.VerifyAncestry(upstream))
		m.requestHeader(m.views.VerifyLag(upstream))
	}
	for index := range m.votes {
		v := &m.votes[index]
		e := &v.election
		for upstream := range e.Reports {
			isFirstRoot := index == 0 && e.Reports[upstream].IsFirstRootPending
			e.Reports[upstream] = m.views.GetUpstreamRoot(upstream, v.boundary)
			root := e.Reports[upstream].Root
			if isKnown := root == v.choice.Root && v.choice.VotesFor == 0; isFirstRoot && !root.IsZero() && !isKnown {
				m.views.RecordUnknownBranch(upstream)
			}
			if m.identity.IsOnOtherFork(upstream, m.getEpoch()) {
				e.Reports[upstream] = chainview.UpstreamRoot{}
			}
		}
		m.updateSignedBlocks(v)
		*e = quorum.Election{
			Reports: e.Reports, Previous: v.choice, SignedBlocks: v.signedBlocks, Now: m.now.Elapsed, Slot: m.getSlot(),
			BoundarySlot: m.spec.FirstSlot(v.boundary),
		}
		if index > 0 {
			e.EarlierReports, e.Earlier = m.votes[index-1].election.Reports, m.votes[index-1].choice
		}
		e.RetainUnreachableVotes()
		v.choice = e.ChooseRoot()
		if m.needsRootTest(v) || m.isHeldOnlyOffline(v) {
			e.MarkEvidenceConflict(&v.choice)
		}
		if v.choice.Root != e.Previous.Root && !e.Previous.Root.IsZero() {
			v.replacedAt = m.now.Elapsed
			m.views.RecordReplacedRoot(v.boundary, e.Previous.Root)
		}
		if v.choice.Root != e.Previous.Root && index == 0 {
			m.schedule.ReopenSyncVotes()
		}
		for upstream := range e.Reports {
			if v.choice.VotesFor.Contains(upstream) {
				m.views.ScheduleProbe(upstream, v.choice.RecheckAt)
			}
		}
		m.views.ResumeLag(v.boundary, v.choice.Root)
		rootInUse := v.choice.Root
		if v.choice.State == quorum.EvidenceConflict {
			if e.IsOpposed(rootInUse) {
				rootInUse = duty.Root{}
			}
			if v.choice.IsFinal {
				m.views.RecordEvidenceConflict(v.boundary, v.choice.Root)
			}
		}
		m.views.UpdateLaggingBranches(v.boundary, rootInUse, v.choice.State == quorum.Verified)
	}
	m.sampleHeads()
}

// getFinalRoot returns the root in use of boundary if it is final and not orphaned, or else zero.
func (m *Machine) getFinalRoot(boundary duty.Epoch) duty.Root {
	if v := m.findVote(boundary); v != nil && v.choice.IsFinal && v.choice.State != quorum.OrphanedAncestor {
		return v.choice.Root
	}
	return duty.Root{}
}

// getAttesterRoot returns the upstream's report on the root of the current epoch's attestations. It is Unreachable
// until there is a vote.
func (m *Machine) getAttesterRoot(upstream int) chainview.UpstreamRoot {
	if len(m.votes) == 0 {
		return chainview.UpstreamRoot{}
	}
	return m.views.GetUpstreamRoot(upstream, m.getAttesterBoundary())
}

// updateReturningUpstreams must precede hasVoteOnParameters. An upstream's fork schedule can exclude all others from
// the vote on the roots, so after an outage it counts only once that upstream can confirm each root itself.
func (m *Machine) updateReturningUpstreams() {
	for upstream := range m.upstreams {
		u, earlier, later := &m.upstreams[upstream], m.getAttesterRoot(upstream).LeaseState, chainview.Leased
		if u.isReturning {
			later = m.views.GetUpstreamRoot(upstream, m.getEpoch()).LeaseState
		}
		hasBothLeases := earlier == chainview.Leased && later == chainview.Leased
		u.isReturning = earlier == chainview.Unreachable || (u.isReturning && !hasBothLeases)
	}
}

// hasVoteOnParameters reports whether the upstream answers and keeps up, whichever fork schedule it follows.
func (m *Machine) hasVoteOnParameters(upstream int) bool {
	report := m.getAttesterRoot(upstream)
	isOutOfSync := report.LeaseState == chainview.Leased &&
		report.HeadSlot+quorum.OutOfSyncSlots <= m.getNewestHead(quorum.AllUpstreams).Slot
	return !m.upstreams[upstream].isReturning && report.Optimism != chainview.Optimistic && !isOutOfSync
}

// getVotesFor returns the upstreams that confirm the root of the current epoch's attestations.
func (m *Machine) getVotesFor() quorum.UpstreamSet {
	if len(m.votes) == 0 {
		return 0
	}
	return m.votes[0].choice.VotesFor
}

// getAgreeingUpstreams excludes the upstreams whose view has another root of the current epoch's attestations than
// the one in use.
func (m *Machine) getAgreeingUpstreams() quorum.UpstreamSet {
	upstreams := quorum.AllUpstreams
	for upstream := 0; len(m.votes) > 0 && upstream < len(m.upstreams); upstream++ {
		if v := &m.votes[0]; v.election.Reports[upstream].Root != v.choice.Root {
			upstreams &^= 1 << upstream
		}
	}
	return upstreams
}

// getNewestHead prefers the earliest upstream among heads of one slot. It omits those that have lost the vote on the
// newest boundary.
func (m *Machine) getNewestHead(upstreams quorum.UpstreamSet) (newest duty.Block) {
	for upstream := range m.upstreams {
		head := m.views.GetHead(upstream)
		if upstreams.Contains(upstream) && head.Slot > newest.Slot && !m.isOutvoted(upstream) {
			newest = duty.Block{Slot: head.Slot, Root: head.Block}
		}
	}
	return newest
}

func (m *Machine) isOutvoted(upstream int) bool {
	if len(m.votes) == 0 {
		return false
	}
	v := &m.votes[len(m.votes)-1]
	root := v.election.Reports[upstream].Root
	return v.choice.VotesFor != 0 && !root.IsZero() && root != v.choice.Root
}

// isRootKnown reports whether root is certainly a block of this chain.
func (m *Machine) isRootKnown(root duty.Root) bool {
	for index := range m.votes {
		if m.votes[index].choice.Root == root {
			return !root.IsZero()
		}
	}
	return m.views != nil && m.views.IsRootKnown(root)
}

// scheduleChain implements schedule.Chain.
type scheduleChain struct{ *Machine }

func (m scheduleChain) GetChoice(boundary duty.Epoch) *quorum.Choice {
	if v := m.findVote(boundary); v != nil {
		return &v.choice
	}
	return nil
}

func (m scheduleChain) FindAncestor(boundary duty.Epoch, descendant duty.Root) duty.Root {
	if v := m.findVote(boundary); v != nil && v.choice.Root == descendant && m.isRootOfBoundary(boundary, descendant) {
		return descendant
	}
	return m.findAncestor(boundary, descendant)
}

func (m scheduleChain) GetHeadSlot() duty.Slot {
	if votesFor := m.getVotesFor(); votesFor != 0 {
		return m.getNewestHead(votesFor).Slot
	}
	return m.getNewestHead(quorum.AllUpstreams).Slot
}
