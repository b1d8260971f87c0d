package client

import (
	"bytes"
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/internal/pipeline"
)

// While all connections are busy, the waiting queries share one request. A query that it does not answer is sent alone,
// which handles errors and large sets. See journal/gateway-fan-out.md.

type waitingQuery struct {
	target string
	// answer receives the response's body, or an empty one if the query must be sent alone.
	answer chan []byte
}

// queryBatcher is used only with the client's own pool of connections.
type queryBatcher struct {
	// permits has one value for each request in progress.
	permits chan struct{}
	// waiting has no buffer, so its senders are the queue.
	waiting chan waitingQuery
	// nextBatchAt is set after a failed batch. A gateway, a node of release 0.4.0 or a proxy can refuse the route.
	nextBatchAt atomic.Pointer[time.Time]
}

func newQueryBatcher() *queryBatcher {
	b := &queryBatcher{permits: make(chan struct{}, maxConnectionCount), waiting: make(chan waitingQuery)}
	b.nextBatchAt.Store(&time.Time{})
	return b
}

func (b *queryBatcher) acceptsTarget(target string) bool {
	isSmallQuery := strings.HasPrefix(target, pipeline.DutiesPath+"/") && len(target) <= pipeline.MaxTargetBytes
	return b != nil && isSmallQuery && time.Now().After(*b.nextBatchAt.Load())
}

// takeQueries returns own and the queries that have waited longest.
func (b *queryBatcher) takeQueries(own waitingQuery) []waitingQuery {
	queries := []waitingQuery{own}
	for len(queries) < pipeline.MaxBatchSize {
		select {
		case next := <-b.waiting:
			queries = append(queries, next)
		default:
			return queries
		}
	}
	return queries
}

// fetchBatchedBody is fetchBody, but a duty query can become part of a batch.
func (c *Client) fetchBatchedBody(ctx context.Context, method, target string) ([]byte, error) {
	if !c.batcher.acceptsTarget(target) {
		return c.fetchBody(ctx, method, target)
	}
	own := waitingQuery{target: target, answer: make(chan []byte, 1)}
	select {
	case c.batcher.permits <- struct{}{}:
		defer func() { <-c.batcher.permits }()
		c.sendBatch(ctx, c.batcher.takeQueries(own))
	case c.batcher.waiting <- own:
	case <-ctx.Done():
	}
	select {
	case body := <-own.answer:
		if len(body) > 0 {
			return body, nil
		}
	case <-ctx.Done(): // fetchBody returns the error.
	}
	return c.fetchBody(ctx, method, target)
}

// sendBatch sends an answer to each of queries.
func (c *Client) sendBatch(ctx context.Context, queries []waitingQuery) {
	var lines []byte
	if len(queries) > 1 {
		lines = c.fetchLines(ctx, queries)
	}
	for _, query := range queries {
		var line []byte
		line, lines, _ = bytes.Cut(lines, []byte("\n"))
		query.answer <- line
	}
}

// fetchLines returns nil after a failure.
func (c *Client) fetchLines(ctx context.Context, queries []waitingQuery) []byte {
	var targets strings.Builder
	for _, query := range queries {
		targets.WriteString(query.target + "\n")
	}
	var lines []byte
	request, err := c.newRequestWithBody(ctx, http.MethodPost, pipeline.DutiesPath, "text/plain", targets.String())
	if err == nil {
		lines, err = sendRequest(c.requestClient, request)
	}
	if err == nil && bytes.Count(lines, []byte("\n")) == len(queries) {
		return lines
	}
	if ctx.Err() == nil {
		c.batcher.nextBatchAt.Store(new(time.Now().Add(pipeline.BatchRetryDelay)))
	}
	return nil
}
