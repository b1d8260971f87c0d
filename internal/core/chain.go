package core

import (
	"fmt"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/chainview"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/core/identity"
	"bifrost.internal/dutyd/internal/core/quorum"
	"bifrost.internal/dutyd/internal/core/schedule"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
)

// startIdentity starts from the saved spec. Without one, the store's chain binds the upstreams like a named network.
func (m *Machine) startIdentity() {
	required, bound := m.config.Network, m.config.Start.Chain
	if m.savedState.Spec == nil && bound != (record.ChainID{}) {
		required.GenesisValidatorsRoot, required.GenesisUnixSeconds = bound.GenesisValidatorsRoot, bound.GenesisUnixSeconds
	}
	m.identity = identity.New(identity.Config{
		UpstreamCount: len(m.upstreams), MaxDrift: m.config.MaxDrift, DutyOffsets: m.config.DutyOffsets,
		Required: required, StoredSpec: m.savedState.Spec, IsStoredSpecConfirmed: m.savedState.IsSpecConfirmed,
	}, m.now.Elapsed)
}

// updateChain brings the spec, the views and the schedule to the present.
func (m *Machine) updateChain() {
	if replacement := m.identity.SelectChain(m.now.Elapsed, m.isChainUsable); replacement != nil {
		m.replaceChain(replacement)
	}
	if len(m.votes) > 0 {
		m.identity.UpdateParameters(m.getEpoch(), m.hasVoteOnParameters)
	}
	if spec := m.identity.GetSpec(); spec != m.spec {
		m.spec = spec
		m.clock.SetChain(spec, m.savedState.HeadSlot, m.config.Start.LastEarliest)
		m.rereadClock()
	}
	if m.spec == nil {
		return
	}
	if m.views == nil {
		m.views = chainview.New(m.spec, len(m.upstreams), m.random)
	}
	m.views.SetTime(m.now.Elapsed, m.getSlot())
	if m.now.Confirmed {
		m.advanceEpoch(m.spec.EpochOf(m.getSlot()))
	}
}

// isChainUsable reports whether the spec in use fits the clock: the canonical head is in one of the last slots, or it is
// older and the upstream serves the duties of this slot, which then fire.
func (m *Machine) isChainUsable() bool {
	if len(m.votes) == 0 {
		return false
	}
	headSlot := scheduleChain{m}.GetHeadSlot()
	hasDuties := firingSchedule{m}.GetSet(duty.Proposer, m.getSlot()) != nil
	return headSlot <= m.getSlot() && (m.getSlot() < headSlot+quorum.LagLimit || hasDuties)
}

// replaceChain starts again on the chain of a majority, as after a lost disk.
func (m *Machine) replaceChain(spec *duty.ChainSpec) {
	m.savedState, m.config.Start.LastEarliest = stored.State{Spec: spec}, time.Time{}
	m.effects.State = new(m.savedState)
	m.startIdentity()
	m.schedule = schedule.New(scheduleChain{m}, m.schedule.GetRegistry().ForgetLookups(), m.random.Float64())
	m.views, m.votes, m.heldInputs, m.justification = nil, nil, nil, justification{}
	for index := range m.upstreams {
		m.closeStream(index)
	}
	m.firer.ReplaceChain()
}

// advanceEpoch moves the boundaries and the schedule forward to epoch. The first call loads the saved sets.
func (m *Machine) advanceEpoch(epoch duty.Epoch) {
	isFirstCall := len(m.votes) == 0
	if isFirstCall || epoch > m.getEpoch() {
		m.views.SetEpoch(epoch)
		m.votes = slices.DeleteFunc(m.votes, func(v rootVote) bool { return v.boundary+1 < epoch })
		for boundary := dutytable.GetPreviousEpoch(epoch) + duty.Epoch(len(m.votes)); boundary <= epoch; boundary++ {
			m.votes = append(m.votes, newVote(boundary, len(m.upstreams)))
		}
	}
	// After a pause the cursor reports the duties of the epochs that it has yet to pass.
	firstEpoch := m.getAttesterBoundary()
	if slot, ok := m.firer.GetSlot(); ok {
		firstEpoch = min(firstEpoch, m.spec.EpochOf(slot))
	}
	m.schedule.SetEpoch(m.spec, m.getEpoch(), firstEpoch)
	if !isFirstCall {
		return
	}
	for _, set := range m.savedState.Sets {
		m.schedule.AddSet(set.Endpoint, set.Epoch, set.Duties, false)
		dependency := dutytable.GetDependency(m.spec, set.Endpoint, set.Epoch)
		if v := m.findVote(dependency.Boundary); v != nil && !set.IsOrphaned && !dependency.IsRootless {
			v.choice.Root, v.choice.IsFinal = set.Root, set.IsFinal
		}
	}
	if first, last := &m.votes[0], &m.votes[len(m.votes)-1]; first != last && !last.choice.Root.IsZero() {
		last.choice.Ancestor = first.choice.Root
	}
}

// saveState emits what the next start needs, if that has changed.
func (m *Machine) saveState() {
	if len(m.votes) == 0 {
		return
	}
	var buffer [16]stored.Set
	sets := m.schedule.AppendStoredSets(buffer[:0])
	next := stored.State{HeadSlot: max(m.savedState.HeadSlot, scheduleChain{m}.GetHeadSlot())}
	next.Spec, next.IsSpecConfirmed = m.identity.GetReportedSpec()
	hasNewSpec := next.Spec != m.savedState.Spec || next.IsSpecConfirmed != m.savedState.IsSpecConfirmed
	// The clock check of a start uses only the head's epoch.
	hasNewHeadEpoch := m.spec.EpochOf(next.HeadSlot) != m.spec.EpochOf(m.savedState.HeadSlot)
	if hasNewSpec || hasNewHeadEpoch || !slices.Equal(sets, m.savedState.Sets) {
		next.Sets = append([]stored.Set(nil), sets...)
		m.savedState, m.effects.State = next, new(next)
	}
}

// findFatalError returns why the configuration cannot work, or nil.
func (m *Machine) findFatalError() error {
	if network, bound := m.config.Network.GenesisValidatorsRoot, m.config.Start.Chain.GenesisValidatorsRoot; !network.IsZero() && !bound.IsZero() && network != bound {
		return fmt.Errorf("data-dir %w: it has genesis validators root %s, but network is %s", duty.ErrWrongChain, bound, m.config.Network)
	}
	if required, served, hasConflict := m.identity.FindConflict(); hasConflict {
		setting := "network"
		if m.config.Start.Chain != (record.ChainID{}) {
			setting = "data-dir"
		}
		return fmt.Errorf("%s %w: it names %s, but the beacon nodes serve %s", setting, duty.ErrWrongChain, required, served)
	}
	return m.identity.GetError()
}
