package core

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
)

// reorgPropagationDelay is how long after one upstream the others are expected to have seen a reorg. In a split
// vote, only later reports confirm the root that it has left.
const reorgPropagationDelay = 400 * time.Millisecond

// boundary is the vote on R(epoch).
type boundary struct {
	epoch duty.Epoch
	// reports has an element per upstream.
	reports []report
	// root is the root in use. Duties that depend on it fire, verified or not, unless it is orphaned.
	root duty.Root
	// supportedOrder is when root last won the tally.
	supportedOrder uint64
	// contestedOrder is when root came into doubt. Only later reports confirm a root. Zero means no doubt.
	contestedOrder uint64
	// dissentEnd is reorgPropagationDelay after root came into doubt, on the monotonic clock. It is zero once applied.
	dissentEnd time.Duration
	// reorgAt is when a chain_reorg last put root in doubt, on the monotonic clock. Zero means never.
	reorgAt time.Duration
	// leaseEnd is when root stops being verified, on the Elapsed clock.
	leaseEnd time.Duration
	// verifiedRoot is the last root that was verified, if any.
	verifiedRoot duty.Root
	// identifiedRoot is the last root in use that was known to be of this chain.
	identifiedRoot duty.Root
	// ancestorRoot is the previous boundary's root that was last verified together with root, if any.
	ancestorRoot duty.Root
	// isOrphaned is true if the previous boundary has left ancestorRoot, while the replacement of root is unknown.
	isOrphaned bool
	// awaitsFirstReports is true while root is only the first to be reported, and more reports are expected.
	awaitsFirstReports bool
	// isTied is true while a newer root has as many votes as the verified root that is in use.
	isTied bool
}

// candidate is a root with the votes for it.
type candidate struct {
	root                      duty.Root
	voteCount                 int
	adoptedOrder, latestOrder uint64
}

func (m *Machine) findBoundary(epoch duty.Epoch) *boundary {
	for _, b := range m.boundaries {
		if b.epoch == epoch {
			return b
		}
	}
	return nil
}

// contestRoot puts the root in use in doubt if the node is giving it up.
func (m *Machine) contestRoot(node *upstreamNode, b *boundary) {
	if b.contestedOrder == 0 && b.reports[node.index].root == b.root && m.isEligible(node) {
		b.contestedOrder, b.dissentEnd = m.advanceOrder(), m.now.Monotonic+reorgPropagationDelay
	}
}

func (m *Machine) tallyVotes() {
	hasVoter := slices.ContainsFunc(m.upstreams, m.isVoter)
	for index, b := range m.boundaries {
		formerRoot := b.root
		if m.selectRoot(b, hasVoter); b.root != formerRoot {
			b.ancestorRoot, b.isOrphaned = duty.Root{}, false
		}
		m.identifyRoot(b)
		m.verifyRoot(b)
		if index > 0 {
			m.checkAncestor(b, m.boundaries[index-1])
		}
		b.isOrphaned = b.isOrphaned && !m.isVerified(b)
	}
}

func (m *Machine) isVerified(b *boundary) bool { return b.leaseEnd > m.now.Elapsed }

// canFire reports whether duties that depend on root may fire.
func (b *boundary) canFire(root duty.Root) bool { return root == b.root && !b.isOrphaned }

// checkAncestor orphans the root of b together with the root that it descends from.
func (m *Machine) checkAncestor(b, previous *boundary) {
	if m.isVerified(b) && m.isVerified(previous) {
		b.ancestorRoot = previous.root
	}
	b.isOrphaned = !b.ancestorRoot.IsZero() && b.ancestorRoot != previous.root
}

// isInElectorate reports whether the node counts towards the majority of a boundary.
func (m *Machine) isInElectorate(node *upstreamNode, r *report) bool {
	if m.isVoter(node) {
		m.waitFor(node.lease.end - m.now.Elapsed)
		// A node that keeps failing this boundary's probe must not block the others. One whose answers are only
		// distrusted still counts, or else a stale upstream would be a majority of one.
		answeredAt := max(r.eventAt, r.probedAt)
		return r.leaseEnd > m.now.Elapsed || r.probeJob.failureCount < 3 || (answeredAt != 0 && m.now.Monotonic < answeredAt+m.getLeaseDuration())
	}
	// A node that was on another chain before a pause may have returned since.
	isChainUnknown := node.spec == nil || (!isSameChain(node.spec, m.spec) && node.specOrder < node.lease.minOrder)
	return (isChainUnknown || m.isEligible(node)) && !m.waitFor(node.lease.awaitedUntil-m.now.Elapsed)
}

// isCurrent reports whether a voter's report was still leased when the voter last confirmed anything.
func (m *Machine) isCurrent(node *upstreamNode, r *report) bool {
	return m.isVoter(node) && r.leaseEnd > node.lease.end-m.getLeaseDuration()
}

// selectRoot switches to the root with the most votes, or in a tie to the one that was adopted last.
// Without any voter, recent reports stand in, so that a node whose probes fail still follows head events.
func (m *Machine) selectRoot(b *boundary, hasVoter bool) {
	candidates := append(make([]candidate, 0, 4), candidate{root: b.root})
	for index, node := range m.upstreams {
		r := &b.reports[index]
		isRecent := !r.root.IsZero() && (m.isCurrent(node, r) || m.now.Elapsed < r.reportedAt+m.getLeaseDuration())
		switch {
		case !m.isInElectorate(node, r) && (hasVoter || !isRecent || !m.isEligible(node)):
		case isRecent:
			position := slices.IndexFunc(candidates, func(c candidate) bool { return c.root == r.root })
			if position < 0 {
				position, candidates = len(candidates), append(candidates, candidate{root: r.root})
			}
			c := &candidates[position]
			c.voteCount, c.adoptedOrder, c.latestOrder = c.voteCount+1, max(c.adoptedOrder, r.adoptedOrder), max(c.latestOrder, r.order)
		case !b.root.IsZero():
			candidates[0].voteCount++ // An upstream that has yet to report is no reason to switch.
		}
	}
	best := candidates[0]
	for _, c := range candidates[1:] {
		if c.voteCount > best.voteCount || (c.voteCount == best.voteCount && c.adoptedOrder > best.adoptedOrder) {
			best = c
		}
	}
	isTied := best.root != b.root && best.voteCount == candidates[0].voteCount && b.verifiedRoot == b.root
	isAwaited := isTied && (m.awaitTieBreak(b) || m.hasUndecidedVoter(b, best.root))
	switch b.isTied = isTied; {
	case isAwaited:
	case best.root == b.root || b.root.IsZero() || b.awaitsFirstReports || best.latestOrder > b.supportedOrder:
		b.root, b.supportedOrder = best.root, m.order
	case b.contestedOrder <= b.supportedOrder:
		// The winner changed only because votes lapsed. At the start of an outage the last lease to lapse can be a
		// minority's, so switching needs a new report.
		b.contestedOrder = m.advanceOrder()
	}
}

// verifyRoot leases the root in use if a strict majority has confirmed it since it was last contested. While it is
// verified and uncontested, upstreams without a current report abstain, so one that rejoins does not interrupt it.
func (m *Machine) verifyRoot(b *boundary) {
	var electorateSize, reportCount, dissentCount, confirmationCount int
	var leaseEnd time.Duration
	for index, node := range m.upstreams {
		r := &b.reports[index]
		if !m.isInElectorate(node, r) {
			continue
		}
		electorateSize++
		if !m.isCurrent(node, r) {
			continue
		}
		reportCount++
		if r.root != b.root || r.isUnsettled {
			dissentCount++
		} else if r.order >= b.contestedOrder && (!node.head.isStalled || !m.hasMovingDissenter(b)) {
			confirmationCount++
			leaseEnd = max(leaseEnd, r.leaseEnd)
		}
	}
	if m.isVerified(b) && b.contestedOrder == 0 && b.verifiedRoot == b.root {
		electorateSize = reportCount
	}
	b.leaseEnd = 0
	if b.dissentEnd != 0 && b.contestedOrder != 0 && b.verifiedRoot == b.root && 0 < dissentCount && dissentCount < reportCount {
		if m.waitUntil(b.dissentEnd) {
			b.contestedOrder, b.dissentEnd = m.advanceOrder(), 0
		}
	} else if 2*confirmationCount > electorateSize && b.identifiedRoot == b.root && !m.waitFor(leaseEnd-m.now.Elapsed) {
		b.leaseEnd, b.contestedOrder, b.verifiedRoot = leaseEnd, 0, b.root
	}
	b.awaitsFirstReports = b.verifiedRoot.IsZero() && reportCount < electorateSize
}

// hasMovingDissenter reports whether a voter whose head moves holds another root than the one in use.
func (m *Machine) hasMovingDissenter(b *boundary) bool {
	return slices.ContainsFunc(m.upstreams, func(node *upstreamNode) bool {
		r := &b.reports[node.index]
		return !node.head.isStalled && m.isCurrent(node, r) && r.root != b.root
	})
}
