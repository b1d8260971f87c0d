package core

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/exchange"
)

// Each header names only its parent, so a walk through an epoch takes one round trip per block. Further walks start at
// blocks that are read by slot. Those can be of another branch, which links nothing: only the headers enter the tree.

// extraWalkCount divides an epoch of 32 slots into walks of four blocks.
const extraWalkCount = 7

// headerWalks is the state of an upstream's further walks through one epoch.
type headerWalks struct {
	epoch duty.Epoch
	// startedAt + n is the scope of the request for starts[n], and renewedAt the last step that needed the walks.
	startedAt, renewedAt clock.Instant
	starts               [extraWalkCount]struct {
		root       duty.Root
		isAnswered bool
	}
}

// advanceHeaderWalks requests the next headers of epoch from upstream. The caller repeats it as it does requestHeader.
func (m *Machine) advanceHeaderWalks(upstream int, epoch duty.Epoch) {
	u := &m.upstreams[upstream]
	if !u.headerRoute.hasServed {
		return
	}
	if u.headerWalks.startedAt == 0 || u.headerWalks.epoch != epoch {
		u.headerWalks = headerWalks{epoch: epoch, startedAt: m.now.Elapsed}
	}
	u.headerWalks.renewedAt = m.now.Elapsed
	for _, start := range u.headerWalks.starts {
		if !start.root.IsZero() {
			m.resolveAncestor(upstream, start.root, epoch, m.getAgreeingUpstreams())
		}
	}
}

func (m *Machine) addHeaderWalkTasks(upstream int) {
	w := &m.upstreams[upstream].headerWalks
	for index := 0; w.renewedAt == m.now.Elapsed && index < extraWalkCount; index++ {
		if !w.starts[index].isAnswered {
			offset := duty.Slot(m.spec.SlotsPerEpoch) * duty.Slot(index+1) / (extraWalkCount + 1)
			request := exchange.Request{
				Kind: exchange.FetchBoundaryRoot, Spec: m.spec, Epoch: w.epoch + 1, HeadSlot: m.spec.FirstSlot(w.epoch) + offset,
			}
			m.addTask(newUpstreamTask(upstream, request, w.startedAt+clock.Instant(index), 0, true))
		}
	}
}

// applyWalkStart reports whether attempt is for the start of a walk. A failure is not repeated, because the walk from
// the next start covers those blocks too.
func (m *Machine) applyWalkStart(attempt *dispatch.Attempt, response *exchange.Response) bool {
	if attempt.Kind != exchange.FetchBoundaryRoot || attempt.GetScope().Since == 0 {
		return false
	}
	w := &m.upstreams[attempt.Upstream].headerWalks
	if index := attempt.GetScope().Since - w.startedAt; index >= 0 && index < extraWalkCount {
		w.starts[index].root = response.Root
		w.starts[index].isAnswered = true
	}
	return true
}
