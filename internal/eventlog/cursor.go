package eventlog

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// clockRetryInterval is how often a cursor that holds back a fired duty checks whether the clock is confirmed.
const clockRetryInterval = 5 * time.Millisecond

// Cursor is one subscriber's position in the log. Only Close is safe to call concurrently with its other methods.
type Cursor struct {
	log      *Log
	name     string
	filter   filter
	lastSlot duty.Slot
	position position
	// delivery is the event being delivered. It is a field so that a read allocates nothing.
	delivery Delivery
	// selection backs the rows of delivery if the cursor has a cluster filter. It is set only during a read.
	selection *record.Rows
	wait      waitState

	// reportedSlot is the slot of the last delivered event, or the first slot before any delivery.
	reportedSlot    atomic.Uint64
	encoded, closed atomic.Bool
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
	cursor.wait.wakeup = make(chan struct{}, 1)
	cursor.position = l.getStartPosition(&options)
	cursor.reportedSlot.Store(uint64(cursor.position.slot))
	l.notifier.addCursor(cursor)
	return cursor, nil
}

// EnableEncoding declares that the subscriber calls GetSharedJSONSuffix, so that PrepareRows encodes ahead of time.
func (c *Cursor) EnableEncoding() {
	if c.filter.cluster == allClusters && !c.filter.omitDefinitions && !c.encoded.Swap(true) {
		c.log.encodedCursorCount.Add(1)
	}
}

// Close makes blocked and future reads fail with ErrClosed. It is idempotent.
func (c *Cursor) Close() {
	if c.closed.Swap(true) {
		return
	}
	if c.encoded.Load() {
		c.log.encodedCursorCount.Add(-1)
	}
	c.log.notifier.removeCursor(c)
}

// Poll is Next without waiting: found is false if no event is available.
func (c *Cursor) Poll() (event duty.Event, found bool, err error) {
	err = c.readAvailable(c.log.snapshot.Load(), func(delivery *Delivery) bool {
		event, found = c.copyEvent(delivery), true
		return false
	})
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
	return event, err
}

// copyEvent returns an event that stays valid after the read. Unfiltered rows are immutable and need no copy.
func (c *Cursor) copyEvent(delivery *Delivery) duty.Event {
	event := delivery.Event
	if c.filter.cluster != allClusters {
		event.Validators, event.Definitions = slices.Clone(event.Validators), slices.Clone(event.Definitions)
	}
	return event
}

// NextBatch waits for an event, then passes the available events to consume until that returns false.
// consume must not block or retain its argument or the event's slices. If NextBatch returns an error, it has not
// called consume.
func (c *Cursor) NextBatch(ctx context.Context, consume func(*Delivery) bool) error {
	for ctx.Err() == nil {
		current := c.log.snapshot.Load()
		var err error
		if current != nil && c.position.slot < current.getOldestSlot() {
			err = c.replayArchive(ctx, consume)
		} else {
			err = c.readAvailable(current, consume)
		}
		if !isTemporary(err) {
			return err
		}
		var retry <-chan time.Time
		if errors.Is(err, errClockUnconfirmed) {
			retry = time.After(clockRetryInterval)
		}
		c.waitForChange(ctx, current, retry)
	}
	return ctx.Err()
}

// readAvailable returns nil if it has called consume. The error that ended such a batch recurs in the next call.
func (c *Cursor) readAvailable(current *snapshot, consume func(*Delivery) bool) error {
	c.selection = c.log.selectionBuffers.Get().(*record.Rows)
	defer func() {
		c.log.selectionBuffers.Put(c.selection)
		c.delivery, c.selection = Delivery{}, nil // An idle cursor must not keep definitions in memory.
	}()
	if err := c.readEvent(current); err != nil {
		return err
	}
	for hasEvent := true; hasEvent; {
		hasEvent = consume(&c.delivery) && c.readEvent(current) == nil
	}
	return nil
}

func (c *Cursor) waitForChange(ctx context.Context, previous *snapshot, retry <-chan time.Time) {
	c.log.notifier.parkCursor(c)
	defer c.log.notifier.resumeCursor(c)
	if c.log.snapshot.Load() != previous || c.checkOpen() != nil {
		return
	}
	select {
	case <-c.wait.wakeup:
	case <-retry:
	case <-ctx.Done():
	}
}

func (c *Cursor) checkOpen() error {
	switch {
	case c.closed.Load():
		return ErrClosed
	case c.log.isStopped():
		return ErrStopped
	}
	return nil
}
