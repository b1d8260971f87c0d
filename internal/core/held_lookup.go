package core

import (
	"time"

	"bifrost.internal/dutyd/internal/dutyset"
)

// heldLookup is a lookup that has confirmed more validators. Like a heldSet it does not name its chain, and an index or
// public key from another chain would fail every later duty response.
type heldLookup struct {
	registry *dutyset.Registry
	source   *upstreamNode
	// minSpecOrder is the order after which the source's identity must be requested.
	minSpecOrder uint64
	// expiresAt is on the Elapsed clock. It keeps an old lookup from counting as current.
	expiresAt time.Duration
}

func (m *Machine) holdLookup(node *upstreamNode, registry *dutyset.Registry) {
	v := &m.validators
	v.heldLookup = &heldLookup{registry: registry, source: node, minSpecOrder: m.advanceOrder(), expiresAt: m.now.Elapsed + m.getLeaseDuration()}
	m.recheckSpec(node, v.heldLookup.minSpecOrder)
	m.cancelRequests(&v.lookupJob, 0, len(v.lookupJob.inFlight))
	m.delayRetry(&v.lookupJob)
	v.lookupJob.retryAt += maxHoldDuration
}

// releaseHeldLookup installs or discards the node's held lookup, after its identity has been read.
func (m *Machine) releaseHeldLookup(node *upstreamNode) {
	v := &m.validators
	if held := v.heldLookup; held != nil && held.source == node && node.specOrder > held.minSpecOrder {
		v.heldLookup, v.lookupJob.retryAt = nil, 0
		if isSameChain(node.spec, m.spec) && m.now.Elapsed < held.expiresAt {
			m.installLookup(node, held.registry)
		}
	}
}
