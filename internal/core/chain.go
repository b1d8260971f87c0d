package core

import (
	"cmp"
	"fmt"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/chainview"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/core/identity"
	"bifrost.internal/dutyd/internal/core/schedule"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
)

// startIdentity starts from the saved spec. Without one, the store's chain binds the upstreams like a named network.
func (m *Machine) startIdentity() {
	required, bound := m.config.Network, m.config.Start.Chain
	if m.savedState.Spec == nil && m.wasStoreBound() {
		required.GenesisValidatorsRoot, required.GenesisUnixSeconds = bound.GenesisValidatorsRoot, bound.GenesisUnixSeconds
	}
	m.identity = identity.New(identity.Config{
		UpstreamCount: len(m.upstreams), MaxDrift: m.config.MaxDrift, DutyOffsets: m.config.DutyOffsets,
		Required: required, StoredSpec: m.savedState.Spec, IsStoredSpecConfirmed: m.savedState.IsSpecConfirmed,
		IsStoreBound: m.wasStoreBound(), StoredHeadSlot: m.savedState.HeadSlot, LastFiring: m.config.Start.LastFiring,
		LastSlotTime:        cmp.Or(m.config.ClockRecord.SlotTime, m.savedState.SlotTime),
		HadScheduleConflict: m.savedState.HasScheduleConflict,
		ProvenChangeEpoch:   m.savedState.ProvenChangeEpoch,
		HasStoredProposers: slices.ContainsFunc(m.savedState.Sets, func(set stored.Set) bool {
			return set.Endpoint == dutyset.ProposerEndpoint
		}),
	}, m.now.Elapsed)
}

// wasStoreBound reports whether an earlier process has bound the store to a chain.
func (m *Machine) wasStoreBound() bool { return m.config.Start.Chain != (record.ChainID{}) }

// updateChain updates the spec, the views and the schedule to the current time.
func (m *Machine) updateChain() {
	wasBound := m.identity.IsBound()
	if m.identity.SelectChain(&m.now,
		len(m.votes) > 0 && m.schedule.FindSet(dutyset.ProposerEndpoint, m.getEpoch()) != nil) {
		m.replaceChain(wasBound)
	}
	if len(m.votes) > 0 || m.identity.IsBound() {
		previous := m.identity.GetSpec()
		m.updateParameters()
		// A change of the slot duration that is learned or removed after its epoch has begun changes the number of the
		// current slot.
		if spec := m.identity.GetSpec(); spec != previous && !previous.HasSameSlots(spec, m.now.Latest) {
			m.replaceChain(wasBound)
		}
	}
	m.identity.UpdateSlotDuration(m.now.Latest)
	if spec := m.identity.GetSpec(); spec != m.spec {
		m.spec = spec
		m.clock.SetChain(spec, m.savedState.HeadSlot, m.config.Start.LastEarliest)
		m.rereadClock()
		if m.views != nil {
			m.views.SetSpec(spec)
		}
	}
	if m.spec == nil {
		m.updateSlotTime()
		return
	}
	if m.views == nil {
		m.views = chainview.New(m.spec, &m.blocks, len(m.upstreams), m.random)
		m.views.RestoreLaggingBranches(m.savedState.LaggingBranches)
		m.restoreRefutedClaim()
	}
	m.views.SetTime(m.now.Elapsed, m.getSlot())
	m.updateReportedHeads()
	m.updateSlotTime()
	if m.now.Confirmed {
		m.advanceEpoch(m.spec.EpochOf(m.getEpochSlot()))
	} else if len(m.votes) > 0 {
		m.advanceEpoch(m.getEpoch()) // The schedule must follow a change of the forks.
	}
}

// updateSlotTime puts the slot time in the clock's record, which outlasts a wipe.
func (m *Machine) updateSlotTime() {
	m.now.Record.SlotTime = m.identity.UpdateSlotTime(&m.now)
	m.clock.SetSlotTime(m.now.Record.SlotTime)
}

// updateParameters does not wait for a confirmed clock after a restart, because every head is early under a stored spec
// that lacks a fork to shorter slots.
func (m *Machine) updateParameters() {
	if len(m.votes) == 0 {
		m.identity.UpdateParameters(&m.now, m.identity.GetSpec().EpochOf(m.savedState.HeadSlot), m.identity.MayGiveSpec)
		return
	}
	m.updateReturningUpstreams()
	m.identity.UpdateParameters(&m.now, m.getEpoch(), func(upstream int) bool {
		return m.hasVoteOnParameters(upstream) || m.identity.IsCurrentInScheduleConflict(upstream, &m.now)
	})
}

// observeEvent gives the identity an event's head. The end of an open stream can be a restart with another spec or
// branch.
func (m *Machine) observeEvent(event *exchange.Event) {
	m.upstreams[event.Upstream].head.announcedRoot = event.Block
	switch {
	case event.Kind == exchange.Head:
		m.identity.ApplyHead(event.Upstream, event.Slot, &m.now)
	case event.Kind == exchange.StreamClosed && m.upstreams[event.Upstream].stream.state == streamOpen:
		m.identity.RequestSpec(event.Upstream, m.now.Elapsed)
		m.schedule.RemoveSyncVoters(event.Upstream)
		m.recordClosedStream(event.Upstream)
		m.dispatcher.ResetPacing(event.Upstream)
		m.dropBufferedEvents(event.Upstream)
	case m.canChangeSyncCommittee(event):
		m.schedule.RepeatSyncVotes(event.Upstream, m.now.Elapsed)
	}
}

// replaceChain discards what the upstreams have served under the previous chain. The records and the slot cursor stay.
func (m *Machine) replaceChain(wasBound bool) {
	m.savedState = stored.State{}
	m.schedule = schedule.New(scheduleChain{m}, m.schedule.GetRegistry().ClearLookups(), m.random.Float64())
	m.schedule.ResetUpstreams(len(m.upstreams))
	m.views, m.votes, m.bufferedInputs, m.justification = nil, nil, nil, justification{}
	m.blockSamples = nil
	for index := range m.upstreams {
		m.closeStream(index)
		m.upstreams[index].head = reportedHead{}
	}
	if wasBound {
		m.firer.ReplaceChain()
	}
}

// getEpochSlot returns the slot that sets the machine's epoch. An epoch's votes end permanently, so while two clocks
// are possible it is that of the earlier one, but not before the cursor's.
func (m *Machine) getEpochSlot() duty.Slot {
	if cursorSlot, hasStarted := m.firer.GetSlot(); m.now.Ambiguous && hasStarted {
		return max(cursorSlot, m.spec.SlotAt(m.now.Estimate.Add(m.config.MaxDrift)))
	}
	return m.getSlot()
}

// advanceEpoch moves the boundaries and the schedule forward to epoch. The first call loads the saved sets.
func (m *Machine) advanceEpoch(epoch duty.Epoch) {
	isFirstCall := len(m.votes) == 0
	if isFirstCall || epoch > m.getEpoch() {
		m.views.SetEpoch(epoch)
		m.endVotes(epoch)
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
		dependency := dutytable.GetDependency(m.spec, set.Endpoint, set.Epoch)
		if dependency.IsRootless {
			m.schedule.RestoreSyncSet(set.Epoch, set.Duties, set.IsFinal)
			continue
		}
		m.schedule.AddSet(set.Endpoint, set.Epoch, set.Duties, false)
		if v := m.findVote(dependency.Boundary); v != nil && !set.IsOrphaned && !m.isStoredRootSuperseded(set) {
			v.choice.Root, v.choice.IsFinal, v.choice.IsRestored = set.Root, set.IsFinal, true
		}
		// A set is also stored as orphaned if its root is incorrect or untested.
		if !set.IsOrphaned {
			m.blocks.SetEndSlot(set.Root, m.spec.FirstSlot(dependency.Boundary))
		}
	}
	if first, last := &m.votes[0], &m.votes[len(m.votes)-1]; first != last && !last.choice.Root.IsZero() {
		last.choice.Ancestor = first.choice.Root
	}
}

// isStoredRootSuperseded reports whether a stored set of a later epoch decides the root of the boundary of set. The
// store keeps an ended epoch's sets for its missed records, and no reorg updates them.
func (m *Machine) isStoredRootSuperseded(set stored.Set) bool {
	boundary := dutytable.GetDependency(m.spec, set.Endpoint, set.Epoch).Boundary
	return slices.ContainsFunc(m.savedState.Sets, func(later stored.Set) bool {
		dependency := dutytable.GetDependency(m.spec, later.Endpoint, later.Epoch)
		isOfBoundary := !dependency.IsRootless && dependency.Boundary == boundary
		isDecisive := !later.IsOrphaned || set.Epoch < m.getEpoch()
		return later.Epoch > set.Epoch && isOfBoundary && isDecisive
	})
}

// saveState emits what the next start needs, if that has changed.
func (m *Machine) saveState() {
	// The next start takes the spec of a bound store as bound. An unbound store needs the spec to name its lookups'
	// chain.
	reported, isConfirmed := m.identity.GetReportedSpec()
	if reported == nil || (!m.identity.IsBound() && m.wasStoreBound()) {
		m.saveSlotTime()
		return
	}
	var buffer [16]stored.Set
	next, sets := stored.State{
		HeadSlot: m.savedState.HeadSlot, LookupTimestamp: m.schedule.GetLookupTimestamp(),
	}, m.savedState.Sets
	if len(m.votes) > 0 && m.identity.IsSlotDurationProven() {
		next.HeadSlot, sets = max(next.HeadSlot, scheduleChain{m}.GetHeadSlot()), m.schedule.AppendStoredSets(buffer[:0])
		m.firer.MarkSetsOfDowntime(sets)
	}
	next.Spec, next.IsSpecConfirmed = reported, isConfirmed
	if !m.identity.IsBound() || m.identity.HasSlotTimeOfAChange() {
		next.SlotTime = m.now.Record.SlotTime
	}
	next.HasScheduleConflict = m.identity.HasScheduleConflict(&m.now)
	next.ProvenChangeEpoch = m.identity.GetProvenChangeEpoch()
	hasNewSpec := next.Spec != m.savedState.Spec || next.IsSpecConfirmed != m.savedState.IsSpecConfirmed ||
		next.HasScheduleConflict != m.savedState.HasScheduleConflict ||
		next.ProvenChangeEpoch != m.savedState.ProvenChangeEpoch ||
		next.SlotTime.Slot != 0 && next.SlotTime != m.savedState.SlotTime
	// The clock check of a start uses only the head's epoch.
	hasNewHeadEpoch := m.spec.EpochOf(next.HeadSlot) != m.spec.EpochOf(m.savedState.HeadSlot)
	next.HasRefutedClaim = m.hasRefutedClaim()
	hasNewEvidence := next.HasRefutedClaim != m.savedState.HasRefutedClaim ||
		!slices.Equal(m.views.GetLaggingBranches(), m.savedState.LaggingBranches)
	hasNewChainState := hasNewSpec || hasNewHeadEpoch || hasNewEvidence
	if hasNewChainState || next.LookupTimestamp != m.savedState.LookupTimestamp || !slices.Equal(sets, m.savedState.Sets) {
		next.Sets, next.LaggingBranches = append([]stored.Set(nil), sets...), slices.Clone(m.views.GetLaggingBranches())
		m.savedState, m.effects.State = next, new(next)
	}
}

// saveSlotTime emits the slot time while the store gets no spec, because a reboot deletes the clock's record.
func (m *Machine) saveSlotTime() {
	if slotTime := m.now.Record.SlotTime; slotTime != m.savedState.SlotTime {
		m.savedState.SlotTime = slotTime
		m.effects.State = new(m.savedState)
	}
}

// findFatalError returns why the configuration cannot work, or nil.
func (m *Machine) findFatalError() error {
	network, bound := m.config.Network.GenesisValidatorsRoot, m.config.Start.Chain.GenesisValidatorsRoot
	if !network.IsZero() && !bound.IsZero() && network != bound {
		return fmt.Errorf("data-dir %w: it has genesis validators root %s, but network is %s",
			duty.ErrWrongChain, bound, m.config.Network)
	}
	// Only a declared first start has an operator who waits for the result. Any other waits for the upstreams'
	// correction.
	if !m.wasStoreBound() && m.config.Start.HistoryLoss == "" {
		if err := m.findChainConflict(); err != nil {
			return err
		}
	}
	if served, isFound := m.identity.FindOverrulingChain(&m.now); isFound {
		return fmt.Errorf(
			"data-dir %w: its first start had no majority and took %s, but most beacon nodes serve %s; set network, and use a new data-dir if the majority is right",
			duty.ErrWrongChain,
			identity.NewChain(m.spec),
			served,
		)
	}
	return m.identity.GetError()
}

// findChainConflict returns an error if no spec is in use and every upstream serves another chain than the required
// one.
func (m *Machine) findChainConflict() error {
	required, served, hasConflict := m.identity.FindConflict()
	if !hasConflict {
		return nil
	}
	setting := "network"
	if m.wasStoreBound() {
		setting = "data-dir"
	}
	return fmt.Errorf("%s %w: it names %s, but the beacon nodes serve %s", setting, duty.ErrWrongChain, required, served)
}
