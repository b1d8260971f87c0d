package core

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/core/quorum"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/record/stored"
)

// maxPastSetAge is the age of the finalized epoch. A request for an older one makes a beacon node rebuild a state.
const maxPastSetAge = 2

// pastSetCheck replaces the stored sets of a downtime's ended epochs if a reorg has orphaned them. No vote covers their
// roots, but the branch of the verified root determines them. It lasts for one slot, and only the downtime's report uses its results.
type pastSetCheck struct {
	// storedSets holds the sets that were in use at the stop, without their duties, and pending those that are not checked yet.
	storedSets, pending []stored.Set
	unreportedSince     time.Time
	// startedAt is zero until there is a vote.
	startedAt       clock.Instant
	rootsByBoundary map[duty.Epoch]duty.Root
}

func newPastSetCheck(start *stored.Start) pastSetCheck {
	c := pastSetCheck{unreportedSince: start.UnreportedSince, rootsByBoundary: map[duty.Epoch]duty.Root{}}
	for _, set := range start.Sets {
		if !set.IsOrphaned && set.Endpoint != dutyset.SyncEndpoint {
			c.storedSets = append(c.storedSets, stored.Set{Endpoint: set.Endpoint, Epoch: set.Epoch, Root: set.Root})
		}
	}
	return c
}

func (m *Machine) getSetBoundary(set stored.Set) duty.Epoch {
	return dutytable.GetDependency(m.spec, set.Endpoint, set.Epoch).Boundary
}

// addPastSetNeeds asks only the supporters of a verified root, and only once the current epoch's attestations are known.
func (m *Machine) addPastSetNeeds() {
	c := &m.pastSets
	if len(m.votes) == 0 {
		return
	}
	if c.startedAt == 0 {
		c.startedAt, c.pending = m.now.Elapsed, slices.DeleteFunc(slices.Clone(c.storedSets), func(set stored.Set) bool {
			return set.Epoch >= m.getEpoch() || set.Epoch+maxPastSetAge < m.getEpoch() || !m.spec.EpochStart(set.Epoch+1).After(c.unreportedSince)
		})
	}
	if len(c.pending) == 0 || m.now.Elapsed >= c.startedAt.Add(m.spec.SlotDuration) {
		c.pending = nil
		return
	}
	if v := &m.votes[0]; v.choice.State == quorum.Verified && m.schedule.FindSet(dutyset.AttesterEndpoint, m.getEpoch()) != nil {
		c.rootsByBoundary[v.boundary] = v.choice.Root
		c.pending = slices.DeleteFunc(c.pending, m.isPastSetCanonical)
		for _, set := range c.pending {
			need := m.newPastSetNeed(set)
			for upstream := range m.upstreams {
				if v.choice.Supporters.Contains(upstream) {
					need.Sources = append(need.Sources, upstream)
				}
			}
			m.addNeed(need)
		}
	}
	m.effects.AwaitsPastSets = len(c.pending) > 0
}

// isPastSetCanonical is true if the root of set, or a later stored root, is on the canonical branch.
func (m *Machine) isPastSetCanonical(set stored.Set) bool {
	return slices.ContainsFunc(m.pastSets.storedSets, func(later stored.Set) bool {
		root, isKnown := m.pastSets.rootsByBoundary[m.getSetBoundary(later)]
		return isKnown && root == later.Root && m.getSetBoundary(later) >= m.getSetBoundary(set)
	})
}

// newPastSetNeed returns the need for the canonical root of set or, once that is known, for the duties under it.
func (m *Machine) newPastSetNeed(set stored.Set) dispatch.Need {
	c, boundary := &m.pastSets, m.getSetBoundary(set)
	request := exchange.Request{Kind: exchange.ProbeRoot, Registry: m.schedule.GetRegistry(), Epoch: boundary + 1}
	if _, isKnown := c.rootsByBoundary[boundary]; isKnown {
		request.Kind, request.Spec, request.Endpoint, request.Epoch = exchange.FetchDuties, m.spec, set.Endpoint, set.Epoch
	}
	return dispatch.Need{Request: request, Scope: dispatch.Scope{Since: c.startedAt}, DueAt: clock.Never}
}

// applyPastSetResponse reports whether response belongs to the check. A failure ends the check, and does not reach the
// negotiation: a node that refuses a past epoch must not change how the current one is requested.
func (m *Machine) applyPastSetResponse(response *exchange.Response) bool {
	c, attempt := &m.pastSets, m.dispatcher.FindAttempt(response.RequestID)
	index := slices.IndexFunc(c.pending, func(set stored.Set) bool { return attempt != nil && attempt.Satisfies(new(m.newPastSetNeed(set))) })
	if index < 0 {
		return false
	}
	m.dispatcher.PostponeAttempt(m.now.Elapsed, attempt, m.now.Elapsed)
	set := c.pending[index]
	switch boundary := m.getSetBoundary(set); {
	case response.Err != nil:
		c.pending = nil
	case attempt.Kind == exchange.ProbeRoot:
		c.rootsByBoundary[boundary] = response.Root
	default:
		set.Root, set.Duties = c.rootsByBoundary[boundary], response.Set
		if response.ProposerV1 && boundary < set.Epoch { // That endpoint names a later block of the branch.
			set.Duties = set.Duties.ReplaceDependentRoot(set.Root)
		}
		if set.Duties.DependentRoot == set.Root {
			m.effects.PastSet = &set
		}
		c.pending = slices.Delete(c.pending, index, index+1)
	}
	return true
}
