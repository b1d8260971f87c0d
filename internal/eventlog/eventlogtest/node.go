// Package eventlogtest drives a real event log with a manual clock and an in-memory archive, in place of a scheduler.
package eventlogtest

import (
	"encoding/binary"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/record"
)

// MaxDrift is half the width of the node's clock interval.
const MaxDrift = 500 * time.Millisecond

// Archive is an in-memory [eventlog.Archive]. The zero value is empty.
type Archive struct {
	// BeforeRead, if set, can block or fail each read.
	BeforeRead func(duty.Slot) error
	// SlotsPerLog is the number of slots in each log. Zero puts all into one.
	SlotsPerLog uint64

	mutex sync.Mutex
	slots map[duty.Slot][]record.Record
}

// ReadSlot implements [eventlog.Archive].
func (a *Archive) ReadSlot(slot duty.Slot) ([]record.Record, error) {
	if a.BeforeRead != nil {
		if err := a.BeforeRead(slot); err != nil {
			return nil, err
		}
	}
	return a.getRecords(slot), nil
}

// NeedsDisk implements [eventlog.Archive].
func (a *Archive) NeedsDisk(slot duty.Slot) bool {
	return a.BeforeRead != nil || a.getRecords(slot) != nil
}

// GetLogNumber implements [eventlog.Archive].
func (a *Archive) GetLogNumber(slot duty.Slot) uint64 {
	if a.SlotsPerLog == 0 {
		return 0
	}
	return uint64(slot) / a.SlotsPerLog
}

func (a *Archive) getRecords(slot duty.Slot) []record.Record {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.slots[slot]
}

func (a *Archive) addRecord(stored record.Record) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.slots == nil {
		a.slots = map[duty.Slot][]record.Record{}
	}
	if stored.Rows != nil {
		stored.Rows = &record.Rows{Validators: stored.Rows.Validators, Clusters: stored.Rows.Clusters}
	}
	a.slots[stored.Header.Slot] = append(a.slots[stored.Header.Slot], stored)
}

// Node is one process. One goroutine publishes, and any number can read Log.
type Node struct {
	Log  *eventlog.Log
	Spec duty.ChainSpec
	// HeadSlot is the slot of the last slot event.
	HeadSlot duty.Slot
	// DiskFull stops PublishDuty from storing records.
	DiskFull bool

	archive           *Archive
	processGeneration uint64
	sequence          uint32
	reading           atomic.Pointer[clock.Reading]
}

// NewNode returns a node on mainnet's time parameters that has published nothing.
func NewNode(processGeneration uint64, archive *Archive) *Node {
	node := &Node{
		Spec: duty.ChainSpec{
			GenesisTime: time.Unix(1606824023, 0).UTC(), SlotDuration: 12 * time.Second, SlotsPerEpoch: 32,
		},
		archive: archive, processGeneration: processGeneration,
	}
	node.Log = eventlog.New(func() clock.Reading { return *node.reading.Load() })
	node.Log.Start(&node.Spec, archive)
	return node
}

// SetClock sets the start of the clock interval to offset after the start of HeadSlot.
func (n *Node) SetClock(offset time.Duration, confirmed bool) {
	wall := n.Spec.SlotStart(n.HeadSlot).Add(offset + MaxDrift)
	n.reading.Store(&clock.Reading{
		Sample: clock.Sample{Wall: wall}, Confirmed: confirmed,
		Estimate: wall, Earliest: wall.Add(-MaxDrift), Latest: wall.Add(MaxDrift),
	})
}

// PublishSlot moves the clock to slot's due time, and publishes its event and the records of earlier processes.
func (n *Node) PublishSlot(slot duty.Slot) {
	n.HeadSlot, n.sequence = slot, 0
	n.SetClock(0, true)
	header := duty.Event{ID: duty.EventID{Slot: slot, Incarnation: n.processGeneration}, Kind: duty.SlotEvent, Slot: slot}
	n.Log.Publish(append([]record.Record{{Header: header}}, n.archive.getRecords(slot)...))
}

// PublishDuty publishes and stores a duty event of HeadSlot: fired, or missed if rows is nil.
func (n *Node) PublishDuty(dutyType duty.Type, rows *record.Rows) duty.EventID {
	n.sequence++
	slot, reading := n.HeadSlot, n.reading.Load()
	header := duty.Event{
		ID:   duty.EventID{Slot: slot, Incarnation: n.processGeneration, Sequence: n.sequence},
		Kind: duty.DutyEvent, Type: dutyType, Status: duty.Missed, Reason: duty.ReasonUnresolved,
		Slot: slot, Epoch: n.Spec.EpochOf(slot), SlotStart: n.Spec.SlotStart(slot), SlotEnd: n.Spec.SlotStart(slot + 1),
		DueAt: reading.Wall, ClockEarliest: reading.Earliest, ClockLatest: reading.Latest,
	}
	if rows != nil {
		header.Status, header.Reason, header.Verified, header.DependentRoot = duty.Fired, "", true, duty.Root{1}
		header.FiredAt, header.SyncDuration = reading.Wall, time.Millisecond
	}
	published := record.Record{Header: header, Rows: rows}
	n.Log.Publish([]record.Record{published})
	if !n.DiskFull {
		n.archive.addRecord(published)
		n.Log.MarkStored(header.ID)
	}
	return header.ID
}

// GetClusterID returns the ID of the cluster with index.
func GetClusterID(index int) string { return "cluster-" + strconv.Itoa(index) }

// NewRows returns attester rows for validators 0 to rowCount-1. Validator i is in cluster i modulo clusterCount.
func NewRows(slot duty.Slot, rowCount, clusterCount int) *record.Rows {
	rows := &record.Rows{}
	for index := range rowCount {
		definition := duty.Definition{
			ValidatorIndex: duty.ValidatorIndex(index), Slot: slot,
			CommitteeIndex: uint64(index % 64), CommitteeLength: 500, CommitteesAtSlot: 64,
			ValidatorCommitteeIndex: uint64(index % 500),
		}
		binary.BigEndian.PutUint64(definition.PublicKey[:], uint64(index)+1)
		rows.Validators = append(rows.Validators, definition.ValidatorIndex)
		rows.Clusters = append(rows.Clusters, record.NewClusterKey(GetClusterID(index%clusterCount)))
		rows.Definitions = append(rows.Definitions, definition)
	}
	return rows
}
