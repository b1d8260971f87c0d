package eth2client

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/attestantio/go-eth2-client/api"

	"bifrost.internal/dutyd/upstream"
)

// commonOptions lifts the service's timeout, which is 2 s by default. The scheduler's context bounds each request.
var commonOptions = api.CommonOpts{Timeout: math.MaxInt64}

// requestFunc is a method of a go-eth2-client service.
type requestFunc[Options, Data any] = func(context.Context, Options) (*api.Response[Data], error)

// fetchResponse recovers from a panic, because go-eth2-client dereferences the null rows of a response.
func fetchResponse[Options, Data any](ctx context.Context, request requestFunc[Options, Data], options Options) (response *api.Response[Data], err error) {
	defer func() {
		if cause := recover(); cause != nil {
			response, err = nil, fmt.Errorf("%w: go-eth2-client panicked: %v", upstream.ErrInvalidResponse, cause)
		}
	}()
	switch response, err = request(ctx, options); {
	case errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil:
		return nil, fmt.Errorf("%w: the service's own timeout expired; create it with http.WithTimeout(2*time.Minute)", context.DeadlineExceeded)
	case err != nil:
		return nil, convertError(err)
	}
	return response, nil
}

func fetchObject[Options, Data any](ctx context.Context, request requestFunc[Options, *Data], options Options) (*api.Response[*Data], error) {
	response, err := fetchResponse(ctx, request, options)
	if err == nil && response.Data == nil {
		return nil, newMissingError("data")
	}
	return response, err
}

// fetchRows accepts an empty result only if it repeats, in the envelope of a list. go-eth2-client also returns no rows for
// a body without data, such as an error with status 200.
func fetchRows[Options, Rows any](ctx context.Context, request requestFunc[Options, Rows], options Options, countRows func(Rows) int) (response *api.Response[Rows], err error) {
	for range 2 {
		if response, err = fetchResponse(ctx, request, options); err != nil || countRows(response.Data) > 0 {
			return response, err
		}
		if metadata := response.Metadata; metadata != nil && metadata["execution_optimistic"] == nil && metadata["dependent_root"] == nil {
			return nil, newMissingError("data or execution_optimistic")
		}
	}
	return response, nil
}

func fetchDuties[Options, Row any](ctx context.Context, request requestFunc[Options, []*Row], options Options) (*api.Response[[]*Row], error) {
	return fetchRows(ctx, request, options, func(rows []*Row) int { return len(rows) })
}
