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
)

var errNoUpstream = newError(http.StatusServiceUnavailable, "no beacon node is known to be on the winning branch")

var errDutiesResolved = errors.New("the scheduler has fetched the duties")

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

func (a *attempt) hasStatus(code int) bool { return a.err == nil && a.reply.statusCode == code }

func (a *attempt) isSuccess() bool {
	return a.err == nil && a.reply.statusCode < http.StatusMultipleChoices
}

func (h *handler) sendWithFailover(ctx context.Context, c *call) (*reply, error) {
	if c.isInterim {
		release, err := h.interimRequests.acquirePermit(ctx, c.origin.flow)
		if err != nil {
			return nil, err
		}
		defer release()
		// The refetch cancels the requests that hold permits, which would otherwise pass them to all that wait.
		if view := h.Node.GetView(); c.duties.findAnswer(&view) != nil {
			return nil, errDutiesResolved
		}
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
	pool := h.getPoolState(upstream.Client, c.getConnectionPool())
	release, err := pool.permits.acquirePermit(ctx, c.origin.flow)
	if err != nil {
		return nil, err
	}
	r, err := h.exchangeRequest(ctx, c, upstream, pool.transport)
	if err == nil && r.rest != nil {
		context.AfterFunc(ctx, release)
	} else {
		release()
	}
	return r, err
}

// exchangeRequest keeps its connection until ctx ends if the reply has an unread part.
func (h *handler) exchangeRequest(
	ctx context.Context, c *call, upstream *Upstream, transport http.RoundTripper,
) (*reply, error) {
	if c.checkValidity != nil {
		if err := c.checkValidity(); err != nil {
			return nil, err
		}
	}
	forwarded := beaconhttp.Forwarded{Method: c.method, Path: c.path, Query: c.query, Header: c.header, Body: c.body}
	response, err := upstream.Client.Forward(ctx, transport, forwarded)
	if err != nil {
		return nil, err
	}
	r := &reply{client: upstream.Client, statusCode: response.StatusCode}
	defer func() {
		if r.rest == nil {
			response.Body.Close()
		} else {
			context.AfterFunc(ctx, func() { response.Body.Close() })
		}
	}()
	r.header = selectHeaders(response.Header, "Content-Type", "Content-Encoding", "Retry-After")
	isError, maxBytes := r.statusCode >= 300, prefetchBytes
	switch {
	case isError && c.class == classRead: // A submission's error can have an entry for each element.
		maxBytes = maxErrorBytes
	case c.isMerged:
		maxBytes = maxMergedBytes
	case response.ContentLength > prefetchBytes: // Most of it cannot fail over anyway.
		maxBytes = firstBufferBytes
	}
	r.body, err = h.readBody(ctx, bodySource{response.Body, response.ContentLength, c.origin, h.memory}, maxBytes)
	if err != nil {
		return nil, err
	}
	switch {
	case isError:
		h.runLongTask(c.origin, len(r.body), func() { redactError(r, maxBytes) })
	case len(r.body) > maxBytes && c.isMerged:
		return nil, fmt.Errorf("the response exceeds %d MiB", maxBytes>>20)
	case len(r.body) > maxBytes:
		r.rest = response.Body
	}
	return r, nil
}

// redactError keeps nothing that can quote the upstream's request. A compressed body cannot be searched, and one of over
// maxBytes is incomplete.
func redactError(r *reply, maxBytes int) {
	switch { // An apiError always encodes.
	case r.header.Get("Content-Encoding") != "":
		r.body, _ = json.Marshal(newError(r.statusCode, "the beacon node's message is compressed"))
	case len(r.body) > maxBytes:
		r.body, _ = json.Marshal(newError(r.statusCode, "the beacon node's message exceeds %d KiB: %.1000s", maxBytes>>10,
			r.client.RedactBody(r.body[:maxErrorBytes])))
	default:
		r.body = r.client.RedactBody(r.body)
	}
	header := http.Header{"Content-Type": {"text/plain"}, "Retry-After": r.header["Retry-After"]}
	if json.Valid(r.body) {
		header.Set("Content-Type", jsonType)
	}
	r.header = header
}
