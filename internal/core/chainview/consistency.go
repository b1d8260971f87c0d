package chainview

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/exchange"
)

// MarkInconsistent records that the upstream has contradicted itself or its own headers. For one lease duration it
// can make a root unusable, but cannot elect one against a healthy upstream.
func (s *Views) MarkInconsistent(upstream int) {
	v := &s.views[upstream]
	for index := range v.evidence {
		v.evidence[index].inconsistentUntil = s.now.Add(s.GetLeaseDuration())
	}
}

// returnsToFormerHead reports whether header shows the head that an earlier header had left, with no event in between.
// A header that was requested before the last event can be older than it.
func (v *view) returnsToFormerHead(header *exchange.HeadHeader, sentAt clock.Instant) bool {
	isFormerHead := header.Block == v.formerHead.Block && header.Block != v.head.Block && !header.Block.IsZero()
	return isFormerHead && v.probeMovedHeadAt > v.announcedAt && sentAt >= v.headMovedAt
}

// rootSequence holds the last two roots that an upstream's events and responses have reported for one boundary.
type rootSequence struct {
	// former is zero after a chain_reorg of any age, which explains a return to it.
	former, last duty.Root
	// changedAt is when the first message with last arrived.
	changedAt clock.Instant
}

// recordReportedRoot records that a message has reported root, which the upstream held at observedAt or later. A return
// to the former root without a chain_reorg shows backends on different branches or at different heights.
func (s *Views) recordReportedRoot(e *evidence, root duty.Root, observedAt clock.Instant) {
	sequence := &e.reportedRoots
	if root.IsZero() || root == sequence.last || observedAt < sequence.changedAt {
		return
	}
	if root == sequence.former {
		e.inconsistentUntil = s.now.Add(s.GetLeaseDuration())
	}
	*sequence = rootSequence{former: sequence.last, last: root, changedAt: s.now}
}

func (s *Views) recordReportedHead(v *view, head *Head, observedAt clock.Instant) {
	for index := range v.evidence {
		e := &v.evidence[index]
		s.recordReportedRoot(e, head.getRoot(s.spec, e.boundary), observedAt)
	}
}

// HasReportedRoot reports whether root is one of the last two roots that the upstream has reported for boundary.
func (s *Views) HasReportedRoot(upstream int, boundary duty.Epoch, root duty.Root) bool {
	e := s.views[upstream].findEvidence(boundary)
	return e != nil && !root.IsZero() && (root == e.reportedRoots.last || root == e.reportedRoots.former)
}
