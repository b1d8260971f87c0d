package core

import (
	"cmp"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/blocktree"
	"bifrost.internal/dutyd/internal/core/chainview"
	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/core/identity"
	"bifrost.internal/dutyd/internal/core/quorum"
	"bifrost.internal/dutyd/internal/exchange"
)

// headerRequest is a header that the block tree lacks. It is sent only in steps that repeat requestHeader.
type headerRequest struct {
	block duty.Root
	// knownSources are the upstreams that have reported block or a descendant, and failed those whose request has
	// failed.
	knownSources, failed quorum.UpstreamSet
	// startedAt is the first step that needed the header, or the last addition to failed. renewedAt is the last step.
	startedAt, renewedAt clock.Instant
	// retryAt is when the failed upstreams are asked again.
	retryAt clock.Instant
}

// headerRoute tells a refusal of headers by root from an unknown block, although both can have status 404.
type headerRoute struct {
	hasServed bool
	// failingSince is the first failure since the last success, or zero. Only blocks that the upstream has reported
	// count.
	failingSince clock.Instant
}

// refusesHeaders reports whether the upstream's requests have all failed, since the start or for AnswerTimeout.
func (m *Machine) refusesHeaders(upstream int) bool {
	r := &m.upstreams[upstream].headerRoute
	return r.failingSince != 0 && (!r.hasServed || m.now.Elapsed >= r.failingSince.Add(chainview.AnswerTimeout))
}

// requestHeader has the header of block fetched into m.blocks, from upstream or, if that fails, from any other. The
// caller repeats the call in each step for as long as it needs the header. isPending is false once each upstream
// that answers has failed or refuses the route, after chainview.AnswerTimeout, and for a zero block.
func (m *Machine) requestHeader(upstream int, block duty.Root) (isPending bool) {
	if block.IsZero() {
		return false
	}
	r := m.findHeaderRequest(block)
	if r == nil {
		m.headerRequests = append(m.headerRequests, headerRequest{block: block, startedAt: m.now.Elapsed})
		r = &m.headerRequests[len(m.headerRequests)-1]
	}
	r.knownSources |= 1 << upstream
	r.renewedAt = m.now.Elapsed
	if m.now.Elapsed >= r.startedAt.Add(chainview.AnswerTimeout) {
		route := &m.upstreams[upstream].headerRoute
		route.failingSince = cmp.Or(route.failingSince, r.startedAt)
		return false
	}
	return m.listHeaderSources(r, upstream) != 0
}

// listHeaderSources returns holder, unless it has failed at r or refuses the route, or else the other upstreams that
// answer and have done neither.
func (m *Machine) listHeaderSources(r *headerRequest, source int) (sources quorum.UpstreamSet) {
	for upstream := range m.upstreams {
		u := &m.upstreams[upstream]
		isAnswering := !u.isDisconnected && !u.hasFailedHead && m.identity.GetState(upstream) != identity.Foreign
		canServe := !r.failed.Contains(upstream) && !m.refusesHeaders(upstream)
		if (upstream == source || isAnswering) && canServe {
			sources |= 1 << upstream
		}
	}
	if sources.Contains(source) {
		return 1 << source
	}
	return sources
}

func (m *Machine) findHeaderRequest(block duty.Root) *headerRequest {
	for index := range m.headerRequests {
		if m.headerRequests[index].block == block {
			return &m.headerRequests[index]
		}
	}
	return nil
}

// resolveAncestor returns R(boundary) on the branch of descendant, which upstream has reported, by the headers and by
// the skip links of linkSources. While that root is zero it requests the next header, as requestHeader does.
func (m *Machine) resolveAncestor(
	upstream int, descendant duty.Root, boundary duty.Epoch, linkSources quorum.UpstreamSet,
) (root duty.Root, isPending bool) {
	root, missing := m.blocks.FindLastBefore(descendant, m.spec.FirstSlot(boundary), blocktree.UpstreamSet(linkSources))
	return root, m.requestHeader(upstream, missing)
}

func (m *Machine) addHeaderTasks() {
	m.headerRequests = slices.DeleteFunc(m.headerRequests, func(r headerRequest) bool {
		_, isKnown := m.blocks.FindHeader(r.block)
		return isKnown || m.now.Elapsed > r.renewedAt.Add(chainview.AnswerTimeout)
	})
	for _, r := range m.headerRequests {
		timeoutAt := r.startedAt.Add(chainview.AnswerTimeout)
		sources := r.knownSources
		for source := range m.upstreams {
			if r.knownSources.Contains(source) {
				sources |= m.listHeaderSources(&r, source)
			}
		}
		if m.now.Elapsed >= timeoutAt {
			sources = quorum.AllUpstreams
		}
		if m.now.Elapsed < r.retryAt {
			sources &^= r.failed
		}
		if r.renewedAt != m.now.Elapsed {
			sources = 0 // An attempt in flight still fills the tree.
		}
		task := dispatch.Task{Request: exchange.Request{Kind: exchange.FetchHeaderByRoot, BlockRoot: r.block}}
		for upstream := range m.upstreams {
			if sources.Contains(upstream) && m.identity.GetState(upstream) != identity.Foreign {
				task.Sources = append(task.Sources, upstream)
			}
		}
		m.tasks.deadline = m.tasks.deadline.GetNext(m.now.Elapsed, timeoutAt, r.retryAt)
		m.addTask(task)
	}
}

// applyHeaderResponse needs no proof of the chain, because no block of this chain descends from one of another.
func (m *Machine) applyHeaderResponse(attempt *dispatch.Attempt, response *exchange.Response) {
	if response.Err == nil {
		m.upstreams[attempt.Upstream].headerRoute = headerRoute{hasServed: true}
		header := &response.Header
		if !header.IsOptimistic {
			m.upstreams[attempt.Upstream].validatedBlock = header.Block
		}
		m.blocks.AddHeader(blocktree.Header{
			Slot: header.Slot, Block: header.Block, Parent: header.Parent, State: header.State,
		})
		return
	}
	r := m.findHeaderRequest(attempt.BlockRoot)
	isInvalidBody := response.StatusCode == exchange.StatusInvalidResponse // The route exists, so the request is repeated.
	if r != nil && response.StatusCode != exchange.StatusTooManyRequests && !isInvalidBody {
		if route := &m.upstreams[attempt.Upstream].headerRoute; r.knownSources.Contains(attempt.Upstream) {
			route.failingSince = cmp.Or(route.failingSince, m.now.Elapsed)
		}
		if !r.failed.Contains(attempt.Upstream) {
			r.startedAt = m.now.Elapsed
		}
		r.failed |= 1 << attempt.Upstream
		r.retryAt = m.now.Elapsed.Add(m.views.GetLeaseDuration())
	}
}

// findAncestor returns R(boundary) on the branch of descendant, or zero if neither headers, nor the events of the
// upstreams that agree with the vote, nor a branch check have linked the two.
func (m *Machine) findAncestor(boundary duty.Epoch, descendant duty.Root) duty.Root {
	linkSources := blocktree.UpstreamSet(m.getAgreeingUpstreams())
	root, _ := m.blocks.FindLastBefore(descendant, m.spec.FirstSlot(boundary), linkSources)
	if !m.isRootOfBoundary(boundary, root) {
		root, _ = m.blocks.FindLastBefore(descendant, m.spec.FirstSlot(boundary), blocktree.HeadersOnly)
	}
	if link := &m.rootLink; link.boundary == boundary && link.descendant == descendant {
		return cmp.Or(root, link.ancestor)
	}
	return root
}
