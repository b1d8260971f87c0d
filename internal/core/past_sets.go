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

// maxPastSetAge is the age of the finalized epoch. A request for an older one makes a beacon node rebuild a state, so only
// a set that certainly lacks duties justifies it.
const maxPastSetAge = 2

// pastSetCheck replaces the stored sets of a downtime's ended epochs if a reorg has orphaned them, or if they lack validators
// of the stored list. No vote covers their roots, but the branch of the verified root determines them.
// It lasts for one slot, and only the downtime's report uses its results. A later check fetches the proposers of an epoch
// that has ended unresolved, for the log and the metrics.
type pastSetCheck struct {
	// storedSets holds the sets that were in use at the stop, without their duties, and pending those that are not checked yet.
	storedSets, pending []pastSet
	unreportedSince     time.Time
	// startedAt is zero until there is a vote.
	startedAt       clock.Instant
	rootsByBoundary map[duty.Epoch]duty.Root
	// unresolvedEpoch is the first epoch in which the node can have run without its proposers.
	unresolvedEpoch duty.Epoch
}

type pastSet struct {
	stored.Set
	// isIncomplete is true if the set does not determine the duties of every validator of the stored list.
	isIncomplete bool
	// isUnresolved is true for proposers that were never in use. Their Root is zero.
	isUnresolved bool
}

func newPastSetCheck(start *stored.Start) pastSetCheck {
	c := pastSetCheck{unreportedSince: start.UnreportedSince, rootsByBoundary: map[duty.Epoch]duty.Root{}}
	for _, set := range start.Sets {
		registry := start.List.Registry
		isIncomplete := registry != nil && !set.IsOrphaned && (registry.IsLookupPending() || !set.Duties.CoversRegistry(registry))
		if isIncomplete || !set.IsOrphaned && set.Endpoint != dutyset.SyncEndpoint {
			c.storedSets = append(c.storedSets, pastSet{stored.Set{Endpoint: set.Endpoint, Epoch: set.Epoch, Root: set.Root}, isIncomplete, false})
		}
	}
	return c
}

func (m *Machine) getSetBoundary(set pastSet) duty.Epoch {
	return dutytable.GetDependency(m.spec, set.Endpoint, set.Epoch).Boundary
}

// addPastSetNeeds asks only the supporters of a verified root, and only once the current epoch's attestations are known.
func (m *Machine) addPastSetNeeds() {
	c := &m.pastSets
	if len(m.votes) == 0 {
		return
	}
	if c.startedAt == 0 {
		c.startedAt, c.pending = m.now.Elapsed, slices.DeleteFunc(slices.Clone(c.storedSets), func(set pastSet) bool {
			return set.Epoch >= m.getEpoch() || set.Epoch+maxPastSetAge < m.getEpoch() && !set.isIncomplete || !m.spec.EpochStart(set.Epoch+1).After(c.unreportedSince)
		})
		c.unresolvedEpoch = m.findUnresolvedEpoch()
	}
	m.addUnresolvedProposers()
	if len(c.pending) == 0 || m.hasPastSetCheckExpired() {
		c.pending = nil
		return
	}
	if v := &m.votes[0]; v.choice.State == quorum.Verified && m.schedule.FindSet(dutyset.AttesterEndpoint, m.getEpoch()) != nil {
		c.rootsByBoundary[v.boundary] = v.choice.Root
		c.pending = slices.DeleteFunc(c.pending, func(set pastSet) bool { return !set.isIncomplete && m.isPastSetCanonical(set) })
		for _, set := range c.pending {
			if m.isPastSetCanonical(set) && m.schedule.GetRegistry().IsLookupPending() {
				continue
			}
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

// hasPastSetCheckExpired requires a pending set. No report waits for unresolved proposers, so only their age ends that check.
func (m *Machine) hasPastSetCheckExpired() bool {
	if set := m.pastSets.pending[0]; set.isUnresolved {
		return set.Epoch+maxPastSetAge < m.getEpoch()
	}
	return m.now.Elapsed >= m.pastSets.startedAt.Add(m.spec.SlotDuration)
}

// findUnresolvedEpoch returns the first value of pastSetCheck.unresolvedEpoch. That is the previous epoch if the last process
// has stopped in one of the two without its proposers.
func (m *Machine) findUnresolvedEpoch() duty.Epoch {
	c := &m.pastSets
	stopEpoch, previous := m.spec.EpochOf(m.spec.SlotAt(c.unreportedSince)), dutytable.GetPreviousEpoch(m.getEpoch())
	hasProposers := func(set pastSet) bool { return set.Endpoint == dutyset.ProposerEndpoint && set.Epoch == stopEpoch }
	if c.unreportedSince.IsZero() || stopEpoch < previous || slices.ContainsFunc(c.storedSets, hasProposers) {
		return m.getEpoch()
	}
	return previous
}

// addUnresolvedProposers starts the check of the previous epoch's proposers, once those of the current one are verified.
func (m *Machine) addUnresolvedProposers() {
	c, epoch := &m.pastSets, m.getEpoch()
	if c.unresolvedEpoch > epoch || len(c.pending) > 0 || m.votes[0].choice.State != quorum.Verified ||
		m.schedule.FindSet(dutyset.ProposerEndpoint, epoch) == nil || m.schedule.FindSet(dutyset.AttesterEndpoint, epoch) == nil {
		return
	}
	if c.unresolvedEpoch < epoch && m.schedule.FindSet(dutyset.ProposerEndpoint, epoch-1) == nil {
		c.pending = []pastSet{{Set: stored.Set{Endpoint: dutyset.ProposerEndpoint, Epoch: epoch - 1}, isUnresolved: true}}
		c.startedAt, c.storedSets = m.now.Elapsed, nil
		clear(c.rootsByBoundary)
	}
	c.unresolvedEpoch = epoch + 1
}

// isPastSetCanonical is true if the root of set, or a later stored root, is on the canonical branch.
func (m *Machine) isPastSetCanonical(set pastSet) bool {
	provesRoot := func(later pastSet) bool {
		root, isKnown := m.pastSets.rootsByBoundary[m.getSetBoundary(later)]
		return isKnown && root == later.Root && m.getSetBoundary(later) >= m.getSetBoundary(set)
	}
	return set.Endpoint == dutyset.SyncEndpoint || provesRoot(set) || slices.ContainsFunc(m.pastSets.storedSets, provesRoot)
}

// newPastSetNeed returns the need for the canonical root of set or, once that is known, for the duties under it.
func (m *Machine) newPastSetNeed(set pastSet) dispatch.Need {
	c, boundary := &m.pastSets, m.getSetBoundary(set)
	request := exchange.Request{Kind: exchange.ProbeRoot, Registry: m.schedule.GetRegistry(), Epoch: boundary + 1}
	if _, isKnown := c.rootsByBoundary[boundary]; isKnown || m.isPastSetCanonical(set) {
		request.Kind, request.Spec, request.Endpoint, request.Epoch = exchange.FetchDuties, m.spec, set.Endpoint, set.Epoch
	}
	return dispatch.Need{Request: request, Scope: dispatch.Scope{Since: c.startedAt}, DueAt: clock.Never}
}

// applyPastSetResponse reports whether response belongs to the check. A failure is not repeated, and does not reach the
// negotiation: a node that refuses a past epoch must not change how the current one is requested.
func (m *Machine) applyPastSetResponse(response *exchange.Response) bool {
	c, attempt := &m.pastSets, m.dispatcher.FindAttempt(response.RequestID)
	index := slices.IndexFunc(c.pending, func(set pastSet) bool { return attempt != nil && attempt.Satisfies(new(m.newPastSetNeed(set))) })
	// Until a root is verified the check has sent nothing, but the first probe of a view can have the key of its need.
	if index < 0 || len(c.rootsByBoundary) == 0 {
		return false
	}
	m.dispatcher.PostponeAttempt(m.now.Elapsed, attempt, m.now.Elapsed)
	set := c.pending[index]
	switch boundary := m.getSetBoundary(set); {
	// A node that refuses a finalized epoch can still serve the later ones.
	case response.Err != nil && (m.isPastSetCanonical(set) || set.Epoch+maxPastSetAge < m.getEpoch()):
		c.pending = slices.Delete(c.pending, index, index+1)
	case response.Err != nil:
		c.pending = nil
	case attempt.Kind == exchange.ProbeRoot:
		c.rootsByBoundary[boundary] = response.Root
	default:
		if !m.isPastSetCanonical(set) {
			set.Root = c.rootsByBoundary[boundary]
		}
		if set.Duties = response.Set; response.ProposerV1 && boundary < set.Epoch { // That endpoint names a later block of the branch.
			set.Duties = set.Duties.ReplaceDependentRoot(set.Root)
		}
		if isOfBranch := set.Duties.DependentRoot == set.Root; isOfBranch && set.isUnresolved {
			m.effects.UnresolvedProposers = &set.Set
		} else if isOfBranch {
			m.effects.PastSet = &set.Set
		}
		// The correction of an orphaned set does not wait for the lookup, so a second fetch follows that.
		if c.pending[index].Root = set.Root; !set.isIncomplete || !attempt.Registry.IsLookupPending() {
			c.pending = slices.Delete(c.pending, index, index+1)
		}
	}
	return true
}
