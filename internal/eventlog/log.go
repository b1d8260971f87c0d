// Package eventlog holds the node's one append-only event log. A subscriber is a cursor into it, with no queue of
// its own. Recent slots come from memory and older ones from the archive. The package starts no goroutine.
package eventlog

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/record"
)

// Errors that end a subscription.
var (
	ErrStopped = errors.New("scheduler stopped")
	ErrClosed  = errors.New("subscription closed")
)

// Log is the event log. Its methods are safe for concurrent use.
type Log struct {
	readClock func() clock.Reading
	// spec and archive are set before the first snapshot is stored, and read only after one is loaded.
	spec    *duty.ChainSpec
	archive cachedArchive

	// writeMutex orders Publish and MarkStored. Cursors never take it.
	writeMutex sync.Mutex
	storedID   duty.EventID
	snapshot   atomic.Pointer[snapshot] // nil until the first slot event

	notifier notifier
	// selectionBuffers holds empty *record.Rows, into which cluster filters copy. A goroutine that allocates during
	// a garbage collection must assist it, which delays every subscriber behind it.
	selectionBuffers sync.Pool
	// encodedCursorCount counts the cursors that use Rows.JSONEncoding.
	encodedCursorCount atomic.Int64
	// Each semaphore admits one archive reader. replaySemaphore also guards replayBusyTime.
	replaySemaphore, resumeSemaphore chan struct{}
	// replayBusyTime is the time that replays have used since their last pause.
	replayBusyTime time.Duration

	done      atomic.Pointer[<-chan struct{}]
	closed    chan struct{}
	closeOnce sync.Once
}

// New returns an empty log. readClock must be safe for concurrent use, and is not called before the first Publish.
func New(readClock func() clock.Reading) *Log {
	return &Log{
		readClock:        readClock,
		notifier:         notifier{byCluster: map[record.ClusterKey][]*Cursor{}},
		selectionBuffers: sync.Pool{New: func() any { return &record.Rows{} }},
		replaySemaphore:  make(chan struct{}, 1),
		resumeSemaphore:  make(chan struct{}, 1),
		closed:           make(chan struct{}),
	}
}

// Start supplies the chain and the archive. Call it once, before the first Publish.
func (l *Log) Start(spec *duty.ChainSpec, archive Archive) { l.spec, l.archive.source = spec, archive }

// Publish appends records. It never waits for a subscriber and does not retain the slice.
// IDs must increase, slot events must be consecutive, and a duty event must belong to the last slot event's slot.
func (l *Log) Publish(records []record.Record) {
	if len(records) == 0 {
		return
	}
	l.writeMutex.Lock()
	next := newSnapshot(records[0].Header.ID)
	if previous := l.snapshot.Load(); previous != nil {
		next = *previous
	}
	for index := range records {
		next.appendRecord(&records[index])
	}
	next.trimSlots(l.storedID)
	l.snapshot.Store(&next)
	l.writeMutex.Unlock()
	l.notifier.notifyRecords(records)
}

// MarkStored declares that the outcomes up to id are readable from the archive. The next Publish frees their memory.
func (l *Log) MarkStored(id duty.EventID) {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if id.Compare(l.storedID) > 0 {
		l.storedID = id
	}
}

// PrepareRows encodes rows ahead of their due time, if a subscriber will use the encoding.
func (l *Log) PrepareRows(rows *record.Rows) {
	if rows != nil && len(rows.Definitions) > 0 && l.encodedCursorCount.Load() > 0 {
		getJSONSuffix(rows)
	}
}

// GetSubscribers describes the open cursors.
func (l *Log) GetSubscribers() []duty.SubscriberStatus {
	var headSlot duty.Slot
	if current := l.snapshot.Load(); current != nil {
		headSlot = current.headSlot
	}
	cursors := l.notifier.listCursors()
	statuses := make([]duty.SubscriberStatus, len(cursors))
	for index, cursor := range cursors {
		slot := min(duty.Slot(cursor.reportedSlot.Load()), headSlot)
		statuses[index] = duty.SubscriberStatus{Name: cursor.name, Slot: slot, LagSlots: uint64(headSlot - slot)}
	}
	return statuses
}

// StopOn makes every read fail with ErrStopped once done is closed. Blocked reads return at Close.
func (l *Log) StopOn(done <-chan struct{}) { l.done.Store(&done) }

// Close makes blocked and future reads fail with ErrStopped.
func (l *Log) Close() {
	l.closeOnce.Do(func() { close(l.closed) })
	l.notifier.notifyAll()
}

func (l *Log) isStopped() bool {
	done := l.done.Load()
	return isClosed(l.closed) || done != nil && isClosed(*done)
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
