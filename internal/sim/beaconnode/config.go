package beaconnode

import (
	"fmt"
	"net/http"
	"time"

	"bifrost.internal/dutyd/internal/sim/chain"
)

// Config defines a node. With only Chain set, the node is healthy, has an exact clock and answers at once.
type Config struct {
	Chain chain.Config `json:"chain"`
	// Seed selects the node's latencies and losses. Nodes of one chain should have different seeds.
	Seed uint64 `json:"seed"`

	// HostClockOffset is true time minus the host's clock, for runs on several machines.
	HostClockOffset time.Duration `json:"host_clock_offset_ns"`
	// The node's clock is true time + ClockOffset + ClockRatePPM × the time since New. It determines the node's
	// current slot. Blocks, reorgs and faults follow true time.
	ClockOffset  time.Duration `json:"clock_offset_ns"`
	ClockRatePPM float64       `json:"clock_rate_ppm"`

	// LatencyP50 and LatencyP99 define a log-normal response time. A zero LatencyP99 makes it constant.
	LatencyP50 time.Duration `json:"latency_p50_ns"`
	LatencyP99 time.Duration `json:"latency_p99_ns"`
	Capacity   Capacity      `json:"capacity"`

	// V1Only removes the v2 proposer endpoint and the head_v2 topic.
	V1Only bool    `json:"v1_only"`
	Faults []Fault `json:"faults,omitempty"`
}

// Capacity models one worker with a FIFO queue. A request occupies the worker for
// 1/RequestsPerSecond + rows/RowsPerSecond seconds. A zero rate adds no cost.
type Capacity struct {
	RequestsPerSecond float64 `json:"requests_per_second"`
	RowsPerSecond     float64 `json:"rows_per_second"`
	// QueueLength bounds the requests that wait for the worker. Zero means DefaultQueueLength.
	QueueLength int `json:"queue_length"`
	// StatusCode is the response to a request that finds the queue full: 429 (also if zero) or 503.
	StatusCode int `json:"status_code"`
}

// DefaultQueueLength is the default of Capacity.QueueLength.
const DefaultQueueLength = 1024

func (c *Config) validate() error {
	switch capacity := c.Capacity; {
	case c.LatencyP50 < 0:
		return fmt.Errorf("latency_p50 %s is negative", c.LatencyP50)
	case c.LatencyP99 != 0 && (c.LatencyP50 == 0 || c.LatencyP99 < c.LatencyP50):
		return fmt.Errorf("latency_p50 %s is outside (0, latency_p99 %s]", c.LatencyP50, c.LatencyP99)
	case !(c.ClockRatePPM > -1e6 && c.ClockRatePPM < 1e6):
		return fmt.Errorf("clock_rate_ppm %g is outside (-1e6, 1e6)", c.ClockRatePPM)
	case !(capacity.RequestsPerSecond >= 0 && capacity.RowsPerSecond >= 0 && capacity.QueueLength >= 0):
		return fmt.Errorf("capacity %+v has a negative value", capacity)
	case capacity.StatusCode != 0 && !isOverloadStatus(capacity.StatusCode):
		return fmt.Errorf("capacity status_code %d is neither 429 nor 503", capacity.StatusCode)
	}
	return nil
}

func isOverloadStatus(statusCode int) bool {
	return statusCode == http.StatusTooManyRequests || statusCode == http.StatusServiceUnavailable
}
