package eventlog

import (
	"maps"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clusterset"
)

// Notice is one fact about the node's present state. Subscribers receive it again when any field changes.
type Notice struct {
	Kind   duty.EventKind
	Slot   duty.Slot
	Type   duty.Type
	Status duty.Status
	Reason duty.Reason
	// EndSlot is set for proposer preferences, where one Notice stands for the proposals of slots [Slot, EndSlot).
	EndSlot duty.Slot
	// Root is the block root in a head or payload notice, and otherwise the dependent root.
	Root duty.Root
	// DutyCount and ListVersion are not delivered. They change when a validator joins or leaves a resolved set or a
	// cluster.
	DutyCount, ListVersion int
	// SnapshotVersion is not delivered either. It is set for proposer preferences, and during an addition's fence, when
	// clusters resolve at different times.
	SnapshotVersion uint64
}

// QueryFunc returns the present duties of a slot, for one cluster or for all.
type QueryFunc func(dutyType duty.Type, slot duty.Slot, clusterID string) duty.SetResult

// noticeList is immutable. A cursor has no queue of notices, only the sequence number of the last one that it has seen.
type noticeList struct {
	spec        *duty.ChainSpec
	queryDuties QueryFunc
	// entries is in increasing sequence. lastSequence is the highest that any list has had.
	entries      []noticeEntry
	lastSequence uint64
}

type noticeEntry struct {
	Notice
	sequence uint64
}

// HasNoticeSubscribers reports whether any open cursor has selected a notice.
func (l *Log) HasNoticeSubscribers() bool { return l.notifier.noticeCursorCount.Load() > 0 }

// HasPayloadSubscribers reports whether any open cursor has selected duty.PayloadNotice.
func (l *Log) HasPayloadSubscribers() bool { return l.notifier.payloadCursorCount.Load() > 0 }

// SetNotices replaces the present notices, and wakes their subscribers if one is new. queryDuties supplies the duties
// of an upcoming notice when it is delivered, so that they are never stale. One goroutine, not the actor, calls it.
func (l *Log) SetNotices(spec *duty.ChainSpec, notices []Notice, queryDuties QueryFunc) {
	previous := l.notices.Load()
	next := &noticeList{spec: spec, queryDuties: queryDuties, lastSequence: previous.lastSequence}
	next.entries = slices.DeleteFunc(slices.Clone(previous.entries), func(entry noticeEntry) bool {
		return !slices.Contains(notices, entry.Notice)
	})
	for _, notice := range notices {
		if !slices.ContainsFunc(next.entries, func(entry noticeEntry) bool { return entry.Notice == notice }) {
			next.lastSequence++
			next.entries = append(next.entries, noticeEntry{notice, next.lastSequence})
		}
	}
	l.notices.Store(next)
	if next.lastSequence != previous.lastSequence {
		l.notifier.wakeNoticeCursors()
	}
}

func (c *Cursor) hasUnseenNotice() bool {
	return len(c.filter.notices) > 0 && c.noticeSequence < c.log.notices.Load().lastSequence
}

// deliverNotice passes the next notice that the filter keeps to consume, and reports whether there was one.
func (c *Cursor) deliverNotice(consume func(*Delivery) bool) bool {
	if !c.hasUnseenNotice() {
		return false
	}
	list := c.log.notices.Load()
	for _, entry := range list.entries {
		if entry.sequence <= c.noticeSequence {
			continue
		}
		if event, isRetained := c.buildNotice(list, entry.Notice); isRetained {
			c.noticeSequence = entry.sequence
			if entry.Kind == duty.ProposerPreferencesNotice {
				c.noticeSequence-- // The entry can have further proposals.
			}
			delivery := Delivery{Event: event}
			c.removeAnnouncedRows(&delivery)
			consume(&delivery)
			return true
		}
	}
	c.noticeSequence = list.lastSequence
	return false
}

func (c *Cursor) buildNotice(list *noticeList, notice Notice) (event duty.Event, isRetained bool) {
	if !slices.Contains(c.filter.notices, notice.Kind) {
		return event, false
	}
	event = newNoticeEvent(list.spec, notice.Kind, notice.Slot)
	switch {
	case notice.Kind == duty.HeadNotice || notice.Kind == duty.PayloadNotice:
		event.BlockRoot = notice.Root
		return event, true
	case !c.filter.matchesType(notice.Type):
		return event, false
	case notice.Kind == duty.EpochNotice:
		event.Type, event.Status, event.Reason = notice.Type, notice.Status, notice.Reason
		if notice.Type == duty.Proposer && c.filter.hasClusterKeys { // A gateway takes that notice for their retraction.
			maps.DeleteFunc(c.proposals, func(slot duty.Slot, _ announcedProposal) bool {
				return list.spec.EpochOf(slot) == event.Epoch
			})
		}
		if notice.Status == duty.Resolved {
			event.DependentRoot = notice.Root
		} else if notice.Reason == duty.ReasonFetching && c.filter.clusters != nil {
			if result := c.queryDuties(list, notice); result.Reason == "" {
				event.Status, event.Reason, event.DependentRoot = duty.Resolved, "", result.DependentRoot
			}
		}
		return event, true
	case notice.Kind == duty.ProposerPreferencesNotice:
		return c.findNewProposal(list, notice)
	}
	return c.buildAssignment(list, notice)
}

// queryDuties returns the duties of the cursor's clusters, for the notice's type and slot.
func (c *Cursor) queryDuties(list *noticeList, notice Notice) duty.SetResult {
	return clusterset.QueryDuties(c.filter.clusters.GetIDs(), func(clusterID string) duty.SetResult {
		return list.queryDuties(notice.Type, notice.Slot, clusterID)
	})
}

func newNoticeEvent(spec *duty.ChainSpec, kind duty.EventKind, slot duty.Slot) duty.Event {
	return duty.Event{Kind: kind, Slot: slot, Epoch: spec.EpochOf(slot), SlotStart: spec.SlotStart(slot)}
}

// announcedProposal is what a cursor has delivered of one slot's proposal.
type announcedProposal struct {
	root duty.Root
	// cluster is zero unless the cursor delivers cluster keys.
	cluster duty.ClusterKey
}

// findNewProposal returns the first proposal in the notice's slots that the cursor has not delivered as it is now.
func (c *Cursor) findNewProposal(list *noticeList, notice Notice) (event duty.Event, isFound bool) {
	if c.proposals == nil {
		c.proposals = map[duty.Slot]announcedProposal{}
	}
	maps.DeleteFunc(c.proposals, func(slot duty.Slot, _ announcedProposal) bool { return slot < notice.Slot })
	for ; notice.Slot < notice.EndSlot; notice.Slot++ {
		event, isAssigned := c.buildAssignment(list, notice)
		proposal := announcedProposal{root: event.DependentRoot}
		if len(event.ClusterKeys) > 0 {
			proposal.cluster = event.ClusterKeys[0]
		}
		if isAssigned && c.proposals[notice.Slot] != proposal {
			c.proposals[notice.Slot] = proposal
			return event, true
		}
	}
	return event, false
}

// NewPreferencesNotice returns the notice of the proposals that follow currentSlot in its epoch and the next, from
// Gloas on. A cursor queries them again whenever currentSlot or version changes.
func NewPreferencesNotice(spec *duty.ChainSpec, currentSlot duty.Slot, version uint64) Notice {
	endEpoch := spec.EpochOf(currentSlot) + 2
	return Notice{
		Kind: duty.ProposerPreferencesNotice, Type: duty.Proposer, SnapshotVersion: version,
		Slot: max(currentSlot+1, spec.FirstSlot(min(spec.GloasForkEpoch, endEpoch))), EndSlot: spec.FirstSlot(endEpoch),
	}
}

// buildAssignment queries the duties of the notice's type and slot.
func (c *Cursor) buildAssignment(list *noticeList, notice Notice) (event duty.Event, isAssigned bool) {
	if current := c.log.snapshot.Load(); current != nil && notice.Slot <= current.headSlot {
		return event, false // The slot's event has been published, so its duties are no longer upcoming.
	}
	result := c.queryDuties(list, notice)
	event = newNoticeEvent(list.spec, notice.Kind, notice.Slot)
	event.Type, event.Status, event.DependentRoot = notice.Type, result.Status, result.DependentRoot
	event.Validators = slices.Grow(event.Validators, result.Definitions.Len())
	if !c.filter.omitDefinitions {
		event.Definitions = slices.Grow(event.Definitions, result.Definitions.Len())
	}
	for definition := range result.Definitions.Values() {
		event.Validators = append(event.Validators, definition.ValidatorIndex)
		if !c.filter.omitDefinitions {
			event.Definitions = append(event.Definitions, definition)
		}
	}
	if c.filter.hasClusterKeys {
		event.ClusterKeys = result.Definitions.ListClusterKeys()
	}
	return event, result.Status == duty.Assigned
}

// generateBatchEnd requires that the cursor has read all events of its slot. Publish appends a commit's events at
// once, so none of the batch can follow.
func (b *batch) generateBatchEnd() {
	b.delivery = Delivery{Event: newNoticeEvent(b.current.spec, duty.BatchEndNotice, b.position.slot)}
}
