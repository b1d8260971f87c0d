package core

import (
	"cmp"
	"math/bits"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

const (
	// checkWidth is the number of equal requests that a branch check sends together. They reach every backend of a
	// round-robin load balancer with up to that many.
	checkWidth = 4
	// maxCheckRoundCount bounds the rounds of a check. Each failed check adds a round to the upstream's next one, so
	// that repeated checks of a load balancer on two branches do not pass by chance. A wrong link needs one backend for
	// each of the two queries, so three rounds pass with a probability of at most 4^-12, whatever the backends' shares.
	maxCheckRoundCount = 3
)

// branchCheck finds out whether an upstream serves only one branch, right after a response that does not name its
// own root. Two single responses can come from two backends, or from both sides of a reorg.
type branchCheck struct {
	since     clock.Instant
	queries   [2]checkQuery
	hasFailed bool
	// dueAt is zero unless the requests yield to those for duties.
	dueAt clock.Instant
	// headSlots holds the slots of the headers that have answered it.
	headSlots []duty.Slot
}

func (c *branchCheck) hasPassed() bool {
	return c.queries[0].unanswered|c.queries[1].unanswered == 0
}

// checkQuery is a request that must always give the same answer.
type checkQuery struct {
	request    exchange.Request
	isExpected func(response *exchange.Response) bool
	// unanswered has a bit for each repetition that is outstanding.
	unanswered uint64
}

func (m *Machine) newRootQuery(boundary duty.Epoch, expected duty.Root) checkQuery {
	return checkQuery{
		request:    exchange.Request{Kind: exchange.ProbeRoot, Registry: m.schedule.GetRegistry(), Epoch: boundary + 1},
		isExpected: func(response *exchange.Response) bool { return response.Root == expected },
	}
}

// newHeadQuery expects block or its child as the head, in minSlot or later.
func newHeadQuery(block duty.Root, minSlot duty.Slot) checkQuery {
	return checkQuery{
		request: exchange.Request{Kind: exchange.FetchHead},
		isExpected: func(response *exchange.Response) bool {
			return (response.Head.Block == block || response.Head.Parent == block) && response.Head.Slot >= minSlot
		},
	}
}

// receiveV1ProposerSet accepts v1 proposers of an epoch e that depend on R(e-1). The response names R(e), the head or
// R(e-1) itself, and the schedule keys it by that block's ancestry.
func (m *Machine) receiveV1ProposerSet(attempt *dispatch.Attempt, set *dutyset.Set) {
	upstream, boundary, reportedRoot := attempt.Upstream, attempt.Epoch-1, set.DependentRoot
	if viewRoot := m.views.GetUpstreamRoot(upstream, attempt.Epoch); viewRoot.IsFinal && !m.isRootKnown(reportedRoot) {
		m.views.ApplyBufferedRoot(upstream, attempt.Epoch, reportedRoot, attempt.SentAt) // It is none of the three.
	}
	link := rootLink{boundary, cmp.Or(attempt.Root, m.views.GetUpstreamRoot(upstream, boundary).Root), reportedRoot}
	query, isAhead := m.newRootQuery(attempt.Epoch, reportedRoot), attempt.Epoch > m.getEpoch()
	if isAhead {
		// A head before the boundary is its own R(boundary), so it is not of the branch of link.ancestor.
		query = newHeadQuery(reportedRoot, m.spec.FirstSlot(boundary))
	}
	if reportedRoot == link.ancestor || m.findAncestor(boundary, reportedRoot) == reportedRoot {
		// An event can exchange R(e-1) and R(e). Unless other evidence shows that the root is R(e-1), a response for the
		// current epoch is taken to name R(e), and so claims that the previous epoch is empty.
		claimedBoundary := min(attempt.Epoch, m.getEpoch())
		if m.isRootOfBoundary(boundary, reportedRoot) {
			claimedBoundary = boundary
		}
		m.receiveClaimedSet(m.newClaim(attempt, claimedBoundary, reportedRoot), set, m.spec.FirstSlot(boundary))
		return
	}
	getQuery := func() (_ checkQuery, canCheck bool) {
		for other := 0; isAhead && other < len(m.upstreams); other++ {
			if other != upstream && m.views.GetHead(other).Block != reportedRoot {
				m.views.RequestProbe(other)
			}
		}
		return query, !link.ancestor.IsZero() && (!isAhead || !m.views.GetHead(upstream).Block.IsZero())
	}
	m.resolveLink(upstream, attempt, link, getQuery, func(hasPassedCheck bool) {
		isKeyed := hasPassedCheck && m.isBlockElected(upstream, attempt.Epoch, reportedRoot)
		if isKeyed {
			set = set.ReplaceDependentRoot(link.ancestor)
		}
		m.schedule.AddRowVote(&attempt.Request, set, !isKeyed, m.now.Elapsed)
	})
}

// resolveLink fetches the headers from link.descendant to its boundary, and then calls apply. Only if upstream refuses
// them does a branch check test link instead, with the query that getQuery returns for the descendant.
func (m *Machine) resolveLink(
	upstream int, attempt *dispatch.Attempt, link rootLink,
	getQuery func() (_ checkQuery, canCheck bool), apply func(hasPassedCheck bool),
) {
	check := &branchCheck{}
	isReady := func() bool {
		ancestor, isPending := m.resolveAncestor(upstream, link.descendant, link.boundary, m.getAgreeingUpstreams())
		if isPending && attempt != nil && attempt.Epoch == m.getEpoch() { // Proposals wait for this link.
			m.advanceHeaderWalks(upstream, link.boundary)
		}
		switch {
		case !ancestor.IsZero():
			*check = branchCheck{}
			return true
		case check.since != 0:
			return check.hasPassed() || check.hasFailed
		case isPending || !m.refusesHeaders(upstream):
			return !isPending
		}
		query, canCheck := getQuery()
		if canCheck {
			*check = m.newBranchCheck(upstream, m.newRootQuery(link.boundary, link.ancestor), query)
		}
		return !canCheck
	}
	m.applyOrBufferInput(bufferedInput{
		upstream: upstream, attempt: attempt, check: check, isReady: isReady,
		apply: func() { apply(check.since != 0 && m.endBranchCheck(upstream, check)) },
	})
}

// isBlockElected reports whether block, which upstream has reported as R(boundary), wins the vote. A balancer that
// routes by request passes every branch check, so only other upstreams can contradict it. Before the boundary, the
// heads of the voters that hold the previous root vote, also while a candidate root has ended their leases, and a tie
// goes to the earliest.
func (m *Machine) isBlockElected(upstream int, boundary duty.Epoch, block duty.Root) bool {
	if v := m.findVote(boundary); v != nil {
		return v.choice.Root == block || (v.choice.Root.IsZero() && len(m.upstreams) == 1)
	}
	previous := m.findVote(boundary - 1)
	balance, firstVote := 0, 0
	for index := 0; previous != nil && index < len(m.upstreams); index++ {
		vote := 0
		if head := m.views.GetHead(index).Block; index == upstream || head == block {
			vote = 1
		} else if previous.choice.Voters.Contains(index) && previous.election.Reports[index].Root == previous.choice.Root &&
			!head.IsZero() {
			vote = -1
		}
		balance, firstVote = balance+vote, cmp.Or(firstVote, vote)
	}
	return cmp.Or(balance, firstVote) > 0
}

// receiveForkPTCSet accepts the PTC set of the Gloas fork epoch e, which depends on R(e). Where the server has reported
// R(e-1), a branch check must show that it has the R(e) for which the request was sent while it repeats the set. The
// set alone can be of a branch on which epoch e-1 is empty.
func (m *Machine) receiveForkPTCSet(attempt *dispatch.Attempt, set *dutyset.Set) {
	earlierRoot := m.views.GetUpstreamRoot(attempt.Upstream, attempt.Epoch-1).Root
	switch {
	case set.DependentRoot != earlierRoot:
		m.addSet(attempt, set)
	case !attempt.Root.IsZero():
		repetition := checkQuery{request: attempt.Request, isExpected: func(response *exchange.Response) bool {
			return slices.Equal(response.Set.Encode(), set.Encode())
		}}
		check := new(m.newBranchCheck(attempt.Upstream, m.newRootQuery(attempt.Epoch, attempt.Root), repetition))
		m.applyOrBufferInput(bufferedInput{
			upstream: attempt.Upstream, attempt: attempt, check: check,
			isReady: func() bool { return check.hasPassed() || check.hasFailed },
			apply: func() {
				if m.endBranchCheck(attempt.Upstream, check) {
					m.addSet(attempt, set.ReplaceDependentRoot(attempt.Root))
				}
			},
		})
	}
}

// rootLink says that ancestor is R(boundary) on the branch of descendant.
type rootLink struct {
	boundary             duty.Epoch
	ancestor, descendant duty.Root
}

// linkRootsInUse finds out whether the two roots in use are of one branch, if half an epoch has passed without an event
// that names both. Queries for this epoch rely on that link once its boundary has no vote any more.
func (m *Machine) linkRootsInUse(upstream int) {
	if s := &m.upstreams[upstream].stream; s.state == streamOpen && s.silentSince == 0 {
		return // The next block's event will link the roots.
	}
	if len(m.votes) < 2 || 2*(uint64(m.getSlot())%m.spec.SlotsPerEpoch) < m.spec.SlotsPerEpoch {
		return
	}
	earlier, later := &m.votes[0], &m.votes[1]
	link := rootLink{earlier.boundary, earlier.choice.Root, later.choice.Root}
	isChecking := slices.ContainsFunc(m.bufferedInputs, func(h bufferedInput) bool { return h.check != nil })
	isVoteFor := (earlier.choice.VotesFor & later.choice.VotesFor).Contains(upstream)
	if !isVoteFor || isChecking || !m.findAncestor(link.boundary, link.descendant).IsZero() {
		return
	}
	query := m.newRootQuery(later.boundary, link.descendant)
	m.resolveLink(upstream, nil, link, func() (checkQuery, bool) { return query, true }, func(hasPassedCheck bool) {
		if hasPassedCheck {
			m.rootLink = link
		}
	})
}

func (m *Machine) newBranchCheck(upstream int, first, second checkQuery) branchCheck {
	roundCount := min(m.upstreams[upstream].failedCheckCount+1, maxCheckRoundCount)
	first.unanswered = 1<<(checkWidth*roundCount) - 1
	second.unanswered = first.unanswered
	return branchCheck{since: m.now.Elapsed, queries: [2]checkQuery{first, second}}
}

// endBranchCheck records the outcome of a check that has passed or failed, and reports whether it has passed.
func (m *Machine) endBranchCheck(upstream int, check *branchCheck) bool {
	u := &m.upstreams[upstream]
	u.failedCheckCount++
	if check.hasPassed() {
		u.failedCheckCount = 0
	}
	return check.hasPassed()
}

// listTasks yields the tasks of the next outstanding repetitions of each query, with the query and the bit.
func (c *branchCheck) listTasks(upstream int, yield func(task dispatch.Task, query *checkQuery, bit uint64)) {
	for index := range c.queries {
		query := &c.queries[index]
		for remaining, count := query.unanswered, 0; remaining != 0 &&
			count < checkWidth; remaining, count = remaining&(remaining-1), count+1 {
			repetition := bits.TrailingZeros64(remaining)
			// Each repetition has its own scope, so that the dispatcher sends them together.
			task := newUpstreamTask(upstream, query.request, c.since+clock.Instant(2*repetition+index), c.dueAt, true)
			if c.dueAt != 0 {
				task.YieldsUntil = c.since.Add(c.dueAt.Sub(c.since) / 2)
			}
			yield(task, query, 1<<repetition)
		}
	}
}

func (m *Machine) addBranchCheckTasks() {
	for _, h := range m.bufferedInputs {
		if h.check != nil {
			m.tasks.deadline = m.tasks.deadline.GetNext(m.now.Elapsed, h.check.dueAt)
			h.check.listTasks(h.upstream, func(task dispatch.Task, _ *checkQuery, _ uint64) { m.addTask(task) })
		}
	}
}

// applyCheckResponse applies a response to the branch checks that it answers. It returns true if the response is a sync
// committee, or was as they expected and so does not change the views.
func (m *Machine) applyCheckResponse(attempt *dispatch.Attempt, response *exchange.Response) (isConsumed bool) {
	for _, h := range m.bufferedInputs {
		if h.check == nil || attempt.SentAt < h.check.since {
			continue
		}
		h.check.listTasks(h.upstream, func(task dispatch.Task, query *checkQuery, bit uint64) {
			switch {
			case !attempt.Satisfies(&task):
			case query.isExpected(response):
				query.unanswered, isConsumed = query.unanswered&^bit, true
				h.check.headSlots = append(h.check.headSlots, response.Head.Slot)
			default:
				h.check.hasFailed = true
				isConsumed = isConsumed || response.Set != nil // Neither committee is used, and the next request backs off.
			}
		})
	}
	v := m.findVote(attempt.Epoch - 1)
	confirmsRootInUse := attempt.Kind == exchange.ProbeRoot && v != nil && v.choice.Root == response.Root
	if !isConsumed && confirmsRootInUse {
		m.linkRootsInUse(attempt.Upstream) // A probe has a random phase, and shows that no event has reported the head.
	}
	return isConsumed
}
