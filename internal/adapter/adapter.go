// Package adapter executes the state machine's requests on an upstream.Client. It validates the responses of every
// implementation and builds duty sets and registries from them. Execute has no goroutine, clock or state of its own,
// so the seeded simulation runs it too.
package adapter

import (
	"context"
	"errors"
	"fmt"
	"time"

	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/upstream"
)

// attempt is one execution of a request. Its methods set their result in response.
type attempt struct {
	client    upstream.Client
	request   exchange.Request
	onStarted func()
	response  exchange.Response
	// isConcurrent lets the attempt have several requests in flight.
	isConcurrent bool
	// hasRows is true once the current batch has delivered a row. rowErr is the first error of its callback.
	hasRows bool
	rowErr  error
	// rowCount counts the rows of all batches.
	rowCount            int
	completedBatchCount int
	// lastBatchSize is the number of validators in the last duty request that has succeeded.
	lastBatchSize int
}

// Execute performs request. In LookUpValidators and FetchDuties it calls onStarted, which can be nil, at each batch's
// first row or success without rows, as further rows arrive, and at each step of a search for a
// rejected validator. The caller applies exchange.RequestTimeout through ctx.
func Execute(
	ctx context.Context, client upstream.Client, request exchange.Request, onStarted func(),
) exchange.Response {
	return (&attempt{client: client, request: request, onStarted: onStarted}).executeRequest(ctx)
}

// ExecuteConcurrently is Execute, but has several requests in flight for a long list: the batches of a lookup, or the
// committees and their sample. onStarted must not be nil.
func ExecuteConcurrently(
	ctx context.Context, client upstream.Client, request exchange.Request, onStarted func(),
) exchange.Response {
	return (&attempt{client: client, request: request, onStarted: onStarted, isConcurrent: true}).executeRequest(ctx)
}

func (a *attempt) executeRequest(ctx context.Context) exchange.Response {
	request := &a.request
	a.response.RequestID = request.ID
	err := [...]func(*attempt, context.Context) error{
		exchange.FetchParticipation:   (*attempt).fetchParticipation,
		exchange.FetchExecutionStatus: (*attempt).fetchExecutionStatus,
		exchange.FetchGenesis:         (*attempt).fetchGenesis,
		exchange.FetchSpec:            (*attempt).fetchSpec,
		exchange.FetchHead:            (*attempt).fetchHead,
		exchange.FetchFinality:        (*attempt).fetchFinality,
		exchange.FetchHeaderByRoot:    (*attempt).fetchHeaderByRoot,
		exchange.FetchBoundaryRoot:    (*attempt).fetchBoundaryRoot,
		exchange.ProbeRoot:            (*attempt).probeRoot,
		exchange.LookUpValidators:     (*attempt).lookUpValidators,
		exchange.LookUpInState:        (*attempt).lookUpValidators,
		exchange.FetchDuties:          (*attempt).fetchDuties,
	}[request.Kind](a, ctx)
	if err == nil {
		return a.response
	}
	failure := exchange.Response{
		RequestID: request.ID, Err: addContextCause(ctx, err), FailedIDCount: a.response.FailedIDCount,
		Progress: a.response.Progress,
	}
	failure.StatusCode, failure.RetryAfter = classifyError(err)
	if errors.Is(a.rowErr, dutyset.ErrKeyMismatch) { // A client need not wrap the error of its callback.
		failure.Err = keyMismatchError{failure.Err}
	}
	return failure
}

// keyMismatchError makes an error match dutyset.ErrKeyMismatch, and keeps its text.
type keyMismatchError struct{ error }

func (e keyMismatchError) Unwrap() []error { return []error{e.error, dutyset.ErrKeyMismatch} }

// addContextCause lets the error of a client that returns only ctx.Err() name the timeout.
func addContextCause(ctx context.Context, err error) error {
	if cause := context.Cause(ctx); cause != nil && !errors.Is(err, cause) {
		return fmt.Errorf("%w: %w", cause, err)
	}
	return err
}

// classifyError returns the values of exchange.Response's StatusCode and RetryAfter.
func classifyError(err error) (statusCode int, retryAfter time.Duration) {
	switch failure, hasStatus := errors.AsType[*upstream.StatusError](err); {
	case hasStatus:
		return failure.StatusCode, max(failure.RetryAfter, 0)
	case errors.Is(err, upstream.ErrInvalidResponse):
		return exchange.StatusInvalidResponse, 0
	case errors.Is(err, upstream.ErrUnsupported), errors.Is(err, errors.ErrUnsupported):
		return exchange.StatusNotImplemented, 0
	}
	return 0, 0
}

// wrapInvalidResponse wraps the error of a validation, or returns nil.
func wrapInvalidResponse(err error) error {
	if err == nil || errors.Is(err, upstream.ErrInvalidResponse) {
		return err
	}
	return fmt.Errorf("%w: %w", upstream.ErrInvalidResponse, err)
}
