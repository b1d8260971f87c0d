package beaconapi

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/go-faster/jx"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
)

// maxInterimRequests bounds the forwarded requests for listed validators, at four for one flow. The others wait for
// their turn or for the scheduler's set, so that after a reorg hundreds of clients do not delay the one request that
// serves them all.
const maxInterimRequests = 6

const (
	// maxLargeQueries requests of largeQueryBytes or more are answered at once, and two of one flow. If all shared the
	// processors, an overload would complete none of them.
	maxLargeQueries, largeQueryBytes = 3, 128 << 10
	// largeQueryLease is the time after which one no longer counts, because it can be waiting for its client.
	largeQueryLease = 250 * time.Millisecond
)

const proposerV1Route = "GET v1/validator/duties/proposer"

// dutyEndpoint is one of the Beacon API's duty routes.
type dutyEndpoint struct {
	dutyType duty.Type
	// namesOwnBoundary is true if a response of epoch e names R(e), whichever root its duties depend on.
	namesOwnBoundary bool
}

// dutyEndpoints is keyed by the method, and the path between /eth/ and the epoch.
var dutyEndpoints = map[string]dutyEndpoint{
	proposerV1Route:                     {dutyType: duty.Proposer, namesOwnBoundary: true},
	"GET v2/validator/duties/proposer":  {dutyType: duty.Proposer},
	"POST v1/validator/duties/attester": {dutyType: duty.Attester},
	"POST v1/validator/duties/sync":     {dutyType: duty.SyncMessage},
	"POST v1/validator/duties/ptc":      {dutyType: duty.PayloadAttester},
}

func findDutyEndpoint(c *call) (dutyEndpoint, bool) {
	endpoint, found := dutyEndpoints[c.method+" "+strings.Join(c.segments[:len(c.segments)-1], "/")]
	return endpoint, found
}

// dutyQuery is a parsed duty request.
type dutyQuery struct {
	dutyEndpoint
	epoch   duty.Epoch
	indices []duty.ValidatorIndex
}

// serveDuties answers from the snapshot or from an upstream, whichever has the duties first.
func (h *handler) serveDuties(writer http.ResponseWriter, request *http.Request, c *call, endpoint dutyEndpoint) error {
	ctx := request.Context()
	if len(c.body) >= largeQueryBytes {
		release, err := h.largeQueries.acquirePermit(ctx, c.origin.flow)
		if err != nil {
			return err
		}
		defer release()
		defer time.AfterFunc(largeQueryLease, release).Stop()
	}
	query, err := h.parseDutyQuery(ctx, c, endpoint)
	if err != nil {
		return err
	}
	if err := h.checkIndices(ctx, c, query.indices); err != nil {
		return err
	}
	defer h.recordAttesters(request, c.origin, query)
	forwardContext, cancelForward := context.WithCancel(ctx)
	defer cancelForward()
	var forwarded chan attempt
	var registry *dutyset.Registry
	var isListed bool
	for {
		view := h.Node.GetView()
		if view.Registry != registry {
			registry = view.Registry
			isListed = h.areListed(c.origin, registry, query.indices)
			continue // The view is old after a large request.
		}
		if answer := query.findAnswer(&view); answer != nil && isListed {
			cancelForward()
			return h.writeDuties(ctx, writer, c.origin, answer)
		}
		if forwarded == nil {
			forwarded = make(chan attempt, 1)
			// All clients share one request for an epoch's proposers, which must not queue behind their other requests.
			c.isInterim = isListed && query.epoch-view.GetEpoch() <= 1 && query.dutyType != duty.Proposer
			go func() { forwarded <- h.forwardDuties(forwardContext, c, query) }()
		}
		select {
		case <-view.Superseded:
		case result := <-forwarded:
			if errors.Is(result.err, errDutiesResolved) {
				forwarded = nil
				continue
			}
			h.proxyRequest(writer, request, c.origin, func() (*reply, error) { return result.reply, result.err })
			return nil
		}
	}
}

func (h *handler) parseDutyQuery(ctx context.Context, c *call, endpoint dutyEndpoint) (*dutyQuery, error) {
	query := &dutyQuery{dutyEndpoint: endpoint}
	if err := query.epoch.UnmarshalText([]byte(c.segments[len(c.segments)-1])); err != nil {
		return nil, newError(http.StatusBadRequest, "%v", err)
	}
	if endpoint.dutyType == duty.Proposer {
		return query, nil
	}
	if isSSZ(c.header) {
		return nil, newError(http.StatusUnsupportedMediaType, "Content-Type is %s, expected %s", sszType, jsonType)
	}
	const indexBytes, maxIndexCount = 8, 2_000_000
	indexCount := bytes.Count(c.body, []byte{','}) + 1
	if indexCount > maxIndexCount {
		return nil, newError(http.StatusRequestEntityTooLarge, "the body has over %d indices", maxIndexCount)
	}
	if err := h.memory.reserveBytes(ctx, indexCount*indexBytes); err != nil {
		return nil, err
	}
	var err error
	query.indices, err = h.parseIndices(c.origin, make([]duty.ValidatorIndex, 0, indexCount), c.body)
	return query, err
}

// parseIndices appends the elements of a JSON array.
func (h *handler) parseIndices(o *origin, indices []duty.ValidatorIndex, body []byte) ([]duty.ValidatorIndex, error) {
	if compact, isCompact := h.parseCompactIndices(o, indices, body); isCompact {
		return compact, nil
	}
	decoder := jx.DecodeBytes(body)
	err := decoder.Arr(func(decoder *jx.Decoder) error {
		indices = append(indices, 0)
		if len(indices)%elementsPerYield == 0 {
			h.yieldProcessor(o)
		}
		return decodeInteger(decoder, &indices[len(indices)-1])
	})
	switch {
	case err != nil:
		return nil, newError(http.StatusBadRequest, "expected a JSON array of validator indices: %.200v", err)
	case len(indices) == 0, !errors.Is(decoder.Skip(), io.EOF):
		return nil, newError(http.StatusBadRequest, "expected one JSON array of at least one validator index")
	}
	return indices, nil
}

// parseCompactIndices accepts only the form that clients send, such as ["1","23"], in a fifth of a JSON decoder's time.
func (h *handler) parseCompactIndices(
	o *origin, indices []duty.ValidatorIndex, body []byte,
) ([]duty.ValidatorIndex, bool) {
	const maxDigitCount = 19 // That many cannot overflow.
	rest, isOpen := bytes.CutPrefix(body, []byte(`["`))
	for isOpen {
		index, digitCount := duty.ValidatorIndex(0), 0
		for ; digitCount < len(rest) && rest[digitCount]-'0' <= 9; digitCount++ {
			index = 10*index + duty.ValidatorIndex(rest[digitCount]-'0')
		}
		if digitCount == 0 || digitCount > maxDigitCount {
			return nil, false
		}
		indices = append(indices, index)
		if len(indices)%(8*elementsPerYield) == 0 {
			h.yieldProcessor(o)
		}
		rest, isOpen = bytes.CutPrefix(rest[digitCount:], []byte(`","`))
	}
	return indices, len(indices) > 0 && string(bytes.TrimRight(rest, "\r\n")) == `"]`
}

func (h *handler) areListed(o *origin, registry *dutyset.Registry, indices []duty.ValidatorIndex) bool {
	for batch := range slices.Chunk(indices, dutyset.BatchLength) {
		if !registry.ListsIndices(batch) {
			return false
		}
		if len(batch) == dutyset.BatchLength {
			h.yieldProcessor(o)
		}
	}
	return true
}

// findAnswer returns nil unless the snapshot determines the duties of the listed validators.
func (q *dutyQuery) findAnswer(view *View) *dutyAnswer {
	set, _ := view.FindSet(view.Clock.Elapsed, q.dutyType, q.epoch, q.indices)
	if set == nil {
		return nil
	}
	answer := &dutyAnswer{dutyQuery: q, set: set, dependentRoot: set.DependentRoot, isOptimistic: view.isOptimistic()}
	if q.namesOwnBoundary {
		answer.dependentRoot = view.findRoot(q.epoch)
	}
	if q.dutyType == duty.Proposer && (answer.dependentRoot.IsZero() || set.ListProposers() == nil) {
		return nil
	}
	return answer
}
