package core

import (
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

// headerRequest is a header that the block tree lacks. It ends with the first step that does not repeat requestHeader.
type headerRequest struct {
	block duty.Root
	// holders are the upstreams that have named block or a descendant, and failed those whose request has failed.
	holders, failed quorum.UpstreamSet
	// startedAt and renewedAt are the first and the last step that needed the header.
	startedAt, renewedAt clock.Instant
	// retryAt is when the failed upstreams are asked again.
	retryAt clock.Instant
}

// requestHeader has the header of block fetched into m.blocks, from upstream or, if that fails, from any other. The
// caller repeats the call in each step for as long as it needs the header. isPending is false once the request to
// upstream has failed or taken chainview.AnswerTimeout, and for a zero block.
func (m *Machine) requestHeader(upstream int, block duty.Root) (isPending bool) {
	if block.IsZero() {
		return false
	}
	r := m.findHeaderRequest(block)
	if r == nil {
		m.headerRequests = append(m.headerRequests, headerRequest{block: block, startedAt: m.now.Elapsed})
		r = &m.headerRequests[len(m.headerRequests)-1]
	}
	r.holders |= 1 << upstream
	r.renewedAt = m.now.Elapsed
	return !r.failed.Contains(upstream) && m.now.Elapsed < r.startedAt.Add(chainview.AnswerTimeout)
}

func (m *Machine) findHeaderRequest(block duty.Root) *headerRequest {
	for index := range m.headerRequests {
		if m.headerRequests[index].block == block {
			return &m.headerRequests[index]
		}
	}
	return nil
}

// resolveAncestor returns R(boundary) on the branch of descendant, which upstream has named, by the headers and by the
// skip links of linkSources. While that root is zero it requests the next header, and isPending is that of requestHeader.
func (m *Machine) resolveAncestor(
	upstream int, descendant duty.Root, boundary duty.Epoch, linkSources quorum.UpstreamSet,
) (root duty.Root, isPending bool) {
	root, missing := m.blocks.FindLastBefore(descendant, m.spec.FirstSlot(boundary), blocktree.UpstreamSet(linkSources))
	return root, m.requestHeader(upstream, missing)
}

func (m *Machine) addHeaderNeeds() {
	m.headerRequests = slices.DeleteFunc(m.headerRequests, func(r headerRequest) bool {
		_, isKnown := m.blocks.FindHeader(r.block)
		return isKnown || r.renewedAt != m.now.Elapsed
	})
	for _, r := range m.headerRequests {
		timeoutAt := r.startedAt.Add(chainview.AnswerTimeout)
		sources := r.holders
		if r.holders&^r.failed == 0 || m.now.Elapsed >= timeoutAt {
			sources = quorum.AllUpstreams
		}
		if m.now.Elapsed < r.retryAt {
			sources &^= r.failed
		}
		need := dispatch.Need{Request: exchange.Request{Kind: exchange.FetchHeaderByRoot, BlockRoot: r.block}}
		for upstream := range m.upstreams {
			if sources.Contains(upstream) && m.identity.GetState(upstream) != identity.Foreign {
				need.Sources = append(need.Sources, upstream)
			}
		}
		m.needs.deadline = m.needs.deadline.GetNext(m.now.Elapsed, timeoutAt, r.retryAt)
		m.addNeed(need)
	}
}

// applyHeaderResponse needs no proof of the chain, because no block of this chain descends from one of another.
func (m *Machine) applyHeaderResponse(attempt *dispatch.Attempt, response *exchange.Response) {
	if response.Err == nil {
		m.upstreams[attempt.Upstream].servesHeaders = true
		header := &response.Header
		m.blocks.AddHeader(blocktree.Header{Slot: header.Slot, Block: header.Block, Parent: header.Parent})
		return
	}
	if r := m.findHeaderRequest(attempt.BlockRoot); r != nil && response.StatusCode != exchange.StatusTooManyRequests {
		r.failed |= 1 << attempt.Upstream
		r.retryAt = m.now.Elapsed.Add(m.views.GetLeaseDuration())
	}
}

// addEventLinks adds the skip links of a head event of this chain.
func (m *Machine) addEventLinks(event *exchange.Event) {
	if event.Kind == exchange.Head {
		m.blocks.AddEvent(m.spec, event.Upstream, getTreeEvent(event))
	}
}

func getTreeEvent(event *exchange.Event) blocktree.Event {
	return blocktree.Event{
		Slot: event.Slot, Block: event.Block, PreviousRoot: event.PreviousRoot, CurrentRoot: event.CurrentRoot,
	}
}
