package eth2client

import (
	"context"
	"errors"
	"sync"
	"time"

	eth2 "github.com/attestantio/go-eth2-client"
	"github.com/attestantio/go-eth2-client/api"
)

var errLostHealthCheck = errors.New("go-eth2-client's health check got no response, although the node answers a later request")

// needsHealthCheck reports whether the service checks the node's health before it sends a request with options.
func (c client) needsHealthCheck(options any) bool {
	service, hasState := c.provider.(eth2.Service)
	switch options.(type) {
	case *api.NodeSyncingOpts:
		return false
	case *api.AttesterDutiesOpts, *api.PTCDutiesOpts:
		return hasState && !service.IsSynced()
	default:
		return hasState && !service.IsActive()
	}
}

// watchHealthCheck cancels a request whose health check is lost. The service runs one check at a time, under the context of
// the request that needs it, and refuses all others meanwhile. A check counts as lost only once the node has answered a
// later request, so that a slow node's is not cancelled. Call stop when the service has returned.
func (c client) watchHealthCheck(ctx context.Context, options any, cancelRequest context.CancelCauseFunc) (stop func()) {
	if !c.needsHealthCheck(options) {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		ticker := time.NewTicker(healthCheckTimeout)
		defer ticker.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case <-ticker.C:
			}
			if !c.needsHealthCheck(options) {
				return
			}
			if c.isNodeAnswering(ctx) && c.needsHealthCheck(options) {
				cancelRequest(errLostHealthCheck)
			}
		}
	})
	return func() {
		cancel()
		watcher.Wait()
	}
}

// isNodeAnswering uses the only request that an inactive service sends.
func (c client) isNodeAnswering(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, healthCheckTimeout)
	defer cancel()
	_, err := c.GetSyncStatus(ctx)
	return err == nil
}
