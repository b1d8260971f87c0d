package httpapi

import (
	"fmt"
	"net/http"
	"syscall"
)

const (
	maxConnections        = 40_000
	maxRefusalConnections = 64

	maxHeaderBytes = 16 << 10
	maxTargetBytes = 2 << 10
	maxNameBytes   = 128
)

type limits struct {
	maxConnections int64
	maxSubscribers int64
	// refusalConnections is how many connections above maxConnections stay open to receive a 503. Further ones are closed.
	refusalConnections int64
}

func readLimits() (limits, error) {
	var fileLimit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &fileLimit); err != nil {
		return limits{}, fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	return computeLimits(fileLimit.Cur), nil
}

// computeLimits leaves a quarter of the file descriptors to the store and the upstreams, and a fifth of the
// connections to queries.
func computeLimits(fileLimit uint64) limits {
	socketCount := int64(min(maxConnections+maxRefusalConnections, fileLimit/4*3))
	refusalCount := min(maxRefusalConnections, socketCount/4)
	connectionCount := socketCount - refusalCount
	return limits{maxConnections: connectionCount, maxSubscribers: connectionCount * 4 / 5, refusalConnections: refusalCount}
}

func (s *server) checkLimits(writer http.ResponseWriter, request *http.Request) error {
	if getConnection(request).isRefused {
		writer.Header().Set("Connection", "close")
		// A liveness probe opens a new connection each time, and a 503 would get a node restarted that is firing.
		if request.URL.Path != "/livez" {
			return newError(http.StatusServiceUnavailable, "the limit of %d connections is reached", s.limits.maxConnections)
		}
	}
	if length := len(request.RequestURI); length > maxTargetBytes {
		return newError(http.StatusRequestURITooLong, "path and query have %d bytes, the limit is %d", length, maxTargetBytes)
	}
	return nil
}
