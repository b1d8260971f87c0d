package beaconapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"bifrost.internal/dutyd/internal/lowpriority"
)

const (
	maxRequestBytes  = 32 << 20
	firstBufferBytes = 4 << 10
	// trustedLengthBytes must have arrived before a body's declared length is reserved.
	trustedLengthBytes = 32 << 10
	// maxReadBytes is copied in about a time slice.
	maxReadBytes = 256 << 10
	// elementsPerYield is the number of a body's elements that are processed without a chance to yield.
	elementsPerYield = 256
)

// bodySource is the body of a request or of an upstream's response.
type bodySource struct {
	io.Reader
	// length is the declared one, or -1.
	length int64
	origin *origin
	memory *memoryBudget
}

// readBody returns the whole body, or its first maxBytes+1 bytes. The buffer counts against source.memory until ctx
// ends. It grows to the declared length in one step, so that a body that does not fit is refused before it is read.
func (h *handler) readBody(ctx context.Context, source bodySource, maxBytes int) (body []byte, err error) {
	endLength := maxBytes + 1
	if source.length >= 0 {
		endLength = int(min(source.length, int64(endLength)))
	}
	for len(body) < endLength {
		if len(body) == cap(body) {
			capacity := min(max(2*len(body), firstBufferBytes), endLength)
			if source.length >= 0 && len(body) >= trustedLengthBytes {
				capacity = endLength
			}
			if err := source.memory.reserveBytes(ctx, capacity-len(body)); err != nil {
				return nil, err
			}
			h.runLongTask(source.origin, capacity/16, func() { body = append(make([]byte, 0, capacity), body...) })
		}
		byteCount, err := source.Read(body[len(body):min(cap(body), len(body)+maxReadBytes)])
		body = body[:len(body)+byteCount]
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		if len(body) > firstBufferBytes {
			h.yieldProcessor(source.origin)
		}
	}
	return body, nil
}

func (h *handler) readRequestBody(
	writer http.ResponseWriter, request *http.Request, o *origin,
) (body []byte, err error) {
	if request.ContentLength != 0 {
		defer interruptReadOnCancel(request.Context(), writer)()
	}
	if request.ContentLength <= maxRequestBytes {
		source := bodySource{request.Body, request.ContentLength, o, h.uploads}
		body, err = h.readBody(request.Context(), source, maxRequestBytes)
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

// interruptReadOnCancel ends a read of the request's body when ctx ends, until stop is called. The response then closes
// the connection, because after a failed read net/http cancels the context of each later request on it.
func interruptReadOnCancel(ctx context.Context, writer http.ResponseWriter) (stop func()) {
	interrupted := make(chan struct{})
	stopWaiting := context.AfterFunc(ctx, func() {
		defer close(interrupted)
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now()) // A host's writer can lack deadlines.
	})
	return func() {
		if !stopWaiting() {
			<-interrupted
			writer.Header().Set("Connection", "close")
		}
	}
}

// refuseUpload answers at once, and then discards the body at a low priority. After a closed connection, a
// client that retries would get a new one at a higher priority, and leave no processor time to the admitted requests.
func (h *handler) refuseUpload(writer http.ResponseWriter, request *http.Request, o *origin) {
	controller := http.NewResponseController(writer)
	isFullDuplex := controller.EnableFullDuplex() == nil
	h.writeError(writer, request, errMemoryLimit)
	if isFullDuplex && controller.Flush() == nil {
		buffer := copyBuffers.Get()
		defer copyBuffers.Put(buffer)
		refused := &origin{flow: lowpriority.Flow{Tenant: o.flow.Tenant, Route: "refused"}}
		body := yieldingReader{io.LimitReader(request.Body, maxRequestBytes), h, refused}
		_, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, body, buffer) // After an error, the connection closes.
	}
}
