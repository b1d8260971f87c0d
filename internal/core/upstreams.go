package core

import (
	"bifrost.internal/dutyd/internal/core/blocktree"
	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/core/quorum"
)

// ReplaceUpstreams installs a new list of upstreams. The caller has ended all requests and streams, and passes no
// further input of them.
type ReplaceUpstreams struct{ Names []string }

// replaceUpstreams discards what is known about each upstream, so no index of the old list remains. The chain, the
// clock, the roots in use, the duty sets and the firing state stay. The result is that of a start from an intact
// store: every view is pending until its first probe, and a due duty waits for that no longer than for any vote.
func (m *Machine) replaceUpstreams(names []string) {
	m.config.UpstreamNames, m.upstreams, m.bufferedInputs = names, make([]upstreamState, len(names)), nil
	m.dispatcher, m.justification.retries = dispatch.New(len(names), m.random), make([]finalityRetry, len(names))
	m.headerRequests, m.blockSamples = nil, nil
	m.restoreRefutedClaim()
	m.blocks.RemoveLinks(blocktree.AllUpstreams)
	m.identity.ResetUpstreams(len(names), m.now.Elapsed)
	m.clock.ResetUpstreams(len(names))
	m.schedule.ResetUpstreams(len(names))
	m.rereadClock()
	if m.views != nil {
		m.views.ResetViews(len(names), m.random)
	}
	for index, old := range m.votes {
		m.votes[index] = newVote(old.boundary, len(names))
		if old.choice.State != quorum.EvidenceConflict { // The evidence against a root with an evidence conflict is lost with the views.
			m.votes[index].choice = quorum.Choice{
				Root: old.choice.Root, IsFinal: old.choice.IsFinal, IsRestored: old.choice.IsRestored,
				Ancestor: old.choice.Ancestor,
			}
		}
	}
	if len(m.votes) > 0 {
		m.views.SetEpoch(m.getEpoch())
	}
}
