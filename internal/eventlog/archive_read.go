package eventlog

import (
	"cmp"
	"context"
	"errors"
	"time"

	"bifrost.internal/dutyd/duty"
)

const (
	// stalledReadTimeout is how long a read of the archive can hold its replay queue. A read that takes longer waits
	// for the disk, and needs no processor.
	stalledReadTimeout = 500 * time.Millisecond
	// ReadAheadSlotCount is the number of further slots that a gateway's cursor requests while it waits for one. Each
	// takes two round trips to the replicas.
	ReadAheadSlotCount = 3
)

var errReadPending = errors.New("the read of the next slot has not returned")

// slotRead is one read of the archive. It has its own goroutine, because nothing can interrupt it.
type slotRead struct {
	cache    *slotCache
	slot     duty.Slot
	deadline time.Time
	// events is valid once done is closed.
	events slotEvents
	done   chan struct{}
}

// ensureRead returns the read of slot that is in progress, or starts one. It fails if limiter refuses it, or if
// logClosed is closed while it waits for limiter.
func (c *slotCache) ensureRead(slot duty.Slot, limiter *readLimiter, logClosed <-chan struct{}) *slotRead {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if read := c.reads[slot]; read != nil {
		return read
	}
	read := &slotRead{cache: c, slot: slot, deadline: time.Now().Add(stalledReadTimeout), done: make(chan struct{})}
	c.reads[slot] = read
	go func() {
		err := limiter.runRead(c.archive.GetLogNumber(slot), logClosed, func() { read.events = c.readSlot(slot) })
		if err != nil {
			read.events = slotEvents{slot: slot, err: err}
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.reads, slot)
		close(read.done)
	}()
	return read
}

// readArchive returns errReadPending if the cursor must release its replay queue and wait for b.pendingRead. Poll holds
// no queue, and starts no goroutine.
func (b *batch) readArchive(ctx context.Context, slot duty.Slot) (slotEvents, error) {
	cache, queue := &b.current.cache, b.replay.lockedQueue
	if queue == nil || !cache.archive.NeedsDisk(slot) {
		return cache.readSlot(slot), nil
	}
	if read := b.pendingRead; read == nil || read.cache != cache || read.slot != slot {
		if cached, found := cache.findSlot(slot); found {
			return cached, nil
		}
		b.pendingRead = cache.ensureRead(slot, queue.limiter, b.log.closed)
		if b.log.isPerValidator {
			b.readAhead(slot, queue.limiter)
		}
	}
	read := b.pendingRead
	if b.waitForRead(ctx, time.After(time.Until(read.deadline))); !isClosed(read.done) {
		return slotEvents{}, cmp.Or(b.checkOpen(), ctx.Err(), errReadPending)
	}
	b.pendingRead = nil
	return read.events, nil
}

func (b *batch) readAhead(slot duty.Slot, limiter *readLimiter) {
	cache, lastSlot := &b.current.cache, min(slot+ReadAheadSlotCount, b.lastSlot, b.current.getOldestSlot()-1)
	for next := slot + 1; next <= lastSlot; next++ {
		if _, found := cache.findSlot(next); !found {
			cache.ensureRead(next, limiter, b.log.closed)
		}
	}
}

// waitForRead returns when c.pendingRead is done, at timeout, which can be nil, or when the cursor or ctx ends.
func (c *Cursor) waitForRead(ctx context.Context, timeout <-chan time.Time) {
	select {
	case <-c.pendingRead.done:
	case <-timeout:
	case <-ctx.Done():
	case <-c.closed:
	case <-c.log.closed:
	}
}
