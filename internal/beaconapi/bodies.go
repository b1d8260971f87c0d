package beaconapi

import (
	"context"
	"errors"
	"io"
	"net/http"
)

const (
	maxRequestBytes  = 32 << 20
	firstBufferBytes = 4 << 10
	// elementsPerYield is the number of a body's elements that are processed without a chance to yield.
	elementsPerYield = 256
)

// readBody returns the whole body, or its first maxBytes+1 bytes. The buffer grows with the bytes that have arrived, so
// that a declared length reserves nothing, and counts against maxBufferedBytes until ctx ends.
func (h *handler) readBody(ctx context.Context, reader io.Reader, maxBytes int) (body []byte, err error) {
	for len(body) <= maxBytes {
		if len(body) == cap(body) {
			capacity := min(max(2*len(body), firstBufferBytes), maxBytes+1)
			if err := h.memory.reserveBytes(ctx, capacity-len(body)); err != nil {
				return nil, err
			}
			body = append(make([]byte, 0, capacity), body...)
		}
		byteCount, err := reader.Read(body[len(body):cap(body)])
		body = body[:len(body)+byteCount]
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		if len(body) > firstBufferBytes {
			h.work.YieldProcessor()
		}
	}
	return body, nil
}

func (h *handler) readRequestBody(request *http.Request) (body []byte, err error) {
	if request.ContentLength != 0 && request.ContentLength <= maxRequestBytes {
		maxBytes := maxRequestBytes
		if request.ContentLength > 0 { // A body of a few bytes then needs no buffer of firstBufferBytes.
			maxBytes = int(request.ContentLength)
		}
		body, err = h.readBody(request.Context(), request.Body, maxBytes)
	}
	switch {
	case errors.Is(err, errMemoryLimit), errors.Is(context.Cause(request.Context()), errMemoryLimit):
		return nil, errMemoryLimit
	case err != nil:
		return nil, newError(http.StatusBadRequest, "read the request's body: %v", err)
	case max(request.ContentLength, int64(len(body))) > maxRequestBytes:
		return nil, newError(http.StatusRequestEntityTooLarge, "the body exceeds %d MiB", maxRequestBytes>>20)
	}
	return body, nil
}
