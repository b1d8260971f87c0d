package eventlog

import (
	"cmp"
	"context"
	"errors"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clusterset"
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
	// clusters is nil in a read of the whole slot.
	clusters *clusterset.Set
	// events is valid once done is closed.
	events slotEvents
	done   chan struct{}
}

// isUsable is false on a nil receiver.
func (r *slotRead) isUsable(cache *slotCache, slot duty.Slot, needed *clusterset.Set) bool {
	isSameSlot := r != nil && r.cache == cache && r.slot == slot
	return isSameSlot && coversClusters(r.clusters, needed)
}

// ensureRead returns the read of slot that is in progress, or starts one. It fails if limiter refuses it, or if
// logClosed is closed while it waits for limiter.
func (c *slotCache) ensureRead(
	slot duty.Slot, needed *clusterset.Set, limiter *readLimiter, logClosed <-chan struct{},
) *slotRead {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if read := c.reads[slot]; read != nil && coversClusters(read.clusters, needed) {
		return read
	} else if read != nil || c.hasOtherClusters(slot, needed) {
		needed = nil // Another selection needs the slot too.
	}
	read := &slotRead{cache: c, slot: slot, deadline: time.Now().Add(stalledReadTimeout), done: make(chan struct{})}
	read.clusters = needed
	c.reads[slot] = read
	go func() {
		err := limiter.runRead(
			c.archive.GetLogNumber(slot),
			logClosed,
			func() { read.events = c.readClusterSlot(slot, needed) },
		)
		if err != nil {
			read.events = slotEvents{slot: slot, err: err}
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.reads[slot] == read {
			delete(c.reads, slot)
		}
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
	needed := b.getNeededClusters(slot)
	if !b.pendingRead.isUsable(cache, slot, needed) {
		if cached, found := cache.findSlot(slot, needed); found {
			return cached, nil
		}
		b.pendingRead = cache.ensureRead(slot, needed, queue.limiter, b.log.closed)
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
		needed := b.getNeededClusters(next)
		if _, found := cache.findSlot(next, needed); !found {
			cache.ensureRead(next, needed, limiter, b.log.closed)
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
