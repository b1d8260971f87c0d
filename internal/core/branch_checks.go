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
	// that repeated checks of a load balancer on two branches do not pass by chance.
	maxCheckRoundCount = 16
)

// branchCheck finds out whether an upstream serves only one branch, right after a response that does not name its
// own root. Two single responses can come from two backends, or from both sides of a reorg.
type branchCheck struct {
	since     clock.Instant
	questions [2]checkQuestion
	hasFailed bool
	// dueAt is zero unless the requests yield to those for duties.
	dueAt clock.Instant
	// headSlots holds the slots of the headers that have answered it.
	headSlots []duty.Slot
}

func (c *branchCheck) hasPassed() bool {
	return c.questions[0].unanswered|c.questions[1].unanswered == 0
}

// checkQuestion is a request that must always give the same answer.
type checkQuestion struct {
	request  exchange.Request
	expected duty.Root
	// expectedSet is the sync committee that a request for one must give, and nil for any other request.
	expectedSet *dutyset.Set
	// minHeadSlot is the lowest slot that a header may have.
	minHeadSlot duty.Slot
	// unanswered has a bit for each repetition that is outstanding.
	unanswered uint64
}

func (m *Machine) newRootQuestion(boundary duty.Epoch, expected duty.Root) checkQuestion {
	return checkQuestion{request: exchange.Request{Kind: exchange.ProbeRoot, Registry: m.schedule.GetRegistry(), Epoch: boundary + 1}, expected: expected}
}

// admitV1ProposerSet admits v1 proposers of an epoch e that depend on R(e-1). The response names R(e), the head or
// R(e-1) itself. Unless an event links that block to R(e-1), a branch check must.
func (m *Machine) admitV1ProposerSet(attempt *dispatch.Attempt, set *dutyset.Set) {
	upstream, boundary, named := attempt.Upstream, attempt.Epoch-1, set.DependentRoot
	if held := m.views.GetUpstreamRoot(upstream, attempt.Epoch); held.IsFinal && !m.isRootKnown(named) {
		m.views.ApplyHeldRoot(upstream, attempt.Epoch, named, attempt.SentAt) // It is none of the three.
	}
	root, later := cmp.Or(attempt.Root, m.views.GetUpstreamRoot(upstream, boundary).Root), m.newRootQuestion(attempt.Epoch, named)
	isLinked := func() bool { return named == root || !(scheduleChain{m}).FindAncestor(boundary, named).IsZero() }
	isAhead := attempt.Epoch > m.getEpoch()
	if isAhead {
		// A head before the boundary is its own R(boundary), so it is not of the branch of root.
		later.request, later.minHeadSlot = exchange.Request{Kind: exchange.FetchHead}, m.spec.FirstSlot(boundary)
	}
	if root.IsZero() || isLinked() || (isAhead && m.views.GetHead(upstream).Block.IsZero()) {
		m.schedule.AddSet(attempt.Endpoint, attempt.Epoch, set, true)
		return
	}
	for other := 0; isAhead && other < len(m.upstreams); other++ {
		if other != upstream && m.views.GetHead(other).Block != named {
			m.views.RequestProbe(other)
		}
	}
	m.startBranchCheck(upstream, attempt, m.newRootQuestion(boundary, root), later, isLinked, func(hasPassed bool) {
		isKeyed := hasPassed && m.isBlockElected(upstream, attempt.Epoch, named)
		if isKeyed {
			set = set.ReplaceDependentRoot(root)
		}
		m.schedule.AddSet(attempt.Endpoint, attempt.Epoch, set, !isKeyed)
	})
}

// isBlockElected reports whether block, which upstream has named as R(boundary), wins the vote. A balancer that routes by
// request passes every branch check, so only other upstreams can contradict it. Before the boundary, the heads of the
// voters that hold the previous root vote, also while a rival has ended their leases, and a tie goes to the earliest.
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
		} else if previous.choice.Voters.Contains(index) && previous.election.Reports[index].Root == previous.choice.Root && !head.IsZero() {
			vote = -1
		}
		balance, firstVote = balance+vote, cmp.Or(firstVote, vote)
	}
	return cmp.Or(balance, firstVote) > 0
}

// admitForkPTCSet admits the PTC set of the Gloas fork epoch e, which depends on R(e). Where the server has named R(e-1),
// a branch check must show that it still has the R(e) for which the request was sent.
func (m *Machine) admitForkPTCSet(attempt *dispatch.Attempt, set *dutyset.Set) {
	earlierRoot := m.views.GetUpstreamRoot(attempt.Upstream, attempt.Epoch-1).Root
	switch {
	case set.DependentRoot != earlierRoot:
		m.schedule.AddSet(attempt.Endpoint, attempt.Epoch, set, false)
	case !attempt.Root.IsZero():
		question := m.newRootQuestion(attempt.Epoch, attempt.Root)
		m.startBranchCheck(attempt.Upstream, attempt, question, question, func() bool { return false }, func(hasPassed bool) {
			if hasPassed {
				m.schedule.AddSet(attempt.Endpoint, attempt.Epoch, set.ReplaceDependentRoot(attempt.Root), false)
			}
		})
	}
}

// rootLink says that a branch check has found ancestor as R(boundary) on the branch of descendant.
type rootLink struct {
	boundary             duty.Epoch
	ancestor, descendant duty.Root
}

// linkRootsInUse checks that the two roots in use are of one branch, if half an epoch has passed without an event that
// names both. Queries for this epoch rely on that link once its boundary has no vote any more.
func (m *Machine) linkRootsInUse(upstream int) {
	if s := &m.upstreams[upstream].stream; s.state == streamOpen && s.silentSince == 0 {
		return // The next block's event will do.
	}
	if len(m.votes) < 2 || 2*(uint64(m.getSlot())%m.spec.SlotsPerEpoch) < m.spec.SlotsPerEpoch {
		return
	}
	earlier, later := &m.votes[0], &m.votes[1]
	link := rootLink{earlier.boundary, earlier.choice.Root, later.choice.Root}
	isLinked := func() bool { return !(scheduleChain{m}).FindAncestor(link.boundary, link.descendant).IsZero() }
	isChecking := slices.ContainsFunc(m.heldInputs, func(h heldInput) bool { return h.check != nil })
	if (earlier.choice.Supporters & later.choice.Supporters).Contains(upstream) && !isChecking && !isLinked() {
		first, second := m.newRootQuestion(earlier.boundary, link.ancestor), m.newRootQuestion(later.boundary, link.descendant)
		m.startBranchCheck(upstream, nil, first, second, isLinked, func(hasPassed bool) {
			if hasPassed {
				m.rootLink = link
			}
		})
	}
}

// startBranchCheck calls apply once the check has ended or isRedundant holds. attempt, unless nil, is not repeated meanwhile.
func (m *Machine) startBranchCheck(upstream int, attempt *dispatch.Attempt, first, second checkQuestion, isRedundant func() bool, apply func(hasPassed bool)) {
	check, u := &branchCheck{since: m.now.Elapsed, questions: [2]checkQuestion{first, second}}, &m.upstreams[upstream]
	for index := range check.questions {
		check.questions[index].unanswered = 1<<(checkWidth*min(u.failedCheckCount+1, maxCheckRoundCount)) - 1
	}
	m.admitInput(heldInput{
		upstream: upstream, attempt: attempt, check: check,
		isReady: func() bool { return check.hasPassed() || check.hasFailed || isRedundant() },
		apply: func() {
			if check.hasFailed {
				u.failedCheckCount++
			} else if check.hasPassed() {
				u.failedCheckCount = 0
			}
			apply(check.hasPassed())
		},
	})
}

// listNeeds yields the needs of the next outstanding repetitions of each question, with the question and the bit.
func (c *branchCheck) listNeeds(upstream int, yield func(need dispatch.Need, question *checkQuestion, bit uint64)) {
	for index := range c.questions {
		question := &c.questions[index]
		for remaining, count := question.unanswered, 0; remaining != 0 && count < checkWidth; remaining, count = remaining&(remaining-1), count+1 {
			repetition := bits.TrailingZeros64(remaining)
			// Each repetition has its own scope, so that the dispatcher sends them together.
			need := newUpstreamNeed(upstream, question.request, c.since+clock.Instant(2*repetition+index), c.dueAt, true)
			if c.dueAt != 0 {
				need.YieldsUntil = c.since.Add(c.dueAt.Sub(c.since) / 2)
			}
			yield(need, question, 1<<repetition)
		}
	}
}

func (m *Machine) addBranchCheckNeeds() {
	for _, h := range m.heldInputs {
		if h.check != nil {
			m.needs.deadline = m.needs.deadline.GetNext(m.now.Elapsed, h.check.dueAt)
			h.check.listNeeds(h.upstream, func(need dispatch.Need, _ *checkQuestion, _ uint64) { m.addNeed(need) })
		}
	}
}

// applyCheckResponse applies a response to the branch checks that it answers. It returns true if the response is a sync
// committee, or was as they expected and so is no news for the views.
func (m *Machine) applyCheckResponse(attempt *dispatch.Attempt, response *exchange.Response) (isConsumed bool) {
	for _, h := range m.heldInputs {
		if h.check == nil || attempt.SentAt < h.check.since {
			continue
		}
		h.check.listNeeds(h.upstream, func(need dispatch.Need, question *checkQuestion, bit uint64) {
			switch {
			case !attempt.Satisfies(&need):
			case question.expectedSet != nil && !question.expectedSet.AgreesOnSyncCommittee(response.Set):
				h.check.hasFailed, isConsumed = true, true // Neither response is used, and the next request backs off.
			case slices.Contains([]duty.Root{response.Root, response.Head.Block, response.Head.Parent}, question.expected) && response.Head.Slot >= question.minHeadSlot:
				question.unanswered, isConsumed = question.unanswered&^bit, true
				h.check.headSlots = append(h.check.headSlots, response.Head.Slot)
			default:
				h.check.hasFailed = true
			}
		})
	}
	if v := m.findVote(attempt.Epoch - 1); !isConsumed && attempt.Kind == exchange.ProbeRoot && v != nil && v.choice.Root == response.Root {
		m.linkRootsInUse(attempt.Upstream) // A probe has a random phase, and shows that no event has named the head.
	}
	return isConsumed
}
