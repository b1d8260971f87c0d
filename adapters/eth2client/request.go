package eth2client

import (
	"context"
	"errors"
	"fmt"

	"github.com/attestantio/go-eth2-client/api"

	"bifrost.internal/dutyd/upstream"
)

// requestFunc is a method of a go-eth2-client service.
type requestFunc[Options, Data any] = func(context.Context, Options) (*api.Response[Data], error)

// fetchResponse recovers from a panic, because go-eth2-client dereferences the null rows of a response.
func fetchResponse[Options, Data any](ctx context.Context, c client, request requestFunc[Options, Data], options Options) (response *api.Response[Data], err error) {
	defer func() {
		if cause := recover(); cause != nil {
			response, err = nil, fmt.Errorf("%w: go-eth2-client panicked: %v", upstream.ErrInvalidResponse, cause)
		}
	}()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer c.watchHealthCheck(ctx, options, cancel)()
	if response, err = sendRequest(ctx, request, options); err != nil {
		if errors.Is(context.Cause(ctx), errLostHealthCheck) {
			return nil, errLostHealthCheck
		}
		return nil, convertError(err)
	}
	return response, nil
}

func (c client) fetchSpec(ctx context.Context) (*api.Response[map[string]any], error) {
	return fetchCachedResponse(ctx, c, c.provider.Spec, &api.SpecOpts{Common: commonOptions})
}

func fetchObject[Options, Data any](ctx context.Context, c client, request requestFunc[Options, *Data], options Options) (*api.Response[*Data], error) {
	return requireData(fetchResponse(ctx, c, request, options))
}

func requireData[Data any](response *api.Response[*Data], err error) (*api.Response[*Data], error) {
	if err == nil && response.Data == nil {
		return nil, newMissingError("data")
	}
	return response, err
}

// fetchRows accepts an empty result only if it repeats, in the envelope of a list. go-eth2-client also returns no rows for
// a body without data, such as an error with status 200.
func fetchRows[Options, Rows any](ctx context.Context, c client, request requestFunc[Options, Rows], options Options, countRows func(Rows) int) (response *api.Response[Rows], err error) {
	// The service reads the spec for most rows, and would refill its cache without initialLockTimeout.
	if _, err := c.fetchSpec(ctx); err != nil {
		return nil, err
	}
	for range 2 {
		if response, err = fetchResponse(ctx, c, request, options); err != nil || countRows(response.Data) > 0 {
			return response, err
		}
		if metadata := response.Metadata; metadata != nil && metadata["execution_optimistic"] == nil && metadata["dependent_root"] == nil {
			return nil, newMissingError("data or execution_optimistic")
		}
	}
	return response, nil
}

func fetchDuties[Options, Row any](ctx context.Context, c client, request requestFunc[Options, []*Row], options Options) (*api.Response[[]*Row], error) {
	return fetchRows(ctx, c, request, options, func(rows []*Row) int { return len(rows) })
}
