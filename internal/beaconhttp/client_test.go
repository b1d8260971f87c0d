package beaconhttp_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/internal/beaconhttp"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

// listRequests returns one request of each kind.
func listRequests(t testing.TB) []exchange.Request {
	duties := newDutyRequest(t, dutyset.AttesterEndpoint, 2)
	probe := duties
	probe.Kind = exchange.ProbeRoot
	return []exchange.Request{
		{Kind: exchange.FetchGenesis}, {Kind: exchange.FetchSpec}, {Kind: exchange.FetchHead}, {Kind: exchange.FetchFinality},
		newLookupRequest(t, 2), duties, probe,
	}
}

func TestNameHasOnlySchemeHostAndPort(t *testing.T) {
	for rawURL, expected := range map[string]string{
		"http://node.test:5052/": "http://node.test:5052",
		"HTTP://[::1]\n":         "http://[::1]:80",
		"https://user:hunter2@node.test/hunter2?key=hunter2": "https://node.test:443",
	} {
		if name := newClient(t, rawURL, nil, &http.Client{}).GetName(); name != expected {
			t.Errorf("name of %q = %q, expected %q", rawURL, name, expected)
		}
	}
}

func TestInvalidArgumentsAreRejectedWithoutCredentials(t *testing.T) {
	for _, test := range []struct {
		rawURL   string
		headers  http.Header
		expected string
	}{
		{"", nil, "must start with http"},
		{"node.test:5052/hunter2", nil, "must start with http"},
		{"hunter2:x@node.test", nil, "must start with http"},
		{"http:///hunter2", nil, "must start with http"},
		{"http://node.test:70000/hunter2", nil, "port 70000"},
		{"http://user:hunter2%@node.test", nil, "malformed"},
		{"http://hunter2/x@node.test", nil, "percent-encode"},
		{"http://hunter2#x@node.test", nil, "percent-encode"},
		{"http://node.test", http.Header{"X-Key: hunter2": {""}}, "header name"},
		{"http://node.test", http.Header{"X-Key": {"hunter2\n"}}, "header X-Key contains a control character"},
	} {
		_, err := beaconhttp.NewClient(test.rawURL, test.headers, &http.Client{})
		if err == nil || !strings.Contains(err.Error(), test.expected) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%+v: error = %v", test, err)
		}
	}
}

func TestErrorStatusAndMessage(t *testing.T) {
	for _, test := range []struct {
		statusCode     int
		body, expected string
	}{
		{400, `{"code":400,"message":"epoch too high"}`, `HTTP 400: "epoch too high"`},
		{404, "404 page not found\n", `HTTP 404: "404 page not found"`},
		{500, "first\nsecond\x1b", `HTTP 500: "first\nsecond\x1b"`},
		{502, strings.Repeat("x", 1<<20), `"` + strings.Repeat("x", 400) + `"`},
		{503, `{"statusCode":503,"error":"Service Unavailable","message":"Node is syncing"}`, `HTTP 503: "Node is syncing"`},
		{206, healthBody, "HTTP 206"},
	} {
		client := newHandlerClient(t, func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(test.statusCode)
			fmt.Fprint(w, test.body)
		})
		for _, request := range listRequests(t) {
			checkFailure(t, client.Execute(t.Context(), request, func() { t.Error("onStarted was called") }), test.statusCode,
				test.expected)
		}
		checkEvents(t, client, test.expected)
	}
}

func TestRetryAfterIsReadFromARejection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		formatDate := func(offset time.Duration) string { return time.Now().Add(offset).UTC().Format(http.TimeFormat) }
		for _, test := range []struct {
			retryAfter, date string
			expected         time.Duration
		}{
			{"3", "", 3 * time.Second},
			{"18446744073709551615", "", time.Hour},
			{formatDate(5 * time.Second), "", 5 * time.Second},
			{formatDate(4*time.Hour + 7*time.Second), formatDate(4 * time.Hour), 7 * time.Second},
			{formatDate(-time.Minute), "", 0},
			{"-1", "", 0},
			{"", "", 0},
		} {
			client := newHandlerClient(t, func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Retry-After", test.retryAfter)
				w.Header().Set("Date", test.date)
				w.WriteHeader(http.StatusTooManyRequests)
			})
			response := client.Execute(t.Context(), exchange.Request{Kind: exchange.FetchHead, IsFallback: true}, nil)
			_, closed := followEvents(t.Context(), t, client)
			if response.RetryAfter != test.expected || closed.RetryAfter != test.expected {
				t.Errorf("%+v: RetryAfter is %s for a request and %s for a stream", test, response.RetryAfter, closed.RetryAfter)
			}
		}
	})
}

func TestCancellationEndsBlockedCalls(t *testing.T) {
	for _, sendsHeaders := range []bool{false, true} {
		// newCancellingClient's server cancels the context when it has a request, and never completes a response.
		newCancellingClient := func() (context.Context, testClient) {
			ctx, cancel := context.WithCancel(t.Context())
			server := startServer(t, func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				if sendsHeaders {
					w.Header().Set("Content-Type", r.Header.Get("Accept"))
					w.(http.Flusher).Flush()
				}
				time.AfterFunc(10*time.Millisecond, cancel)
				<-r.Context().Done()
			})
			return ctx, newClient(t, server.URL, nil, beaconhttp.NewHTTPClient())
		}
		for _, request := range listRequests(t) {
			ctx, client := newCancellingClient()
			if err := client.Execute(ctx, request, nil).Err; !errors.Is(err, context.Canceled) {
				t.Errorf("%s: error = %v, expected context.Canceled", request.Kind, err)
			}
		}
		ctx, client := newCancellingClient()
		if _, closed := followEvents(ctx, t, client); !errors.Is(closed.Err, context.Canceled) {
			t.Errorf("stream: error = %v, expected context.Canceled", closed.Err)
		}
	}
}

func TestResponseHeadersAreLimited(t *testing.T) {
	server := startServer(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("X-Padding", strings.Repeat("a", 1<<17))
		fmt.Fprint(w, healthBody)
	})
	client := newClient(t, server.URL, nil, beaconhttp.NewHTTPClient())
	checkFailure(t, client.Execute(t.Context(), exchange.Request{Kind: exchange.FetchHead, IsFallback: true}, nil), 0,
		"headers exceeded 65536 bytes")
}
