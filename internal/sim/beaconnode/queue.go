package beaconnode

import (
	"cmp"
	"context"
	"net/http"
	"sync/atomic"
	"time"
)

// requestQueue implements Capacity.
type requestQueue struct {
	capacity Capacity
	// admitted holds one element per request that is queued or in service.
	admitted chan struct{}
	// worker holds the time at which the last request finished, unless one is in service. Receivers are served in
	// FIFO order. Service starts at that time and not at the wake-up, so timer latency costs no throughput.
	worker chan time.Time
	// backlog is the total service time of the admitted requests, in nanoseconds.
	backlog atomic.Int64
}

func newRequestQueue(capacity Capacity) *requestQueue {
	capacity.QueueLength = cmp.Or(capacity.QueueLength, DefaultQueueLength)
	capacity.StatusCode = cmp.Or(capacity.StatusCode, http.StatusTooManyRequests)
	queue := &requestQueue{capacity: capacity, admitted: make(chan struct{}, capacity.QueueLength+1), worker: make(chan time.Time, 1)}
	queue.worker <- time.Time{}
	return queue
}

func (q *requestQueue) getServiceTime(rowCount uint64) time.Duration {
	var seconds float64
	if q.capacity.RequestsPerSecond > 0 {
		seconds += 1 / q.capacity.RequestsPerSecond
	}
	if q.capacity.RowsPerSecond > 0 {
		seconds += float64(rowCount) / q.capacity.RowsPerSecond
	}
	return time.Duration(seconds * float64(time.Second))
}

// waitForService blocks until the worker has served a request of rowCount rows. A request that is cancelled while
// queued costs nothing; one that is cancelled in service costs its whole service time.
func (q *requestQueue) waitForService(ctx context.Context, rowCount uint64) error {
	serviceTime := q.getServiceTime(rowCount)
	if serviceTime == 0 {
		return nil
	}
	select {
	case q.admitted <- struct{}{}:
		defer func() { <-q.admitted }()
	default:
		err := newAPIError(q.capacity.StatusCode, "request queue is full at queue_length %d", q.capacity.QueueLength)
		err.retryAfter = time.Duration(q.backlog.Load())
		return err
	}
	q.backlog.Add(int64(serviceTime))
	defer q.backlog.Add(-int64(serviceTime))

	arrivalTime := time.Now()
	select {
	case <-ctx.Done():
		return ctx.Err()
	case startTime := <-q.worker:
		if startTime.Before(arrivalTime) {
			startTime = arrivalTime
		}
		finishTime := startTime.Add(serviceTime)
		defer func() { q.worker <- finishTime }()
		return sleepFor(ctx, time.Until(finishTime))
	}
}
