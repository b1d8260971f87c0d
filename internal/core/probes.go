package core

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/exchange"
)

const (
	// minProbeLead is the least time between a probe and the end of the lease that it renews.
	minProbeLead = 2 * time.Second
	// probeHedgeLead is the time before the end of a lease from which its probe is hedged.
	probeHedgeLead = 1500 * time.Millisecond
	// After a chain_reorg, an upstream's head event makes its probes unnecessary. It is awaited for that upstream's
	// probe latency, within these limits.
	minReorgEventDelay = 25 * time.Millisecond
	maxReorgEventDelay = 100 * time.Millisecond
)

// sendProbes asks each upstream for the roots that are unknown, in doubt or near the end of their lease.
func (m *Machine) sendProbes() {
	if len(m.validators.registry.GetIndices()) == 0 {
		return
	}
	for index, node := range m.upstreams {
		if !m.canServe(node) {
			continue
		}
		for _, b := range m.boundaries {
			r := &b.reports[index]
			j := &r.probeJob
			for len(j.inFlight) > 0 && (j.inFlight[0].ID < node.lease.minOrder || m.now.Elapsed > j.inFlight[0].sentElapsed+2*m.getLeaseDuration()) {
				m.cancelRequests(j, 0, 1)
			}
			if m.isProbeAllowed(node, b) && m.needsProbe(node, b) && (r.probedAt != 0 || !m.isHeldSetExpected(node)) {
				isUrgent := b.needsConfirmation(r) || r.order < r.recheckOrder || m.waitFor(r.leaseEnd-probeHedgeLead-m.now.Elapsed)
				m.sendProbe(node, b, isUrgent)
			}
		}
	}
}

func (m *Machine) sendProbe(node *upstreamNode, b *boundary, isUrgent bool) {
	probe := exchange.Request{Kind: exchange.ProbeRoot, Registry: m.validators.registry, Epoch: b.epoch + 1}
	m.sendNextAttempt(&b.reports[node.index].probeJob, probe, m.upstreams[node.index:node.index+1], isUrgent)
}

// isProbeAllowed holds back the probe of a new boundary while the upstream's clock may still reject it, unless duties
// of the boundary's own epoch depend on it. Until the prefetch needs the root, it waits a random part of a slot more.
func (m *Machine) isProbeAllowed(node *upstreamNode, b *boundary) bool {
	delay := m.getUpstreamEpochDelay(b.epoch)
	return m.spec.EpochOf(node.head.slot) >= b.epoch ||
		slices.ContainsFunc(m.tracks, func(t *track) bool {
			return t.epoch == b.epoch && (t.Boundary == b.epoch || (t.v1Source != nil && !t.isUsable()))
		}) ||
		(m.waitFor(delay) && (m.isPrefetchTime() || m.waitFor(delay+time.Duration(node.probePhase*float64(m.spec.SlotDuration)))))
}

// needsConfirmation reports whether r, one of the boundary's reports, confirms nothing until it is repeated.
func (b *boundary) needsConfirmation(r *report) bool {
	return r.isUnsettled || r.order < b.contestedOrder
}

func (m *Machine) needsProbe(node *upstreamNode, b *boundary) bool {
	r := &b.reports[node.index]
	if b.needsConfirmation(r) {
		return b.reorgAt == 0 || m.waitUntil(b.reorgAt+min(max(node.lease.probeLatency, minReorgEventDelay), maxReorgEventDelay))
	}
	if m.isRenewedByNextProbe(node, b) {
		return false
	}
	return r.order < r.recheckOrder || m.waitFor(r.leaseEnd-m.getProbeLead(node)-m.now.Elapsed)
}

// getProbeLead returns how long before its end the node's lease is probed. One head event starts the leases of all
// processes that share an upstream, so the lead is random. See journal/probe-bursts.md.
func (m *Machine) getProbeLead(node *upstreamNode) time.Duration {
	spread := m.spec.SlotDuration / 3
	if !m.isInFetchBurst(node) {
		spread += leaseMargin - minProbeLead
	}
	lead := minProbeLead + time.Duration(node.probePhase*float64(spread))
	return min(max(lead, node.lease.probeLatency+time.Second), m.getLeaseDuration()-time.Second)
}

// isRenewedByNextProbe reports whether the next boundary's probe will confirm this boundary before its lease ends.
func (m *Machine) isRenewedByNextProbe(node *upstreamNode, b *boundary) bool {
	next := m.findBoundary(b.epoch + 1)
	if next == nil {
		return false
	}
	earlier, later := &b.reports[node.index], &next.reports[node.index]
	return isImpliedBy(earlier, later) && earlier.leaseEnd >= later.leaseEnd && later.probeJob.retryAt == 0 && m.isProbeAllowed(node, next)
}

// isImpliedBy reports whether one head event named both roots, so that the later block commits to the earlier one
// and a single probe confirms both.
func isImpliedBy(earlier, later *report) bool {
	return earlier.eventOrder != 0 && earlier.eventOrder == later.eventOrder && !earlier.isUnsettled && !later.isUnsettled
}

// areOnOneBranch reports whether the upstream has held both roots at one time. Two probes can be answered from
// different branches, so both must have been repeated after both roots were known.
func areOnOneBranch(earlier, later *report) bool {
	return isImpliedBy(earlier, later) ||
		(min(earlier.order, later.order) > max(earlier.heldOrder, later.heldOrder) && !earlier.isUnsettled && !later.isUnsettled)
}

func (m *Machine) applyProbe(node *upstreamNode, sent *request, root duty.Root) {
	if node.needsSpec {
		return // The stream has closed since the probe was sent, so the answer can be from another chain.
	}
	b := m.findBoundary(sent.Epoch - 1)
	r := &b.reports[node.index]
	m.confirmHeldSets(node, sent, b, root)
	leaseEnd := m.renewLeaseByResponse(node, sent)
	node.lease.probeLatency, r.probedAt = m.now.Monotonic-sent.sentAt, m.now.Monotonic

	switch {
	case root == r.root && r.isUnsettled && sent.sentAt < max(r.settleAfter, r.repeatAfter):
		m.delayRetry(sent.job)
		sent.job.retryAt = min(sent.job.retryAt, max(r.settleAfter, r.repeatAfter), m.now.Monotonic+branchSwitchDelay/2)
		return
	case root != r.root && sent.ID < r.order:
		return // The upstream has since delivered an event or answered a later probe.
	case root != r.root && root != node.lastHead.getRoot(m.spec, b.epoch) && m.mayBeOldBranch(node, r, sent, root):
		if r.hasAbandoned(root) && !r.isServed {
			r.withdrawConfirmation(m.now.Monotonic) // An endpoint that has yet to switch says nothing about other upstreams.
		} else {
			m.unsettleReport(node, b, 0)
		}
		if m.delayRetry(sent.job); r.settleAfter > m.now.Monotonic {
			sent.job.retryAt = min(sent.job.retryAt, r.settleAfter)
		}
		return
	case root != r.root && !r.root.IsZero():
		m.revalidateOtherRoots(node, b, sent, root)
	}
	m.completeAttempt(sent)
	m.setServedRoot(node, b, root, sent, leaseEnd)
	if previous := m.findBoundary(b.epoch - 1); previous != nil {
		if implied := &previous.reports[node.index]; isImpliedBy(implied, r) {
			m.setRoot(node, previous, implied.root, sent.ID)
			implied.leaseEnd = max(implied.leaseEnd, leaseEnd)
		}
	}
}

// revalidateOtherRoots handles a probe that shows a root change whose event was lost.
func (m *Machine) revalidateOtherRoots(node *upstreamNode, probed *boundary, sent *request, root duty.Root) {
	wasProvisional := probed.reports[node.index].root == node.lastHead.Block
	namedRoot := node.lastHead.getRoot(m.spec, probed.epoch)
	if isAnnounced := root == namedRoot || (namedRoot.IsZero() && probed.reports[node.index].reorgCount > 0); !isAnnounced {
		node.lastHead = headEvent{}
	}
	for _, b := range m.boundaries {
		switch r := &b.reports[node.index]; {
		case b == probed, r.adoptedOrder >= sent.ID, r.order >= sent.ID && b.epoch < probed.epoch:
		case wasProvisional, root == probed.root:
			// A lost block explains the change, or the upstream has caught up with a reorg that others have reported.
			r.recheckOrder = m.advanceOrder()
		default:
			m.unsettleReport(node, b, 0)
		}
	}
}

// mayBeOldBranch reports whether a probe that contradicts a recent event may have been answered from a branch that
// the upstream has left. After several reorgs in a row that can be any earlier branch, also one that was never seen.
func (m *Machine) mayBeOldBranch(node *upstreamNode, r *report, sent *request, root duty.Root) bool {
	eventAge := sent.sentAt - r.eventAt
	if (r.reorgCount > 1 || r.root.IsZero()) && sent.sentAt < r.settleAfter {
		return true
	}
	// An upstream that was never asked for root has also left the earlier branches after one slot.
	hasSwitched := r.isServed || sent.sentAt-r.knownAt >= m.spec.SlotDuration
	if r.reorgCount == 1 && hasSwitched {
		return false
	}
	if r.eventAt != 0 && !hasSwitched && eventAge < m.spec.SlotDuration {
		return true
	}
	if r.hasAbandoned(root) {
		return (r.eventAt != 0 && eventAge < m.getLeaseDuration()) || sent.sentAt < r.settleAfter
	}
	// An open stream would have announced a new branch.
	isStreamIntact := node.stream.phase == streamOpen && node.stream.openedOrder < r.eventOrder
	return r.eventOrder != 0 && (eventAge < branchSwitchDelay || (isStreamIntact && eventAge < m.spec.SlotDuration))
}
