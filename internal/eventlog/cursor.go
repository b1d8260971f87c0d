package eventlog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clusterset"
	"bifrost.internal/dutyd/internal/deliveries"
	"bifrost.internal/dutyd/internal/rowreference"
)

// ErrWouldBlock is returned by TryNextBatch if the next event needs NextBatch.
var ErrWouldBlock = errors.New("the next event cannot be read without waiting")

// clockRetryInterval is how often a cursor that holds back a fired duty checks whether the clock is confirmed.
const clockRetryInterval = 5 * time.Millisecond

// readRetryDelay separates the attempts to read a slot from a failing disk.
const readRetryDelay = 50 * time.Millisecond

// Cursor is one subscriber's position in the log. Only Close and GetStatus are safe to call concurrently with its other
// methods.
type Cursor struct {
	log                 *Log
	name                string
	filter              filter
	lastSlot            duty.Slot
	position, requested position
	// isHistorical is true if lastSlot had begun at Subscribe. Such a cursor waits for no later slot, so it has no lag.
	isHistorical bool
	// retryAt is zero unless the last read has failed and will be repeated.
	retryAt time.Time
	wait    waitState
	replay  replayState
	// pendingRead is nil unless a read of the archive has outlasted its timeout or a context.
	pendingRead *slotRead
	// The dispatcher and the replay queue end a wait by a send on wakeup, unless SetResumeFuncs has set the functions.
	wakeup    chan struct{}
	tryResume func() bool
	resume    func()
	// isCompact is set by EnableCompactEvents. references is nil unless that is true and upcoming notices are selected.
	isCompact  bool
	references *rowreference.Table
	// savedSelection is nil unless the last batch has ended among the per-validator events of a record.
	savedSelection *rowSelection
	// noticeSequence is that of the last notice that was delivered or filtered out.
	noticeSequence uint64
	// proposals holds the last proposer_preferences notice of each future slot.
	proposals map[duty.Slot]announcedProposal

	// clusters becomes filter.clusters at the start of each batch. It changes under the notifier's mutex.
	clusters atomic.Pointer[clusterset.Set]
	// tracker is nil if the deliveries are not recorded.
	tracker *deliveries.Tracker

	// reportedSlot is the slot of the last delivered event, or the first slot before any delivery.
	reportedSlot       atomic.Uint64
	usesSharedEncoding atomic.Bool
	// isClosed repeats closed in a cache line that a delivery reads anyway.
	isClosed  atomic.Bool
	closed    chan struct{}
	closeOnce sync.Once
}

// Subscribe opens a cursor, also before Start. The caller must close it.
func (l *Log) Subscribe(options duty.SubscribeOptions) (*Cursor, error) {
	if l.isStopped() {
		return nil, ErrStopped
	}
	selection, err := newFilter(&options)
	if err != nil {
		return nil, err
	}
	cursor := &Cursor{log: l, name: options.Name, filter: selection, lastSlot: math.MaxUint64}
	if options.ToSlot != nil {
		if options.Cursor.IsZero() && options.FromSlot != nil && *options.FromSlot > *options.ToSlot {
			return nil, fmt.Errorf("from_slot %d is greater than to_slot %d", *options.FromSlot, *options.ToSlot)
		}
		cursor.lastSlot = *options.ToSlot
	}
	cursor.wakeup, cursor.closed = make(chan struct{}, 1), make(chan struct{})
	cursor.requested = getRequestedPosition(&options)
	cursor.position = cursor.requested
	if current := l.snapshot.Load(); current != nil {
		if err := cursor.checkRequestedCursor(current); err != nil {
			return nil, err
		}
		if l.isPerValidator {
			current.cache.dropInconclusiveSlots(cursor)
		}
		cursor.isHistorical = cursor.lastSlot <= current.headSlot
		if cursor.requested.waitsForFirstSlot {
			cursor.position = l.getDefaultPosition(current)
		}
	}
	cursor.clusters.Store(selection.clusters)
	cursor.reportedSlot.Store(uint64(cursor.position.slot))
	cursor.tracker = l.deliveries.OpenTracker(&options, selection.clusters)
	l.notifier.addCursor(cursor)
	return cursor, nil
}

// EnableEncoding declares that the subscriber calls GetSharedJSONSuffix, so that PrepareRows encodes ahead of time.
func (c *Cursor) EnableEncoding() {
	if c.clusters.Load() == nil && !c.filter.omitDefinitions && !c.usesSharedEncoding.Swap(true) {
		c.log.encodedCursorCount.Add(1)
	}
}

// EnableCompactEvents declares that the subscriber writes every delivery to one connection, with its NoticeNumber, and
// without its header if OmitsHeader is true.
func (c *Cursor) EnableCompactEvents() {
	c.isCompact = true
	if slices.Contains(c.filter.notices, duty.UpcomingNotice) {
		c.references = &rowreference.Table{}
	}
}

// SetResumeFuncs lets the cursor wait without a goroutine: a read returns ErrParked instead of waiting for an event or
// for another replay. For a new event the dispatcher calls tryResume, which must not block, and returns true once
// TryNextBatch has returned ErrParked or the cursor is closed. Otherwise, and for a replay, resume runs in a new
// goroutine. It must call NextBatch until that returns ErrParked, and for a replay at once. A stop of the log
// does not resume the cursor, so its owner must close it then.
func (c *Cursor) SetResumeFuncs(tryResume func() bool, resume func()) {
	c.tryResume, c.resume = tryResume, resume
}

// GetClusterIDs returns the sorted IDs of the cursor's clusters, or nil for all. It is safe for concurrent use.
func (c *Cursor) GetClusterIDs() []string { return c.clusters.Load().GetIDs() }

// SetClusters replaces the cluster filter of later batches. It is safe for concurrent use.
func (c *Cursor) SetClusters(clusterIDs []string) {
	clusters := clusterset.New(clusterIDs)
	c.log.notifier.moveCursor(c, clusters)
	c.tracker.SetClusters(clusters)
}

// GetLog returns the log that the cursor reads.
func (c *Cursor) GetLog() *Log { return c.log }

// Close makes blocked and future reads fail with ErrClosed. It is idempotent.
func (c *Cursor) Close() {
	c.closeOnce.Do(func() {
		c.isClosed.Store(true)
		close(c.closed)
		if c.resume != nil && c.log.isStopped() {
			return // No such cursor is resumed after a stop, and the rest would delay an exit by 3 µs each.
		}
		c.tracker.Close()
		if c.usesSharedEncoding.Load() {
			c.log.encodedCursorCount.Add(-1)
		}
		c.log.notifier.removeCursor(c)
		if c.resume != nil {
			c.log.replays.dequeueCursor(c) // It leaves either queue.
		}
	})
}

// GetStatus compares the cursor with the last slot event.
func (c *Cursor) GetStatus() duty.SubscriberStatus {
	slot, current := duty.Slot(c.reportedSlot.Load()), c.log.snapshot.Load()
	if current == nil {
		return duty.SubscriberStatus{Name: c.name}
	}
	if c.requested.waitsForFirstSlot && slot == math.MaxUint64 {
		slot = current.firstSlot
	}
	if c.isHistorical {
		return duty.SubscriberStatus{Name: c.name, Slot: slot}
	}
	commonSlot := min(slot, current.headSlot)
	return duty.SubscriberStatus{
		Name: c.name, Slot: slot, LagSlots: uint64(current.headSlot - commonSlot), AheadSlots: uint64(slot - commonSlot),
	}
}

// PeekEOF reports whether the next read returns io.EOF. It consumes no event, and waits only for the archive.
// It returns false if that read is stalled.
func (c *Cursor) PeekEOF(ctx context.Context) bool {
	current := c.log.snapshot.Load()
	start := c.position
	switch {
	case start.waitsForFirstSlot || start.slot < c.lastSlot:
		return false
	case start.slot > c.lastSlot:
		return true
	}
	defer func() { c.position = start }()
	defer c.tracker.DiscardStagedEvents()
	c.position.isBatchOpen = false // Otherwise a client that reconnects after the range's end would never get past it.
	return errors.Is(c.readAvailable(ctx, current, func(*Delivery) bool { return false }), io.EOF)
}

// Poll is Next without waiting: found is false if no event is available. It reads the archive on the caller's
// goroutine, and does not queue behind other replays.
func (c *Cursor) Poll() (event duty.Event, found bool, err error) {
	consume := func(delivery *Delivery) bool {
		event, found = c.copyEvent(delivery), true
		return false
	}
	err = c.readBatch(context.Background(), c.log.snapshot.Load(), math.MaxUint64, consume)
	if errors.Is(err, errNoEvent) {
		c.deliverNotice(consume)
	}
	if isTemporary(err) {
		err = nil
	}
	return event, found, err
}

// Next waits for the next event. It returns io.EOF after the last slot. An error consumes no event.
func (c *Cursor) Next(ctx context.Context) (event duty.Event, err error) {
	err = c.NextBatch(ctx, func(delivery *Delivery) bool {
		event = c.copyEvent(delivery)
		return false
	})
	c.ConfirmDeliveries()
	return event, err
}

// copyEvent returns an event that stays valid after the read. Unfiltered rows are immutable and need no copy.
func (c *Cursor) copyEvent(delivery *Delivery) duty.Event {
	event := delivery.Event
	if c.filter.clusters != nil {
		event.Validators, event.Definitions = slices.Clone(event.Validators), slices.Clone(event.Definitions)
	}
	return event
}

// NextBatch waits for an event, then passes the available events to consume until that returns false.
// consume must not block or retain its argument or the event's slices. If NextBatch returns an error, it has not
// called consume.
func (c *Cursor) NextBatch(ctx context.Context, consume func(*Delivery) bool) error {
	c.waitForRetry(ctx)
	for ctx.Err() == nil {
		current := c.log.snapshot.Load()
		switch err := c.readAvailable(ctx, current, consume); {
		case errors.Is(err, errNoEvent):
			if c.deliverNotice(consume) {
				return nil
			}
			if err := c.waitForChange(ctx, current); err != nil {
				return err
			}
		case errors.Is(err, errReadPending):
			c.waitForRead(ctx, nil)
		case errors.Is(err, errClockUnconfirmed):
			time.Sleep(clockRetryInterval)
		case errors.Is(err, duty.ErrStoreRead) && !c.position.isLossReported:
			c.retryAt = time.Now().Add(readRetryDelay)
			return err
		case !errors.Is(err, errGroupEnded):
			return err
		}
	}
	return ctx.Err()
}

// TryNextBatch is NextBatch for the tryResume of SetResumeFuncs. It returns ErrWouldBlock instead of waiting for the
// archive or the clock.
func (c *Cursor) TryNextBatch(consume func(*Delivery) bool) error {
	for {
		current := c.log.snapshot.Load()
		if c.needsArchive(current) {
			return ErrWouldBlock
		}
		switch err := c.readBatch(context.Background(), current, math.MaxUint64, consume); {
		case errors.Is(err, errClockUnconfirmed):
			return ErrWouldBlock
		case !errors.Is(err, errNoEvent):
			return err
		case c.deliverNotice(consume):
			return nil
		case c.log.notifier.parkCursor(c, current):
			return ErrParked
		}
	}
}

func (c *Cursor) needsArchive(current *snapshot) bool {
	return current != nil && c.position.slot < current.getOldestSlot()
}

// waitForRetry keeps a caller that repeats a failed read at once from spinning.
func (c *Cursor) waitForRetry(ctx context.Context) {
	if c.retryAt.IsZero() {
		return
	}
	select {
	case <-time.After(time.Until(c.retryAt)):
		c.retryAt = time.Time{}
	case <-ctx.Done():
	case <-c.closed:
	case <-c.log.closed:
	}
}

// readAvailable is readBatch, under the replay queue's lock if the cursor is behind the slots in memory.
func (c *Cursor) readAvailable(ctx context.Context, current *snapshot, consume func(*Delivery) bool) error {
	if c.replay.lockedQueue == nil {
		if !c.needsArchive(current) {
			return c.readBatch(ctx, current, math.MaxUint64, consume)
		}
		queue, group := c.log.selectReplayQueue(c.position.slot, current.headSlot)
		if err := queue.acquireLock(ctx, c, group); err != nil {
			return err
		}
	}
	defer c.replay.lockedQueue.releaseLock(c)
	if c.replay.groupEnd != resumeGroup {
		c.log.WaitForLiveDeliveries()
	}
	return c.readBatch(ctx, c.log.snapshot.Load(), c.replay.groupEnd, consume)
}

// waitForChange returns nil if the read that found no event in previous is to be repeated, and otherwise ErrParked.
func (c *Cursor) waitForChange(ctx context.Context, previous *snapshot) error {
	if !c.log.notifier.parkCursor(c, previous) {
		return nil
	}
	if c.resume != nil {
		return ErrParked
	}
	defer c.log.notifier.resumeCursor(c)
	select {
	case <-c.wakeup:
	case <-ctx.Done():
	}
	return nil
}

func (c *Cursor) checkOpen() error {
	switch {
	case c.isClosed.Load():
		return ErrClosed
	case c.log.isStopped():
		return ErrStopped
	}
	return nil
}
