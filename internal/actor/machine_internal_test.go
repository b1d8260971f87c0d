package actor

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/core/firing"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
	"bifrost.internal/dutyd/test/require"
)

// script is what the upstreams and the clock check of a real machine would conclude.
type script struct {
	// attesterSlot is the slot of the epoch in which every validator attests, counted from the epoch's start.
	attesterSlot int
	// proposer proposes in every slot of the epoch. Validator 0 is never listed.
	proposer duty.ValidatorIndex
	// retainsSets leaves the sets as they are when the list changes.
	retainsSets bool
	// orphan is nil, or an attester set that the machine lists as known.
	orphan       *stored.Set
	isJustified  bool
	isIncomplete bool
	waitingSince clock.Instant
	// hasNoRoot leaves the sets known, but not in use.
	hasNoRoot           bool
	hasProposerConflict bool
	hasForkedUpstream   bool
	// hasNoSets must not change while a process runs. That process fetches nothing.
	hasNoSets bool
	// hasConstantRoot names one root for every value of attesterSlot.
	hasConstantRoot bool
	// holdoverLag is how far a holdover clock is behind the wall clock. If it is positive, the interval spans both.
	holdoverLag        time.Duration
	isClockUnconfirmed bool
	dateLead           time.Duration
	datesPendingUntil  clock.Instant
	// indexOffset is added to the index of each validator. It requires a list of public keys.
	indexOffset duty.ValidatorIndex
}

// scriptedMachine runs the real firing logic on a script. The root of its sets changes with script.attesterSlot.
type scriptedMachine struct {
	*host
	firer    *firing.Firer
	spec     duty.ChainSpec
	registry *dutyset.Registry
	// sets was built from builtFrom and builtRegistry.
	sets          []stored.Set
	builtFrom     script
	builtRegistry *dutyset.Registry
	version       uint64
	// knownSets holds the sets of the previous step, or those of the store.
	knownSets []stored.Set
	// savedSets holds the sets of the last State effect.
	savedSets []stored.Set
}

func newScriptedMachine(h *host, config core.Config) machine {
	m := &scriptedMachine{host: h, spec: h.spec, registry: config.Registry, knownSets: config.Start.Sets}
	config.Firing.MaxDrift, config.Firing.Retention, config.Firing.Random = maxDrift, time.Hour, rand.New(
		rand.NewPCG(h.random.Uint64(), 0),
	)
	config.Firing.Start = config.Start
	m.firer = firing.New(config.Firing, m)
	return m
}

func (m *scriptedMachine) Step(_ clock.Sample, input core.Input) *core.Effects {
	effects := &core.Effects{Reading: m.readClock()}
	m.firer.BeginStep(effects.Reading)
	switch input := input.(type) {
	case record.Result:
		m.firer.CompleteOperation(input)
	case firing.BackgroundResult:
		m.firer.CompleteBackgroundOperation(input)
	case firing.StateSaved:
		m.firer.ApplySavedState(input)
	case firing.GapMisses:
		m.firer.ApplyGapMisses(input)
	case core.ReplaceValidators:
		m.registry = m.lookUpValidators(input.Registry)
		m.firer.ApplyListChange(input.Change)
	case core.Cancel:
		m.firer.Cancel()
		effects.Effects = m.firer.GetEffects()
		return effects
	}
	if m.builtRegistry != nil && m.builtFrom.indexOffset != m.script.indexOffset {
		renewed := m.lookUpValidators(m.registry.ClearLookups())
		m.firer.FenceReassignedKeys(renewed.ListReassignedKeys(m.registry))
		m.registry = renewed
	}
	if m.builtRegistry != m.registry || m.builtFrom.attesterSlot != m.script.attesterSlot ||
		m.builtFrom.proposer != m.script.proposer {
		if !m.script.retainsSets || m.sets == nil {
			m.buildSets()
		}
		m.builtFrom, m.builtRegistry = m.script, m.registry
		m.version++
		m.savedSets, effects.Snapshot = nil, core.NewSnapshot(m.registry)
		effects.Snapshot.Spec, effects.Snapshot.Version = &m.spec, m.version
	}
	m.firer.ProcessDueWork()
	m.knownSets = m.sets
	sets := slices.Clone(m.sets)
	m.firer.MarkSetsOfDowntime(sets)
	if !slices.Equal(sets, m.savedSets) {
		m.savedSets, effects.State = sets, &stored.State{Spec: &m.spec, IsSpecConfirmed: true, Sets: sets}
	}
	effects.Effects, effects.WakeAfter = m.firer.GetEffects(), min(m.firer.GetNextDeadline().Sub(effects.Reading.Elapsed),
		time.Second)
	return effects
}

func getPublicKey(index duty.ValidatorIndex) duty.PublicKey {
	return duty.PublicKey{1, byte(index), byte(index >> 8), byte(index >> 16)}
}

func (m *scriptedMachine) lookUpValidators(registry *dutyset.Registry) *dutyset.Registry {
	var rows []dutyset.LookupRow
	for validator := range registry.GetLookupIDs(nil) {
		index := cmp.Or(validator.Index, duty.ValidatorIndex(validator.PublicKey[1]))
		rows = append(rows, dutyset.LookupRow{
			Index: index + m.script.indexOffset, PublicKey: getPublicKey(index), ExitEpoch: duty.FarFutureEpoch,
		})
	}
	if rows == nil {
		return registry
	}
	return dutysettest.ApplyLookup(registry, rows)
}

func (m *scriptedMachine) getRoot() duty.Root {
	if m.script.hasConstantRoot {
		return duty.Root{2}
	}
	return duty.Root{1, byte(m.script.attesterSlot)}
}

func (m *scriptedMachine) buildSets() {
	m.sets = nil
	if m.script.hasNoSets {
		return
	}
	for _, endpoint := range [...]dutyset.Endpoint{dutyset.AttesterEndpoint, dutyset.ProposerEndpoint} {
		builder := dutyset.NewBuilder(&m.spec, m.registry, endpoint, m.epoch)
		addDuty := func(index duty.ValidatorIndex, slotIndex int) {
			require.NoError(m.t, builder.AddDuty(&duty.Definition{
				PublicKey: getPublicKey(index - m.script.indexOffset), ValidatorIndex: index, Slot: m.getSlot(slotIndex),
				CommitteeLength: 1, CommitteesAtSlot: 1,
			}))
		}
		if endpoint == dutyset.AttesterEndpoint {
			for _, index := range m.registry.GetIndices() {
				addDuty(index, m.script.attesterSlot)
			}
		} else {
			for slotIndex := range int(m.spec.SlotsPerEpoch) {
				addDuty(m.script.proposer, slotIndex)
			}
		}
		set, err := builder.BuildSet(m.getRoot())
		require.NoError(m.t, err)
		m.sets = append(m.sets, stored.Set{Endpoint: endpoint, Epoch: m.epoch, Root: m.getRoot(), IsFinal: true, Duties: set})
	}
}

func (m *scriptedMachine) GetStatus() duty.NodeStatus { return duty.NodeStatus{Chain: &m.spec} }

func (m *scriptedMachine) GetFiringStatus() firing.Status { return m.firer.GetStatus() }

func (m *scriptedMachine) GetEarlierAttestations(previous *firing.EarlierAttestations) *firing.EarlierAttestations {
	return m.firer.GetEarlierAttestations(previous)
}

func (*scriptedMachine) ListUpstreamDetails() []core.UpstreamDetails { return nil }

func (m *scriptedMachine) DescribeHandover(moved *dutyset.Registry, listsUnfenced bool) (firing.Handover, bool) {
	return m.firer.DescribeHandover(moved, listsUnfenced)
}

func (m *scriptedMachine) CheckInvariants() error { return m.firer.CheckInvariants() }

func (m *scriptedMachine) GetSpec() *duty.ChainSpec { return &m.spec }

func (m *scriptedMachine) GetRegistry() *dutyset.Registry { return m.registry }

func (m *scriptedMachine) HasConflictingRoot(duty.Epoch, duty.Root) bool {
	return m.script.hasForkedUpstream
}

func (m *scriptedMachine) IsRootUnanimous(duty.Epoch, duty.Root) bool {
	return m.script.waitingSince == 0 && !m.script.hasForkedUpstream
}

func (*scriptedMachine) IsLookupRecent() bool { return true }

func (m *scriptedMachine) ListKnownSets() []stored.Set {
	if m.script.orphan != nil {
		return append([]stored.Set{*m.script.orphan}, m.knownSets...)
	}
	return m.knownSets
}

func (m *scriptedMachine) IsPreviousEpochJustified(duty.Epoch) bool { return m.script.isJustified }

func (m *scriptedMachine) GetSet(dutyType duty.Type, slot duty.Slot) *dutyset.Set {
	return m.GetDuties(dutyType, slot).Set
}

func (m *scriptedMachine) GetVerifiedSet(endpoint dutyset.Endpoint, epoch duty.Epoch) *dutyset.Set {
	isVerified := m.script.waitingSince == 0 && !m.script.hasNoRoot
	for _, set := range m.sets {
		if set.Endpoint == endpoint && set.Epoch == epoch && isVerified {
			return set.Duties
		}
	}
	return nil
}

func (m *scriptedMachine) GetWaitingSince(dutyType duty.Type, _ duty.Slot) clock.Instant {
	if dutyType == duty.Proposer && m.script.hasProposerConflict {
		return clock.Never
	}
	return m.script.waitingSince
}

func (m *scriptedMachine) GetDuties(dutyType duty.Type, slot duty.Slot) firing.Duties {
	duties := firing.Duties{IsComplete: !m.script.isIncomplete, IsVerified: m.script.waitingSince == 0}
	for _, set := range m.sets {
		if set.Endpoint == dutytable.GetEndpoint(dutyType) && set.Epoch == m.spec.EpochOf(slot) && !m.script.hasNoRoot {
			duties.Set = set.Duties
		}
	}
	return duties
}

func (m *scriptedMachine) GetRootState(_ duty.Type, _ duty.Slot, root duty.Root) firing.RootState {
	if m.script.hasNoRoot {
		return firing.RootUnknown
	}
	if root == m.getRoot() {
		return firing.RootInUse
	}
	return firing.RootReplaced
}
