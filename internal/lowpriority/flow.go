package lowpriority

import "context"

// Flow identifies the tasks that share one turn of a queue. The number of distinct flows must not be up to a client.
type Flow struct {
	// Tenant is a comparable value that identifies a valid token.
	Tenant any
	// Route keeps a tenant's status requests and subscriptions from waiting behind its queries.
	Route string
}

type flowKey struct{}

// WithFlow passes flow to the queues of a callee.
func WithFlow(ctx context.Context, flow Flow) context.Context {
	return context.WithValue(ctx, flowKey{}, flow)
}

// GetFlow returns the flow of WithFlow, or the zero Flow.
func GetFlow(ctx context.Context) Flow {
	flow, _ := ctx.Value(flowKey{}).(Flow)
	return flow
}

// waiterTable holds the tasks that wait for a worker, in round-robin order of their flows. The zero value is empty.
type waiterTable struct {
	flows map[Flow]*flowWaiters
	order []*flowWaiters
}

type flowWaiters struct {
	flow    Flow
	waiters []chan *worker
}

// addWaiter returns the channel that takeWaiter will return for this task. A send to it does not block.
func (t *waiterTable) addWaiter(flow Flow) chan *worker {
	entry := t.flows[flow]
	if entry == nil {
		if t.flows == nil {
			t.flows = map[Flow]*flowWaiters{}
		}
		entry = &flowWaiters{flow: flow}
		t.flows[flow] = entry
		t.order = append(t.order, entry)
	}
	granted := make(chan *worker, 1)
	entry.waiters = append(entry.waiters, granted)
	return granted
}

// takeWaiter returns nil if no task waits.
func (t *waiterTable) takeWaiter() chan *worker {
	if len(t.order) == 0 {
		return nil
	}
	entry := t.order[0]
	granted := entry.waiters[0]
	entry.waiters = entry.waiters[1:]
	if len(entry.waiters) == 0 {
		delete(t.flows, entry.flow)
		t.order = t.order[1:]
	} else if len(t.order) > 1 {
		t.order = append(t.order[1:], entry)
	}
	return granted
}
