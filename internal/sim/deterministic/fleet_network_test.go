package deterministic

import (
	"net/http"
	"time"

	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/sim/beaconnode"
)

const (
	// Three of four seats are in another site than an upstream.
	fleetSiteCount = 4
	siteRoundTrip  = 80 * time.Millisecond
	localRoundTrip = 2 * time.Millisecond
	// These are Linux's first retransmission timeouts. Each further loss doubles them.
	dataRetransmissionTimeout = 200*time.Millisecond + siteRoundTrip
	synRetransmissionTimeout  = time.Second
)

// fleetRequest is one HTTP request.
type fleetRequest struct {
	queue *fleetQueue
	// respond runs when the request has been served or rejected.
	respond func(isRejected bool)
	// isCancelled is true once the upstream has seen the connection close.
	isCancelled, isWaiting bool
	upstreamIndex          int
}

// fleetQueue holds an upstream's admitted requests, including the cancelled ones that it has yet to skip.
type fleetQueue struct {
	requests     []*fleetRequest
	waitingCount int
	isServing    bool
}

func (s *seat) getServerIndex(upstreamIndex int) int {
	return (s.index + upstreamIndex) % s.upstreamCount
}

// drawTransitTime returns the one-way delay of a packet, with its retransmissions.
func (s *seat) drawTransitTime(upstreamIndex int, retransmissionTimeout time.Duration) time.Duration {
	serverIndex, delay := s.getServerIndex(upstreamIndex), siteRoundTrip/2
	if s.index/s.upstreamCount%fleetSiteCount == serverIndex%fleetSiteCount {
		delay = localRoundTrip / 2
	}
	for ; serverIndex == 0 && s.random.Float64() < s.lossProbability; retransmissionTimeout *= 2 {
		delay += retransmissionTimeout
	}
	return delay
}

// drawConnectTime takes an idle connection, or returns the duration of a handshake.
func (s *seat) drawConnectTime(upstreamIndex int) time.Duration {
	if s.idleConnectionCounts[upstreamIndex] > 0 {
		s.idleConnectionCounts[upstreamIndex]--
		return 0
	}
	return s.drawTransitTime(upstreamIndex, synRetransmissionTimeout) + s.drawTransitTime(upstreamIndex, synRetransmissionTimeout)
}

// sendRequest applies latency and capacity in the same order as beaconnode.
func (s *seat) sendRequest(request *exchange.Request) {
	serverIndex, remainingCount := s.getServerIndex(request.Upstream), 1
	for range remainingCount {
		s.requestCounts[s.elapsed/time.Second][request.Kind]++
		profile := s.scenario.getLatencyProfile()
		latency := beaconnode.DrawLatency(s.random.Rand, profile.p50, profile.p99)
		responseDelay := s.random.drawDuration(0, latency)
		sent := &fleetRequest{queue: &s.queues[serverIndex], upstreamIndex: request.Upstream}
		sent.respond = func(isRejected bool) {
			response := s.buildResponse(serverIndex, request, isRejected)
			s.scheduleAfter(responseDelay+s.drawTransitTime(request.Upstream, dataRetransmissionTimeout), func() {
				if s.inFlight[request.ID] == nil {
					return
				}
				s.idleConnectionCounts[request.Upstream]++
				if remainingCount--; remainingCount == 0 || response.Err != nil {
					s.cancelRequest(request.ID)
					s.stepMachine(response)
				}
			})
		}
		s.inFlight[request.ID] = append(s.inFlight[request.ID], sent)
		transitTime := s.drawConnectTime(request.Upstream) + s.drawTransitTime(request.Upstream, dataRetransmissionTimeout)
		s.scheduleAfter(transitTime+latency-responseDelay, func() { s.admitRequest(sent) })
	}
}

// cancelRequest closes the connections of the unanswered HTTP requests.
func (s *seat) cancelRequest(requestID uint64) {
	for _, sent := range s.inFlight[requestID] {
		s.scheduleAfter(s.drawTransitTime(sent.upstreamIndex, dataRetransmissionTimeout), func() {
			sent.isCancelled = true
			sent.leaveQueue()
		})
	}
	delete(s.inFlight, requestID)
}

// leaveQueue reports whether the request was waiting.
func (r *fleetRequest) leaveQueue() bool {
	if !r.isWaiting {
		return false
	}
	r.isWaiting = false
	r.queue.waitingCount--
	return true
}

func (f *fleet) buildResponse(serverIndex int, request *exchange.Request, isRejected bool) exchange.Response {
	response := newFailure(http.StatusTooManyRequests)
	response.RetryAfter = (time.Duration(f.queueLength)*f.serviceTime + time.Second).Truncate(time.Second)
	if server := f.upstreams[serverIndex]; !isRejected {
		response = server.answerRequest(request, new(server.node.GetView(getEndpoint(request), f.now)))
	}
	response.RequestID = request.ID
	return response
}

func (f *fleet) admitRequest(request *fleetRequest) {
	switch queue := request.queue; {
	case request.isCancelled:
	case queue.waitingCount >= f.queueLength:
		request.respond(true)
	default:
		queue.requests, request.isWaiting = append(queue.requests, request), true
		if queue.waitingCount++; !queue.isServing {
			f.serveNextRequest(queue)
		}
	}
}

func (f *fleet) serveNextRequest(queue *fleetQueue) {
	for queue.isServing = false; !queue.isServing && len(queue.requests) > 0; queue.requests = queue.requests[1:] {
		if request := queue.requests[0]; request.leaveQueue() {
			queue.isServing = true
			f.scheduleAfter(f.serviceTime, func() {
				request.respond(false)
				f.serveNextRequest(queue)
			})
		}
	}
}
