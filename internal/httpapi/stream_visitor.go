package httpapi

import (
	"sync"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/internal/lowpriority"
)

const (
	// heartbeatInterval is the longest time without a write. It lets a client detect a dead connection.
	heartbeatInterval = 3 * time.Second
	// visitInterval is half of the shortest backoff limit. A heartbeat comes up to that much early, to share a visit.
	visitInterval = 500 * time.Millisecond
)

// streamVisitor sends the heartbeats of all streams and updates their backoff limits, with one timer and at a low
// priority.
type streamVisitor struct {
	streams *streamGroup
	work    lowpriority.Queue
	// origin is the zero of each stream's lastWriteAt.
	origin time.Time
	// hasNewWrites is true if a stream has written since the start of the last visit.
	hasNewWrites atomic.Bool
	visitMutex   sync.Mutex

	timerMutex sync.Mutex
	// timer is nil unless a visit is scheduled for nextVisitAt.
	timer       *time.Timer
	nextVisitAt time.Time
}

func newStreamVisitor(streams *streamGroup) *streamVisitor {
	return &streamVisitor{streams: streams, work: lowpriority.NewQueue(1, lowpriority.TimeSlice), origin: time.Now()}
}

// recordWrite postpones the stream's heartbeat, and schedules a check of its socket.
func (v *streamVisitor) recordWrite(written *stream) {
	written.lastWriteAt.Store(int64(time.Since(v.origin)))
	if !v.hasNewWrites.Load() && !v.hasNewWrites.Swap(true) {
		v.scheduleVisit(time.Now().Add(visitInterval))
	}
}

// scheduleVisit keeps an earlier visit.
func (v *streamVisitor) scheduleVisit(instant time.Time) {
	v.timerMutex.Lock()
	defer v.timerMutex.Unlock()
	if v.timer == nil || (instant.Before(v.nextVisitAt) && v.timer.Stop()) {
		v.timer, v.nextVisitAt = time.AfterFunc(time.Until(instant), v.visitStreams), instant
	}
}

func (v *streamVisitor) visitStreams() {
	v.visitMutex.Lock()
	defer v.visitMutex.Unlock()
	v.timerMutex.Lock()
	v.timer = nil
	v.timerMutex.Unlock()
	v.hasNewWrites.Store(false)
	now, delay, streams := time.Since(v.origin), heartbeatInterval, v.streams.listStreams()
	for _, open := range streams {
		delay = min(delay, v.visitStream(open, now))
	}
	if len(streams) > 0 {
		v.scheduleVisit(v.origin.Add(now + delay))
	}
}

// visitStream returns the time from now until the stream needs its next visit.
func (v *streamVisitor) visitStream(open *stream, now time.Duration) time.Duration {
	writtenAt := time.Duration(open.lastWriteAt.Load())
	untilHeartbeat := writtenAt + heartbeatInterval - now
	// An overdue heartbeat shows a blocked write, which can have begun just after its socket was checked.
	needsCheck := open.acknowledgedWriteAt != writtenAt || untilHeartbeat < -visitInterval
	needsHeartbeat := untilHeartbeat < visitInterval
	if !needsCheck && !needsHeartbeat {
		return untilHeartbeat
	}
	v.work.RunTask(func() {
		open.cursor.GetLog().WaitForBroadcast()
		if needsCheck && open.updateBackoffLimit() {
			open.acknowledgedWriteAt = writtenAt
		}
		if needsHeartbeat {
			open.writeHeartbeat()
		}
	})
	if needsHeartbeat || open.acknowledgedWriteAt != writtenAt {
		return visitInterval
	}
	return untilHeartbeat
}
