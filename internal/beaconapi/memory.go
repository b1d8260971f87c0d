package beaconapi

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	// maxBufferedBytes bounds the request and response bodies that are in memory at once.
	maxBufferedBytes = 512 << 20
	// slowRequestAge is the age from which a request must give its memory even to a larger one.
	slowRequestAge = time.Second
	// evictionWriteTimeout lets an evicted request send its error, unless its client does not read.
	evictionWriteTimeout = 100 * time.Millisecond
)

var errMemoryLimit = newError(http.StatusServiceUnavailable, "the requests in progress have %d MiB of bodies",
	maxBufferedBytes>>20)

// memoryBudget bounds the bytes that requests hold. A request is refused only if the others are both smaller and
// younger than slowRequestAge. So no client that stalls an upload or a download, and no hung upstream, keeps memory
// from another request.
type memoryBudget struct {
	mutex     sync.Mutex
	freeBytes int
	accounts  map[*memoryAccount]struct{}
}

// memoryAccount holds the bytes of one request.
type memoryAccount struct {
	byteCount int
	startTime time.Time
	isEvicted bool
	// abort ends the request. It must not block.
	abort func()
}

type accountKey struct{}

func newMemoryBudget(byteCount int) *memoryBudget {
	return &memoryBudget{freeBytes: byteCount, accounts: map[*memoryAccount]struct{}{}}
}

// openAccount returns the context of a request's reservations. An eviction cancels it with the cause errMemoryLimit,
// and interrupts the transfers of writer, which can be nil. The caller must call closeAccount before its handler
// returns.
func (b *memoryBudget) openAccount(
	ctx context.Context, writer http.ResponseWriter,
) (accountContext context.Context, closeAccount func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	account := &memoryAccount{startTime: time.Now(), abort: func() {
		cancel(errMemoryLimit)
		if controller := http.NewResponseController(writer); writer != nil { // A host's writer can lack deadlines.
			_ = controller.SetReadDeadline(time.Now())
			_ = controller.SetWriteDeadline(time.Now().Add(evictionWriteTimeout))
		}
	}}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.accounts[account] = struct{}{}
	return context.WithValue(ctx, accountKey{}, account), func() {
		cancel(nil)
		b.mutex.Lock()
		defer b.mutex.Unlock()
		delete(b.accounts, account)
	}
}

// reserveBytes counts byteCount against the account of ctx until ctx ends.
func (b *memoryBudget) reserveBytes(ctx context.Context, byteCount int) error {
	account := ctx.Value(accountKey{}).(*memoryAccount)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if account.isEvicted || (byteCount > b.freeBytes && !b.evictAccounts(account, byteCount)) {
		return errMemoryLimit
	}
	b.freeBytes -= byteCount
	account.byteCount += byteCount
	context.AfterFunc(ctx, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if !account.isEvicted {
			b.freeBytes += byteCount
			account.byteCount -= byteCount
		}
	})
	return nil
}

// evictAccounts frees byteCount for requester, from the requests that have held the most bytes for the longest time.
// It evicts none and returns false if that is impossible.
func (b *memoryBudget) evictAccounts(requester *memoryAccount, byteCount int) bool {
	var candidates []*memoryAccount
	now, availableBytes := time.Now(), b.freeBytes
	for account := range b.accounts {
		isSlow := now.Sub(account.startTime) >= slowRequestAge && account.byteCount > 0
		if account != requester && (isSlow || account.byteCount > requester.byteCount+byteCount) {
			candidates = append(candidates, account)
			availableBytes += account.byteCount
		}
	}
	if availableBytes < byteCount {
		return false
	}
	getCost := func(a *memoryAccount) float64 { return float64(a.byteCount) * now.Sub(a.startTime).Seconds() }
	slices.SortFunc(candidates, func(x, y *memoryAccount) int {
		return cmp.Or(cmp.Compare(getCost(y), getCost(x)), y.byteCount-x.byteCount)
	})
	for index := 0; b.freeBytes < byteCount; index++ {
		evicted := candidates[index]
		b.freeBytes += evicted.byteCount
		evicted.byteCount = 0
		evicted.isEvicted = true
		evicted.abort()
	}
	return true
}
