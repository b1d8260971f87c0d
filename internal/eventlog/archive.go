package eventlog

import (
	"container/list"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clusterset"
	"bifrost.internal/dutyd/internal/record"
)

const (
	// maxCacheBytes bounds the cached slots, unless minCacheSlotCount slots are larger.
	maxCacheBytes = 8 << 20
	// minCacheSlotCount holds the slots of one replay group together with those of the cursors that resume.
	minCacheSlotCount = groupSlotCount + ResumeSlotCount
)

// Archive reads the stored duty events.
type Archive interface {
	// ReadSlot returns a slot's records sorted by ID, without definitions. It is safe for concurrent use.
	// If the slot is damaged, it returns the readable records and codec.ErrCorrupt. If a read fails, it returns no
	// record. If records are pruned or deleted, it returns the others and record.ErrNoRecord.
	ReadSlot(duty.Slot) ([]record.Record, error)
	// NeedsDisk is false if ReadSlot would read no file for the slot. It performs no I/O.
	NeedsDisk(duty.Slot) bool
	// GetLogNumber returns the number of the first log that ReadSlot would read, or zero. It performs no I/O.
	GetLogNumber(duty.Slot) uint64
}

// slotEvents holds the duty events of one slot. It is immutable, and shared by all cursors.
type slotEvents struct {
	slot    duty.Slot
	records []record.Record
	// clusters is nil unless records has only the rows of those.
	clusters *clusterset.Set
	// err is set if records is incomplete because of a failure, and isPruned if the store no longer has all of them.
	err      error
	isPruned bool
	// hasReader is nil unless the events were read for the cache. It is set once a cursor of a gateway has loaded them.
	hasReader *atomic.Bool
}

// slotCache holds the slots that were last read from the archive, and evicts the least recently used.
type slotCache struct {
	archive Archive
	// readClusters is called only in a log with a ClusterReader.
	readClusters func(duty.Slot, []string) ([]record.Record, bool)

	mutex    sync.Mutex
	elements map[duty.Slot]*list.Element
	// undecided is the subset of elements that another replica's history can change.
	undecided map[duty.Slot]*list.Element
	useOrder  list.List // of slotEvents, the most recently used first
	sizeBytes int
	// reads holds the reads in progress, so cursors that need the same slot cause one. A read of the whole slot
	// replaces one of some clusters, here and in elements.
	reads map[duty.Slot]*slotRead
	// generation counts the calls of DropCachedSlots and DropUndecidedSlots.
	generation atomic.Uint64
}

// readSlot caches no result without records: a failed read can succeed later, and a long downtime must evict nothing.
func (c *slotCache) readSlot(slot duty.Slot) slotEvents {
	if cached, found := c.findSlot(slot, nil); found {
		return cached
	}
	generation := c.generation.Load()
	records, err := c.archive.ReadSlot(slot)
	events := slotEvents{slot: slot, records: records, err: err}
	if errors.Is(err, record.ErrNoRecord) {
		events.err, events.isPruned = nil, true
	}
	if len(records) == 0 {
		return events
	}
	return c.addSlot(events, generation)
}

// DropCachedSlots is called after a change of slots that the archive may have returned. The publisher calls it, after
// Start.
func (l *Log) DropCachedSlots() {
	c := &l.chain.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.generation.Add(1)
	clear(c.elements)
	clear(c.undecided)
	c.useOrder.Init()
	c.sizeBytes = 0
}

// DropUndecidedSlots is DropCachedSlots for a gateway whose replica has ended a slot. That changes no old slot that two
// replicas have decided, which a storm of resuming streams would otherwise rebuild three times per slot.
func (l *Log) DropUndecidedSlots() {
	c, current := &l.chain.cache, l.snapshot.Load()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.generation.Add(1)
	for _, element := range c.undecided {
		c.removeElement(element)
	}
	for offset := range duty.Slot(ResumeSlotCount + 1) {
		if element := c.elements[current.getEnd().slot-offset]; element != nil {
			c.removeElement(element)
		}
	}
}

// dropInconclusiveSlots makes a new cursor of a gateway ask the replicas again for its own slots. The cursors that are already open share
// such a result, because each would otherwise wait for the same timeout in turn. A result that no cursor has
// loaded stays, or a subscriber whose connections are shorter than that timeout would never get one. A
// cursor inside a decided slot asks again only if the rebuild has not waited for the replica that can prove the order.
func (c *slotCache) dropInconclusiveSlots(opened *Cursor) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for slot, element := range c.undecided {
		if opened.requested.slot <= slot && slot <= opened.lastSlot && element.Value.(slotEvents).hasReader.Load() {
			c.removeElement(element)
		}
	}
	if element := c.elements[opened.requested.slot]; element != nil {
		events := element.Value.(slotEvents)
		canGainOrder := events.records[0].IsOrderUnknown && !events.records[0].IsConcluded
		if canGainOrder && events.hasReader.Load() && opened.resumesInSlot(events.slot) {
			c.removeElement(element)
		}
	}
}

func (c *slotCache) removeElement(element *list.Element) {
	removed := c.useOrder.Remove(element).(slotEvents)
	delete(c.elements, removed.slot)
	delete(c.undecided, removed.slot)
	c.sizeBytes -= estimateBytes(removed.records)
}

func (c *slotCache) findSlot(slot duty.Slot, needed *clusterset.Set) (slotEvents, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element, found := c.elements[slot]
	if !found || !coversClusters(element.Value.(slotEvents).clusters, needed) {
		return slotEvents{}, false
	}
	c.useOrder.MoveToFront(element)
	return element.Value.(slotEvents), true
}

// addSlot returns events with hasReader. It does not cache them if their read began in an earlier generation.
func (c *slotCache) addSlot(events slotEvents, generation uint64) slotEvents {
	events.hasReader = new(atomic.Bool)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	existing := c.elements[events.slot]
	if generation != c.generation.Load() || (existing != nil && existing.Value.(slotEvents).clusters == nil) {
		return events
	}
	if existing != nil {
		c.removeElement(existing)
	}
	c.elements[events.slot] = c.useOrder.PushFront(events)
	if events.isPruned || slices.ContainsFunc(events.records, record.IsInconclusive) {
		c.undecided[events.slot] = c.elements[events.slot]
	}
	c.sizeBytes += estimateBytes(events.records)
	for c.sizeBytes > maxCacheBytes && c.useOrder.Len() > minCacheSlotCount {
		c.removeElement(c.useOrder.Back())
	}
	return events
}
