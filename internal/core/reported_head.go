package core

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
)

// reportedHead tells which of an upstream's heads the status can name. A header becomes the view's head without a proof of the
// chain, and an address without an event stream can start to lead to another chain unnoticed.
type reportedHead struct {
	// latest is the view's head since changedAt, and proven the last one that was known or followed by a proof.
	latest, proven duty.Block
	changedAt      clock.Instant
	// announcedRoot is the block of the last event. The proof of its connection covers it.
	announcedRoot duty.Root
}

func (m *Machine) updateReportedHeads() {
	for upstream := range m.upstreams {
		u, head := &m.upstreams[upstream], m.views.GetHead(upstream)
		if block := (duty.Block{Slot: head.Slot, Root: head.Block}); block != u.head.latest {
			u.head.latest, u.head.changedAt = block, m.now.Elapsed
		}
		since := u.head.changedAt
		if head.Block == u.head.announcedRoot && !head.Block.IsZero() {
			since = u.stream.openedAt
		}
		if u.head.proven != u.head.latest && (m.identity.HasShownChain(upstream, since) || m.isRootKnown(head.Block)) {
			u.head.proven = u.head.latest
		}
	}
}

// getReportedHead returns the newest proven head of the upstreams that confirm the roots in use.
func (m *Machine) getReportedHead() (newest duty.Block) {
	for upstream := range m.upstreams {
		if head := m.upstreams[upstream].head.proven; m.getSupporters().Contains(upstream) && head.Slot > newest.Slot && !m.isOutvoted(upstream) {
			newest = head
		}
	}
	return newest
}
