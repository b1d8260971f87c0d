package beaconnode

import (
	"maps"
	"sync"
	"time"
)

// maxCountedSeconds bounds the counter's memory to one day of traffic.
const maxCountedSeconds = 24 * 60 * 60

// RequestCount holds the counters of one second of true time.
type RequestCount struct {
	UnixSecond int64 `json:"unix_second"`
	// Requests counts arrivals, whatever their outcome.
	Requests map[Endpoint]uint64 `json:"requests"`
	// RowCount is the number of requested rows that passed the queue.
	RowCount uint64 `json:"row_count"`
	// RejectedCount is the number of requests that found the queue full.
	RejectedCount uint64 `json:"rejected_count"`
	// CancelledCount is the number of requests that were cancelled while queued or in service.
	CancelledCount uint64 `json:"cancelled_count"`
}

type requestCounter struct {
	mutex   sync.Mutex
	seconds []RequestCount
}

func (c *requestCounter) updateSecond(instant time.Time, update func(*RequestCount)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if second := instant.Unix(); len(c.seconds) == 0 || c.seconds[len(c.seconds)-1].UnixSecond < second {
		c.seconds = append(c.seconds, RequestCount{UnixSecond: second, Requests: map[Endpoint]uint64{}})
		c.seconds = c.seconds[max(0, len(c.seconds)-maxCountedSeconds):]
	}
	update(&c.seconds[len(c.seconds)-1])
}

// GetRequestCounts returns the counters of the last 86,400 seconds that had traffic, oldest first.
func (n *Node) GetRequestCounts() []RequestCount {
	n.counter.mutex.Lock()
	defer n.counter.mutex.Unlock()
	counts := append([]RequestCount{}, n.counter.seconds...)
	for index := range counts {
		counts[index].Requests = maps.Clone(counts[index].Requests)
	}
	return counts
}
