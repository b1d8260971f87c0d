package core

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/quorum"
	"bifrost.internal/dutyd/internal/exchange"
)

// maxBranchLength bounds reportedHead.branch. An upstream that is further behind has no vote on the head.
const maxBranchLength = 2 * quorum.OutOfSyncSlots

// reportedHead selects which of an upstream's heads the status can show. A header becomes the view's head without a
// proof of the chain, and an address without an event stream can start to lead to another chain unnoticed.
type reportedHead struct {
	// latest is the view's head since changedAt.
	latest    duty.Block
	changedAt clock.Instant
	// branch holds the last heads since a chain_reorg that were known or followed by a proof, in the order of slots.
	branch []duty.Block
	// announcedRoot is the block of the last event. The proof of its connection covers it.
	announcedRoot duty.Root
	// probed is the last head that a response with a known dependent root has followed. That is no proof, because the
	// two responses can be of different nodes.
	probed duty.Block
	// linkedRoot is the block of the last header that linkHeader has accepted.
	linkedRoot duty.Root
}

// linkHeader reports whether an earlier input of this chain has reported the block of header or its parent.
func (m *Machine) linkHeader(upstream int, header *exchange.HeadHeader) bool {
	h := &m.upstreams[upstream].head
	isLinked := slices.ContainsFunc([]duty.Root{header.Block, header.Parent}, func(root duty.Root) bool {
		isEarlierHead := root == h.probed.Root || root == h.getProvenHead().Root
		return !root.IsZero() && (isEarlierHead || m.isRootKnown(root))
	})
	if isLinked {
		h.linkedRoot = header.Block
	}
	return isLinked
}

func (m *Machine) updateReportedHeads() {
	for upstream := range m.upstreams {
		u, head := &m.upstreams[upstream], m.views.GetHead(upstream)
		block := duty.Block{Slot: head.Slot, Root: head.Block}
		if block != u.head.latest {
			u.head.latest = block
			u.head.changedAt = m.now.Elapsed
		}
		since := u.head.changedAt
		if head.Block == u.head.announcedRoot && !head.Block.IsZero() {
			since = u.stream.openedAt
		}
		isLinked := head.Block == u.head.linkedRoot
		if head.Block.IsZero() { // The sync status names no block to link.
			isLinked = u.head.probed == u.head.latest
		}
		if u.head.getProvenHead() != block && (isLinked || m.identity.HasShownChain(upstream, since)) {
			u.head.addProvenHead(block)
		}
	}
}

func (h *reportedHead) getProvenHead() duty.Block {
	if len(h.branch) == 0 {
		return duty.Block{}
	}
	return h.branch[len(h.branch)-1]
}

func (h *reportedHead) addProvenHead(head duty.Block) {
	h.branch = slices.DeleteFunc(h.branch, func(b duty.Block) bool {
		return b.Slot >= head.Slot || b.Slot+maxBranchLength <= head.Slot
	})
	h.branch = append(h.branch, head)
}

// getReportedHead returns the newest block of the winning branch, among the upstreams that hold the roots in use.
// Branches with the same dependent roots can differ, so the upstreams also vote on the head.
func (m *Machine) getReportedHead() duty.Block {
	if m.getVotesFor() == 0 {
		return duty.Block{}
	}
	var voters []quorum.HeadVoter
	v := &m.votes[0]
	for upstream := range m.upstreams {
		u, report := &m.upstreams[upstream], &v.election.Reports[upstream]
		if m.hasRootsInUse(upstream) && v.choice.Voters.Contains(upstream) && len(u.head.branch) > 0 {
			isPolled := u.stream.state != streamOpen || u.stream.silentSince != 0
			voters = append(voters, quorum.HeadVoter{Branch: u.head.branch, IsLagging: report.IsLagging, IsPolled: isPolled})
		}
	}
	return quorum.ChooseHead(voters)
}

func (m *Machine) hasRootsInUse(upstream int) bool {
	v := &m.votes[0]
	return v.election.Reports[upstream].Root == v.choice.Root && !m.isOutvoted(upstream)
}

// isOnWinningBranch reports whether the upstream holds usable roots, and has not left the branch of the reported head.
func (m *Machine) isOnWinningBranch(upstream int, head duty.Block) bool {
	choice, own := &m.votes[0].choice, &m.upstreams[upstream].head
	switch {
	case choice.Root.IsZero(), choice.State == quorum.EvidenceConflict, !m.hasRootsInUse(upstream):
		return false
	case choice.VotesFor != 0 && !choice.Voters.Contains(upstream):
		return false
	case head.Root.IsZero(), own.getProvenHead().Root.IsZero():
		return true
	}
	for index := range m.upstreams {
		branch := m.upstreams[index].head.branch
		if slices.Contains(branch, head) && slices.Contains(branch, own.getProvenHead()) {
			return true
		}
	}
	return false
}
