package beaconnode

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"
)

const oversizedBodyBytes = 1 << 30

// apiError is an error response of the Beacon API.
type apiError struct {
	Code    int    `json:"code"`
	Message string `json:"message"`

	retryAfter time.Duration
}

func newAPIError(statusCode int, format string, arguments ...any) *apiError {
	return &apiError{Code: statusCode, Message: fmt.Sprintf(format, arguments...)}
}

func (e *apiError) Error() string { return e.Message }

// writeError sends an apiError. Any other error closes the connection without a response.
func writeError(w http.ResponseWriter, err error) {
	response, ok := errors.AsType[*apiError](err)
	if !ok {
		panic(http.ErrAbortHandler)
	}
	if isOverloadStatus(response.Code) {
		w.Header().Set("Retry-After", strconv.Itoa(max(1, int((response.retryAfter+time.Second-1)/time.Second))))
	}
	writeJSON(w, response.Code, response)
}

func writeJSON(w http.ResponseWriter, statusCode int, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(statusCode)
	_ = json.NewEncoder(w).Encode(value) // It fails only if the client has disconnected.
}

// writeResponse streams the body that encode produces, and applies the faults that change its length.
func writeResponse(w http.ResponseWriter, q *query, encode encodeFunc) error {
	w.Header().Set("Content-Type", "application/json")
	e := &encoder{writer: w}
	if q.HasFault(FaultOversizedBody) {
		padding := bytes.Repeat([]byte{' '}, chunkBytes)
		for size := 0; size < oversizedBodyBytes && e.err == nil; size += len(padding) {
			_, e.err = w.Write(padding)
		}
	}
	if err := encode(e, q); err != nil {
		return err
	}
	if q.HasFault(FaultTruncatedBody) {
		e.buffer = e.buffer[:len(e.buffer)/2]
	}
	e.flushBuffer()
	return e.err
}
