package core

import (
	"cmp"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/blocktree"
	"bifrost.internal/dutyd/internal/core/chainview"
	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/core/quorum"
	"bifrost.internal/dutyd/internal/exchange"
)

// While the upstreams are on different branches, the sync aggregates of their heads show which one the network follows.
//
// Invariant: a block is read only during such a split, and counts only for the root that headers or its own head event
// link it to.

// sampleIntervalSlots is the distance between the blocks that are read once the aggregates have decided a split.
const sampleIntervalSlots = quorum.OutOfSyncSlots / 2

// blockSample is a head whose sync aggregate is needed, or has been read.
type blockSample struct {
	duty.Block
	// source is the upstream that has served it, or else the first that has had it as its head.
	source int
	// holders have had it as their head, and failed are those whose request has failed.
	holders, failed quorum.UpstreamSet
	// endSlot is when the requests for it and for its ancestors end.
	endSlot       duty.Slot
	isRead        bool
	participation float64
}

// sampleHeads adds the upstreams' heads to m.blockSamples if a vote needs them.
func (m *Machine) sampleHeads() {
	if len(m.votes) == 0 {
		return
	}
	firstSlot := m.spec.FirstSlot(m.votes[0].boundary)
	m.blockSamples = slices.DeleteFunc(m.blockSamples, func(s blockSample) bool { return s.Slot <= firstSlot })
	if !slices.ContainsFunc(m.votes, m.needsSamples) {
		return
	}
	for upstream := range m.upstreams {
		head, report := m.views.GetHead(upstream), &m.votes[0].election.Reports[upstream]
		isInRange := firstSlot < head.Slot && head.Slot <= m.getSlot()
		if !isInRange || head.Block.IsZero() || report.LeaseState == chainview.Unreachable {
			continue
		}
		s := m.findBlockSample(head.Block)
		if s == nil {
			m.blockSamples = append(m.blockSamples, blockSample{
				Block: duty.Block{Slot: head.Slot, Root: head.Block}, source: upstream,
			})
			s = &m.blockSamples[len(m.blockSamples)-1]
		}
		s.holders |= 1 << upstream
		s.endSlot = m.getSlot() + sampleIntervalSlots
	}
}

// needsSamples reports whether v has a split, unless a recent block has decided that for the root in use.
func (m *Machine) needsSamples(v rootVote) bool {
	if !v.election.HasLastingSplit(&v.choice) {
		return false
	}
	endorsed := v.election.FindEndorsedBlock()
	for upstream, report := range v.election.Reports {
		if report.IsFinal && report.Root != endorsed.Root && !v.choice.Outweighed.Contains(upstream) {
			return true
		}
	}
	return v.choice.State != quorum.Verified || endorsed.Slot+sampleIntervalSlots <= m.getSlot()
}

func (m *Machine) findBlockSample(block duty.Root) *blockSample {
	for index := range m.blockSamples {
		if m.blockSamples[index].Root == block {
			return &m.blockSamples[index]
		}
	}
	return nil
}

func (m *Machine) isSamplePending(s *blockSample) bool {
	return !s.isRead && s.holders&^s.failed != 0 && m.getSlot() < s.endSlot
}

func (m *Machine) addParticipationTasks() {
	for _, s := range m.blockSamples {
		if !m.isSamplePending(&s) {
			continue
		}
		task := dispatch.Task{Request: exchange.Request{Kind: exchange.FetchParticipation, BlockRoot: s.Root}}
		task.DueAt = clock.Never // A block is large, so the request follows all others and is not hedged.
		for upstream := range m.upstreams {
			if (s.holders &^ s.failed).Contains(upstream) {
				task.Sources = append(task.Sources, upstream)
			}
		}
		m.addTask(task)
	}
}

func (m *Machine) applyParticipation(attempt *dispatch.Attempt, response *exchange.Response) {
	switch s := m.findBlockSample(attempt.BlockRoot); {
	case s == nil:
	case response.Err == nil:
		s.isRead, s.participation, s.source = true, response.Participation, attempt.Upstream
	default: // It is not repeated, because the next head serves as well.
		s.failed |= 1 << attempt.Upstream
	}
}

// updateSignedBlocks gives v the samples whose root has become known.
func (m *Machine) updateSignedBlocks(v *rootVote) {
	for _, s := range m.blockSamples {
		isAfterBoundary := s.Slot > m.spec.FirstSlot(v.boundary)
		if !s.isRead || s.endSlot <= m.getSlot() || !isAfterBoundary || slices.Contains(v.sampledBlocks, s.Root) {
			continue
		}
		if slices.ContainsFunc(m.blockSamples, func(other blockSample) bool {
			return other.Slot == s.Slot && m.isSamplePending(&other)
		}) {
			continue // The other block of its slot can have a majority too.
		}
		// Only a root that a view holds is known to be of this chain.
		root := m.resolveSampleRoot(&s, v.boundary)
		if root.IsZero() || root != v.election.Reports[s.source].Root {
			continue
		}
		v.sampledBlocks = append(v.sampledBlocks, s.Root)
		v.signedBlocks = append(v.signedBlocks, quorum.SignedBlock{Slot: s.Slot, Root: root, Participation: s.participation})
		slices.SortStableFunc(v.signedBlocks, func(a, b quorum.SignedBlock) int { return cmp.Compare(a.Slot, b.Slot) })
	}
}

// resolveSampleRoot returns R(boundary) on the branch of s, or zero while it requests a header. An event can name the
// root of another boundary, so its root counts only if that is in the epoch before boundary.
func (m *Machine) resolveSampleRoot(s *blockSample, boundary duty.Epoch) duty.Root {
	root, _ := m.resolveAncestor(s.source, s.Root, boundary, 1<<s.source)
	switch {
	case root.IsZero(), m.isInEpochBefore(boundary, root) && m.isRootOfBoundary(boundary, root):
		return root
	case m.blocks.FindEndSlot(root) == 0:
		m.requestHeader(s.source, root)
		return duty.Root{}
	}
	root, _ = m.resolveAncestor(s.source, s.Root, boundary, quorum.UpstreamSet(blocktree.HeadersOnly))
	return root
}
