package beaconapi_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/test/require"
)

const (
	dataPath    = "/eth/v1/validator/attestation_data?slot=342&committee_index=0"
	publishPath = "/eth/v2/beacon/blocks"
)

func TestFailover(t *testing.T) {
	abortBody := func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, "partial")
		writer.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	}
	stallBody := func(writer http.ResponseWriter, request *http.Request) {
		writer.(http.Flusher).Flush()
		hangRequest(writer, request)
	}
	for name, c := range map[string]struct {
		handle   http.HandlerFunc
		duration time.Duration
	}{
		"hang": {hangRequest, hedgeDelay}, "stalled body": {stallBody, hedgeDelay}, "aborted body": {abortBody, 0},
		"302": {respondWith(302, ""), 0}, "401": {respondWith(401, ""), 0}, "404": {respondWith(404, ""), 0},
		"429": {respondWith(429, ""), 0}, "503": {respondWith(503, ""), 0},
	} {
		runSubtest(t, name, func(t *testing.T) {
			f := newFixture(t, 2, nil).startAndResolveDuties()
			for path, body := range map[string]string{dataPath: "", publishPath: "signed block"} {
				resource, _, _ := strings.Cut(path, "?")
				f.upstreams[0].overridePath(resource, c.handle)
				actual := f.sendRequest(path, body)
				f.expectResponse(actual, http.StatusOK, "beacon1.test")
				if requests := f.upstreams[1].takeRequests(resource); actual.duration != c.duration || requests[0].body != body {
					t.Errorf("%s took %s with body %q, expected %s with %q", path, actual.duration, requests[0].body, c.duration, body)
				}
			}
		})
	}
}

func TestFirstUpstreamDecidesUnlessItFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, nil).startAndResolveDuties()
		f.expectResponse(f.sendRequest(dataPath, ""), http.StatusOK, "beacon0.test")
		f.upstreams[0].overridePath(publishPath, respondWith(http.StatusBadRequest, `{"failures":[{"index":1}]}`))
		f.upstreams[1].overridePath(publishPath, respondWith(http.StatusBadRequest, "second refusal"))
		f.expectResponse(f.sendRequest(publishPath, "block"), http.StatusBadRequest, `{"failures":[{"index":1}]}`)
		if requests := f.upstreams[1].takeRequests("/validator/attestation_data"); len(requests) > 0 {
			t.Errorf("the second upstream has %d requests, expected none", len(requests))
		}

		f.upstreams[0].overridePath("attestation_data", func(writer http.ResponseWriter, _ *http.Request) {
			time.Sleep(3 * hedgeDelay)
			fmt.Fprint(writer, "slow")
		})
		f.upstreams[1].overridePath("attestation_data", respondWith(http.StatusServiceUnavailable, ""))
		f.expectResponse(f.sendRequest(dataPath, ""), http.StatusOK, "slow")

		f.upstreams[0].overridePath("attestation_data", respondWith(http.StatusNotFound, "absent"))
		f.upstreams[1].overridePath("attestation_data", hangRequest)
		f.expectResponse(f.sendRequest(dataPath, ""), http.StatusNotFound, "absent")
		f.upstreams[0].overridePath("attestation_data", hangRequest)
		f.expectResponse(f.sendRequest(dataPath, ""), http.StatusGatewayTimeout, "dutyd: no beacon node has answered")
	})
}

func TestUpstreamOffTheWinningBranchProducesNothing(t *testing.T) {
	for name, fault := range map[string]beacontest.Fault{
		"deep fork":    {Kind: beacontest.FaultMinorityFork},
		"shallow fork": {Kind: beacontest.FaultMinorityFork, Depth: 1},
		"other chain":  {Kind: beacontest.FaultOtherChain},
		"frozen":       {Kind: beacontest.FaultFrozen},
		"optimistic":   {Kind: beacontest.FaultOptimisticFork},
	} {
		runSubtest(t, name, func(t *testing.T) {
			f := newFixture(t, 3, nil).startAndResolveDuties()
			f.addFault(0, fault)
			f.sleepUntil(startSlot+4, 4*time.Second)
			f.expectResponse(f.sendRequest(dataPath, ""), http.StatusOK, "beacon1.test")
			f.sleepUntil(startSlot+11, 4*time.Second)
			for _, u := range f.upstreams[1:] {
				u.overridePath("attestation_data", respondWith(http.StatusServiceUnavailable, "busy"))
			}
			f.expectResponse(f.sendRequest(dataPath, ""), http.StatusServiceUnavailable, "busy")
		})
	}
}

func TestSignedMessageFallsBackToAForkButNotToAnotherChain(t *testing.T) {
	for kind, statusCode := range map[beacontest.FaultKind]int{
		beacontest.FaultMinorityFork: 200, beacontest.FaultOtherChain: 503,
	} {
		runSubtest(t, string(kind), func(t *testing.T) {
			f := newFixture(t, 2, nil)
			f.addFault(1, beacontest.Fault{Kind: kind})
			f.startAndResolveDuties()
			f.upstreams[0].overridePath(publishPath, respondWith(http.StatusServiceUnavailable, ""))
			f.expectResponse(f.sendRequest(publishPath, "block"), statusCode, "")
		})
	}
}

func TestProducerOfABlockReceivesItsPublication(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, nil).startAndResolveDuties()
		f.upstreams[0].overridePath("/validator/blocks/", hangRequest)
		f.expectResponse(f.sendRequest("/eth/v4/validator/blocks/342", "{}"), http.StatusOK, "beacon1.test")
		for path, body := range map[string]string{
			publishPath: "block", "/eth/v1/validator/execution_payload_envelopes/342/0x00": "",
			"/eth/v1/beacon/execution_payload_envelopes": "envelope",
		} {
			f.expectResponse(f.sendRequest(path, body), http.StatusOK, "beacon1.test")
		}
		f.expectResponse(f.sendRequest(dataPath, ""), http.StatusOK, "beacon0.test")
	})
}

func TestSettingsReachEveryUpstream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3, nil).startAndResolveDuties()
		const path = "/eth/v1/validator/prepare_beacon_proposer"
		isCancelled := make(chan bool, 1)
		f.upstreams[0].overridePath(path, func(_ http.ResponseWriter, request *http.Request) {
			time.Sleep(5 * time.Second)
			isCancelled <- request.Context().Err() != nil
		})
		if actual := f.sendRequest(path, "fee recipients"); actual.statusCode != http.StatusOK || actual.duration != 0 {
			t.Errorf("status is %d after %s, expected 200 at once", actual.statusCode, actual.duration)
		}
		if <-isCancelled {
			t.Error("the request to the slow upstream was cancelled")
		}
		for _, u := range f.upstreams {
			if requests := u.takeRequests(path); len(requests) != 1 || requests[0].body != "fee recipients" {
				t.Errorf("%s has received %v, expected the request once", u.host, requests)
			}
		}
	})
}

func TestReloadReplacesTheUpstreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, nil).startAndResolveDuties()
		events := f.openEvents("head")
		require.NoError(t, f.scheduler.SetBeaconNodes(f.config.BeaconNodes[1:], nil))
		synctest.Wait()
		f.expectResponse(f.sendRequest(dataPath, ""), http.StatusOK, "beacon1.test")
		f.upstreams[0].server.Close()
		f.sleepUntil(startSlot+6, 0)
		f.expectCanonicalHeads(events, startSlot+2, startSlot+5)
	})
}

func (f *fixture) serveDirectly(request *http.Request) response {
	recorder := httptest.NewRecorder()
	(*f.handler.Load()).ServeHTTP(recorder, request)
	return response{statusCode: recorder.Code, body: recorder.Body.String()}
}

func TestOnlyBeaconAPIPathsAreForwarded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		f.upstreams[0].takeRequests("")
		for _, path := range []string{
			"/", "/admin/private", "/eth", "/eth/v1", "/ETH/v1/private", "//eth/v1/private", "/eth/../private",
			"/eth/v1/../../private", "/eth/v1/%2e%2e/%2e%2e/private", "/eth/v1/..%2f..%2fprivate", "/eth/v1//private",
			"/eth/v1/..;/private", "/eth/v1/./private", `/eth/v1/..\..\private`, "/eth/v1/%252e%252e/private",
			"/eth%2fv1/private",
		} {
			f.expectResponse(f.sendRequest(path, ""), http.StatusNotFound, "dutyd: path")
		}
		for _, method := range []string{http.MethodDelete, http.MethodTrace} {
			f.expectResponse(f.serveDirectly(httptest.NewRequest(method, "/eth/v1/private", nil)), http.StatusMethodNotAllowed,
				method)
		}
		f.expectResponse(f.sendRequest("/eth/v1/private?a="+strings.Repeat("a", 32<<10), ""), http.StatusRequestURITooLong,
			"limit")
		for _, declaredLength := range []int64{-1, 32<<20 + 1} {
			request := httptest.NewRequest(http.MethodPost, "/eth/v1/private", strings.NewReader(strings.Repeat(" ", 32<<20+1)))
			request.ContentLength = declaredLength
			f.expectResponse(f.serveDirectly(request), http.StatusRequestEntityTooLarge, "32 MiB")
		}
		if requests := f.upstreams[0].takeRequests("private"); len(requests) > 0 {
			t.Errorf("the upstream has received %s", requests[0].URL)
		}
	})
}

func TestCredentialsPassInNeitherDirection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil)
		const url = "http://operator:secret-password@beacon0.test/secret-prefix?key=secret-query"
		f.config.BeaconNodes, f.config.BeaconHeaders = []string{
			url,
		}, map[string]http.Header{
			url: {"X-Key": {"secret-header"}},
		}
		f.startAndResolveDuties()
		u := f.upstreams[0]
		f.sendRequest(dataPath, "", "Authorization", "Bearer client-token", "Cookie", "client-token", "X-Key", "client-token",
			"Proxy-Authorization", "client-token", "Eth-Consensus-Version", "gloas", "Accept", "application/octet-stream")
		forwarded := u.takeRequests("attestation_data")[0]
		_, password, _ := forwarded.BasicAuth()
		text := fmt.Sprint(forwarded.URL, forwarded.Header, password)
		for _, expected := range []string{
			"/secret-prefix/eth/v1/", "key=secret-query", "slot=342", "secret-header", "secret-password", "gloas", "octet",
		} {
			if !strings.Contains(text, expected) || strings.Contains(text, "client-token") {
				t.Errorf("the upstream has received %s, expected %q and no client-token", text, expected)
			}
		}
		for _, statusCode := range []int{302, 400, 401, 404, 500, 0} {
			u.overridePath("/eth/", func(writer http.ResponseWriter, request *http.Request) {
				if statusCode == 0 {
					panic(http.ErrAbortHandler)
				}
				for _, name := range []string{"Location", "Set-Cookie", "Eth-Request", "Content-Type"} {
					writer.Header().Set(name, url)
				}
				respondWith(statusCode, fmt.Sprint(url, request.RequestURI, request.Header))(writer, request)
			})
			actual := f.sendRequest(dataPath, "")
			text := fmt.Sprint(actual.header, actual.body)
			if actual.statusCode < 400 || strings.Contains(text, "secret") || strings.Contains(text, "beacon0") {
				t.Errorf("after status %d, the client has received %d %s", statusCode, actual.statusCode, text)
			}
		}
	})
}

func TestCompressedErrorIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		f.upstreams[0].overridePath("attestation_data", func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Content-Encoding", "br")
			writer.Header().Set("Retry-After", "2")
			respondWith(http.StatusTooManyRequests, "encoded")(writer, request)
		})
		actual := f.sendRequest(dataPath, "")
		f.expectResponse(actual, http.StatusTooManyRequests, `{"code":429,`)
		if actual.header.Get("Content-Encoding") != "" || actual.header.Get("Retry-After") != "2" {
			t.Errorf("headers are %v, expected Retry-After and no Content-Encoding", actual.header)
		}
	})
}

func TestLargeResponseIsStreamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		state := strings.Repeat("0123456789", 2<<20)
		f.upstreams[0].overridePath("/debug/", respondWith(http.StatusOK, state))
		if actual := f.sendRequest("/eth/v2/debug/beacon/states/head", ""); actual.body != state {
			t.Errorf("the body has %d bytes, expected the upstream's %d", len(actual.body), len(state))
		}
	})
}

func TestRevokedTokenEndsAnEventStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, revokedAt := newFixture(t, 1, nil), time.Now().Add(3*slotDuration)
		f.options.CheckAccess = func(*http.Request) ([]string, int, error) {
			if time.Now().Before(revokedAt) {
				return nil, http.StatusOK, nil
			}
			return nil, http.StatusUnauthorized, errors.New("revoked")
		}
		f.startAndResolveDuties()
		actual := f.sendRequest("/eth/v1/events?topics=head", "")
		if strings.Count(actual.body, "event: head") != 1 || time.Since(revokedAt) > 5*time.Second {
			t.Errorf("the stream has ended %s after the revocation with %q, expected one head",
				time.Since(revokedAt), actual.body)
		}
		f.expectResponse(f.sendRequest(dataPath, ""), http.StatusUnauthorized, "revoked")
	})
}

func TestShortCredentialLeavesAnErrorValidJSON(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil)
		f.config.BeaconHeaders = map[string]http.Header{
			f.config.BeaconNodes[0]: {"X-Version": {"1"}, "X-Key": {"n long-secret"}},
		}
		f.startAndResolveDuties()
		f.upstreams[0].overridePath(poolPath, respondWith(http.StatusBadRequest,
			`{"failures":[{"index" :1,"message":"\"key\n\": 1"}],"long-secret":true}`))
		f.expectResponse(f.sendRequest(poolPath, "[]"), http.StatusBadRequest,
			`{"failures":[{"index" :1,"message":"\"key\n\": [redacted]"}],"[redacted]":true}`)
	})
}
