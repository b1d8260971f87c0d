package eventlog

import (
	"slices"
	"sync"

	"bifrost.internal/dutyd/internal/record"
)

// wakeBatchSize bounds the subscribers that are runnable at once. The Go scheduler has no priorities, so the actor
// would otherwise wait in a run queue behind all of them. See journal/cursor-log.md.
const wakeBatchSize = 32

// allClusters is the key of cursors without a cluster filter.
const allClusters record.ClusterKey = 0

// notifier wakes the cursors that an event concerns. The publisher wakes one batch, and the last cursor of each batch
// to resume wakes the next, before it returns to its subscriber. So no wake-up depends on a subscriber's speed.
type notifier struct {
	mutex     sync.Mutex
	cursors   []*Cursor
	byCluster map[record.ClusterKey][]*Cursor
	// priorityQueue holds the unfiltered cursors and those whose cluster has a new duty. It is drained first, so
	// that a proposal does not wait for the broadcast of its slot event.
	priorityQueue []*Cursor
	// cursors[:broadcastCount] have not been woken for the last event that concerns every cursor.
	broadcastCount int
	// runnableCount counts the cursors that were woken and have not resumed.
	runnableCount int
}

// waitState is a cursor's part of the notifier. The notifier's mutex guards it.
type waitState struct {
	wakeup         chan struct{}
	parked, queued bool
	index          int // in notifier.cursors
}

func (n *notifier) addCursor(cursor *Cursor) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	cursor.wait.index = len(n.cursors)
	n.cursors = append(n.cursors, cursor)
	n.byCluster[cursor.filter.cluster] = append(n.byCluster[cursor.filter.cluster], cursor)
}

// removeCursor also wakes the cursor if it is parked.
func (n *notifier) removeCursor(cursor *Cursor) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	// The last cursor moves to a lower index, so a broadcast that has not reached it still does.
	index, lastIndex := cursor.wait.index, len(n.cursors)-1
	n.cursors[index] = n.cursors[lastIndex]
	n.cursors[index].wait.index = index
	n.cursors = slices.Delete(n.cursors, lastIndex, lastIndex+1)
	n.broadcastCount = min(n.broadcastCount, len(n.cursors))
	key := cursor.filter.cluster
	n.byCluster[key] = slices.DeleteFunc(n.byCluster[key], func(other *Cursor) bool { return other == cursor })
	if len(n.byCluster[key]) == 0 {
		delete(n.byCluster, key)
	}
	n.wakeCursor(cursor)
}

func (n *notifier) listCursors() []*Cursor {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.cursors)
}

func (n *notifier) notifyRecords(records []record.Record) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.enqueueCluster(allClusters)
	if len(n.byCluster[allClusters]) < len(n.cursors) {
		for index := range records {
			n.enqueueRows(records[index].Rows)
		}
	}
	n.wakeBatch()
}

func (n *notifier) notifyAll() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.broadcastCount = len(n.cursors)
	n.wakeBatch()
}

// enqueueRows restarts the broadcast for an event without rows, because every cluster filter keeps it.
func (n *notifier) enqueueRows(rows *record.Rows) {
	if rows.Len() == 0 {
		n.broadcastCount = len(n.cursors)
		return
	}
	for _, key := range rows.Clusters {
		if key != allClusters {
			n.enqueueCluster(key)
		}
	}
}

func (n *notifier) enqueueCluster(key record.ClusterKey) {
	for _, cursor := range n.byCluster[key] {
		if !cursor.wait.queued {
			cursor.wait.queued = true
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
		cursor.wait.queued = false
		n.wakeCursor(cursor)
	}
	for n.runnableCount < wakeBatchSize && n.broadcastCount > 0 {
		n.broadcastCount--
		n.wakeCursor(n.cursors[n.broadcastCount])
	}
}

// wakeCursor skips a cursor that is not parked: it reads the current snapshot before it parks.
func (n *notifier) wakeCursor(cursor *Cursor) {
	if cursor.wait.parked {
		cursor.wait.parked = false
		n.runnableCount++
		cursor.wait.wakeup <- struct{}{}
	}
}

// parkCursor requests one signal on the cursor's wakeup channel. The caller must then call resumeCursor.
func (n *notifier) parkCursor(cursor *Cursor) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	cursor.wait.parked = true
}

func (n *notifier) resumeCursor(cursor *Cursor) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if cursor.wait.parked {
		cursor.wait.parked = false
		return
	}
	select {
	case <-cursor.wait.wakeup: // The wait ended for another cause and left the signal in the channel.
	default:
	}
	n.runnableCount--
	n.wakeBatch()
}
