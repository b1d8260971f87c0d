package beaconapi

import (
	"container/list"
	"context"
	"slices"
	"sync"

	"bifrost.internal/dutyd/internal/lowpriority"
)

// permitPool is a semaphore of which no flow and no tenant can hold all. The waiting flows take turns.
type permitPool struct {
	capacity int

	mutex  sync.Mutex
	shares shareTable
	// queues has the waiters of each flow in order. Each waiter is a *permitRequest.
	queues map[lowpriority.Flow]*list.List
	order  []lowpriority.Flow
}

type permitRequest struct {
	holding
	granted chan struct{}
}

func newPermitPool(capacity int) *permitPool {
	return &permitPool{capacity: capacity, queues: map[lowpriority.Flow]*list.List{}}
}

// acquirePermit returns an error only at the end of ctx. release can be called repeatedly.
func (p *permitPool) acquirePermit(ctx context.Context, flow lowpriority.Flow) (release func(), err error) {
	request := &permitRequest{granted: make(chan struct{})}
	p.mutex.Lock()
	if p.queues[flow] == nil {
		p.queues[flow] = list.New()
		p.order = append(p.order, flow)
	}
	queue := p.queues[flow]
	element := queue.PushBack(request)
	p.grantPermits()
	p.mutex.Unlock()
	release = func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		queue.Remove(element)
		p.shares.subtractAmount(&request.holding, 1)
		p.grantPermits()
	}
	select {
	case <-request.granted:
		return release, nil
	case <-ctx.Done():
		release()
		return nil, ctx.Err()
	}
}

// grantPermits moves each flow that gets a permit to the end of order, and deletes those without waiters.
func (p *permitPool) grantPermits() {
	for index := 0; index < len(p.order) && p.shares.total < p.capacity; {
		flow := p.order[index]
		switch queue := p.queues[flow]; {
		case queue.Len() == 0:
			delete(p.queues, flow)
			p.order = slices.Delete(p.order, index, index+1)
		case p.shares.canGrow(flow, p.capacity):
			request := queue.Remove(queue.Front()).(*permitRequest)
			p.shares.addAmount(&request.holding, flow, nil, 1)
			close(request.granted)
			p.order = append(slices.Delete(p.order, index, index+1), flow)
		default:
			index++
		}
	}
}
