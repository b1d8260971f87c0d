// Package eventlog holds the node's one append-only event log. A subscriber is a cursor into it, with no queue of
// its own. Recent slots come from memory and older ones from the archive. The publisher shares no lock with cursors.
// A log whose cursors only call Poll starts no goroutine and reads no clock but readClock.
//
// Invariant: a cursor returns events in the order of the log, and publishing never waits for a cursor.
package eventlog

import (
	"container/list"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/deliveries"
	"bifrost.internal/dutyd/internal/lowpriority"
	"bifrost.internal/dutyd/internal/record"
)

// Errors that end a subscription.
var (
	ErrStopped = fmt.Errorf("%w: scheduler stopped", duty.ErrUnavailable)
	ErrClosed  = duty.ErrSubscriptionClosed
)

// ErrParked is returned to a cursor with a resume function, which now owns it. See Cursor.SetResumeFuncs.
var ErrParked = errors.New("the cursor is parked")

// Log is the event log. One goroutine calls Start and Publish. The other methods are safe for concurrent use.
type Log struct {
	readClock func() clock.Reading
	// isPerValidator is true in a gateway's log. See NewPerValidator.
	isPerValidator bool
	// chain is that of the next Publish.
	chain *chain
	// The first Publish uses these.
	blockedStart, blockedEnd, firstCompleteSlot duty.Slot

	// listUnknownMisses is nil unless SetUnknownMisses is called.
	listUnknownMisses func(duty.Slot) []record.Record

	// readClusters is nil unless SetClusterReader is called.
	readClusters ClusterReader

	storedID atomic.Pointer[duty.EventID]
	snapshot atomic.Pointer[snapshot] // nil until the first slot event
	notices  atomic.Pointer[noticeList]
	// replicaGenerations is nil unless SetReplicaGenerations is called.
	replicaGenerations atomic.Pointer[[]uint64]

	deliveries       deliveries.History
	notifier         notifier
	replays, resumes *replayQueue
	pacedWork        lowpriority.Queue
	// batches holds idle *batch values. A goroutine that allocates during a garbage collection must assist it,
	// which delays every subscriber behind it.
	batches sync.Pool
	// encodedCursorCount counts the cursors that use Rows.JSONEncoding.
	encodedCursorCount atomic.Int64

	done      atomic.Pointer[<-chan struct{}]
	closed    chan struct{}
	closeOnce sync.Once
}

// chain is what one call of Start supplies.
type chain struct {
	spec  *duty.ChainSpec
	cache slotCache
}

// New returns an empty log. readClock must be safe for concurrent use, and is not called before the first Publish.
func New(readClock func() clock.Reading) *Log {
	var replayMutex sync.Mutex
	l := &Log{
		readClock:         readClock,
		firstCompleteSlot: math.MaxUint64,
		replays:           newReplayQueue(&replayMutex),
		resumes:           newReplayQueue(&replayMutex),
		batches:           sync.Pool{New: func() any { return &batch{} }},
		pacedWork:         lowpriority.NewQueue(1, pacedTimeSlice),
		closed:            make(chan struct{}),
	}
	l.notifier = notifier{
		snapshot: &l.snapshot, signal: make(chan struct{}, 1), byCluster: map[record.ClusterKey]*list.List{},
	}
	l.notices.Store(&noticeList{})
	l.storedID.Store(&duty.EventID{})
	return l
}

// Start supplies the chain and the archive, before the first Publish. A later call replaces the chain: the
// events in memory stay, because the archive may lack them, and each cursor keeps its position.
func (l *Log) Start(spec *duty.ChainSpec, archive Archive) {
	l.chain = &chain{
		spec: spec, cache: slotCache{
			archive: archive, elements: map[duty.Slot]*list.Element{}, reads: map[duty.Slot]*slotRead{},
			undecided: map[duty.Slot]*list.Element{},
			readClusters: func(slot duty.Slot, clusterIDs []string) ([]record.Record, bool) {
				return l.readClusters(spec, slot, clusterIDs)
			},
		},
	}
	if previous := l.snapshot.Load(); previous != nil {
		next := *previous
		next.chain = l.chain
		l.snapshot.Store(&next)
	}
}

// Publish appends records. It stores a pointer and signals: its cost depends on neither rows nor cursors.
// IDs must increase, and a duty event must belong to the last slot event's slot. Cursors deliver a skipped slot as
// no_record. It does not retain the slice.
func (l *Log) Publish(records []record.Record) {
	if len(records) == 0 {
		return
	}
	next := newSnapshot(l.chain, records[0].Header.ID)
	next.blockedStart, next.blockedEnd, next.firstCompleteSlot = l.blockedStart, l.blockedEnd, min(l.firstCompleteSlot,
		next.firstSlot)
	if previous := l.snapshot.Load(); previous != nil {
		next = *previous
	}
	for index := range records {
		if l.isPerValidator {
			next.discardIncompleteSlots(&records[index].Header)
		}
		next.appendRecord(&records[index])
	}
	next.trimSlots(*l.storedID.Load())
	l.snapshot.Store(&next)
	l.notifier.signalDispatcher()
}

// SetFirstCompleteSlot declares that from slot on, a slot without records in the archive had no duties. It must precede
// the first Publish.
func (l *Log) SetFirstCompleteSlot(slot duty.Slot) { l.firstCompleteSlot = slot }

// SetUnknownMisses supplies the events for a cursor that resumes inside a slot of which the archive knows nothing. That
// cursor has passed the slot event, which would report the loss. It must precede the first Publish.
func (l *Log) SetUnknownMisses(listMisses func(duty.Slot) []record.Record) {
	l.listUnknownMisses = listMisses
}

// HoldSlots makes cursors wait at the archive's slots in [start, end) until ReleaseSlots, because their records can
// still change and a cursor never returns to a slot. It must precede the first Publish.
func (l *Log) HoldSlots(start, end duty.Slot) { l.blockedStart, l.blockedEnd = start, end }

// ReleaseSlots ends HoldSlots. The publisher calls it.
func (l *Log) ReleaseSlots() {
	l.blockedStart, l.blockedEnd = 0, 0
	if l.snapshot.Load() == nil {
		return
	}
	next := *l.snapshot.Load()
	next.blockedStart, next.blockedEnd = 0, 0
	l.snapshot.Store(&next)
	l.notifier.signalDispatcher()
}

// MarkStored declares that the outcomes up to id are readable from the archive. The next Publish frees their memory.
func (l *Log) MarkStored(id duty.EventID) { l.storedID.Store(&id) }

// PrepareRows encodes and indexes rows ahead of their due time, as far as the open cursors need it. It is optional,
// and takes time in proportion to the rows, so the actor must not call it.
func (l *Log) PrepareRows(rows *record.Rows) {
	if rows.Len() == 0 {
		return
	}
	if l.notifier.clusterCursorCount.Load() > 0 {
		rows.GetClusterIndex()
	}
	if len(rows.Definitions) > 0 && l.encodedCursorCount.Load() > 0 && !l.isPerValidator {
		getJSONSuffix(rows)
	}
}

// WaitForLiveDeliveries returns once every cursor with a new duty has been woken. Duties have a deadline, and their
// delivery can use every processor. The wait depends on no subscriber's speed, so it needs no cancellation.
func (l *Log) WaitForLiveDeliveries() { l.notifier.waitUntilDrained() }

// GetSubscribers describes the open cursors.
func (l *Log) GetSubscribers() []duty.SubscriberStatus {
	cursors := l.notifier.listCursors()
	statuses := make([]duty.SubscriberStatus, len(cursors))
	for index, cursor := range cursors {
		statuses[index] = cursor.GetStatus()
		statuses[index].Filter = cursor.describeFilter() // A heartbeat has the status without it.
	}
	return statuses
}

// StopOn makes every read fail with ErrStopped once done is closed. Blocked reads return at Close.
func (l *Log) StopOn(done <-chan struct{}) { l.done.Store(&done) }

// Close makes blocked and future reads fail with ErrStopped, and joins the log's goroutine.
func (l *Log) Close() {
	l.closeOnce.Do(func() { close(l.closed) })
	l.notifier.stopDispatcher()
}

func (l *Log) isStopped() bool {
	done := l.done.Load()
	return isClosed(l.closed) || (done != nil && isClosed(*done))
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
