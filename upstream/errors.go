package upstream

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// Errors that a Client can return or wrap. Any error other than these and *StatusError means that no response arrived.
var (
	// ErrUnsupported means that the node or the Client lacks the endpoint. A *StatusError with status 404, 405 or 501
	// matches it in errors.Is. The scheduler also uses its fallback after most other 4xx: see docs/beacon-nodes.md.
	ErrUnsupported = errors.New("endpoint is not supported")
	// ErrOtherChain, from GetGenesis, means that the node no longer serves the genesis that the Client has cached, and
	// that the Client cannot read the new one.
	ErrOtherChain = errors.New("the node serves another chain")
	// ErrInvalidResponse means that the node accepted the request, but its response was truncated or undecodable.
	ErrInvalidResponse = errors.New("invalid response")
)

// StatusError is a response whose status is not 200.
type StatusError struct {
	// StatusCode is the HTTP status.
	StatusCode int
	// Message is the node's explanation, without credentials.
	Message string
	// RetryAfter is the delay in the Retry-After header, or zero.
	RetryAfter time.Duration
}

func (e *StatusError) Error() string { return fmt.Sprintf("HTTP %d: %q", e.StatusCode, e.Message) }

// Is reports whether target is ErrUnsupported and the status is Not Found, Method Not Allowed or Not Implemented.
func (e *StatusError) Is(target error) bool {
	return target == ErrUnsupported &&
		slices.Contains([]int{http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusNotImplemented}, e.StatusCode)
}
