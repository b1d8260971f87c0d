package httpapi

import (
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
)

// Token is the bearer token of one server. The zero value holds none. It is safe for concurrent use.
type Token struct {
	value atomic.Pointer[string]
	// streams is nil until a server uses the token.
	streams atomic.Pointer[streamGroup]
}

// Replace makes value the only valid token, and ends the streams that another one has opened. "" stands for no token.
func (t *Token) Replace(value string) (hasChanged bool) {
	hasChanged = value != t.getValue()
	t.value.Store(&value)
	if streams := t.streams.Load(); hasChanged && streams != nil {
		streams.endStreams(errTokenReplaced)
	}
	return hasChanged
}

func (t *Token) getValue() string {
	if value := t.value.Load(); value != nil {
		return *value
	}
	return ""
}

// ProtectHandler applies the access rules of the API to handler.
func (t *Token) ProtectHandler(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := t.checkRequest(request); err != nil {
			writeError(writer, err)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

// CheckRequest applies the access rules of the API for another server. statusCode is that of the refusal.
func (t *Token) CheckRequest(request *http.Request) (statusCode int, err error) {
	if refusal, isRefused := errors.AsType[*apiError](t.checkRequest(request)); isRefused {
		return refusal.Code, refusal
	}
	return http.StatusOK, nil
}

// checkRequest returns an error unless request has the token, or there is none and request is not from a web page.
func (t *Token) checkRequest(request *http.Request) error {
	value := t.getValue()
	if value == "" {
		return checkLocalOrigin(request)
	}
	if !hasBearerToken(request, value) {
		return newError(http.StatusUnauthorized, "the Authorization header has no valid bearer token")
	}
	return nil
}

func hasBearerToken(request *http.Request, token string) bool {
	scheme, presented, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	// Comparing digests makes the time independent of the common prefix and of a length mismatch.
	actual, expected := sha256.Sum256([]byte(strings.TrimLeft(presented, " "))), sha256.Sum256([]byte(token))
	return subtle.ConstantTimeCompare(actual[:], expected[:]) == 1 && strings.EqualFold(scheme, "Bearer")
}
