package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

// batchServer answers after 1 ms, with the validator's index as the reason. It refuses validator 999.
type batchServer struct {
	hasRoute     bool
	requestCount atomic.Int64
}

func formatAnswer(target string) string {
	if path.Base(target) == "999" {
		return "\n"
	}
	return fmt.Sprintf(`{"status":"not_assigned","reason":%q}`+"\n", path.Base(target))
}

func (s *batchServer) RoundTrip(request *http.Request) (*http.Response, error) {
	s.requestCount.Add(1)
	select {
	case <-time.After(time.Millisecond):
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
	statusCode, body := http.StatusOK, formatAnswer(request.URL.Path)
	if request.Method == http.MethodPost {
		targets, _ := io.ReadAll(request.Body) // It is in memory.
		body = ""
		for target := range strings.FieldsSeq(string(targets)) {
			body += formatAnswer(target)
		}
	}
	if body == "\n" || (request.Method == http.MethodPost && !s.hasRoute) {
		statusCode = http.StatusNotFound
	}
	return &http.Response{StatusCode: statusCode, Body: io.NopCloser(strings.NewReader(body))}, nil
}

// A cancellation at 1.5 ms ends the requests of batches that have other callers' queries.
func TestEachConcurrentQueryGetsItsOwnAnswer(t *testing.T) {
	const queryCount = 1250
	for name, test := range map[string]struct {
		hasRoute, cancelsOdd bool
		maxRequestCount      int64
	}{
		"batches": {true, false, 200}, "no route": {false, false, queryCount + 64}, "cancellation": {true, true, 2000},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server := &batchServer{hasRoute: test.hasRoute}
				client, err := New("http://node", Options{})
				require.NoError(t, err)
				client.requestClient = &http.Client{Transport: server}
				short, cancel := context.WithTimeout(t.Context(), 1500*time.Microsecond)
				defer cancel()
				var queries sync.WaitGroup
				for index := range duty.ValidatorIndex(queryCount) {
					ctx := t.Context()
					if test.cancelsOdd && index%2 == 1 {
						ctx = short
					}
					queries.Go(func() {
						result, err := client.QueryDuty(ctx, duty.Attester, 1, index)
						_, isRefused := errors.AsType[*Error](err)
						if ctx.Err() == nil && (isRefused != (index == 999) || !isRefused && string(result.Reason) != fmt.Sprint(index)) {
							t.Errorf("validator %d has the result %+v with error %v", index, result, err)
						}
					})
				}
				if queries.Wait(); server.requestCount.Load() > test.maxRequestCount {
					t.Errorf("the client has sent %d requests, expected at most %d", server.requestCount.Load(), test.maxRequestCount)
				}
			})
		})
	}
}
