package beaconapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"bifrost.internal/dutyd/internal/beaconhttp"
)

const (
	// prefetchBytes is how much of a response is read before it is used. Up to there, a broken one fails over.
	prefetchBytes = 16 << 20
	// maxMergedBytes permits the attestation duties of 1,000,000 validators.
	maxMergedBytes = 256 << 20
	maxErrorBytes  = 256 << 10
	// forwardsPerSecond bounds forwarding to about half a processor. Much of its work is on net/http's own goroutines,
	// which no queue can give a low priority. See journal/beacon-api.md.
	forwardsPerSecond = 2000
)

var errNoUpstream = newError(http.StatusServiceUnavailable, "no beacon node is known to be on the winning branch")

// attempt is the outcome of one request to one upstream. It has a reply or an error.
type attempt struct {
	index int
	reply *reply
	err   error
}

// isFinal reports whether no other upstream would give a better answer. After 404, another can have the object.
func (a *attempt) isFinal() bool {
	retriedCodes := []int{http.StatusNotFound, http.StatusRequestTimeout, http.StatusTooManyRequests}
	return a.err == nil && a.reply.statusCode < 500 && !slices.Contains(retriedCodes, a.reply.statusCode)
}

func (h *handler) sendWithFailover(ctx context.Context, c *call) (*reply, error) {
	if c.isInterim {
		if err := h.interimRequests.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer h.interimRequests.Release(1)
	}
	if err := h.forwardLimiter.Wait(ctx); err != nil {
		return nil, err
	}
	hasUpstream := func(v *View) bool { return len(v.listUpstreams(c.lastRank)) > 0 }
	view, ok := h.waitForView(ctx, voteTimeout, hasUpstream)
	if !ok {
		return nil, cmp.Or[error](ctx.Err(), errNoUpstream)
	}
	upstreams := view.listUpstreams(c.lastRank)
	if c.isBroadcast {
		return h.broadcastCall(ctx, c, upstreams)
	}
	producerIndex := slices.IndexFunc(upstreams, func(u *Upstream) bool { return u.Client == h.lastProducer.Load() })
	if c.followsProduction && producerIndex > 0 {
		upstreams[0], upstreams[producerIndex] = upstreams[producerIndex], upstreams[0]
	}
	r, err := h.hedgeCall(ctx, c, upstreams, view.getHedgeDelay())
	if c.isProduction && err == nil && r.statusCode == http.StatusOK {
		h.lastProducer.Store(r.client)
	}
	return r, err
}

// hedgeCall asks the next upstream after each failure and after each hedgeDelay, and returns the first final reply. A
// slow request goes on meanwhile, because a hung upstream looks like one that builds a block.
func (h *handler) hedgeCall(
	ctx context.Context, c *call, upstreams []*Upstream, hedgeDelay time.Duration,
) (*reply, error) {
	results, failures := make(chan attempt, len(upstreams)), make([]attempt, len(upstreams))
	var cancels []context.CancelFunc
	chosenIndex := -1
	defer func() {
		for index, cancel := range cancels {
			if index != chosenIndex {
				cancel()
			}
		}
	}()
	for failureCount := 0; failureCount < len(upstreams); {
		if index := len(cancels); index < len(upstreams) {
			attemptContext, cancel := context.WithCancel(ctx)
			cancels = append(cancels, cancel)
			go func() { results <- h.sendAttempt(attemptContext, c, upstreams[index], index) }()
		}
		select {
		case result := <-results:
			if result.isFinal() {
				chosenIndex = result.index
				return result.reply, nil
			}
			failures[result.index] = result
			failureCount++
		case <-time.After(hedgeDelay):
			if first := failures[0].reply; first != nil && first.statusCode == http.StatusNotFound {
				return first, nil // That is an ordinary answer, which a hung fallback must not hold.
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return chooseFailure(failures)
}

// broadcastCall returns the first success. The other requests go on, also if the client leaves.
func (h *handler) broadcastCall(ctx context.Context, c *call, upstreams []*Upstream) (*reply, error) {
	results, failures := make(chan attempt, len(upstreams)), make([]attempt, len(upstreams))
	for index, upstream := range upstreams {
		go func() {
			attemptContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
			defer cancel()
			attemptContext, closeAccount := h.memory.openAccount(attemptContext, nil)
			defer closeAccount()
			if err := h.memory.reserveBytes(attemptContext, max(len(c.body), firstBufferBytes)); err != nil {
				results <- attempt{index: index, err: err}
				return
			}
			results <- h.sendAttempt(attemptContext, c, upstream, index)
		}()
	}
	var graceTimeout <-chan time.Time
	for range upstreams {
		select {
		case result := <-results:
			if result.err == nil && result.reply.statusCode < 300 {
				return result.reply, nil
			}
			failures[result.index] = result
			if graceTimeout == nil && result.isFinal() {
				graceTimeout = time.After(voteTimeout) // A hung upstream must not hold the answer to an invalid request.
			}
		case <-graceTimeout:
			return chooseFailure(failures)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return chooseFailure(failures)
}

// chooseFailure returns the first upstream's error response, or else all errors.
func chooseFailure(failures []attempt) (*reply, error) {
	var errs []error
	for _, failure := range failures {
		if failure.reply != nil {
			return failure.reply, nil
		}
		errs = append(errs, failure.err)
	}
	return nil, errors.Join(errs...)
}

func (h *handler) sendAttempt(ctx context.Context, c *call, upstream *Upstream, index int) attempt {
	result := attempt{index: index}
	if c.duties != nil {
		result.reply, result.err = h.fetchDuties(ctx, c, upstream)
	} else {
		result.reply, result.err = h.fetchReply(ctx, c, upstream)
	}
	h.metrics.countAttempt(upstream.Name, &result, ctx.Err() != nil)
	if result.err != nil && ctx.Err() == nil {
		h.Logger.Debug("forwarded request failed", "upstream", upstream.Name, "path", c.path, "error", result.err)
	}
	return result
}

func (h *handler) fetchReply(ctx context.Context, c *call, upstream *Upstream) (*reply, error) {
	forwarded := beaconhttp.Forwarded{Method: c.method, Path: c.path, Query: c.query, Header: c.header, Body: c.body}
	response, err := upstream.Client.Forward(ctx, h.requestTransport, forwarded)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { response.Body.Close() })
	r := &reply{client: upstream.Client, statusCode: response.StatusCode}
	r.header = selectHeaders(response.Header, "Content-Type", "Content-Encoding", "Retry-After")
	isError, maxBytes := r.statusCode >= 300, prefetchBytes
	switch {
	case isError:
		maxBytes = maxErrorBytes
	case c.isMerged:
		maxBytes = maxMergedBytes
	}
	r.body, err = h.readBody(ctx, response.Body, maxBytes)
	if err != nil {
		return nil, err
	}
	switch {
	case isError:
		redactError(r)
	case len(r.body) > maxBytes && c.isMerged:
		return nil, fmt.Errorf("the response exceeds %d MiB", maxBytes>>20)
	case len(r.body) > maxBytes:
		r.rest = response.Body
	}
	return r, nil
}

// redactError keeps nothing that can quote the upstream's request. A compressed body cannot be searched.
func redactError(r *reply) {
	isEncoded := r.header.Get("Content-Encoding") != ""
	r.body = r.client.RedactBody(r.body)
	if isEncoded {
		r.body, _ = json.Marshal(newError(r.statusCode, "the beacon node's message is compressed")) // It always encodes.
	}
	header := http.Header{"Content-Type": {"text/plain"}, "Retry-After": r.header["Retry-After"]}
	if json.Valid(r.body) {
		header.Set("Content-Type", jsonType)
	}
	r.header = header
}
