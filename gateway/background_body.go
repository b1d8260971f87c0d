package gateway

import (
	"context"
	"errors"
	"io"
	"maps"
	"math"
	"net/http"
)

// maxBackgroundReadBytes of a response are decoded in about 0.5 ms by the slowest decoder, that of an explanation.
const maxBackgroundReadBytes = 32 << 10

var errResponseTooLarge = errors.New("the response exceeds the limit of a small request")

// backgroundWork limits the decoders of many responses to one processor in total, so that another is free for the
// votes. See journal/gateway-replays.md.
type backgroundWork struct {
	permit chan struct{}
	// yieldProcessor is called with the permit.
	yieldProcessor func()
}

func newBackgroundWork(yieldProcessor func()) *backgroundWork {
	return &backgroundWork{make(chan struct{}, 1), yieldProcessor}
}

// acquirePermit and releasePermit do nothing on a nil receiver.
func (w *backgroundWork) acquirePermit() {
	if w != nil {
		w.permit <- struct{}{}
		w.yieldProcessor()
	}
}

func (w *backgroundWork) releasePermit() {
	if w != nil {
		<-w.permit
	}
}

// bodyPolicy says how the responses of one request to the replicas are read.
type bodyPolicy struct {
	// header is added to the requests.
	header http.Header
	// work is nil for the normal priority.
	work *backgroundWork
	// cancel is nil, or is called with errResponseTooLarge once a response exceeds maxBytes.
	cancel   context.CancelCauseFunc
	maxBytes int
}

type bodyPolicyKey struct{}

// withBodyPolicy makes a backgroundTransport apply policy to each response under the result.
func withBodyPolicy(ctx context.Context, policy bodyPolicy) context.Context {
	return context.WithValue(ctx, bodyPolicyKey{}, policy)
}

// getMaxDrainBytes returns how much of an abandoned response is worth reading to keep its connection. One with a policy
// can have 200 MB, and no bound applies to the number of abandoned ones.
func getMaxDrainBytes(ctx context.Context) int64 {
	if ctx.Value(bodyPolicyKey{}) != nil {
		return maxBackgroundReadBytes
	}
	return math.MaxInt64
}

type backgroundTransport struct{ base http.RoundTripper }

func (t backgroundTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	policy, hasPolicy := request.Context().Value(bodyPolicyKey{}).(bodyPolicy)
	if len(policy.header) > 0 {
		request = request.Clone(request.Context())
		maps.Copy(request.Header, policy.header)
	}
	response, err := t.base.RoundTrip(request)
	if hasPolicy && err == nil {
		response.Body = &backgroundBody{body: response.Body, policy: policy, getRequestError: request.Context().Err}
	}
	return response, err
}

// backgroundBody holds the permit while its caller decodes, from the return of Read to the next Read or Close, and never
// while it waits for a replica. One goroutine must call both.
type backgroundBody struct {
	body            io.ReadCloser
	policy          bodyPolicy
	getRequestError func() error
	byteCount       int
	hasPermit       bool
}

func (b *backgroundBody) Read(buffer []byte) (int, error) {
	b.releasePermit()
	if err := b.getRequestError(); err != nil {
		return 0, err
	}
	count, err := b.body.Read(buffer[:min(len(buffer), maxBackgroundReadBytes)])
	b.byteCount += count
	if b.policy.cancel != nil && b.byteCount > b.policy.maxBytes {
		b.policy.cancel(errResponseTooLarge)
		return 0, errResponseTooLarge
	}
	b.policy.work.acquirePermit()
	b.hasPermit = true
	return count, err
}

func (b *backgroundBody) Close() error {
	b.releasePermit()
	return b.body.Close()
}

func (b *backgroundBody) releasePermit() {
	if b.hasPermit {
		b.hasPermit = false
		b.policy.work.releasePermit()
	}
}
