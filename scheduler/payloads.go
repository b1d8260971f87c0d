package scheduler

import (
	"context"
	"slices"
	"sync"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/upstream"
)

// payloadRetryInterval is the least time between two subscriptions to one upstream's payload events.
const payloadRetryInterval = 3 * time.Second

// payloadStreams holds what the upstreams of one pool have announced in upstream.PayloadTopic. Its streams are separate
// from the state machine's, because a server that lacks the topic rejects the whole subscription. They need no proof of
// the upstream's chain: a payload counts only if its block is the head that has won the vote.
type payloadStreams struct {
	// pool is nil while no stream is open.
	pool   *upstreamPool
	cancel context.CancelFunc

	mutex sync.Mutex
	// blocks holds the block of each upstream's last event.
	blocks []duty.Root
}

func (p *payloadStreams) hasBlock(root duty.Root) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Contains(p.blocks, root)
}

// updatePayloadStreams follows each upstream of the pool in use if isNeeded is true, and otherwise none.
func (d *driver) updatePayloadStreams(isNeeded bool) {
	var pool *upstreamPool
	if isNeeded {
		pool = d.pool.Load()
	}
	if pool == d.payloads.pool {
		return
	}
	if d.payloads.pool != nil {
		d.payloads.cancel()
	}
	d.payloads = &payloadStreams{pool: pool}
	if pool == nil {
		return
	}
	ctx, cancel := context.WithCancel(d.ctx)
	streams := d.payloads
	streams.cancel = cancel
	streams.blocks = make([]duty.Root, len(pool.clients))
	for index := range pool.clients {
		d.workers.Go(func() { d.followPayloads(ctx, streams, index) })
	}
}

// followPayloads reconnects until ctx ends, also after exchange.RequestTimeout without an event. It logs the first of
// consecutive failures.
func (d *driver) followPayloads(ctx context.Context, streams *payloadStreams, index int) {
	client, topics := streams.pool.clients[index], []upstream.Topic{upstream.PayloadTopic}
	isFailing := false
	for ctx.Err() == nil {
		retryTimer := time.After(payloadRetryInterval)
		timedCtx, idleTimer, release := startRequestTimer(ctx)
		err := client.FollowEvents(timedCtx, topics, func() {}, func(event upstream.Event) {
			isFailing = false
			idleTimer.Reset(exchange.RequestTimeout)
			streams.mutex.Lock()
			streams.blocks[index] = event.Block
			streams.mutex.Unlock()
			d.observations.wakeup.wakeWorker()
		})
		if timedCtx.Err() == nil && !isFailing {
			isFailing = true
			d.config.Logger.Warn("payload events are unavailable", "upstream", streams.pool.names[index], "error", err)
		}
		release()
		select {
		case <-retryTimer:
		case <-ctx.Done():
		}
	}
}
