package eventlog

import (
	"container/list"
	"slices"
	"sync"
	"sync/atomic"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clusterset"
	"bifrost.internal/dutyd/internal/lowpriority"
	"bifrost.internal/dutyd/internal/record"
)

// allClusters is the key of cursors without a cluster filter.
const allClusters record.ClusterKey = 0

// notifier queues the parked cursors that an event concerns. dispatcher.go serves those queues.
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
	// pendingRows holds the rows of the dispatched events whose cursors are not in priorityQueue yet.
	pendingRows []*record.Rows
	// helperCount counts the goroutines that serve the queues beside the dispatcher.
	helperCount int
	// yields lets those goroutines give way to queries. Its first use creates it.
	yields lowpriority.Queue
	// dutiesDrained is closed when no cursor is queued for a duty, and broadcastDrained when none is queued at all.
	dutiesDrained, broadcastDrained drainSignal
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
	if !cursor.isClosed.Load() {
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

// removeCursor takes constant time per cluster. It also wakes the cursor if that waits on its channel.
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
	cursor.unpark()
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
	n.signalDispatcher()
}

// enqueueEvents queues the unfiltered cursors and the broadcast for the events since its last call. The clusters'
// cursors follow in enqueuePendingRows, because finding 10,000 of them takes a millisecond.
func (n *notifier) enqueueEvents() {
	current, start := n.snapshot.Load(), n.dispatched
	n.dispatched = current.getEnd()
	if n.dispatched == start || current == nil {
		return
	}
	n.enqueueCluster(allClusters)
	if start.chain != current.chain || start.slot != current.headSlot || start.blockedEnd != current.blockedEnd {
		n.broadcastCount, start.recordCount = len(n.cursors), 0
	}
	for index := start.recordCount; index < len(current.headRecords) && n.clusterCursorCount.Load() > 0; index++ {
		n.pendingRows = append(n.pendingRows, current.headRecords[index].Rows)
	}
}

func (n *notifier) enqueuePendingRows() {
	for _, rows := range n.pendingRows {
		n.enqueueRows(rows)
	}
	n.pendingRows = nil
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

// dequeueCursor returns nil if no cursor is queued, or if pendingRows must be enqueued first.
func (n *notifier) dequeueCursor() *Cursor {
	switch {
	case len(n.priorityQueue) > 0:
		cursor := n.priorityQueue[0]
		n.priorityQueue = n.priorityQueue[1:]
		cursor.wait.isQueued = false
		return cursor
	case len(n.pendingRows) > 0:
		return nil
	case n.broadcastCount > 0:
		n.broadcastCount--
		return n.cursors[n.broadcastCount]
	}
	for n.noticeCount > 0 {
		n.noticeCount--
		if len(n.cursors[n.noticeCount].filter.notices) > 0 {
			return n.cursors[n.noticeCount]
		}
	}
	return nil
}

func (n *notifier) hasQueuedDuties() bool { return len(n.priorityQueue)+len(n.pendingRows) > 0 }

func (n *notifier) hasQueuedCursors() bool {
	return n.hasQueuedDuties() || n.broadcastCount+n.noticeCount > 0
}

// unpark wakes a cursor without resume functions. It returns false if the cursor is not parked: such a cursor reads the
// current snapshot before it parks. It requires the notifier's mutex.
func (c *Cursor) unpark() bool {
	if !c.wait.isParked {
		return false
	}
	c.wait.isParked = false
	if c.resume == nil {
		c.wakeup <- struct{}{}
	}
	return true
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
	cursor.wait.isParked = false
	select {
	case <-cursor.wakeup: // The wait ended for another cause and left the signal in the channel.
	default:
	}
}
