package beaconapi_test

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/test/knownbug"
)

func TestRegistrationsAtASlowRelayAreNotRefused(t *testing.T) {
	knownbug.ExpectFailure(t, "registration-batches-are-refused", `\d+ of 240 registrations got status 503`)
	synctest.Test(t, func(t *testing.T) {
		const path, requestCount = "/eth/v1/validator/register_validator", 240
		f := newFixture(t, 1, nil).startAndResolveDuties()
		client := f.serveWithLimit(smallFileLimit)(clientAddress)
		f.upstreams[0].overridePath(path, respondAfter(hedgeDelay/2, "accepted"))
		var requests sync.WaitGroup
		var refusedCount atomic.Int64
		for range requestCount {
			requests.Go(func() {
				if client.sendRequest(path, "[]").statusCode == http.StatusServiceUnavailable {
					refusedCount.Add(1)
				}
			})
			synctest.Wait()
		}
		requests.Wait()
		time.Sleep(slotDuration) // The upstream's delay ignores cancellation.
		if refusedCount.Load() > 0 {
			t.Errorf("%d of %d registrations got status 503, expected none", refusedCount.Load(), requestCount)
		}
	})
}

// The client writes to each connection 2 s after it has opened it, as one thread does in a burst of TLS handshakes.
func TestSlowBurstOfConnectionsIsServed(t *testing.T) {
	knownbug.ExpectFailure(t, "slow-connection-burst-is-closed", `\d+ of 128 publications have succeeded`)
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		client := f.serveWithLimit(smallFileLimit)(clientAddress)
		transport := client.client.Transport.(*http.Transport)
		dial := transport.DialContext
		transport.DisableKeepAlives = true // Each request uses the connection that was opened for it.
		transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			defer time.Sleep(2 * hedgeDelay)
			return dial(ctx, network, address)
		}
		const requestCount = 2 * smallConnectionLimit
		successCount := client.startRequests(requestCount, poolPath, "[]")
		time.Sleep(slotDuration)
		if successCount.Load() != requestCount {
			t.Errorf("%d of %d publications have succeeded, expected all", successCount.Load(), requestCount)
		}
	})
}

func TestNewConnectionDoesNotWaitBehindHungPublications(t *testing.T) {
	knownbug.ExpectFailure(t, "new-connection-waits-behind-publications", `took \S+, expected at most 500ms`)
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		newClient := f.serveWithLimit(smallFileLimit)
		for range 3 * smallConnectionLimit {
			newClient(loadAddress).startRequests(1, poolPath+"?hang", "[]")
		}
		client := newClient(clientAddress)
		client.expectResponseWithin(hedgeDelay/2, getAttesterPath(startEpoch), formatIndices(0, listedCount), "pubkey")
	})
}
