package core

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/exchange"
)

// getRootCheckBlock returns the block whose header shows whether the upstream has left the root of v, or zero. Only a
// final root without a supporter is checked.
func (m *Machine) getRootCheckBlock(upstream int, v *rootVote) duty.Root {
	if !v.choice.IsFinal || v.choice.Supporters != 0 {
		return duty.Root{}
	}
	return m.views.GetRootCheckBlock(upstream, v.boundary, v.choice.Root)
}

func (m *Machine) addRootCheckNeeds() {
	for index := range m.votes {
		for upstream := range m.upstreams {
			if block := m.getRootCheckBlock(upstream, &m.votes[index]); !block.IsZero() {
				request := exchange.Request{Kind: exchange.FetchHeaderByRoot, BlockRoot: block}
				m.addNeed(newUpstreamNeed(upstream, request, 0, 0, true))
			}
		}
	}
}

// applyRootCheck applies any response to a request for a header by root. Other failures than a refusal are retried.
func (m *Machine) applyRootCheck(attempt *dispatch.Attempt, response *exchange.Response) {
	if response.Err != nil && !response.IsUnsupported() {
		return
	}
	for index := range m.votes {
		if v := &m.votes[index]; m.getRootCheckBlock(attempt.Upstream, v) == attempt.BlockRoot {
			m.views.ApplyRootCheck(attempt.Upstream, v.boundary, v.choice.Root, response.Err == nil)
		}
	}
}
