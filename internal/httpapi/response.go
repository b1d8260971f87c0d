package httpapi

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/access"
)

// apiError is the body of every error response.
type apiError struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
	// Reasons and Warnings are set by /readyz.
	Reasons    []string       `json:"reasons,omitempty"`
	Warnings   []duty.Warning `json:"warnings,omitempty"`
	isOverload bool
}

func newError(code int, format string, arguments ...any) *apiError {
	return &apiError{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// newOverloadError refuses a request that the client can repeat.
func newOverloadError(format string, arguments ...any) *apiError {
	err := newError(http.StatusServiceUnavailable, "overloaded: "+format, arguments...)
	err.isOverload = true
	return err
}

func (e *apiError) Error() string { return e.Message }

// writeError answers 400 unless err is an apiError or an access.Refusal.
func writeError(writer http.ResponseWriter, err error) {
	response, hasCode := errors.AsType[*apiError](err)
	if refusal, isRefusal := errors.AsType[*access.Refusal](err); isRefusal {
		response = newError(refusal.StatusCode, "%v", err)
	} else if !hasCode {
		response = newError(http.StatusBadRequest, "%v", err)
	}
	body, _ := json.Marshal(response) // Integers and strings always encode.
	writeBody(writer, response.Code, body)
}

func writeJSON(writer http.ResponseWriter, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return newError(http.StatusInternalServerError, "encode response: %v", err)
	}
	writeBody(writer, http.StatusOK, body)
	return nil
}

func writeBody(writer http.ResponseWriter, code int, body []byte) {
	writeHeader(writer, code, len(body)+1)
	_, _ = writer.Write(append(body, '\n')) // An error means that the client has disconnected.
}

// writeHeader forbids caching, because a reorg can make any answer stale.
func writeHeader(writer http.ResponseWriter, code, contentLength int) {
	header := writer.Header()
	values := []string{"application/json", strconv.Itoa(contentLength), "no-store"} // One allocation for all three.
	header["Content-Type"], header["Content-Length"], header["Cache-Control"] = values[0:1:1], values[1:2:2], values[2:3:3]
	writer.WriteHeader(code)
}
