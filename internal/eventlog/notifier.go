package eventlog

import (
	"container/list"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clusterset"
	"bifrost.internal/dutyd/internal/record"
)

// wakeBatchSize bounds the subscribers that are runnable at once. The Go scheduler has no priorities, so the actor
// would otherwise wait in a run queue behind all of them. See journal/cursor-log.md.
const wakeBatchSize = 32

// allClusters is the key of cursors without a cluster filter.
const allClusters record.ClusterKey = 0

// notifier wakes the cursors that an event concerns. The publisher signals the dispatcher, a goroutine that runs from
// the first wait of a cursor until none is open. It wakes one batch, and the last cursor of each batch to resume wakes
// the next, before it returns to its subscriber. So no wake-up depends on a subscriber's speed.
type notifier struct {
	snapshot   *atomic.Pointer[snapshot]
	signal     chan struct{}
	dispatcher sync.WaitGroup
	// noticeCursorCount counts the cursors that have selected a notice, and payloadCursorCount a payload notice.
	noticeCursorCount, payloadCursorCount atomic.Int64
	// clusterCursorCount counts the cursors that have a cluster filter.
	clusterCursorCount atomic.Int64

	mutex                    sync.Mutex
	isDispatching, isStopped bool
	// dispatched is the end of the events whose cursors have been queued.
	dispatched logEnd
	cursors    []*Cursor
	// byCluster holds lists of *Cursor.
	byCluster map[record.ClusterKey]*list.List
	// priorityQueue holds the unfiltered cursors and those whose cluster has a new duty. It is drained first, so
	// that a proposal does not wait for the broadcast of its slot event.
	priorityQueue []*Cursor
	// cursors[:broadcastCount] have not been woken for the last event that concerns every cursor.
	broadcastCount int
	// cursors[:noticeCount] have not been considered for the last new notice.
	noticeCount int
	// runnableCount counts the cursors that were woken and have not resumed.
	runnableCount int
	// drained is closed when priorityQueue becomes empty. It is nil while nobody waits for that.
	drained chan struct{}
}

// waitState is a cursor's part of the notifier. The notifier's mutex guards it.
type waitState struct {
	isParked, isQueued bool
	index              int // in notifier.cursors
	// elements holds the cursor's element in notifier.byCluster, for each of its cluster keys.
	elements []*list.Element
}

func (n *notifier) addCursor(cursor *Cursor) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.listByCluster(cursor)
	cursor.wait.index = len(n.cursors)
	n.cursors = append(n.cursors, cursor)
	n.countNoticeCursor(cursor, 1)
}

func (n *notifier) listByCluster(cursor *Cursor) {
	clusters := cursor.clusters.Load()
	for _, key := range clusters.GetKeys() {
		if n.byCluster[key] == nil {
			n.byCluster[key] = list.New()
		}
		cursor.wait.elements = append(cursor.wait.elements, n.byCluster[key].PushBack(cursor))
	}
	if clusters != nil {
		n.clusterCursorCount.Add(1)
	}
}

func (n *notifier) unlistByCluster(cursor *Cursor) {
	clusters := cursor.clusters.Load()
	for index, key := range clusters.GetKeys() {
		n.byCluster[key].Remove(cursor.wait.elements[index])
		if n.byCluster[key].Len() == 0 {
			delete(n.byCluster, key)
		}
	}
	cursor.wait.elements = nil
	if clusters != nil {
		n.clusterCursorCount.Add(-1)
	}
}

// moveCursor lists a cursor under other clusters, unless it is closed.
func (n *notifier) moveCursor(cursor *Cursor, clusters *clusterset.Set) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !isClosed(cursor.closed) {
		n.unlistByCluster(cursor)
		cursor.clusters.Store(clusters)
		n.listByCluster(cursor)
	}
}

func (n *notifier) countNoticeCursor(cursor *Cursor, delta int64) {
	if len(cursor.filter.notices) > 0 {
		n.noticeCursorCount.Add(delta)
	}
	if slices.Contains(cursor.filter.notices, duty.PayloadNotice) {
		n.payloadCursorCount.Add(delta)
	}
}

// removeCursor takes constant time per cluster. It also wakes the cursor if it is parked.
func (n *notifier) removeCursor(cursor *Cursor) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	// The last cursor moves to a lower index, so a broadcast that has not reached it still does.
	index, lastIndex := cursor.wait.index, len(n.cursors)-1
	n.cursors[index] = n.cursors[lastIndex]
	n.cursors[index].wait.index = index
	n.cursors = slices.Delete(n.cursors, lastIndex, lastIndex+1)
	n.broadcastCount, n.noticeCount = min(n.broadcastCount, len(n.cursors)), min(n.noticeCount, len(n.cursors))
	n.unlistByCluster(cursor)
	n.countNoticeCursor(cursor, -1)
	n.wakeCursor(cursor)
	if len(n.cursors) == 0 {
		n.signalDispatcher()
	}
}

func (n *notifier) listCursors() []*Cursor {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.cursors)
}

// wakeNoticeCursors wakes the cursors that have selected a notice, after those with a new duty.
func (n *notifier) wakeNoticeCursors() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.noticeCount = len(n.cursors)
	n.wakeBatch()
}

// signalDispatcher never blocks, and does not take the mutex.
func (n *notifier) signalDispatcher() {
	select {
	case n.signal <- struct{}{}:
	default:
	}
}

// stopDispatcher also wakes every cursor.
func (n *notifier) stopDispatcher() {
	n.mutex.Lock()
	n.isStopped, n.broadcastCount = true, len(n.cursors)
	n.wakeBatch()
	n.mutex.Unlock()
	n.signalDispatcher()
	n.dispatcher.Wait()
}

func (n *notifier) runDispatcher() {
	for n.dispatchEvents() {
		<-n.signal
	}
}

// dispatchEvents queues the cursors of the events that were published since its last call. It returns false if the
// dispatcher must exit.
func (n *notifier) dispatchEvents() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isDispatching = !n.isStopped && len(n.cursors) > 0; !n.isDispatching {
		return false
	}
	current, start := n.snapshot.Load(), n.dispatched
	if n.dispatched = current.getEnd(); n.dispatched == start || current == nil {
		return true
	}
	n.enqueueCluster(allClusters)
	n.wakeBatch()
	if start.chain != current.chain || start.slot != current.headSlot || start.heldEnd != current.heldEnd {
		n.broadcastCount, start.recordCount = len(n.cursors), 0
	}
	if unfiltered := n.byCluster[allClusters]; unfiltered == nil || unfiltered.Len() < len(n.cursors) {
		// Finding 10,000 clusters takes a millisecond, and the woken cursors need the mutex and a processor to resume.
		n.mutex.Unlock()
		runtime.Gosched()
		n.mutex.Lock()
		for index := start.recordCount; index < len(current.headRecords); index++ {
			n.enqueueRows(current.headRecords[index].Rows)
		}
	}
	n.wakeBatch()
	return true
}

// enqueueRows restarts the broadcast for an event without rows, because every cluster filter keeps it.
func (n *notifier) enqueueRows(rows *record.Rows) {
	switch {
	case rows.Len() == 0:
		n.broadcastCount = len(n.cursors)
	case rows.Len() < len(n.byCluster):
		for _, key := range rows.Clusters {
			n.enqueueCluster(key)
		}
	default:
		index := rows.GetClusterIndex()
		for key := range n.byCluster {
			if index.HasCluster(key) {
				n.enqueueCluster(key)
			}
		}
	}
}

func (n *notifier) enqueueCluster(key record.ClusterKey) {
	cursors := n.byCluster[key]
	if cursors == nil {
		return
	}
	for element := cursors.Front(); element != nil; element = element.Next() {
		if cursor := element.Value.(*Cursor); !cursor.wait.isQueued {
			cursor.wait.isQueued = true
			n.priorityQueue = append(n.priorityQueue, cursor)
		}
	}
}

// wakeBatch does nothing until the previous batch has resumed.
func (n *notifier) wakeBatch() {
	if n.runnableCount > 0 {
		return
	}
	for n.runnableCount < wakeBatchSize && len(n.priorityQueue) > 0 {
		cursor := n.priorityQueue[0]
		n.priorityQueue = n.priorityQueue[1:]
		cursor.wait.isQueued = false
		n.wakeCursor(cursor)
	}
	if len(n.priorityQueue) == 0 && n.drained != nil {
		close(n.drained)
		n.drained = nil
	}
	for n.runnableCount < wakeBatchSize && n.broadcastCount > 0 {
		n.broadcastCount--
		n.wakeCursor(n.cursors[n.broadcastCount])
	}
	for n.runnableCount < wakeBatchSize && n.noticeCount > 0 {
		if n.noticeCount--; len(n.cursors[n.noticeCount].filter.notices) > 0 {
			n.wakeCursor(n.cursors[n.noticeCount])
		}
	}
}

// wakeCursor skips a cursor that is not parked: it reads the current snapshot before it parks.
func (n *notifier) wakeCursor(cursor *Cursor) {
	if !cursor.wait.isParked {
		return
	}
	cursor.wait.isParked = false
	switch {
	case cursor.resume == nil:
		cursor.wakeup <- struct{}{}
	case isClosed(cursor.closed):
		return
	default:
		go func() {
			n.resumeCursor(cursor)
			cursor.resume()
		}()
	}
	n.runnableCount++
}

// parkCursor requests one wake-up. It returns false instead if the cursor has more to read than it found in previous.
// A caller that waits on the cursor's wakeup channel must then call resumeCursor.
func (n *notifier) parkCursor(cursor *Cursor, previous *snapshot) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.snapshot.Load() != previous || cursor.checkOpen() != nil || cursor.hasUnseenNotice() {
		return false
	}
	cursor.wait.isParked = true
	if !n.isDispatching && !n.isStopped {
		n.isDispatching, n.dispatched = true, previous.getEnd()
		n.dispatcher.Go(n.runDispatcher)
	}
	return true
}

func (n *notifier) resumeCursor(cursor *Cursor) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if cursor.wait.isParked {
		cursor.wait.isParked = false
		return
	}
	select {
	case <-cursor.wakeup: // The wait ended for another cause and left the signal in the channel.
	default:
	}
	n.runnableCount--
	n.wakeBatch()
}

// waitUntilDrained returns once priorityQueue is empty.
func (n *notifier) waitUntilDrained() {
	n.mutex.Lock()
	if len(n.priorityQueue) > 0 && n.drained == nil {
		n.drained = make(chan struct{})
	}
	drained := n.drained
	n.mutex.Unlock()
	if drained != nil {
		<-drained
	}
}
