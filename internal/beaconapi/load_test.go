package beaconapi_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/beaconapi"
	"bifrost.internal/dutyd/internal/lowpriority"
	"bifrost.internal/dutyd/test/require"
)

const (
	clientAddress, loadAddress = "192.0.2.1", "192.0.2.2"
	// smallFileLimit permits smallConnectionLimit connections.
	smallFileLimit, smallConnectionLimit = 1024, 64
	largeFileLimit                       = 1 << 20
	rootPath                             = "/eth/v1/beacon/blocks/head/root"
)

// addressedConnection is the server's end of a pipe, with the address of a client.
type addressedConnection struct {
	net.Conn
	address string
}

func (c addressedConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.address)} }

// serveWithLimit serves the Beacon API as the daemon does. It returns a constructor of clients, which keep their
// connections open. The upstream never answers a request whose query starts with hang.
func (f *fixture) serveWithLimit(fileLimit uint64) (newClient func(address string) *fixture) {
	return f.serveWithTLS(fileLimit, nil)
}

// serveWithTLS is serveWithLimit for a tlsConfig that can be nil. Each client finishes its handshake in the dial.
func (f *fixture) serveWithTLS(fileLimit uint64, tlsConfig *tls.Config) (newClient func(address string) *fixture) {
	listener := &pipeListener{connections: make(chan net.Conn), closed: make(chan struct{})}
	listener.close = sync.OnceFunc(func() { close(listener.closed) })
	beaconapi.SetFileLimit(*f.handler.Load(), fileLimit)
	go func() {
		require.NoError(f.t, beaconapi.Serve(f.t.Context(), listener, tlsConfig, *f.handler.Load(), lowpriority.NewBudget()))
	}()
	f.upstreams[0].override.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		isHung := strings.HasPrefix(request.URL.RawQuery, "hang")
		if isHung {
			hangRequest(writer, request)
		}
		return isHung
	}))
	return func(address string) *fixture {
		dial := func(context.Context, string, string) (net.Conn, error) {
			clientEnd, serverEnd := net.Pipe()
			select {
			case listener.connections <- addressedConnection{serverEnd, address}:
				if tlsConfig == nil {
					return clientEnd, nil
				}
				secure := tls.Client(clientEnd, &tls.Config{InsecureSkipVerify: true})
				return secure, secure.Handshake()
			case <-listener.closed:
				return nil, net.ErrClosed
			}
		}
		transport := &http.Transport{DialContext: dial, MaxIdleConnsPerHost: 1000}
		return &fixture{t: f.t, client: &http.Client{Transport: transport, Timeout: 3 * slotDuration}}
	}
}

// startRequests returns the number of requests that have succeeded so far.
func (f *fixture) startRequests(count int, path, body string) *atomic.Int64 {
	var successCount atomic.Int64
	for range count {
		go func() {
			if f.sendRequest(path, body).statusCode == http.StatusOK {
				successCount.Add(1)
			}
		}()
	}
	synctest.Wait()
	return &successCount
}

func (f *fixture) expectResponseWithin(limit time.Duration, path, body, bodyPart string) {
	f.t.Helper()
	actual := f.sendRequest(path, body)
	if f.expectResponse(actual, http.StatusOK, bodyPart); actual.duration > limit {
		f.t.Errorf("the response to %s took %s, expected at most %s", path, actual.duration, limit)
	}
}

// expectDutiesWithin sends each kind of request that a duty needs.
func (f *fixture) expectDutiesWithin(limit time.Duration) {
	f.t.Helper()
	f.expectResponseWithin(limit, getAttesterPath(startEpoch), formatIndices(0, listedCount), "pubkey")
	for path, body := range map[string]string{
		rootPath: "", getDataPath(startSlot): "", "/eth/v3/validator/blocks/1": "", poolPath: "[]",
		"/eth/v2/beacon/blocks": "{}", "/eth/v1/validator/prepare_beacon_proposer": "[]",
	} {
		f.expectResponseWithin(limit, path, body, "beacon0.test")
	}
}

func TestHungRequestsLeaveUpstreamConnectionsToOthers(t *testing.T) {
	for name, test := range map[string]struct {
		address, path, body string
		expectedCount       int
	}{
		"states":                        {clientAddress, "/eth/v2/debug/beacon/states/head", "", 43},
		"aggregates":                    {clientAddress, "/eth/v2/validator/aggregate_attestation", "", 64},
		"exits":                         {clientAddress, "/eth/v1/beacon/pool/voluntary_exits", "{}", 64},
		"another client's data":         {loadAddress, "/eth/v1/validator/attestation_data", "", 64},
		"another client's attestations": {loadAddress, poolPath, "[]", 64},
		"another client's blocks":       {loadAddress, "/eth/v2/beacon/blocks", "{}", 11},
		"another client's settings":     {loadAddress, "/eth/v1/validator/prepare_beacon_proposer", "[]", 16},
	} {
		runSubtest(t, name, func(t *testing.T) {
			f := newFixture(t, 1, nil).startAndResolveDuties()
			newClient := f.serveWithLimit(largeFileLimit)
			newClient(test.address).startRequests(200, test.path+"?hang", test.body)
			if count := len(f.upstreams[0].takeRequests(test.path)); count != test.expectedCount {
				t.Errorf("the upstream has %d requests, expected %d", count, test.expectedCount)
			}
			newClient(clientAddress).expectDutiesWithin(0)
		})
	}
}

func TestLoadDoesNotKeepConnectionsFromOthers(t *testing.T) {
	const loadCount = 3 * smallConnectionLimit
	for name, startLoad := range map[string]func(newClient func(string) *fixture){
		"idle": func(newClient func(string) *fixture) {
			for range loadCount {
				newClient(clientAddress).startRequests(1, getAttesterPath(startEpoch), `["1"]`)
			}
		},
		"hung": func(newClient func(string) *fixture) {
			newClient(clientAddress).startRequests(loadCount, "/eth/v2/debug/beacon/states/head?hang", "")
		},
		"another client's hung data": func(newClient func(string) *fixture) {
			newClient(loadAddress).startRequests(loadCount, rootPath+"?hang", "")
		},
		"streams": func(newClient func(string) *fixture) {
			newClient(clientAddress).startRequests(loadCount, "/eth/v1/events?topics=head", "")
		},
		"closed loop": func(newClient func(string) *fixture) {
			for range loadCount {
				go func() {
					for load := newClient(clientAddress); load.t.Context().Err() == nil; {
						load.sendRequest("/eth/v1/beacon/states/head/validators?id=1", "")
					}
				}()
			}
		},
	} {
		runSubtest(t, name, func(t *testing.T) {
			f := newFixture(t, 1, nil).startAndResolveDuties()
			newClient := f.serveWithLimit(smallFileLimit)
			heads := newClient(clientAddress).openEvents("head")
			startLoad(newClient)
			time.Sleep(hedgeDelay)
			newClient(clientAddress).expectDutiesWithin(hedgeDelay / 2)
			f.sleepUntil(startSlot+2, slotDuration/3)
			f.expectCanonicalHeads(heads, startSlot+2, startSlot+2)
		})
	}
}

func TestBurstAboveTheConnectionLimitIsServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		client := f.serveWithLimit(smallFileLimit)(clientAddress)
		f.upstreams[0].overridePath(poolPath, respondAfter(hedgeDelay/10, "accepted"))
		const requestCount = 10 * smallConnectionLimit
		successCount := client.startRequests(requestCount, poolPath, "[]")
		time.Sleep(slotDuration)
		if successCount.Load() != requestCount {
			t.Errorf("%d of %d publications have succeeded", successCount.Load(), requestCount)
		}
	})
}

func TestLargeUploadsDoNotEvictAPublicationThatTheGateHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newGatedFixture(t).startAndResolveDuties()
		const slot = startSlot + 2
		padding := strings.Repeat(" ", 30<<20)
		body := encodeAttestations(false, slot, f.listAssigned(duty.Attester, slot)[0]) + padding[:20<<20]
		successCount := f.startRequests(1, poolPath, body)
		time.Sleep(2 * time.Second)
		for range 24 {
			f.sendPartialRequest("POST /eth/v1/validator/register_validator", len(padding)+1, []byte(padding))
		}
		f.sleepUntil(slot, slotDuration/2)
		if successCount.Load() != 1 {
			t.Error("the publication has failed")
		}
	})
}

func TestUploadThatProgressesKeepsItsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		const path, partCount = "/eth/v1/validator/register_validator", 32
		part := make([]byte, 1<<20)
		slow := f.sendPartialRequest("POST "+path, partCount*len(part), part)
		for range partCount - 1 {
			time.Sleep(hedgeDelay / 2)
			f.sendPartialRequest("POST "+path, partCount*len(part), part)
			_, err := slow.Write(part)
			require.NoError(t, err)
		}
		statusLine := make([]byte, len("HTTP/1.1 200"))
		if _, err := io.ReadFull(slow, statusLine); string(statusLine) != "HTTP/1.1 200" {
			t.Errorf("the response starts with %q, and has error %v", statusLine, err)
		}
	})
}

func TestOneClientCannotTakeEverySetOfTopics(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		newClient := f.serveWithLimit(largeFileLimit)
		f.upstreams[0].override.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
			isLoad := strings.Contains(request.URL.RawQuery, "topic_")
			if isLoad {
				hangRequest(writer, request)
			}
			return isLoad
		}))
		for index := range 100 {
			newClient(loadAddress).startRequests(1, fmt.Sprint("/eth/v1/events?topics=topic_", index), "")
		}
		heads := newClient(clientAddress).openEvents("head")
		f.sleepUntil(startSlot+3, 0)
		f.expectCanonicalHeads(heads, startSlot+2, startSlot+2)
	})
}

func TestSoleClientCanHoldEveryConnectionAtTheGate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newGatedFixture(t).startAndResolveDuties()
		const requestCount = 3 * smallConnectionLimit
		client := f.serveWithLimit(smallFileLimit)(clientAddress)
		successCount := client.startRequests(requestCount, getDataPath(startSlot+2), "")
		time.Sleep(slotDuration)
		if successCount.Load() != requestCount {
			t.Errorf("%d of %d requests have succeeded", successCount.Load(), requestCount)
		}
	})
}

func TestSoleClientsHungDataKeepsNoConnectionFromALaterClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		newClient := f.serveWithLimit(smallFileLimit)
		newClient(loadAddress).startRequests(3*smallConnectionLimit, rootPath+"?hang", "")
		time.Sleep(slotDuration)
		newClient(clientAddress).expectDutiesWithin(hedgeDelay / 2)
	})
}

func TestSlowPublicationsAreServedBesideASecondClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		newClient := f.serveWithLimit(smallFileLimit)
		newClient(loadAddress).openEvents("head")
		f.upstreams[0].overridePath(poolPath, respondAfter(hedgeDelay*6/5, "accepted"))
		const requestCount = 2 * smallConnectionLimit
		successCount := newClient(clientAddress).startRequests(requestCount, poolPath, "[]")
		time.Sleep(slotDuration)
		if successCount.Load() != requestCount {
			t.Errorf("%d of %d publications have succeeded", successCount.Load(), requestCount)
		}
	})
}

func TestGatedRequestsAreServedBesideASecondClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newGatedFixture(t).startAndResolveDuties()
		newClient := f.serveWithLimit(smallFileLimit)
		newClient(loadAddress).openEvents("head")
		const requestCount = 3 * smallConnectionLimit
		successCount := newClient(clientAddress).startRequests(requestCount, getDataPath(startSlot+2), "")
		time.Sleep(slotDuration)
		if successCount.Load() != requestCount {
			t.Errorf("%d of %d requests have succeeded", successCount.Load(), requestCount)
		}
	})
}

func TestHungPublicationsKeepConnectionsFromOthersForOneSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		newClient := f.serveWithLimit(smallFileLimit)
		newClient(loadAddress).startRequests(3*smallConnectionLimit, poolPath+"?hang", "[]")
		time.Sleep(slotDuration)
		newClient(clientAddress).expectDutiesWithin(hedgeDelay / 2)
	})
}

func TestConnectionOfAnEvictedRequestServesTheNextOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		newClient := f.serveWithLimit(largeFileLimit)
		const path, bodyBytes = "/eth/v1/validator/register_validator?hang", 30 << 20
		client, body := newClient(clientAddress), strings.Repeat(" ", bodyBytes)
		evicted := make(chan response, 1)
		go func() { evicted <- client.sendRequest(path, body) }()
		time.Sleep(2 * time.Second)
		newClient(clientAddress).startRequests(4, path, body)
		f.expectResponse(<-evicted, http.StatusServiceUnavailable, "MiB of bodies")
		client.expectDutiesWithin(0)
	})
}

func TestClientGetsFourSetsOfTopicsAtASmallFileLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3, nil).startAndResolveDuties()
		client := f.serveWithLimit(smallFileLimit)(clientAddress)
		for _, topics := range []string{"head_v2", "chain_reorg", "head,chain_reorg"} {
			client.openEvents(topics)
		}
		heads := client.openEvents("head")
		f.sleepUntil(startSlot+3, 0)
		f.expectCanonicalHeads(heads, startSlot+2, startSlot+2)
	})
}

func TestBurstOfConnectionsCanPrecedeItsRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		client := f.serveWithLimit(smallFileLimit)(clientAddress)
		transport := client.client.Transport.(*http.Transport)
		dial := transport.DialContext
		transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			defer time.Sleep(hedgeDelay / 2)
			return dial(ctx, network, address)
		}
		const requestCount = 2 * smallConnectionLimit
		successCount := client.startRequests(requestCount, poolPath, "[]")
		time.Sleep(slotDuration)
		if successCount.Load() != requestCount {
			t.Errorf("%d of %d publications have succeeded", successCount.Load(), requestCount)
		}
	})
}
