package beacontest

import (
	"maps"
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

// getSecond returns the counters of the second that contains at. The caller holds the mutex.
func (n *Node) getSecond(at time.Duration) *RequestCount {
	if at = at.Truncate(time.Second); len(n.counts) == 0 || n.counts[len(n.counts)-1].At < at {
		second := RequestCount{At: at, UnixSecond: n.genesisTime.Add(at).Unix(), Requests: map[Endpoint]uint64{}}
		n.counts = append(n.counts[max(0, len(n.counts)+1-maxCountedSeconds):], second)
	}
	return &n.counts[len(n.counts)-1]
}

func (c *RequestCount) addRequest(endpoint Endpoint, rowCount uint64, rejection error) {
	if c.Requests[endpoint]++; rejection != nil {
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
