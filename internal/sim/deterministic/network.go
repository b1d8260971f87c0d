package deterministic

import (
	"maps"
	"os"
	"slices"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/adapter"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/upstream"
)

const maxEventDelay = 50 * time.Millisecond

type requestKey struct {
	upstream int
	kind     exchange.RequestKind
}

func (p *process) getNode(upstream int) *beacontest.Node {
	return p.nodes[p.plan.Operators[p.index].Upstreams[upstream]]
}

// closeConnections ends every call.
func (p *process) closeConnections() {
	for _, requestID := range slices.Sorted(maps.Keys(p.requests)) {
		p.requests[requestID].cancel()
	}
	for _, upstream := range slices.Sorted(maps.Keys(p.streams)) {
		p.streams[upstream].cancel()
	}
}

// SendRequest implements actor.Driver.
func (p *process) SendRequest(request exchange.Request) {
	p.traceRequest(&request)
	p.requestCounts[requestKey{request.Upstream, request.Kind}]++
	node, sentAt, delay := p.getNode(request.Upstream), p.now, time.Duration(0)
	if p.drawSendDelay != nil {
		delay = p.drawSendDelay(node)
	}
	p.requests[request.ID] = p.startCall(delay, node, func(c *call, client upstream.Client) {
		c.deadline = sentAt + exchange.RequestTimeout
		response := adapter.Execute(p.ctx, client, request, func() {
			c.deadline = p.now + exchange.RequestTimeout
			p.sendInput(p.now, core.ResponseStarted{RequestID: request.ID})
		})
		p.scheduleAction(p.now+maxSchedulingDelay, func() {
			if p.requests[request.ID] != nil {
				delete(p.requests, request.ID)
				p.stepActor(response)
				p.recordResponseRoot(&request, &response)
			}
		})
	})
}

// CancelRequest implements actor.Driver.
func (p *process) CancelRequest(requestID uint64) {
	p.writeTrace("  cancel #%d", requestID)
	if c := p.requests[requestID]; c != nil {
		delete(p.requests, requestID)
		c.cancel()
	}
}

// recordResponseRoot omits payload attesters, whose boundary servers disagree on in the fork epoch.
func (p *process) recordResponseRoot(request *exchange.Request, response *exchange.Response) {
	switch {
	case response.Err != nil:
	case request.Kind == exchange.ProbeRoot:
		p.recordNotice(request.Upstream, max(request.Epoch, 1)-1, response.Root, false)
	case response.ProposerV1:
		p.recordNotice(request.Upstream, request.Epoch, response.Set.DependentRoot, false)
	case response.Set != nil &&
		(request.Endpoint == dutyset.AttesterEndpoint || request.Endpoint == dutyset.ProposerEndpoint):
		p.recordNotice(request.Upstream, max(request.Epoch, 1)-1, response.Set.DependentRoot, false)
	}
}

// recordNotice records that an upstream has named root as R(boundary), if that is news, and then queries the process.
func (p *process) recordNotice(upstream int, boundary duty.Epoch, root duty.Root, isEvent bool) {
	notice := history.Notice{
		Operator: p.index, Upstream: p.plan.Operators[p.index].Upstreams[upstream], Boundary: boundary, IsEvent: isEvent,
	}
	if previous := p.notices[notice]; previous != root && !root.IsZero() && p.ctx.Err() == nil {
		p.notices[notice] = root
		notice.ReceivedAt, notice.Root = p.now, root
		p.history.Append(&notice)
		if !previous.IsZero() {
			p.queryAllSets()
		}
	}
}

// OpenStream implements actor.Driver. The stream delivers in FIFO order.
func (p *process) OpenStream(subscription exchange.Subscription) {
	p.writeTrace("  open stream %+v", subscription)
	var queue []exchange.Event
	deliverEvent := func() {
		event := queue[0]
		queue = queue[1:]
		p.stepActor(event)
		if epoch := p.chain.GetEpoch(event.Slot); event.Kind == exchange.Head {
			p.recordNotice(event.Upstream, max(epoch, 1)-1, event.PreviousRoot, true)
			p.recordNotice(event.Upstream, epoch, event.CurrentRoot, true)
		} else if event.Kind == exchange.ChainReorg {
			upstream := p.plan.Operators[p.index].Upstreams[event.Upstream]
			p.history.Append(&history.Notice{Operator: p.index, Upstream: upstream, ReceivedAt: p.now, IsEvent: true})
		}
	}
	node := p.getNode(subscription.Upstream)
	p.streams[subscription.Upstream] = p.startCall(p.drawDuration(0, maxEventDelay), node,
		func(_ *call, client upstream.Client) {
			adapter.FollowEvents(p.ctx, client, subscription, func(event exchange.Event) {
				queue = append(queue, event)
				p.scheduleAction(p.now+p.drawDuration(0, maxEventDelay), deliverEvent)
			})
		})
}

// CloseStream implements actor.Driver.
func (p *process) CloseStream(upstream int) { p.streams[upstream].cancel() }

const (
	minPollInterval = 4 * time.Second
	maxPollInterval = 64 * time.Second
)

// pollTimeServer measures one time server, and schedules the next poll of a history that began at historyStart.
func (p *process) pollTimeServer(index int, historyStart time.Duration) {
	server := p.plan.GetTimeServer(index, p.now)
	measurement := clock.Measurement{
		Source: index, Sample: p.host.Now(), Duration: server.RequestDelay + server.ResponseDelay,
	}
	if p.random.Float64() < server.LossProbability {
		measurement.Err = os.ErrDeadlineExceeded
	}
	serverTime := p.genesisTime.Add(p.now + server.RequestDelay + server.Error)
	measurement.Earliest, measurement.Latest = serverTime.Add(-measurement.Duration), serverTime
	p.sendInput(p.now+measurement.Duration, measurement)
	interval := min(max(clock.ComputePollInterval(p.now-historyStart), minPollInterval), maxPollInterval)
	p.scheduleAction(p.now+interval, func() { p.pollTimeServer(index, historyStart) })
}
