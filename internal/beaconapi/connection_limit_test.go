package beaconapi_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/knownbug"
	"bifrost.internal/dutyd/test/require"
)

func TestRegistrationsAtASlowRelayAreNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const path, requestCount = "/eth/v1/validator/register_validator", 240
		f := newFixture(t, 1, nil).startAndResolveDuties()
		client := f.serveWithLimit(smallFileLimit)(clientAddress)
		f.upstreams[0].overridePath(path, respondAfter(hedgeDelay/2, "accepted"))
		for range 2 { // A client repeats its registrations in each epoch.
			var requests sync.WaitGroup
			for index := range requestCount {
				requests.Go(func() {
					if actual := client.sendRequest(path, fmt.Sprint("batch ", index)); actual.statusCode/100 != 2 {
						t.Errorf("registration %d has the response %d %s", index, actual.statusCode, actual.body)
					}
				})
				synctest.Wait()
			}
			client.expectResponseWithin(hedgeDelay/2, poolPath, "[]", "beacon0.test")
			requests.Wait()
			time.Sleep(requestCount * hedgeDelay)
			bodies := map[string]bool{}
			for _, request := range f.upstreams[0].takeRequests(path) {
				bodies[request.body] = true
			}
			if len(bodies) != requestCount {
				t.Errorf("the upstream has received %d of %d registrations", len(bodies), requestCount)
			}
		}
	})
}

// expectSlowBurst writes to each connection 2 s after it has opened it, as one thread does in a burst of TLS handshakes.
func (f *fixture) expectSlowBurst() {
	transport := f.client.Transport.(*http.Transport)
	dial := transport.DialContext
	transport.DisableKeepAlives = true // Each request uses the connection that was opened for it.
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		defer time.Sleep(2 * hedgeDelay)
		return dial(ctx, network, address)
	}
	const requestCount = 2 * smallConnectionLimit
	successCount := f.startRequests(requestCount, poolPath, "[]")
	time.Sleep(slotDuration)
	if successCount.Load() != requestCount {
		f.t.Errorf("%d of %d publications have succeeded, expected all", successCount.Load(), requestCount)
	}
}

func TestSlowBurstOfConnectionsIsServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newFixture(t, 1, nil).startAndResolveDuties().serveWithLimit(smallFileLimit)(clientAddress).expectSlowBurst()
	})
}

func TestSlowBurstOfConnectionsIsServedBesideASecondClient(t *testing.T) {
	knownbug.ExpectFailure(t, "slow-burst-beside-another-client", `\d+ of 128 publications have succeeded`)
	synctest.Test(t, func(t *testing.T) {
		newClient := newFixture(t, 1, nil).startAndResolveDuties().serveWithLimit(smallFileLimit)
		newClient(loadAddress).openEvents("head")
		newClient(clientAddress).expectSlowBurst()
	})
}

func TestUnusedTLSConnectionsGiveWayToNewOnes(t *testing.T) {
	certificate := harness.NewCertificate(t, "dutyd")
	pair, err := tls.X509KeyPair([]byte(certificate.CertificatePEM), []byte(certificate.KeyPEM))
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		newClient := f.serveWithTLS(smallFileLimit, &tls.Config{Certificates: []tls.Certificate{pair}})
		client := newClient(clientAddress)
		for range smallConnectionLimit {
			unused, err := client.client.Transport.(*http.Transport).DialContext(t.Context(), "", "")
			require.NoError(t, err)
			go func() { _, _ = io.Copy(io.Discard, unused) }() // A pipe has no buffer for the server's last alert.
		}
		time.Sleep(slotDuration)
		client.expectDutiesWithin(hedgeDelay / 2)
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
