package eth2client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/attestantio/go-eth2-client/api"
)

// commonOptions lifts the service's timeout, which is 2 s by default. The scheduler's context bounds each request.
var commonOptions = api.CommonOpts{Timeout: math.MaxInt64}

// initialLockTimeout exceeds the 3 s in which a healthy upstream answers.
const initialLockTimeout = 4 * time.Second

// healthCheckTimeout bounds a health check that outlives its request.
const healthCheckTimeout = initialLockTimeout

// earlyDeadlineContext reports a deadline at which it does not end. context.WithTimeout sets no timer under a parent with an
// earlier deadline, so this lifts the service's timeout in the requests that ignore commonOptions.
type earlyDeadlineContext struct {
	context.Context
	deadline time.Time
}

func (c earlyDeadlineContext) Deadline() (time.Time, bool) { return c.deadline, true }

// sendRequest repeats a request that the service's own timeout has ended, without that timeout. The first attempt
// keeps the true deadline, which a host's transport may read.
func sendRequest[Options, Data any](ctx context.Context, request requestFunc[Options, Data], options Options) (*api.Response[Data], error) {
	response, err := sendDetachedRequest(ctx, request, options)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return sendDetachedRequest(ctx, func(ctx context.Context, options Options) (*api.Response[Data], error) {
			return request(earlyDeadlineContext{ctx, time.Now()}, options)
		}, options)
	}
	return response, err
}

// sendDetachedRequest passes on a cancellation of ctx only until request returns. After a connection error the service checks the
// node's health under the request's context, and refuses the host's requests too if that check is cancelled.
func sendDetachedRequest[Options, Data any](ctx context.Context, request requestFunc[Options, Data], options Options) (*api.Response[Data], error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	requestCtx, cancel := detachContext(ctx)
	defer context.AfterFunc(ctx, cancel)()
	response, err := request(requestCtx, options)
	if err != nil {
		time.AfterFunc(healthCheckTimeout, cancel)
		return nil, cmp.Or(ctx.Err(), err)
	}
	cancel()
	return response, nil
}

// detachContext returns a context with the values and the deadline of ctx, but not its cancellation.
func detachContext(ctx context.Context) (context.Context, context.CancelFunc) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return context.WithDeadline(context.WithoutCancel(ctx), deadline)
	}
	return context.WithCancel(context.WithoutCancel(ctx))
}

// fetchCachedResponse requests a document that the service caches. The service holds a lock during that request, so a
// lost one blocks all others. Each attempt therefore has a timeout, which doubles.
func fetchCachedResponse[Options, Data any](ctx context.Context, c client, request requestFunc[Options, Data], options Options) (*api.Response[Data], error) {
	for timeout := initialLockTimeout; ; timeout *= 2 {
		attemptCtx, cancel := context.WithTimeout(ctx, timeout)
		response, err := fetchResponse(attemptCtx, c, request, options)
		hasTimedOut := attemptCtx.Err() != nil && ctx.Err() == nil
		if cancel(); err == nil || !hasTimedOut {
			return response, err
		}
	}
}
