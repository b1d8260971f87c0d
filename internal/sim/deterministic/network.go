package deterministic

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/sim/beaconnode"
)

// network holds a process's connections. Its slices have an element per upstream.
type network struct {
	inFlight map[uint64]bool
	streams  []*stream
	received []receivedEvents
	// isIdentified is true once the process has received the upstream's identity. Until then its events are no votes.
	isIdentified []bool
	// wasSlow holds the requests whose last attempt exceeded latencyProfile.fairnessLimit.
	wasSlow map[requestKey]bool
}

// requestKey identifies the attempts that ask for the same information.
type requestKey struct {
	kind     exchange.RequestKind
	endpoint dutyset.Endpoint
	upstream int
	epoch    duty.Epoch
}

// latencyProfile is a log-normal latency with a fairness assumption, without which liveness has no bound: of two
// consecutive attempts at the same information, at most one takes longer than fairnessLimit.
type latencyProfile struct{ p50, p99, fairnessLimit time.Duration }

func (s *Scenario) getLatencyProfile() latencyProfile {
	if s.HasSlowNetwork {
		return latencyProfile{150 * time.Millisecond, 3 * time.Second, 500 * time.Millisecond}
	}
	return latencyProfile{5 * time.Millisecond, 30 * time.Millisecond, 30 * time.Millisecond}
}

func newNetwork(upstreamCount int) network {
	return network{map[uint64]bool{}, make([]*stream, upstreamCount), make([]receivedEvents, upstreamCount), make([]bool, upstreamCount), map[requestKey]bool{}}
}

func (p *process) applyNetworkEffects(effects *core.Effects) {
	for _, request := range effects.Requests {
		p.sendRequest(&request)
	}
	for _, requestID := range effects.CancelRequests {
		delete(p.network.inFlight, requestID)
	}
	for _, subscription := range effects.OpenStreams {
		index := subscription.Upstream
		p.openStream(index)
	}
	for _, index := range effects.CloseStreams {
		p.network.streams[index].closeStream(0)
	}
}

func (p *process) drawLatency(request *exchange.Request) time.Duration {
	key := requestKey{request.Kind, request.Endpoint, request.Upstream, request.Epoch}
	if request.Kind == exchange.FetchDuties || request.Kind == exchange.LookUpValidators {
		key.upstream = 0 // Any upstream can answer.
	}
	profile := p.scenario.getLatencyProfile()
	latency := beaconnode.DrawLatency(p.random.Rand, profile.p50, profile.p99)
	if p.network.wasSlow[key] {
		delete(p.network.wasSlow, key)
		return min(latency, profile.fairnessLimit)
	}
	if latency > profile.fairnessLimit {
		p.network.wasSlow[key] = true
	}
	return latency
}

// sendRequest lets the upstream evaluate request at a uniformly random point of its latency.
func (p *process) sendRequest(request *exchange.Request) {
	p.counts[CountRequests]++
	p.network.inFlight[request.ID] = true
	if request.Kind == exchange.FetchDuties {
		p.triggerFaults(TriggerFetch)
	}
	latency := p.drawLatency(request)
	responseDelay := p.random.drawDuration(0, latency)
	p.scheduleAfter(latency-responseDelay, func() { p.evaluateRequest(request, responseDelay) })
}

func (p *process) evaluateRequest(request *exchange.Request, responseDelay time.Duration) {
	if p.process != p || !p.network.inFlight[request.ID] {
		return
	}
	server := p.upstreams[request.Upstream]
	view := server.node.GetView(getEndpoint(request), p.now)
	switch hang := view.FindFault(beaconnode.FaultHang); {
	case hang == nil || view.HasFault(beaconnode.FaultCutOff):
		p.deliverResponse(request, server.answerRequest(request, &view), responseDelay)
	case hang.End.Sub(p.now) > exchange.RequestTimeout:
		p.deliverResponse(request, newFailure(0), exchange.RequestTimeout)
	default:
		p.scheduleAt(server.node.GetNextChangeTime(&view, p.now), func() { p.evaluateRequest(request, responseDelay) })
	}
}

// deliverResponse also delivers the response of a request that is cancelled meanwhile, which the machine must ignore.
func (p *process) deliverResponse(request *exchange.Request, response exchange.Response, delay time.Duration) {
	delete(p.network.inFlight, request.ID)
	response.RequestID = request.ID
	if response.Set != nil {
		p.sendInput(delay-time.Millisecond, core.ResponseStarted{RequestID: request.ID})
	}
	p.scheduleTask(delay, func() {
		if response.Registry != nil && len(request.Registry.GetIndices()) > 0 {
			// A validator whose deposit appears in a later lookup needs a refetch, like one that is added.
			for _, index := range (collectValidators(slices.Values(response.Registry.GetIndices())) &^ collectValidators(slices.Values(request.Registry.GetIndices()))).listIndices() {
				p.exemptValidator(int(index))
			}
		}
		p.network.isIdentified[request.Upstream] = p.network.isIdentified[request.Upstream] || response.Parameters != nil
		p.stepMachine(response)
	})
}
