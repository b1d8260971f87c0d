package core

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/chainview"
	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/exchange"
)

// A beacon node without its execution client can stop importing blocks, and then computes duties as if the slots since
// its head were empty. Only el_offline in its sync status tells that from empty slots. Some servers also set the flag
// after one failed payload, so it counts only with an old head.
//
// Invariant: an old head is no usable root while each upstream that holds it has reported the flag with that head.

// minOldHeadSlots is the age from which a head is old.
const minOldHeadSlots = 3

// executionStatus is an upstream's last answer on its execution client.
type executionStatus struct {
	// checkedSlot is the slot of the last response, which can be a failure.
	checkedSlot duty.Slot
	// isOffline is el_offline, and headSlot the head's slot in the same response.
	isOffline bool
	headSlot  duty.Slot
}

// holdsOldHead reports whether upstream holds the root in use of v as an old head that further blocks can have followed.
func (m *Machine) holdsOldHead(upstream int, v *rootVote) bool {
	r := &v.election.Reports[upstream]
	isProvisional := !r.IsFinal && !r.IsLastBlock && !v.choice.IsFinal
	return isProvisional && !r.Root.IsZero() && r.Root == v.choice.Root && r.HeadSlot+minOldHeadSlots <= m.getSlot()
}

// isHeldOnlyOffline reports whether the root in use of v is the old head of upstreams whose execution client is offline.
// An unreachable upstream does not speak for that root.
func (m *Machine) isHeldOnlyOffline(v *rootVote) (isOffline bool) {
	for upstream := range m.upstreams {
		r, status := &v.election.Reports[upstream], &m.upstreams[upstream].execution
		if m.holdsOldHead(upstream, v) && status.isOffline && status.headSlot == r.HeadSlot {
			isOffline = true
		} else if r.Root == v.choice.Root && r.LeaseState != chainview.Unreachable {
			return false
		}
	}
	return isOffline
}

// addExecutionStatusTasks asks each upstream that holds an old head once per slot.
func (m *Machine) addExecutionStatusTasks() {
	for upstream := 0; upstream < len(m.upstreams) && len(m.votes) > 0; upstream++ {
		v := &m.votes[len(m.votes)-1]
		isDue := m.upstreams[upstream].execution.checkedSlot != m.getSlot()
		if isDue && m.holdsOldHead(upstream, v) && v.election.Reports[upstream].LeaseState != chainview.Unreachable {
			m.addTask(newUpstreamTask(upstream, exchange.Request{Kind: exchange.FetchExecutionStatus}, 0, 0, true))
		}
	}
}

func (m *Machine) applyExecutionStatus(attempt *dispatch.Attempt, response *exchange.Response) {
	if m.spec == nil {
		return
	}
	status := &m.upstreams[attempt.Upstream].execution
	status.checkedSlot = m.getSlot()
	if response.Err == nil {
		status.isOffline, status.headSlot = response.IsExecutionOffline, response.Head.Slot
	}
}
