package httpapi

import (
	"net/http"
	"slices"
	"sync"
)

const (
	maxConnections        = 40_000
	maxRefusalConnections = 64

	maxHeaderBytes = 16 << 10
	maxTargetBytes = 2 << 10
	maxNameBytes   = 128
	// maxFormBytes holds the 10,000 parameters that net/url accepts, with cluster IDs of the length of a lock hash.
	maxFormBytes = 1 << 20
)

type limits struct {
	maxConnections int64
	maxSubscribers int64
	// reservedSubscribers is how many streams above maxSubscribers can be open, for the tokens that have few.
	reservedSubscribers int64
	// refusalConnections is how many connections above maxConnections can be open, each for one request.
	refusalConnections int64
}

// computeLimits leaves a quarter of the file descriptors to the store and the upstreams, and a tenth of the
// connections to queries.
func computeLimits(fileLimit uint64) limits {
	socketCount := int64(min(maxConnections+maxRefusalConnections, fileLimit/4*3))
	refusalCount := min(maxRefusalConnections, socketCount/4)
	connectionCount := socketCount - refusalCount
	return limits{
		maxConnections: connectionCount, refusalConnections: refusalCount,
		maxSubscribers: connectionCount * 4 / 5, reservedSubscribers: connectionCount / 10,
	}
}

// admitsStream reports whether a token with tokenCount of the totalCount open streams can open another. It can take at
// most half of the reserve that is left, so it cannot keep another token from subscribing.
func (l *limits) admitsStream(tokenCount, totalCount int64) bool {
	return totalCount < l.maxSubscribers || tokenCount < l.maxSubscribers+l.reservedSubscribers-totalCount
}

// refusedConnections holds the open connections above maxConnections, oldest first.
type refusedConnections struct {
	mutex       sync.Mutex
	connections []*connection
}

// addConnection returns the connection to close if there are now over maxCount. Closing the new one instead would let
// idle connections fail every liveness probe and query.
func (r *refusedConnections) addConnection(added *connection, maxCount int64) (oldest *connection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.connections = append(r.connections, added)
	if int64(len(r.connections)) > maxCount {
		return r.connections[0]
	}
	return nil
}

func (r *refusedConnections) removeConnection(removed *connection) (isFound bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count := len(r.connections)
	r.connections = slices.DeleteFunc(r.connections, func(open *connection) bool { return open == removed })
	return len(r.connections) < count
}

func (s *server) checkLimits(writer http.ResponseWriter, request *http.Request) error {
	if getConnection(request).isRefused {
		writer.Header().Set("Connection", "close")
	}
	if length := len(request.RequestURI); length > maxTargetBytes {
		return newError(http.StatusRequestURITooLong, "path and query have %d bytes, the limit is %d", length, maxTargetBytes)
	}
	// http.Server.MaxHeaderBytes is 4 KiB more lenient, which leaves room for the request line.
	if length := countHeaderBytes(request.Header); length > maxHeaderBytes {
		return newError(http.StatusRequestHeaderFieldsTooLarge, "the headers have %d bytes, the limit is %d",
			length, maxHeaderBytes)
	}
	return nil
}

func countHeaderBytes(header http.Header) (byteCount int) {
	for name, values := range header {
		for _, value := range values {
			byteCount += len(name) + len(": \r\n") + len(value)
		}
	}
	return byteCount
}
