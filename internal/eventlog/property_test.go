package eventlog_test

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/eventlog/eventlogtest"
)

const modelClusterCount = 3

// modelEvent omits the process generation of a slot event, which differs between processes.
type modelEvent struct {
	id         duty.EventID
	validators string
	// isOptional is true for an earlier process's event that a cursor from a lost disk follows.
	isOptional bool
}

// queueModel compares a cursor with the unbounded per-subscriber queue that it replaces.
type queueModel struct {
	archive           *eventlogtest.Archive
	node              *eventlogtest.Node
	processGeneration uint64
	options           duty.SubscribeOptions
	clusterIndex      int // -1 without a cluster filter
	cursor            *eventlog.Cursor
	queue             []modelEvent
}

func TestCursorMatchesUnboundedQueue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		model := newQueueModel(t)
		t.Repeat(map[string]func(*rapid.T){
			"publishSlots": model.publishSlots,
			"publishDuty":  model.publishDuty,
			"readEvents":   func(t *rapid.T) { model.readEvents(t, rapid.IntRange(1, 30).Draw(t, "eventCount")) },
			"reconnect":    model.reconnectCursor,
			"restart":      model.restartNode,
			"loseDisk":     model.loseDisk,
		})
		model.readEvents(t, len(model.queue)+1)
	})
}

func drawType(t *rapid.T) duty.Type { return duty.Type(rapid.IntRange(0, 2).Draw(t, "type")) }

func newQueueModel(t *rapid.T) *queueModel {
	const firstSlot = 5
	model := &queueModel{archive: &eventlogtest.Archive{}, processGeneration: 1 << 60}
	model.options.FromSlot = new(duty.Slot(rapid.IntRange(0, 2*firstSlot).Draw(t, "fromSlot")))
	model.options.Types = rapid.SliceOfN(rapid.Custom(drawType), 0, 2).Draw(t, "types")
	model.options.OmitDefinitions = rapid.Bool().Draw(t, "omitDefinitions")
	model.clusterIndex = rapid.IntRange(-1, modelClusterCount-1).Draw(t, "clusterIndex")
	if model.clusterIndex >= 0 {
		model.options.Cluster = eventlogtest.GetClusterID(model.clusterIndex)
	}
	model.enqueueSlots(0, firstSlot)
	model.startNode(t, firstSlot)
	return model
}

func (m *queueModel) enqueueEvent(id duty.EventID, validators []duty.ValidatorIndex) {
	if id.Slot >= *m.options.FromSlot {
		m.queue = append(m.queue, modelEvent{id: id, validators: fmt.Sprint(validators)})
	}
}

func (m *queueModel) enqueueSlots(firstSlot, lastSlot duty.Slot) {
	for slot := firstSlot; slot <= lastSlot; slot++ {
		m.enqueueEvent(duty.EventID{Slot: slot}, nil)
	}
}

func (m *queueModel) publishSlots(t *rapid.T) {
	for range rapid.IntRange(1, 5).Draw(t, "slotCount") {
		m.node.PublishSlot(m.node.HeadSlot + 1)
		m.enqueueSlots(m.node.HeadSlot, m.node.HeadSlot)
	}
}

func (m *queueModel) publishDuty(t *rapid.T) {
	dutyType, rowCount := drawType(t), rapid.IntRange(0, 7).Draw(t, "rowCount")
	rows := eventlogtest.NewRows(m.node.HeadSlot, rowCount, modelClusterCount)
	validators := slices.DeleteFunc(slices.Clone(rows.Validators), func(index duty.ValidatorIndex) bool {
		return m.clusterIndex >= 0 && int(index)%modelClusterCount != m.clusterIndex
	})
	if rowCount == 0 {
		rows = nil
	}
	id := m.node.PublishDuty(dutyType, rows)
	if (len(m.options.Types) == 0 || slices.Contains(m.options.Types, dutyType)) &&
		(rowCount == 0 || len(validators) > 0) {
		m.enqueueEvent(id, validators)
	}
}

func (m *queueModel) readEvents(t *rapid.T, eventCount int) {
	for range eventCount {
		event, found, err := m.cursor.Poll()
		isRequired := func(queued modelEvent) bool { return !queued.isOptional }
		if err != nil || !found && slices.ContainsFunc(m.queue, isRequired) {
			t.Fatalf("Poll() = %s, %t, %v; expected queue %v", event.ID, found, err, m.queue)
		}
		if !found {
			return
		}
		actual := modelEvent{id: event.ID, validators: fmt.Sprint(event.Validators)}
		if event.Kind == duty.SlotEvent {
			actual.id.Incarnation = 0
		}
		for len(m.queue) > 0 && m.queue[0].isOptional && m.queue[0].id != actual.id {
			m.queue = m.queue[1:]
		}
		if len(m.queue) == 0 || actual.id != m.queue[0].id || actual.validators != m.queue[0].validators {
			t.Fatalf("received %v, expected queue %v", actual, m.queue)
		}
		m.checkDefinitions(t, &event)
		m.queue, m.options.Cursor = m.queue[1:], event.ID
	}
}

func (m *queueModel) checkDefinitions(t *rapid.T, event *duty.Event) {
	var actual, expected []duty.ValidatorIndex
	for _, definition := range event.Definitions {
		actual = append(actual, definition.ValidatorIndex)
	}
	if event.Slot == m.node.HeadSlot && event.ID.Incarnation == m.processGeneration && !m.options.OmitDefinitions {
		expected = event.Validators
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("event %s has definitions of validators %v, expected %v", event.ID, actual, expected)
	}
}

func (m *queueModel) reconnectCursor(t *rapid.T) {
	m.cursor.Close()
	m.cursor = openCursor(t, m.node, m.options)
}

func (m *queueModel) startNode(t *rapid.T, firstSlot duty.Slot) {
	m.processGeneration++
	m.node = eventlogtest.NewNode(m.processGeneration, m.archive)
	m.cursor = openCursor(t, m.node, m.options)
	m.node.PublishSlot(firstSlot)
}

func (m *queueModel) restartNode(t *rapid.T) {
	// An earlier process's event follows a higher ID only once its slot has ended. In the head slot, a lost disk cannot
	// be told from the case in TestRestoredBackupRepeatsNoFiredEvent.
	for index := range m.queue {
		m.queue[index].isOptional = m.queue[index].id.Compare(m.options.Cursor) < 0
	}
	firstSlot := m.node.HeadSlot + rapid.SampledFrom([]duty.Slot{0, 0, 1, 6}).Draw(t, "downtimeSlots")
	m.enqueueSlots(m.node.HeadSlot+1, firstSlot)
	m.startNode(t, firstSlot)
}

// loseDisk restarts with an empty archive and a lower process generation, as after a clock that was far ahead.
func (m *queueModel) loseDisk(t *rapid.T) {
	m.archive = &eventlogtest.Archive{}
	m.processGeneration -= 1 << 20
	m.queue = slices.DeleteFunc(m.queue, func(event modelEvent) bool { return event.id.Sequence > 0 })
	m.restartNode(t)
}
