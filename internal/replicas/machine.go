package replicas

import (
	"maps"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/record"
)

// Config configures a Machine.
type Config struct {
	// Names holds the replicas' URLs, for the status.
	Names [Count]string
	// MaxDrift bounds the error of the wall clock that Step receives.
	MaxDrift time.Duration
}

// Machine counts the votes of three replicas, and publishes slots on its own clock. It is not safe for concurrent use.
type Machine struct {
	config   Config
	replicas [Count]replica
	clocks   Clocks
	// spec is nil until two replicas have agreed on it.
	spec *duty.ChainSpec
	// startedAt is the wall clock time at which spec was set. It identifies this process in the IDs of slot events.
	startedAt time.Time
	// firstSlot is the first slot whose window this process can see open. nextSlot is the first that is not published.
	firstSlot, nextSlot duty.Slot
	// overdue is the newest slot that has started on this clock or on two replicas, and when a step has first seen
	// that.
	overdue overdueSlot
	// slots holds the head slot, the next one, those of this clock, and the newest of each replica. That bounds the
	// memory on any clock.
	slots map[duty.Slot]*slotState
	// attesters holds the replicas that have attested in each slot of the current epoch, under each root.
	attesters map[slotRoot]replicaSet
	// firedAttestations holds this process's firings of that type in the current epoch.
	firedAttestations map[epochRoot]validatorBitset
	// head is the last block that two replicas have announced as their head at the same time.
	head duty.Block
	// listVersions counts, by type and parity of the epoch, the notices that a replica repeats when its list changes.
	listVersions [duty.TypeCount][2]int
	// proposals holds the future proposals on which two replicas agree. proposalsVersion counts its changes.
	proposals        map[duty.Slot]*report
	proposalsVersion uint64

	// These fields belong to the step in progress.
	now               clock.Reading
	effects           Effects
	hasChangedNotices bool
}

type slotState struct {
	tallies slotTallies
	// unpublished holds the duties that have two votes, until the slot's event is published.
	unpublished []record.Record
	// published holds them afterwards.
	published []record.Record
}

// New returns a machine that knows no replica's status yet.
func New(config Config) *Machine {
	m := &Machine{config: config, slots: map[duty.Slot]*slotState{}, attesters: map[slotRoot]replicaSet{}}
	m.clocks.maxDrift = config.MaxDrift
	m.firedAttestations = map[epochRoot]validatorBitset{}
	for index := range m.replicas {
		m.replicas[index].Index = index
	}
	return m
}

// Step processes input, which can be nil, at the time of sample.
func (m *Machine) Step(sample clock.Sample, input Input) Effects {
	m.now = m.clocks.Read(sample)
	m.effects = Effects{}
	m.hasChangedNotices = false
	if input != nil {
		input.apply(m)
	}
	if m.spec == nil {
		return m.effects
	}
	m.publishFirings()
	if slot, hasStarted := m.findStartedSlot(); hasStarted {
		m.startSlot(slot)
		m.publishFirings()
	}
	if m.hasChangedNotices {
		m.effects.notices = m.buildNotices()
	}
	m.effects.WakeAt = m.getWakeTime()
	return m.effects
}

// GetStreamOptions returns the subscription of each connection to a replica. It starts with the slot in progress, so
// that a vote counts however old it is. ok is false until the chain is known.
func (m *Machine) GetStreamOptions() (options duty.SubscribeOptions, ok bool) {
	return duty.SubscribeOptions{
		Name: duty.GatewaySubscriber, FromSlot: new(m.getCurrentSlot()), ClusterKeys: true,
		Notices: []duty.EventKind{
			duty.EpochNotice, duty.UpcomingNotice, duty.HeadNotice, duty.PayloadNotice, duty.ProposerPreferencesNotice,
		},
	}, m.spec != nil
}

func (m *Machine) hasPublishedSlot() bool { return m.nextSlot > m.firstSlot }

// getCurrentSlot returns the last published slot, or the first one before that.
func (m *Machine) getCurrentSlot() duty.Slot { return max(m.nextSlot, m.firstSlot+1) - 1 }

func (c Connected) apply(m *Machine) {
	m.effects.HasRegainedReplica = true
	slot := m.getCurrentSlot()
	m.replicas[c.Index].stream = stream{Voter: Voter(c), isOpen: true, slot: slot, requestedSlot: slot}
}

func (d Disconnected) apply(m *Machine) {
	m.replicas[d.Index].stream = stream{Voter: Voter{Index: d.Index}, err: d.Error}
	m.hasChangedNotices = true
}

func (r Received) apply(m *Machine) {
	sender, event := &m.replicas[r.Index], &r.Event
	if event.Status == duty.Expired && event.Reason == duty.ReasonDeadline { // The gateway has its own deadline.
		event.Status = duty.Fired
		event.Reason = ""
	}
	if !event.SlotStart.Equal(m.spec.SlotStart(event.Slot)) || sender.hasOtherChain(m.spec) || !isWellFormed(event) {
		return
	}
	m.hasChangedNotices = event.Kind.IsNotice()
	switch event.Kind {
	case duty.SlotEvent:
		sender.slot = event.Slot
		sender.hasSentSlot = true
		sender.processGeneration = event.ID.Incarnation
		sender.lastGeneration = event.ID.Incarnation
		for index := range m.replicas {
			m.effects.generations = append(m.effects.generations, m.replicas[index].lastGeneration)
		}
		sender.recordUnresolvedTypes(event.Epoch)
		m.effects.hasNewHistory = true
		m.removeUnusedSlots()
	case duty.HeadNotice:
		sender.head = duty.Block{Slot: event.Slot, Root: event.BlockRoot}
	case duty.PayloadNotice:
		sender.payload = duty.Block{Slot: event.Slot, Root: event.BlockRoot}
	case duty.ProposerPreferencesNotice:
		m.addProposal(sender, &report{Voter: sender.Voter, Event: *event})
	case duty.EpochNotice:
		m.addEpochNotice(sender, event)
	case duty.DutyEvent, duty.UpcomingNotice:
		m.addReport(sender, &report{Voter: sender.Voter, Event: *event, receivedAt: m.now.Wall})
	}
}

func (m *Machine) addReport(sender *replica, added *report) {
	m.recordAttestation(added)
	if !m.isSlotInUse(added.Slot) {
		return
	}
	state := m.getSlotState(added.Slot)
	counted := &state.tallies[added.Type]
	if added.Kind == duty.UpcomingNotice {
		counted.removeUpcoming(added.Index, func(*report) bool { return true })
	} else if counted.hasReport(added) {
		return
	}
	if added.Type == duty.Attester && added.isVote() {
		m.markSpentAttestations(counted, added)
		added.conflictingClocks = m.listConflictingVoters(added)
	}
	// A later firing of the same two would be a cursor after the attestations in a rebuilt slot's order.
	for _, attestation := range state.tallies[duty.Attester].reports {
		if attestation.Index == added.Index {
			added.conflictingClocks |= attestation.conflictingClocks
		}
	}
	fired, lag := counted.addReport(added)
	m.recordFiredAttestations(fired)
	state.unpublished = append(state.unpublished, fired...)
	if added.isVote() {
		sender.voteCount += uint64(len(added.Validators))
		sender.voteLag = lag
	}
}

func (m *Machine) getSlotState(slot duty.Slot) *slotState {
	if m.slots[slot] == nil {
		m.slots[slot] = &slotState{}
	}
	return m.slots[slot]
}

// isSlotInUse keeps a replica's newest slot, because this clock can be the wrong one, and be corrected. It also
// keeps each slot that can be the present one: after a pause, that can start although a replica has already left it.
func (m *Machine) isSlotInUse(slot duty.Slot) bool {
	current := m.getCurrentSlot()
	isNewest := func(sender replica) bool { return sender.isOpen && (slot == sender.slot || slot == sender.slot+1) }
	canBePresent := m.spec.SlotAt(m.now.Earliest) <= slot && slot <= m.spec.SlotAt(m.now.Latest)
	if slot < current {
		return false
	}
	return slot <= current+1 || canBePresent || slices.ContainsFunc(m.replicas[:], isNewest)
}

func (m *Machine) removeUnusedSlots() {
	maps.DeleteFunc(m.slots, func(slot duty.Slot, _ *slotState) bool { return !m.isSlotInUse(slot) })
}

func (m *Machine) startSlot(slot duty.Slot) {
	header := record.NewHeader(m.spec, duty.SlotEvent, eventlog.NewGatewaySlotID(slot, m.startedAt))
	slotEvent := record.Record{Header: header}
	if m.hasPublishedSlot() {
		m.endSlot(m.getCurrentSlot())
		slotEvent.IsOrderUnknown = !m.getSlotState(m.getCurrentSlot()).isOrderKnown(m.spec, &m.replicas)
	}
	m.effects.Publish = append(m.effects.Publish, slotEvent)
	m.nextSlot = slot + 1
	m.hasChangedNotices = true
	m.removeUnusedSlots()
	m.removeAttestationsBefore(m.spec.EpochOf(slot))
}

func (m *Machine) publishFirings() {
	slot := m.getCurrentSlot()
	if !m.hasPublishedSlot() || m.slots[slot] == nil {
		return
	}
	for _, fired := range m.slots[slot].unpublished {
		if !m.now.Latest.Before(fired.Header.SlotEnd) {
			fired.Header.Status = duty.Expired
		}
		m.effects.Publish = append(m.effects.Publish, fired)
		m.slots[slot].published = append(m.slots[slot].published, fired)
	}
	m.slots[slot].unpublished = nil
}

// endSlot publishes the duties that have not fired.
func (m *Machine) endSlot(slot duty.Slot) {
	tallies := &m.getSlotState(slot).tallies
	remaining := tallies.listRemaining(m.spec, slot, func(dutyType duty.Type) coverage {
		known := coverage{isObserved: slot > m.firstSlot}
		for index := range m.replicas {
			sender := &m.replicas[index]
			if m.differsOnlyInList(sender, slot, dutyType) {
				known.otherList.add(index)
			}
			if sender.hasSentSlot && sender.slot > slot {
				known.complete.add(index)
				continue
			}
			// Until it ends the slot, it can still send a vote of its previous process, or report that history as lost.
			known.unknown.add(index)
			// A stream that began in the slot lacks the upcoming notices, which name the duties that are not due yet.
			hasNotice := sender.requestedSlot < slot && !tallies[dutyType].hasOutdatedNotice(index)
			hasPassedDueTime := m.hasPassedDueTime(index, slot, dutyType)
			hasNamedDuties := hasNotice || hasPassedDueTime
			if sender.wasUnresolved[dutyType] && !hasPassedDueTime && !tallies[dutyType].hasUpcomingNotice(index) {
				known.unannounced.add(index)
			}
			epoch := m.spec.EpochOf(slot)
			if hasNamedDuties && sender.hasReached(slot) && sender.hasKnownDuties(epochKey{epoch, dutyType}) {
				known.complete.add(index)
			}
		}
		return known
	})
	m.effects.Publish = append(m.effects.Publish, remaining...)
	for index := range m.replicas {
		m.replicas[index].countDisagreements(tallies)
	}
}

// hasPassedDueTime reports whether the replica at index has sent a duty event of slot that has dutyType or is due
// later.
func (m *Machine) hasPassedDueTime(index int, slot duty.Slot, dutyType duty.Type) bool {
	epoch := m.spec.EpochOf(slot)
	isDutyEvent := func(sent *report) bool { return sent.Index == index && sent.Kind == duty.DutyEvent }
	for sentType := range duty.TypeCount {
		isEvidence := sentType == dutyType || m.spec.Offset(sentType, epoch) > m.spec.Offset(dutyType, epoch)
		if isEvidence && slices.ContainsFunc(m.getSlotState(slot).tallies[sentType].reports, isDutyEvent) {
			return true
		}
	}
	return false
}
