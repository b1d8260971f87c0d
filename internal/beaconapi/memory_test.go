package beaconapi_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/test/require"
)

// sendPartialRequest writes head and body on a new connection, and reads nothing.
func (f *fixture) sendPartialRequest(head string, contentLength int, body []byte) net.Conn {
	connection, err := f.dialHost(f.t.Context(), "tcp", "dutyd.test:80")
	require.NoError(f.t, err)
	f.t.Cleanup(func() { connection.Close() })
	go func() { // dutyd can refuse the request before it has read all of it.
		_, _ = fmt.Fprintf(connection, "%s HTTP/1.1\r\nHost: dutyd.test\r\nContent-Length: %d\r\n\r\n", head, contentLength)
		_, _ = connection.Write(body)
	}()
	synctest.Wait()
	return connection
}

func TestStalledRequestsDoNotKeepMemoryFromOthers(t *testing.T) {
	body := make([]byte, 32<<20-1)
	const publicationPath, statePath = "/eth/v2/beacon/blocks", "/eth/v2/debug/beacon/states/head"
	for name, test := range map[string]struct {
		head                                   string
		requestCount, contentLength, bodyBytes int
	}{
		"uploads":        {"POST " + publicationPath, 16, len(body) + 1, len(body)},
		"small uploads":  {"POST " + publicationPath, 512, len(body), 1<<20 - 1},
		"downloads":      {"GET " + statePath, 32, 0, 0},
		"hung upstream":  {"POST /eth/v1/hung", 16, len(body), len(body)},
		"hung broadcast": {"POST /eth/v1/validator/register_validator", 16, len(body), len(body)},
	} {
		runSubtest(t, name, func(t *testing.T) {
			f := newFixture(t, 1, nil)
			f.upstreams[0].server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				switch path := request.URL.Path; {
				case path == statePath:
					_, _ = writer.Write(body[:16<<20-1]) // dutyd closes the connection of an evicted request.
				case strings.HasSuffix(path, "hung"), strings.HasSuffix(path, "register_validator"):
					time.Sleep(30 * time.Second)
				default:
					f.upstreams[0].ServeHTTP(writer, request)
				}
			})
			f.startAndResolveDuties()
			var connections []net.Conn
			for range test.requestCount {
				connections = append(connections, f.sendPartialRequest(test.head, test.contentLength, body[:test.bodyBytes]))
			}
			expectPrompt := func(actual response, bodyPart string) {
				t.Helper()
				if f.expectResponse(actual, http.StatusOK, bodyPart); actual.duration > 0 {
					t.Errorf("the response took %s", actual.duration)
				}
			}
			expectPrompt(f.sendRequest(getAttesterPath(startEpoch), formatIndices(0, listedCount)), "pubkey")
			expectPrompt(f.sendRequest(publicationPath, string(body[:256<<10])), "beacon0.test")
			time.Sleep(time.Second)
			expectPrompt(f.sendRequest(publicationPath, string(body)), "beacon0.test")
			if name == "uploads" {
				expectOneEviction(t, connections)
			}
		})
	}
}

// expectOneEviction expects status 503 on the connections whose 32 MiB did not fit, and the end of one or two others.
// Those have no response if their client was not reading.
func expectOneEviction(t *testing.T, connections []net.Conn) {
	statusCodes := make(chan int, len(connections))
	for _, connection := range connections {
		go func() {
			received, err := http.ReadResponse(bufio.NewReader(connection), nil)
			if err != nil {
				statusCodes <- 0
				return
			}
			defer received.Body.Close()
			statusCodes <- received.StatusCode
		}()
	}
	synctest.Wait()
	const admittedCount = 4
	counts, refusedCount := map[int]int{}, len(connections)-admittedCount
	for len(statusCodes) > 0 {
		counts[<-statusCodes]++
	}
	evictedCount := counts[0] + counts[http.StatusServiceUnavailable] - refusedCount
	if counts[http.StatusServiceUnavailable] < refusedCount || evictedCount < 1 || evictedCount > 2 {
		t.Errorf("the uploads by status are %v, expected %d refusals and one or two evictions", counts, refusedCount)
	}
}
