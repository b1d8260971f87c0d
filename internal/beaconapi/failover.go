package beaconapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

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

var errRateLimit = newError(http.StatusServiceUnavailable,
	"the limit of %d forwarded requests per second would delay this one beyond its deadline", forwardsPerSecond)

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

func (a *attempt) isSuccess() bool {
	return a.err == nil && a.reply.statusCode < http.StatusMultipleChoices
}

func (h *handler) sendWithFailover(ctx context.Context, c *call) (*reply, error) {
	if c.isInterim {
		if err := h.interimRequests.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer h.interimRequests.Release(1)
	}
	if h.forwardLimiter.Wait(ctx) != nil {
		return nil, cmp.Or[error](ctx.Err(), errRateLimit)
	}
	hasUpstream := func(v *View) bool { return v.Spec != nil && len(v.listUpstreams(c.lastRank)) > 0 }
	view, ok := h.waitForView(ctx, voteTimeout, hasUpstream)
	if !ok {
		return nil, cmp.Or[error](ctx.Err(), errNoUpstream)
	}
	candidates := h.listCandidates(&view, c)
	switch c.class {
	case classPublication:
		return h.sendPublication(ctx, c, &view, candidates)
	case classSetting:
		return h.sendSetting(ctx, c, &view, candidates)
	default:
		r, err := h.sendRead(ctx, c, &view, candidates)
		if c.isProduction && err == nil && r.statusCode == http.StatusOK {
			if err := h.acceptBlock(c, r); err != nil {
				return nil, err
			}
		}
		return r, err
	}
}

// chooseFailure returns the first upstream's error response, or else all errors. results has nil for a pending attempt.
func chooseFailure(results []*attempt) (*reply, error) {
	var errs []error
	for _, result := range results {
		switch {
		case result == nil:
		case result.reply != nil:
			return result.reply, nil
		default:
			errs = append(errs, result.err)
		}
	}
	return nil, errors.Join(errs...)
}

func (h *handler) sendAttempt(ctx context.Context, c *call, upstream *Upstream, index int) attempt {
	result := attempt{index: index}
	if c.isProduction {
		h.restoreFeeRecipients(ctx, upstream)
	}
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
	if c.checkValidity != nil {
		if err := c.checkValidity(); err != nil {
			return nil, err
		}
	}
	forwarded := beaconhttp.Forwarded{Method: c.method, Path: c.path, Query: c.query, Header: c.header, Body: c.body}
	response, err := upstream.Client.Forward(ctx, h.getTransport(upstream.Client, c.getConnectionPool()), forwarded)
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
