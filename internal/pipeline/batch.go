package pipeline

import (
	"bytes"
	"net/http"
	"slices"
	"time"
)

// Requests that are queued together share one POST, whose body has a line with the target of each. The response has a
// line with the body of each, or an empty line if that request must be sent alone. A node spends 30 µs on an HTTP
// request, one at a time on each connection, and 2 µs on a line.

const (
	// DutiesPath is a node's route for batches, and the start of the path of each query.
	DutiesPath = "/v1/duties"
	// MaxBatchSize is a node's limit.
	MaxBatchSize = 128
	// BatchRetryDelay follows a refusal, such as that of a proxy or of a node of release 0.4.0.
	BatchRetryDelay = time.Minute
)

// transientStatusCodes say nothing about the route, because a single request would get them too.
var transientStatusCodes = []int{
	http.StatusUnauthorized, http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusBadGateway,
	http.StatusServiceUnavailable, http.StatusGatewayTimeout,
}

// selectBatchSize returns how many of the first calls share an HTTP request. It requires the mutex.
func (c *Client) selectBatchSize(calls []call, now time.Time) (size int) {
	if c.config.BatchPath == "" || now.Before(c.nextBatchAt) {
		return 1
	}
	for _, next := range calls[:min(len(calls), MaxBatchSize)] {
		if next.request.getLength() > MaxTargetBytes {
			break
		}
		size++
	}
	return max(size, 1)
}

func getBatchLength(batch []call) (length int) {
	for index := range batch {
		length += batch[index].request.getLength() + len("\n")
	}
	return length
}

func appendBatch(text []byte, batch []call) []byte {
	for index := range batch {
		text = append(batch[index].request.appendTarget(text), '\n')
	}
	return text
}

// finishBatch queues the calls again if the server has refused the route. It requires the mutex.
func (c *Client) finishBatch(batch []call, response Response) {
	if slices.Contains(transientStatusCodes, response.StatusCode) {
		for index := range batch {
			c.finishCall(&batch[index], response)
		}
		return
	}
	lines := response.Body
	if response.StatusCode != http.StatusOK || bytes.Count(lines, []byte("\n")) != len(batch) {
		c.nextBatchAt = time.Now().Add(BatchRetryDelay)
		sentCount := 0 // Those of an earlier refused batch keep their order.
		for sentCount < len(c.unsent) && !c.unsent[sentCount].sentAt.IsZero() {
			sentCount++
		}
		c.unsent = slices.Insert(c.unsent, sentCount, batch...)
		return
	}
	for index := range batch {
		response.Body, lines, _ = bytes.Cut(lines, []byte("\n"))
		response.IsDeferred = len(response.Body) == 0
		c.finishCall(&batch[index], response)
	}
}
