package replicas

import (
	"maps"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/record"
)

// noticeSet holds the notices on which two replicas agree. It is immutable.
type noticeSet struct {
	spec         *duty.ChainSpec
	notices      []eventlog.Notice
	upcomingSlot duty.Slot
	upcoming     [duty.TypeCount]upcomingSet
	proposals    map[duty.Slot]*report
}

type upcomingSet struct {
	root duty.Root
	// rows is nil if no two replicas have announced a duty.
	rows *record.Rows
}

func (m *Machine) addEpochNotice(sender *replica, event *duty.Event) {
	key, notice := epochKey{event.Epoch, event.Type}, getOutcome(event.Status, event.Reason, event.DependentRoot)
	if sender.epochs == nil {
		sender.epochs = map[epochKey]outcome{}
	}
	if sender.epochs[key] == notice {
		m.listVersions[event.Type][event.Epoch%2]++
	}
	hasListChanged := sender.epochs[key] == notice || notice.reason == duty.ReasonFetching
	sender.epochs[key] = notice
	if event.Type == duty.Proposer { // The replica then announces the proposals that its list still has.
		maps.DeleteFunc(sender.proposals, func(_ duty.Slot, known *report) bool { return known.Epoch == event.Epoch })
	}
	const maxEpochDistance = 2
	maps.DeleteFunc(sender.epochs, func(known epochKey, _ outcome) bool {
		return max(known.epoch, key.epoch)-min(known.epoch, key.epoch) > maxEpochDistance
	})
	for _, state := range m.slots {
		state.tallies[event.Type].removeUpcoming(sender.Index, func(upcoming *report) bool {
			upcoming.isOutdated = upcoming.isOutdated || (hasListChanged && upcoming.Epoch == event.Epoch)
			hasOtherRoot := notice.status == duty.Resolved && notice.root != upcoming.DependentRoot
			return upcoming.Epoch == event.Epoch && (hasOtherRoot || notice.reason == duty.ReasonReorg)
		})
	}
}

// collectAnswers returns the value of each reachable replica that has one.
func collectAnswers[T any](m *Machine, getValue func(*replica) (T, bool)) (answers []Answer[T]) {
	for index := range m.replicas {
		sender := &m.replicas[index]
		if value, found := getValue(sender); found && sender.isReachable() {
			answers = append(answers, Answer[T]{sender.Voter, value})
		}
	}
	return answers
}

func (m *Machine) buildNotices() *noticeSet {
	set := &noticeSet{spec: m.spec, upcomingSlot: m.nextSlot}
	heads := collectAnswers(m, func(sender *replica) (duty.Block, bool) { return sender.head, !sender.head.Root.IsZero() })
	if head, isAgreed := findAgreement(heads, isIdentical); isAgreed {
		m.head = head
	}
	if !m.head.Root.IsZero() {
		set.notices = append(set.notices, eventlog.Notice{Kind: duty.HeadNotice, Slot: m.head.Slot, Root: m.head.Root})
		payloads := collectAnswers(m, func(sender *replica) (duty.Block, bool) {
			return m.head, sender.payload == m.head
		})
		if _, isAgreed := findAgreement(payloads, isIdentical); isAgreed {
			notice := eventlog.Notice{Kind: duty.PayloadNotice, Slot: m.head.Slot, Root: m.head.Root}
			set.notices = append(set.notices, notice)
		}
	}
	currentEpoch := m.spec.EpochOf(m.getCurrentSlot())
	for epoch := currentEpoch; epoch <= currentEpoch+1; epoch++ {
		for dutyType := range duty.TypeCount {
			if dutytable.CanFire(m.spec, dutyType, m.spec.FirstSlot(epoch+1)-1, 0) {
				set.notices = append(set.notices, m.buildEpochNotice(epochKey{epoch, dutyType}))
			}
		}
	}
	for dutyType := range duty.TypeCount {
		upcoming := m.findUpcoming(&m.getSlotState(m.nextSlot).tallies[dutyType])
		if upcoming.rows == nil {
			continue
		}
		set.upcoming[dutyType] = upcoming
		set.notices = append(set.notices, eventlog.Notice{
			Kind: duty.UpcomingNotice, Slot: m.nextSlot, Type: dutyType, Root: upcoming.root, DutyCount: upcoming.rows.Len(),
		})
	}
	if currentEpoch+1 >= m.spec.GloasForkEpoch {
		m.updateProposals()
		set.proposals = m.proposals
		set.notices = append(set.notices, eventlog.NewPreferencesNotice(m.spec, m.getCurrentSlot(), m.proposalsVersion))
	}
	return set
}

// addProposal keeps two epochs around the added slot, which bounds the memory on any clock.
func (m *Machine) addProposal(sender *replica, added *report) {
	if sender.proposals == nil {
		sender.proposals = map[duty.Slot]*report{}
	}
	added.setRows(nil)
	sender.proposals[added.Slot] = added
	maps.DeleteFunc(sender.proposals, func(slot duty.Slot, _ *report) bool {
		return max(slot, added.Slot)-min(slot, added.Slot) >= m.spec.FirstSlot(2)
	})
}

// updateProposals counts a replica's proposal only while its epoch notice has the same root.
func (m *Machine) updateProposals() {
	proposals := map[duty.Slot]*report{}
	for slot := m.nextSlot; slot < m.spec.FirstSlot(m.spec.EpochOf(m.nextSlot)+2); slot++ {
		answers := collectAnswers(m, func(sender *replica) (*report, bool) {
			known := sender.proposals[slot]
			epochNotice := sender.epochs[epochKey{m.spec.EpochOf(slot), duty.Proposer}]
			return known, known != nil && epochNotice == getOutcome(duty.Resolved, "", known.DependentRoot)
		})
		if proposal, isAgreed := findAgreement(answers, hasCommonRow); isAgreed {
			proposals[slot] = proposal
		}
	}
	if !maps.Equal(proposals, m.proposals) {
		m.proposals = proposals
		m.proposalsVersion++
	}
}

func hasCommonRow(first, second *report) bool { return len(findCommonRows(first, second)) > 0 }

func (m *Machine) buildEpochNotice(key epochKey) eventlog.Notice {
	notice, isAgreed := findAgreement(collectAnswers(m, func(sender *replica) (outcome, bool) {
		notice, found := sender.epochs[key]
		return notice, found
	}), isIdentical)
	if !isAgreed {
		notice = outcome{status: duty.Unresolved, reason: duty.ReasonNoQuorum}
	}
	return eventlog.Notice{
		Kind: duty.EpochNotice, Slot: m.spec.FirstSlot(key.epoch), Type: key.dutyType,
		Status: notice.status, Reason: notice.reason, Root: notice.root,
		ListVersion: m.listVersions[key.dutyType][key.epoch%2],
	}
}

// findUpcoming returns the largest set that two reachable replicas have announced.
func (m *Machine) findUpcoming(counted *tally) (largest upcomingSet) {
	isCurrent := func(known *report) bool {
		sender := &m.replicas[known.Index]
		isUnverified := sender.epochs[epochKey{known.Epoch, known.Type}].reason == duty.ReasonUnverified
		return known.Kind == duty.UpcomingNotice && sender.isReachable() && !isUnverified
	}
	for index, second := range counted.reports {
		for _, first := range counted.reports[:index] {
			var rowIndices []int
			if isCurrent(first) && isCurrent(second) && len(second.Validators) > largest.rows.Len() {
				rowIndices = findCommonRows(first, second)
			}
			if len(rowIndices) > largest.rows.Len() {
				largest = upcomingSet{second.DependentRoot, second.selectRows(rowIndices)}
			}
		}
	}
	return largest
}

// queryUpcoming is an eventlog.QueryFunc.
func (s *noticeSet) queryUpcoming(dutyType duty.Type, slot duty.Slot, clusterID string) duty.SetResult {
	set := s.upcoming[dutyType]
	if slot != s.upcomingSlot {
		set.rows = nil
	}
	if proposal := s.proposals[slot]; dutyType == duty.Proposer && proposal != nil && set.rows == nil {
		set = upcomingSet{proposal.DependentRoot, proposal.selectRows([]int{0})}
	}
	if set.rows == nil {
		return duty.SetResult{Status: duty.Unresolved, Reason: duty.ReasonNoQuorum}
	}
	definitions := set.rows.Definitions
	if clusterID != "" {
		definitions = nil
		for rowIndex := range set.rows.GetClusterIndex().FindRows(record.NewClusterKey(clusterID)) {
			definitions = append(definitions, set.rows.Definitions[rowIndex])
		}
	}
	result := duty.SetResult{Status: duty.Assigned, DependentRoot: set.root}
	result.Definitions = duty.WrapDefinitions(definitions)
	if len(definitions) == 0 {
		result.Status = duty.NotAssigned
	}
	return result
}
