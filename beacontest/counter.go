package beacontest

import (
	"slices"
	"time"
)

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

type requestCounter struct{ seconds []countedSecond }

// countedSecond is a RequestCount that needs no allocation.
type countedSecond struct {
	at                                      time.Duration
	requestCounts                           [len(endpoints)]uint32
	rowCount, rejectedCount, cancelledCount uint64
}

func (c *requestCounter) getSecond(at time.Duration) *countedSecond {
	if at = at.Truncate(time.Second); len(c.seconds) == 0 || c.seconds[len(c.seconds)-1].at < at {
		c.seconds = append(c.seconds[max(0, len(c.seconds)+1-maxCountedSeconds):], countedSecond{at: at})
	}
	return &c.seconds[len(c.seconds)-1]
}

func (c *requestCounter) countRequest(endpoint Endpoint, rowCount uint64, isRejected bool, at time.Duration) {
	second := c.getSecond(at)
	second.requestCounts[slices.Index(endpoints[:], endpoint)]++
	if isRejected {
		second.rejectedCount++
	} else {
		second.rowCount += rowCount
	}
}

// GetRequestCounts returns the counters of the last 86,400 seconds that had traffic, oldest first.
func (n *Node) GetRequestCounts() []RequestCount {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	counts := make([]RequestCount, len(n.counter.seconds))
	for index, second := range n.counter.seconds {
		counts[index] = RequestCount{
			At: second.at, UnixSecond: n.genesisTime.Add(second.at).Unix(), Requests: map[Endpoint]uint64{},
			RowCount: second.rowCount, RejectedCount: second.rejectedCount, CancelledCount: second.cancelledCount,
		}
		for endpointIndex, count := range second.requestCounts {
			if count > 0 {
				counts[index].Requests[endpoints[endpointIndex]] = uint64(count)
			}
		}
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
