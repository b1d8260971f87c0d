package eventlog

import (
	"cmp"
	"container/list"
	"context"
	"math"
	"sync"

	"bifrost.internal/dutyd/duty"
)

const (
	// groupSlotCount is the length of the aligned slot ranges by which waiting cursors are grouped.
	groupSlotCount = 32
	// ResumeSlotCount is the lag up to which a cursor uses a queue of its own. After a restart every subscriber
	// resumes in the archive, and still needs the duties of the slot in progress, even if the read of an older slot
	// hangs.
	ResumeSlotCount = 8
	// resumeGroup is the key of those cursors' group.
	resumeGroup duty.Slot = math.MaxUint64
)

// replayQueue is the lock that a cursor holds while it reads slots from the archive, so all its cursors together use
// one core. The cursors that wait for one slot range acquire it consecutively, and the ranges are served in FIFO order.
// The first cursor of a group therefore fills the cache for the others, however small the cache is compared with the
// lag, and every cursor advances once per round. See journal/cursor-log.md.
type replayQueue struct {
	// mutex is shared by a log's queues, because it also guards each cursor's replayState.
	mutex     *sync.Mutex
	isBlocked bool
	// groups holds the lists of *Cursor that a cursor can join, by the last slot of their range.
	groups     map[duty.Slot]*list.List
	groupOrder []duty.Slot
	// activeGroup is being served. It accepts only its own cursors, which return for the rest of its range while that
	// is cached. So a large cluster causes no further read, and one range cannot starve the others.
	activeGroup *list.List
	limiter     *readLimiter
}

// replayState is a cursor's part of the replay queue. The queue's mutex guards it.
type replayState struct {
	// groupEnd is the key of the group for which the cursor requested the lock.
	groupEnd duty.Slot
	// lockedQueue is written only while the cursor waits or by its own goroutine, which reads it without the mutex.
	lockedQueue *replayQueue
	// group is the list that the cursor joined last. element is set while it waits there.
	group   *list.List
	element *list.Element
}

func newReplayQueue(mutex *sync.Mutex) *replayQueue {
	return &replayQueue{mutex: mutex, groups: map[duty.Slot]*list.List{}, limiter: newReadLimiter()}
}

// selectReplayQueue also returns the last slot that a cursor at slot may read under one acquisition of the queue.
func (l *Log) selectReplayQueue(slot, headSlot duty.Slot) (*replayQueue, duty.Slot) {
	if headSlot-slot <= ResumeSlotCount {
		return l.resumes, resumeGroup
	}
	return l.replays, slot - slot%groupSlotCount + groupSlotCount - 1
}

// acquireLock returns nil once cursor holds the lock. After ErrParked, the cursor is resumed when it does.
func (q *replayQueue) acquireLock(ctx context.Context, cursor *Cursor, group duty.Slot) error {
	if q.enqueueCursor(cursor, group) {
		return nil
	}
	if cursor.resume != nil {
		return ErrParked
	}
	select {
	case <-cursor.wakeup:
		return nil
	case <-cursor.closed:
	case <-cursor.log.closed:
	case <-ctx.Done():
	}
	if !q.dequeueCursor(cursor) {
		<-cursor.wakeup
		q.releaseLock(cursor)
	}
	return cmp.Or(cursor.checkOpen(), ctx.Err())
}

// enqueueCursor returns true if the lock was free, and is now the cursor's.
func (q *replayQueue) enqueueCursor(cursor *Cursor, group duty.Slot) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	state := &cursor.replay
	isContinuing := state.groupEnd == group && state.group == q.activeGroup
	state.groupEnd = group
	if !q.isBlocked {
		q.isBlocked, state.lockedQueue = true, q
		return true
	}
	if !isContinuing || state.group == nil {
		state.group = q.openGroup(group)
	}
	state.element = state.group.PushBack(cursor)
	return false
}

// openGroup returns the list that a new cursor of a range joins.
func (q *replayQueue) openGroup(group duty.Slot) *list.List {
	if q.groups[group] == nil {
		q.groups[group] = list.New()
		q.groupOrder = append(q.groupOrder, group)
	}
	return q.groups[group]
}

// dequeueCursor returns false if the cursor has been granted the lock.
func (q *replayQueue) dequeueCursor(cursor *Cursor) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return cursor.replay.leaveGroup()
}

func (s *replayState) leaveGroup() bool {
	if s.element == nil {
		return false
	}
	s.group.Remove(s.element)
	s.element = nil
	return true
}

func (q *replayQueue) releaseLock(owner *Cursor) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	owner.replay.lockedQueue = nil
	group := q.selectGroup()
	q.isBlocked = group != nil
	if !q.isBlocked {
		return
	}
	next := group.Front().Value.(*Cursor)
	next.replay.leaveGroup()
	next.replay.lockedQueue = q
	if next.resume != nil {
		go next.resume()
	} else {
		next.wakeup <- struct{}{}
	}
}

// hasActiveWaiters reports whether another cursor of the group that is being served waits.
func (q *replayQueue) hasActiveWaiters() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.activeGroup != nil && q.activeGroup.Len() > 0
}

// selectGroup returns the group whose first cursor is next, or nil if no cursor waits.
func (q *replayQueue) selectGroup() *list.List {
	for q.activeGroup == nil || q.activeGroup.Len() == 0 {
		if len(q.groupOrder) == 0 {
			return nil
		}
		q.activeGroup = q.groups[q.groupOrder[0]]
		delete(q.groups, q.groupOrder[0])
		q.groupOrder = q.groupOrder[1:]
	}
	return q.activeGroup
}
