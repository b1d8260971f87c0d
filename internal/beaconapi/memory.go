package beaconapi

import (
	"context"
	"net/http"
	"sync"
	"time"
)

const (
	// maxUploadBytes bounds the bodies of the requests in progress.
	maxUploadBytes = 128 << 20
	// maxBufferedBytes bounds their responses and their parsed indices, and the attempts that outlive them.
	maxBufferedBytes = 384 << 20
	// maxUncountedBytes is the largest reservation that is not counted. A connection's own buffers are larger.
	maxUncountedBytes = 4 << 10
	// stalledRequestAge is the time without progress after which a request must give its memory to one of its own flow.
	stalledRequestAge = time.Second
	// evictionWriteTimeout lets an evicted request send its error, unless its client does not read.
	evictionWriteTimeout = 100 * time.Millisecond
)

var errMemoryLimit = newError(http.StatusServiceUnavailable,
	"the requests in progress have %d MiB of bodies or %d MiB of responses", maxUploadBytes>>20, maxBufferedBytes>>20)

// memoryBudget bounds the bytes that requests hold. A request that does not fit ends requests of the largest flow of the
// largest tenant. If that is its own flow, it ends only stalled ones, and is otherwise refused. So no load, no client
// that stalls a transfer, and no hung upstream keeps memory from a flow that holds less.
type memoryBudget struct {
	capacity int

	mutex sync.Mutex
	// shares has a *memoryAccount for each holding.
	shares shareTable
}

// memoryAccount holds the bytes of one request.
type memoryAccount struct {
	holding
	origin  *origin
	isEnded bool
	// abort ends the request. It must not block.
	abort func()
}

// openAccount returns the context of a request's reservations. An eviction cancels it with the cause errMemoryLimit,
// and interrupts the writes of writer, which can be nil. The caller must call closeAccount before its handler
// returns.
func (b *memoryBudget) openAccount(
	ctx context.Context, o *origin, writer http.ResponseWriter,
) (accountContext context.Context, closeAccount func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	account := &memoryAccount{origin: o, abort: func() {
		cancel(errMemoryLimit)
		if writer != nil { // A host's writer can lack deadlines.
			_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(evictionWriteTimeout))
		}
	}}
	return context.WithValue(ctx, b, account), func() {
		cancel(nil)
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.endAccount(account)
	}
}

func (b *memoryBudget) endAccount(account *memoryAccount) {
	account.isEnded = true
	b.shares.subtractAmount(&account.holding, account.amount)
}

// reserveBytes counts byteCount against the account of ctx until ctx ends.
func (b *memoryBudget) reserveBytes(ctx context.Context, byteCount int) error {
	if byteCount <= maxUncountedBytes {
		return nil
	}
	account := ctx.Value(b).(*memoryAccount)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if account.isEnded {
		return errMemoryLimit
	}
	b.shares.addAmount(&account.holding, account.origin.flow, account, byteCount)
	for b.shares.total > b.capacity {
		evicted := b.selectEvicted(account)
		if evicted == nil {
			b.shares.subtractAmount(&account.holding, byteCount)
			return errMemoryLimit
		}
		b.endAccount(evicted)
		evicted.abort()
	}
	context.AfterFunc(ctx, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.shares.subtractAmount(&account.holding, byteCount)
	})
	return nil
}

// selectEvicted returns the largest flow's oldest stalled request, or else its newest, which loses the least work. It
// returns nil if requester must be refused instead.
func (b *memoryBudget) selectEvicted(requester *memoryAccount) *memoryAccount {
	largest, now := b.shares.findLargestShare(), time.Now()
	for element := largest.holders.Front(); element != nil; element = element.Next() {
		if account := element.Value.(*memoryAccount); account.origin != requester.origin && account.origin.isStalled(now) {
			return account
		}
	}
	if largest == requester.share {
		return nil
	}
	return largest.holders.Back().Value.(*memoryAccount)
}
