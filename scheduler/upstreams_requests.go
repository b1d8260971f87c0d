package scheduler

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/internal/adapter"
	"bifrost.internal/dutyd/internal/beaconhttp"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/pacing"
)

var errRequestTimeout = fmt.Errorf("timeout of %s: %w", exchange.RequestTimeout, context.DeadlineExceeded)

// startRequestTimer returns a context that ends when the timer expires, after exchange.RequestTimeout unless it is
// reset or stopped. release frees both.
func startRequestTimer(parent context.Context) (ctx context.Context, timer *time.Timer, release func()) {
	ctx, cancel := context.WithCancelCause(parent)
	timer = time.AfterFunc(exchange.RequestTimeout, func() { cancel(errRequestTimeout) })
	return ctx, timer, func() {
		timer.Stop()
		cancel(nil)
	}
}

// SendRequest runs the request in a goroutine of its own.
func (d *driver) SendRequest(request exchange.Request) {
	ctx, cancel := context.WithCancel(d.ctx)
	d.cancelRequest[request.ID] = cancel
	pool := d.pool.Load()
	d.workers.Go(func() { d.executeRequest(ctx, pool, request) })
}

func (d *driver) executeRequest(ctx context.Context, pool *upstreamPool, request exchange.Request) {
	timedCtx, timer, release := startRequestTimer(ctx)
	defer release()
	startedAt := time.Now()
	reportProgress := func(input core.Input) {
		timer.Reset(exchange.RequestTimeout)
		d.sendInput(upstreamInput{pool, input})
	}
	reportUpload := func() { reportProgress(core.UploadProgressed{RequestID: request.ID}) }
	reportPart := func() { reportProgress(core.ResponseStarted{RequestID: request.ID}) }
	var monitor beaconhttp.TransferMonitor
	var partCount atomic.Int64
	requestCtx := timedCtx
	if request.Kind == exchange.LookUpValidators || request.Kind == exchange.FetchDuties {
		requestCtx = monitor.TraceRequests(timedCtx)
		d.workers.Go(func() { monitor.ReportParts(timedCtx, reportUpload, reportPart) })
	}
	if extendsList(&request) {
		requestCtx = pacing.WithGate(requestCtx, d.YieldToFirings)
	}
	response := adapter.ExecuteConcurrently(requestCtx, pool.clients[request.Upstream], request, func() {
		monitor.SkipRequest() // Its rows show its progress from here on.
		reportPart()
		// Decoding a large set would take a processor from the deliveries. A short response never waits.
		if partCount.Add(1) > 1 {
			d.log.WaitForBroadcast()
		}
	})
	duration := time.Since(startedAt)
	d.prepareResponse(requestCtx, &request, &response)
	if ctx.Err() == nil {
		d.sendInput(upstreamInput{pool, response})
	} else {
		response = exchange.Response{Err: context.Canceled}
	}
	d.telemetry.ObserveRequest(pool.names[request.Upstream], request, response, duration)
}

// CancelRequest cancels a request's context, or releases it after the response.
func (d *driver) CancelRequest(requestID uint64) {
	if cancel := d.cancelRequest[requestID]; cancel != nil {
		cancel()
		delete(d.cancelRequest, requestID)
	}
}

// OpenStream follows the event stream in a goroutine of its own. The timeout applies only until the stream opens,
// because some servers send no keep-alive comments.
func (d *driver) OpenStream(subscription exchange.Subscription) {
	ctx, cancel := context.WithCancel(d.ctx)
	d.cancelStream[subscription.Upstream] = cancel
	pool := d.pool.Load()
	d.workers.Go(func() {
		defer cancel()
		timedCtx, timer, release := startRequestTimer(ctx)
		defer release()
		adapter.FollowEvents(timedCtx, pool.clients[subscription.Upstream], subscription, func(event exchange.Event) {
			timer.Stop()
			d.sendInput(upstreamInput{pool, event})
			if d.ctx.Err() == nil {
				d.telemetry.ObserveStreamEvent(pool.names[subscription.Upstream], event)
			}
		})
	})
}

func (d *driver) CloseStream(index int) { d.cancelStream[index]() }
