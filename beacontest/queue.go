package beacontest

import (
	"cmp"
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
		err := newStatusError(cmp.Or(q.capacity.StatusCode, http.StatusTooManyRequests), "request queue is full at queue_length %d", queueLength)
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
