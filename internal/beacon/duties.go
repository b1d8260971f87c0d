package beacon

import (
	"context"
	"fmt"
	"net/http"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

// fetchDuties also reports whether the set came from the v1 proposer endpoint.
func (c *Client) fetchDuties(ctx context.Context, request exchange.Request, onHeaders func()) (*dutyset.Set, bool, error) {
	// In epoch 0, R(e) and R(e-1) are both the genesis block root.
	if request.Endpoint == dutyset.PTCEndpoint && request.Epoch == request.Spec.GloasForkEpoch && request.Epoch > 0 {
		set, err := c.fetchForkPTCSet(ctx, request, onHeaders)
		return set, false, err
	}
	isProposer := request.Endpoint == dutyset.ProposerEndpoint
	// Up to and including the fork epoch, servers disagree on the dependent root of v2.
	if isProposer && request.Epoch > request.Spec.FuluForkEpoch {
		set, err := c.fetchSet(ctx, request, "v2", onHeaders)
		// Lighthouse answers an endpoint version that it does not know with 400.
		if !isMissingRoute(err) && !hasStatus(err, http.StatusBadRequest) {
			return set, false, err
		}
	}
	set, err := c.fetchSet(ctx, request, "v1", onHeaders)
	return set, isProposer, err
}

func (c *Client) fetchSet(ctx context.Context, request exchange.Request, version string, onHeaders func()) (*dutyset.Set, error) {
	builder := dutyset.NewBuilder(request.Spec, request.Registry, request.Endpoint, request.Epoch)
	reader := newDutyReader(request.Endpoint, builder.AddDuty)
	call := httpCall{path: formatDutyPath(version, request.Endpoint, request.Epoch), onHeaders: onHeaders}
	var err error
	if request.Endpoint == dutyset.ProposerEndpoint {
		call.maxRowCount = int(request.Spec.SlotsPerEpoch)
		err = c.fetchJSON(ctx, call, reader.readResponse)
	} else {
		err = c.postIndices(ctx, call, request.Registry.GetIndices(), reader)
	}
	if err != nil {
		return nil, err
	}
	// Such a response answers another request, so its missing rows would become wrong "not assigned" results.
	if ignoredCount := builder.GetIgnoredCount(); ignoredCount > 0 && request.Endpoint != dutyset.ProposerEndpoint {
		return nil, c.wrapError(ctx, call.path, http.StatusOK, fmt.Errorf("%d rows are for validators that were not requested", ignoredCount))
	}
	set, err := builder.BuildSet(reader.dependentRoot)
	if err != nil {
		return nil, c.wrapError(ctx, call.path, http.StatusOK, err)
	}
	return set, nil
}

func (c *Client) probeRoot(ctx context.Context, request exchange.Request) (duty.Root, error) {
	indices := request.Registry.GetIndices()
	reader := newDutyReader(dutyset.AttesterEndpoint, func(*duty.Definition) error { return nil })
	call := httpCall{path: formatDutyPath("v1", dutyset.AttesterEndpoint, request.Epoch)}
	err := c.postIndices(ctx, call, indices[:min(len(indices), 1)], reader)
	return reader.dependentRoot, err
}

func (c *Client) postIndices(ctx context.Context, call httpCall, indices []duty.ValidatorIndex, reader *dutyReader) error {
	if len(indices) == 0 {
		return errNoIndex
	}
	ids := func(yield func(duty.Validator) bool) {
		for _, index := range indices {
			if !yield(duty.Validator{Index: index}) {
				return
			}
		}
	}
	return sendBatches(ctx, ids, dutyBatchBytes, func(elements []byte, idCount int) error {
		call.bodyParts, call.maxRowCount = [][]byte{[]byte("["), elements, []byte("]")}, idCount
		return c.fetchJSON(ctx, call, reader.readResponse)
	})
}

func formatDutyPath(version string, endpoint dutyset.Endpoint, epoch duty.Epoch) string {
	return fmt.Sprintf("/eth/%s/validator/duties/%s/%d", version, endpoint, epoch)
}
