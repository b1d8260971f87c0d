package core

import (
	"cmp"
	"fmt"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/blocktree"
	"bifrost.internal/dutyd/internal/core/chainview"
	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/exchange"
)

// An upstream can name an incorrect dependent root, in a duty response or in a head event. A root that the headers
// refute is no evidence. Where no upstream serves the headers, the root counts as it is named.

// rootClaim is a duty response's statement that root is R(boundary).
//
// A root of one epoch earlier, the old head of a frozen backend and the root of predicted proposers all precede the
// epoch before boundary, and so claim that this epoch is empty. Such a claim must fit the ancestry of a head that the
// upstream shows after the response. Any other needs only a slot before the boundary.
type rootClaim struct {
	attempt  *dispatch.Attempt
	boundary duty.Epoch
	root     duty.Root
	verdict  blocktree.Verdict
	// receivedAt starts the wait for the header of root.
	receivedAt clock.Instant
	// isRefutedByLastHead is true if the upstream's last head refutes the claim, as it has refuted a recent one.
	isRefutedByLastHead bool
	// isDropped is true if a Refuted verdict does not count against the upstream: root could not be tested, or it is
	// neither root of laterHead, which a reorg or another backend explains.
	isDropped bool
	// check requests laterHead.
	check     *branchCheck
	laterHead *exchange.HeadHeader
}

func (m *Machine) newClaim(attempt *dispatch.Attempt, boundary duty.Epoch, root duty.Root) *rootClaim {
	c := &rootClaim{attempt: attempt, boundary: boundary, root: root, receivedAt: m.now.Elapsed, check: &branchCheck{}}
	upstream, firstSlot := attempt.Upstream, m.spec.FirstSlot(boundary)
	m.upstreams[upstream].eventRoots.served[boundary%2] = servedRoot{boundary, root}
	head := m.views.GetHead(upstream)
	headRoot, _ := m.blocks.FindLastBefore(head.Block, firstSlot, 1<<upstream)
	if !headRoot.IsZero() && headRoot != root {
		m.upstreams[upstream].eventRoots.isUnconfirmed = true
		c.isRefutedByLastHead = m.now.Elapsed < m.upstreams[upstream].claimsUnconfirmedUntil && m.claimsEmptyEpoch(c)
	}
	// An event with exchanged roots and a response with an earlier root agree on the later boundary, but not on this.
	if root == head.PreviousRoot && boundary+1 == m.spec.EpochOf(head.Slot) {
		m.blocks.SetEndSlot(head.PreviousRoot, firstSlot)
		m.blocks.SetEndSlot(head.CurrentRoot, m.spec.FirstSlot(boundary+1))
	}
	// Rows can be of a block that has arrived since head, unless head has passed the boundary.
	isOfHead := m.hasHeadBeyond(c) || (headRoot == root && attempt.Kind == exchange.ProbeRoot)
	// A known root has had its test, unless an event has reported it.
	isTested := m.blocks.FindEndSlot(root) != 0 || (root != head.CurrentRoot && root != head.PreviousRoot)
	if isTested && (isOfHead || (m.isRootKnown(root) && !m.claimsEmptyEpoch(c))) {
		c.verdict = blocktree.Confirmed
	}
	m.decideClaim(c)
	return c
}

// claimsEmptyEpoch reports whether the root of c precedes the epoch before its boundary, and can be R(boundary-1). A
// known block that the upstream's view does not have as that root is an old head, which the vote handles.
func (m *Machine) claimsEmptyEpoch(c *rootClaim) bool {
	if c.boundary == 0 {
		return false
	}
	if v := m.findVote(c.boundary - 1); v != nil && v.choice.Root == c.root {
		return true
	}
	upstream, previousSlot := c.attempt.Upstream, m.spec.FirstSlot(c.boundary-1)
	root, _ := m.blocks.FindLastBefore(c.root, previousSlot, 1<<upstream)
	if endSlot := m.blocks.FindEndSlot(c.root); root != c.root && (endSlot == 0 || endSlot > previousSlot) {
		return false
	}
	viewRoot := m.views.GetUpstreamRoot(upstream, c.boundary).Root
	previous, _ := m.blocks.FindLastBefore(viewRoot, previousSlot, 1<<upstream)
	previous = cmp.Or(previous, m.views.GetUpstreamRoot(upstream, c.boundary-1).Root, c.root)
	return previous == c.root || !m.isRootKnown(c.root)
}

// decideClaim requests what the verdict on c needs, and reports whether c has one.
func (m *Machine) decideClaim(c *rootClaim) bool {
	u := &m.upstreams[c.attempt.Upstream]
	if c.verdict == blocktree.Unknown {
		c.verdict = m.checkClaim(c)
		if c.verdict == blocktree.Refuted && !c.isDropped {
			m.recordRefutedClaim(c)
		}
	}
	isConfirmed := c.verdict == blocktree.Confirmed && c.attempt.SentAt >= u.claimsUnconfirmedUntil
	if isConfirmed && m.isInEpochBefore(c.boundary, c.root) {
		u.claimsUnconfirmedUntil = 0
	}
	return c.verdict != blocktree.Unknown
}

func (m *Machine) recordRefutedClaim(c *rootClaim) {
	u := &m.upstreams[c.attempt.Upstream]
	u.claimsUnconfirmedUntil = m.now.Elapsed.Add(m.views.GetLeaseDuration())
	if v := m.findVote(c.boundary - 1); v != nil && v.choice.Root == c.root {
		m.blocks.SetEndSlot(c.root, m.spec.FirstSlot(v.boundary)) // Of two boundaries for one root, the earlier is right.
	}
	m.views.MarkInconsistent(c.attempt.Upstream)
	m.views.RemoveCandidate(c.attempt.Upstream, c.boundary, c.root)
	if c.attempt.Kind == exchange.ProbeRoot { // recordRootMismatch reports a set.
		err := fmt.Errorf("duties of epoch %d name dependent root %s, which is not the last block before epoch %d "+
			"by the node's headers", c.attempt.Epoch, c.root, c.boundary)
		u.lastFailure = failure{err, c.attempt.Kind, c.attempt.Endpoint, m.now.Elapsed}
		m.views.MarkProbeFailed(c.attempt.Upstream)
	}
}

func (m *Machine) checkClaim(c *rootClaim) blocktree.Verdict {
	upstream, firstSlot := c.attempt.Upstream, m.spec.FirstSlot(c.boundary)
	header, isKnown := m.blocks.FindHeader(c.root)
	switch {
	case isKnown && header.Slot >= max(firstSlot, 1), m.hasReportedFinalRootLate(c):
		return blocktree.Refuted
	case m.claimsEmptyEpoch(c):
		return m.checkLaterHead(c)
	}
	if m.isFirstFinalClaim(c) {
		switch root, isPending := m.resolveAncestor(upstream, m.views.GetHead(upstream).Block, c.boundary, 0); {
		case isPending:
			return blocktree.Unknown
		case root == c.root:
			m.blocks.SetEndSlot(c.root, firstSlot)
			return blocktree.Confirmed
		case !root.IsZero():
			return blocktree.Refuted
		}
	}
	if endSlot := m.blocks.FindEndSlot(c.root); endSlot != 0 && endSlot <= max(firstSlot, 1) {
		return blocktree.Confirmed
	}
	if m.now.Elapsed < c.receivedAt.Add(chainview.AnswerTimeout) && m.requestHeader(upstream, c.root) {
		return blocktree.Unknown
	}
	return m.decideWithoutHeaders(c, false)
}

// decideWithoutHeaders accepts c, unless needsProof is true or another claim has been refuted. A probe's root is
// dropped only right after one of its own upstream: without it, a healthy upstream would lose its vote to a fork.
func (m *Machine) decideWithoutHeaders(c *rootClaim, needsProof bool) blocktree.Verdict {
	isUnconfirmed := m.now.Elapsed < m.upstreams[c.attempt.Upstream].claimsUnconfirmedUntil
	followsRefutedClaim := c.attempt.Kind == exchange.FetchDuties && m.hasRefutedClaim()
	c.isDropped = needsProof || isUnconfirmed || followsRefutedClaim
	if c.isDropped {
		return blocktree.Refuted
	}
	return blocktree.Confirmed
}

// hasReportedFinalRootLate reports whether c replaces the final root in use, which the upstream has just named for the
// next boundary. That root precedes both boundaries, so no branch has it as the root of only the later one.
func (m *Machine) hasReportedFinalRootLate(c *rootClaim) bool {
	finalRoot := m.getFinalRoot(c.boundary)
	laterRoot := m.upstreams[c.attempt.Upstream].eventRoots.getServedRoot(c.boundary + 1)
	if later := m.findVote(c.boundary + 1); later == nil || later.choice.Root == finalRoot {
		return false
	}
	return !finalRoot.IsZero() && laterRoot == finalRoot && c.root != finalRoot
}

// isFirstFinalClaim reports whether a probe has just shown the upstream beyond the boundary of c, which has no final
// root yet. The root of c can be the head of a backend that lags, and the headers from the boundary on are few.
func (m *Machine) isFirstFinalClaim(c *rootClaim) bool {
	head, firstSlot := m.views.GetHead(c.attempt.Upstream), m.spec.FirstSlot(c.boundary)
	hasJustPassed := head.CurrentRoot.IsZero() && firstSlot <= head.Slot && head.Slot < firstSlot+chainview.OutOfSyncSlots
	isStarting := m.views.GetUpstreamRoot(c.attempt.Upstream, c.boundary).IsFirstRootPending
	return hasJustPassed && !isStarting && m.getFinalRoot(c.boundary).IsZero()
}

func (m *Machine) checkLaterHead(c *rootClaim) blocktree.Verdict {
	upstream, head := c.attempt.Upstream, c.laterHead
	// An empty epoch gives both of its boundaries one root, so an event with two roots is no evidence for it.
	if e := &m.upstreams[upstream].eventRoots; e.last.CurrentRoot == c.root && e.last.PreviousRoot != c.root {
		e.isUnconfirmed = e.isUnconfirmed || m.spec.EpochOf(e.last.Slot) == c.boundary
		m.verifyEventRoots()
	}
	if head == nil && m.hasHeadBeyond(c) {
		return blocktree.Confirmed
	}
	if head == nil {
		m.requestLaterHead(c)
		return blocktree.Unknown
	}
	if head.Block.IsZero() && head.Slot > 0 && m.spec.EpochOf(head.Slot)+1 == c.boundary {
		return blocktree.Refuted
	}
	root, isPending := m.resolveAncestor(upstream, head.Block, c.boundary, 1<<upstream)
	if isPending {
		return blocktree.Unknown
	}
	if root.IsZero() && m.contradictsOtherBoundary(c) {
		return blocktree.Refuted
	}
	if root.IsZero() {
		// A walk that has failed can be repeated, and a reorg seldom empties a whole epoch.
		replacesFinalRoot := cmp.Or(m.getFinalRoot(c.boundary), c.root) != c.root
		return m.decideWithoutHeaders(c, replacesFinalRoot || m.upstreams[upstream].headerRoute.hasServed)
	}
	if root == c.root {
		return blocktree.Confirmed
	}
	previous, isPending := m.resolveAncestor(upstream, root, c.boundary-1, 1<<upstream)
	if isPending {
		return blocktree.Unknown
	}
	c.isDropped = !previous.IsZero() && previous != c.root
	if c.isDropped && c.attempt.Kind == exchange.ProbeRoot && m.isRootKnown(c.root) {
		return blocktree.Confirmed // The vote handles the known root of another backend.
	}
	return blocktree.Refuted
}

// hasHeadBeyond reports whether the upstream's head has passed the boundary of c, on a branch that has its root.
func (m *Machine) hasHeadBeyond(c *rootClaim) bool {
	head, firstSlot := m.views.GetHead(c.attempt.Upstream), m.spec.FirstSlot(c.boundary)
	root, _ := m.blocks.FindLastBefore(head.Block, firstSlot, 1<<c.attempt.Upstream)
	return root == c.root && head.Slot >= firstSlot
}

// requestLaterHead starts the request for c.laterHead. A header that shows another head than the view's also goes to
// the views.
func (m *Machine) requestLaterHead(c *rootClaim) {
	if c.check.since != 0 {
		return
	}
	c.check.since = m.now.Elapsed
	c.check.queries[0] = checkQuery{request: exchange.Request{Kind: exchange.FetchHead}, unanswered: 1}
	c.check.queries[0].isExpected = func(response *exchange.Response) bool {
		c.laterHead = new(response.Head)
		if c.laterHead.Block.IsZero() {
			c.laterHead.Block = m.findSimilarHead(c.attempt.Upstream, response.Head.Slot)
		}
		c.check.queries[0].unanswered = 0
		known := m.views.GetHead(c.attempt.Upstream)
		return response.Head.Slot == known.Slot && (response.Head.Block == known.Block || response.Head.Block.IsZero())
	}
}

// advanceHeadToClaim moves the view's head to the root of a probe if that is its child in the last slot before the
// boundary. The block has arrived between the probe's two requests, and another probe would outlast the first proposal.
func (m *Machine) advanceHeadToClaim(c *rootClaim) {
	upstream := c.attempt.Upstream
	header, _ := m.blocks.FindHeader(c.root)
	isLastChild := header.Parent == m.views.GetHead(upstream).Block && header.Slot+1 == m.spec.FirstSlot(c.boundary)
	if isLastChild && c.attempt.Kind == exchange.ProbeRoot && m.upstreams[upstream].validatedBlock == c.root {
		head := exchange.HeadHeader{Slot: header.Slot, Block: header.Block, Parent: header.Parent}
		m.views.ApplyHeader(upstream, &head, c.attempt.SentAt)
	}
}

// findSimilarHead returns a stand-in for a head in slot that only the sync status of upstream has shown: the block of
// its last event if that has the slot, or else the head of another upstream that keeps up in the same epoch, or zero.
func (m *Machine) findSimilarHead(upstream int, slot duty.Slot) duty.Root {
	if event := &m.upstreams[upstream].eventRoots.last; event.Slot == slot {
		return event.Block
	}
	for other := range m.upstreams {
		head := m.views.GetHead(other)
		isInSync := m.spec.EpochOf(head.Slot) == m.spec.EpochOf(slot) && head.Slot+chainview.OutOfSyncSlots > slot
		if other != upstream && isInSync && !head.Block.IsZero() {
			return head.Block
		}
	}
	return duty.Root{}
}

// eventRoots is what is known about the dependent roots in one upstream's head events.
type eventRoots struct {
	last blocktree.Event
	// served holds the root of the upstream's last duty response for an even and for an odd boundary.
	served [2]servedRoot
	// isUnconfirmed is true while the headers for last are fetched, because other evidence of the upstream contradicts
	// it.
	isUnconfirmed bool
	// isIncorrect is true from an event that is refuted until one that is confirmed.
	isIncorrect bool
}

type servedRoot struct {
	boundary duty.Epoch
	root     duty.Root
}

// getServedRoot returns the root of the last duty response for boundary, or zero.
func (e *eventRoots) getServedRoot(boundary duty.Epoch) duty.Root {
	if served := e.served[boundary%2]; served.boundary == boundary {
		return served.root
	}
	return duty.Root{}
}

// contradictsOtherBoundary compares c, which claims an empty epoch, with the upstream's last responses for the adjacent
// boundaries. A root that precedes two boundaries must be named for both.
func (m *Machine) contradictsOtherBoundary(c *rootClaim) bool {
	e := &m.upstreams[c.attempt.Upstream].eventRoots
	earlier, later := e.getServedRoot(c.boundary-1), e.getServedRoot(c.boundary+1)
	endSlot := cmp.Or(m.blocks.FindEndSlot(later), m.spec.FirstSlot(c.boundary+1))
	return cmp.Or(earlier, c.root) != c.root || (later != c.root && endSlot <= m.spec.FirstSlot(c.boundary))
}

// acceptEventRoots reports whether event is evidence of its roots, and adds those of a head event to the block tree.
// Any other head event only shows that a probe is needed.
func (m *Machine) acceptEventRoots(event *exchange.Event) bool {
	if event.Kind != exchange.Head {
		return true
	}
	upstream, e := event.Upstream, &m.upstreams[event.Upstream].eventRoots
	e.last = blocktree.Event{
		Slot: event.Slot, Block: event.Block, PreviousRoot: event.PreviousRoot, CurrentRoot: event.CurrentRoot,
	}
	verdict, _ := m.checkLastEvent(e)
	isContradicted := e.isIncorrect || m.contradictsKnownRoots(upstream, &e.last)
	if verdict == blocktree.Confirmed || (verdict == blocktree.Unknown && !isContradicted) {
		e.isIncorrect = false
		m.blocks.AddEvent(m.spec, upstream, e.last)
		return true
	}
	e.isIncorrect = e.isIncorrect || verdict == blocktree.Refuted
	e.isUnconfirmed = true
	m.views.RequestProbe(upstream)
	epoch := m.spec.EpochOf(event.Slot)
	previous := m.views.GetUpstreamRoot(upstream, dutytable.GetPreviousEpoch(epoch)).Root
	current := m.views.GetUpstreamRoot(upstream, epoch).Root
	isNamed := func(root duty.Root) bool {
		return root.IsZero() || root == event.PreviousRoot || root == event.CurrentRoot
	}
	if !isNamed(previous) || !isNamed(current) {
		m.views.EndLeases(upstream, m.now.Elapsed) // The head is on another branch, whichever root is which.
	}
	return false
}

// checkLastEvent tests the roots of e.last against the headers, or without them against the upstream's duty responses.
func (m *Machine) checkLastEvent(e *eventRoots) (_ blocktree.Verdict, missing duty.Root) {
	verdict, missing := m.blocks.CheckEvent(m.spec, e.last)
	epoch := m.spec.EpochOf(e.last.Slot)
	served := [2]duty.Root{e.getServedRoot(dutytable.GetPreviousEpoch(epoch)), e.getServedRoot(epoch)}
	switch {
	case verdict != blocktree.Unknown:
		return verdict, missing
	case served == [2]duty.Root{e.last.PreviousRoot, e.last.CurrentRoot}:
		return blocktree.Confirmed, duty.Root{}
	case served == [2]duty.Root{e.last.CurrentRoot, e.last.PreviousRoot}:
		return blocktree.Refuted, duty.Root{}
	default:
		return verdict, missing
	}
}

// contradictsKnownRoots reports whether the upstream's earlier events or the vote give the event's R(h) another
// ancestor than its R(h-1). A block that is in use as R(h-1), or that the upstream has reported as such, is its own.
func (m *Machine) contradictsKnownRoots(upstream int, event *blocktree.Event) bool {
	boundary := dutytable.GetPreviousEpoch(m.spec.EpochOf(event.Slot))
	ancestor, _ := m.blocks.FindLastBefore(event.CurrentRoot, m.spec.FirstSlot(boundary), 1<<upstream)
	if event.CurrentRoot == m.getFinalRoot(boundary) || m.views.HasReportedRoot(upstream, boundary, event.CurrentRoot) {
		ancestor = event.CurrentRoot
	}
	return !ancestor.IsZero() && ancestor != event.PreviousRoot
}

// verifyEventRoots fetches the headers for each unconfirmed event, and discards the events of an upstream that they
// refute.
func (m *Machine) verifyEventRoots() {
	for upstream := range m.upstreams {
		u := &m.upstreams[upstream]
		e := &u.eventRoots
		if !e.isUnconfirmed || e.last.Block.IsZero() {
			e.isUnconfirmed = false
			continue
		}
		verdict, missing := m.checkLastEvent(e)
		e.isUnconfirmed = m.requestHeader(upstream, missing)
		if verdict != blocktree.Refuted {
			continue
		}
		err := fmt.Errorf("head event of slot %d names dependent roots %s and %s, which its other responses refute",
			e.last.Slot, e.last.PreviousRoot, e.last.CurrentRoot)
		u.lastFailure = failure{err, exchange.FetchHeaderByRoot, 0, m.now.Elapsed}
		if !e.isIncorrect {
			e.isIncorrect = true
			m.blocks.RemoveLinks(1 << upstream)
			m.views.RemoveEvents(upstream)
		}
	}
}
