package beacontest

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"time"
)

// requestQueue implements Capacity without a worker: a request's time of service is known when it arrives.
type requestQueue struct {
	capacity *Capacity
	// tickets holds the requests that are queued or in service, in the order of arrival.
	tickets   []ticket
	busyUntil time.Duration
}

// ticket is the interval in which the worker serves a request.
type ticket struct{ start, end time.Duration }

// noTicket is the ticket of a request that is not queued.
var noTicket = ticket{-Never, -Never}

func (q *requestQueue) getServiceTime(endpoint Endpoint, rowCount uint64) time.Duration {
	cost := q.capacity.Costs[endpoint]
	serviceTime := cost.PerRequest + cost.PerRow*time.Duration(rowCount)
	if q.capacity.RequestsPerSecond > 0 {
		serviceTime += time.Duration(float64(time.Second) / q.capacity.RequestsPerSecond)
	}
	if q.capacity.RowsPerSecond > 0 {
		serviceTime += time.Duration(float64(time.Second) * float64(rowCount) / q.capacity.RowsPerSecond)
	}
	return serviceTime
}

func (q *requestQueue) addRequest(endpoint Endpoint, rowCount uint64, at time.Duration) (ticket, error) {
	serviceTime := q.getServiceTime(endpoint, rowCount)
	if serviceTime == 0 {
		return noTicket, nil
	}
	for len(q.tickets) > 0 && q.tickets[0].end <= at {
		q.tickets = q.tickets[1:]
	}
	if len(q.tickets) == 0 {
		q.busyUntil = at
	}
	if queueLength := cmp.Or(q.capacity.QueueLength, DefaultQueueLength); len(q.tickets) > queueLength {
		err := newStatusError(cmp.Or(q.capacity.StatusCode, http.StatusTooManyRequests),
			"request queue is full at queue_length %d", queueLength)
		err.RetryAfter = max(err.RetryAfter, (q.busyUntil - at + time.Second - 1).Truncate(time.Second))
		return noTicket, err
	}
	start := max(q.busyUntil, at)
	q.busyUntil = start + serviceTime
	q.tickets = append(q.tickets, ticket{start, q.busyUntil})
	return ticket{start, q.busyUntil}, nil
}

// cancelRequest gives the service time of a request that still waits to the requests that arrive later.
// A request that is in service costs its whole service time.
func (q *requestQueue) cancelRequest(cancelled ticket, at time.Duration) {
	if index := slices.Index(q.tickets, cancelled); index >= 0 && at < cancelled.start {
		q.tickets = slices.Delete(q.tickets, index, index+1)
		q.busyUntil -= cancelled.end - cancelled.start
	}
}

// maxCountedSeconds bounds the counter's memory to one day of traffic.
const maxCountedSeconds = 24 * 60 * 60

// RequestCount holds the counters of one second.
type RequestCount struct {
	// At is the start of the second, and UnixSecond the same time.
	At         time.Duration `json:"at_ns"`
	UnixSecond int64         `json:"unix_second"`
	// Requests counts arrivals, whatever their outcome.
	Requests map[Endpoint]uint64 `json:"requests"`
	// RowCount is the number of rows in the requests that were not rejected.
	RowCount uint64 `json:"row_count"`
	// RejectedCount is the number of requests that met the rate limit or a full queue.
	RejectedCount uint64 `json:"rejected_count"`
	// CancelledCount is the number of requests that were cancelled while queued or in service.
	CancelledCount uint64 `json:"cancelled_count"`
}

// getSecond returns the counters of the second that contains at. The caller holds the mutex.
func (n *Node) getSecond(at time.Duration) *RequestCount {
	if at = at.Truncate(time.Second); len(n.counts) == 0 || n.counts[len(n.counts)-1].At < at {
		second := RequestCount{At: at, UnixSecond: n.genesisTime.Add(at).Unix(), Requests: map[Endpoint]uint64{}}
		n.counts = append(n.counts[max(0, len(n.counts)+1-maxCountedSeconds):], second)
	}
	return &n.counts[len(n.counts)-1]
}

func (c *RequestCount) addRequest(endpoint Endpoint, rowCount uint64, rejection error) {
	c.Requests[endpoint]++
	if rejection != nil {
		c.RejectedCount++
	} else {
		c.RowCount += rowCount
	}
}

// GetRequestCounts returns the counters of the last 86,400 seconds that had traffic, oldest first.
func (n *Node) GetRequestCounts() []RequestCount {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	counts := append([]RequestCount{}, n.counts...)
	if last := len(counts) - 1; last >= 0 {
		counts[last].Requests = maps.Clone(counts[last].Requests) // Only the last second still changes.
	}
	return counts
}

// CountRequests returns the sum of GetRequestCounts for endpoint.
func (n *Node) CountRequests(endpoint Endpoint) (total uint64) {
	for _, count := range n.GetRequestCounts() {
		total += count.Requests[endpoint]
	}
	return total
}
