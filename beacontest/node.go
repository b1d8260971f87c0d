package beacontest

import (
	"cmp"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"bifrost.internal/dutyd/upstream"
)

// Node is a simulated beacon node. It starts no goroutine, and is safe for concurrent use.
type Node struct {
	config      NodeConfig
	genesisTime time.Time
	getMux      func() *http.ServeMux

	mutex    sync.Mutex
	timeline *timeline
	// uniformView caches the last view that holds for every request.
	uniformView *view
	random      *rand.Rand
	queue       requestQueue
	// nextAcceptedAt is the time from which FaultRateLimited accepts a request again.
	nextAcceptedAt time.Duration
	counts         []RequestCount
}

// Config defines a node together with its chain.
type Config struct {
	Chain ChainConfig `json:"chain"`
	NodeConfig
}

// New is NewChain followed by NewNode. Nodes with equal chain configurations agree without communication.
func New(config Config) (*Node, error) {
	chain, err := NewChain(config.Chain)
	if err != nil {
		return nil, err
	}
	return NewNode(chain, config.NodeConfig)
}

// NewNode validates config and returns a node of chain.
func NewNode(chain *Chain, config NodeConfig) (*Node, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	n := &Node{
		config: config, genesisTime: chain.config.GenesisTime, random: rand.New(rand.NewPCG(config.Seed, chain.config.Seed)),
	}
	n.queue.capacity, n.getMux = &n.config.Capacity, sync.OnceValue(n.buildMux)
	n.timeline = newTimeline(&n.config, chain, config.Faults)
	return n, nil
}

// Now returns the time since genesis on the host's clock, corrected by NodeConfig.HostClockOffset.
func (n *Node) Now() time.Duration { return time.Since(n.genesisTime) + n.config.HostClockOffset }

// GetChain returns the canonical chain, with the reorgs injected so far.
func (n *Node) GetChain() *Chain { return n.getTimeline().chain }

// GetState returns the ground truth about the node at time at, which can be in the past or the future.
func (n *Node) GetState(at time.Duration) State { return n.getTimeline().computeState(at) }

// InjectReorg adds a reorg. A zero At means now. Nodes of one chain agree only if they receive equal values.
func (n *Node) InjectReorg(reorg Reorg) error {
	reorg.At = cmp.Or(reorg.At, n.Now())
	n.mutex.Lock()
	defer n.mutex.Unlock()
	chain, err := n.timeline.chain.AddReorg(reorg)
	if err == nil {
		n.replaceTimeline(chain, n.config.Faults)
	}
	return err
}

// AddFault schedules a fault. A zero Start means now.
func (n *Node) AddFault(fault Fault) error {
	fault.Start = cmp.Or(fault.Start, max(n.Now(), 0))
	if err := fault.validate(); err != nil {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.replaceTimeline(n.timeline.chain, append(slices.Clip(n.config.Faults), fault))
	return nil
}

// ClearFaults removes all active and scheduled faults.
func (n *Node) ClearFaults() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.replaceTimeline(n.timeline.chain, nil)
}

// replaceTimeline wakes the streams and hung requests that wait for the current timeline's next change.
func (n *Node) replaceTimeline(chain *Chain, faults []Fault) {
	close(n.timeline.replaced)
	n.config.Faults, n.timeline, n.uniformView = faults, newTimeline(&n.config, chain, faults), nil
}

func (n *Node) getTimeline() *timeline {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.timeline
}

// getView returns a view and the timeline that it belongs to.
func (n *Node) getView(endpoint Endpoint, backend int, at time.Duration) (*view, *timeline) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if cached := n.uniformView; cached != nil && cached.from <= at && at < cached.until {
		return cached, n.timeline
	}
	v := n.timeline.computeView(endpoint, backend, at)
	if v.isUniform {
		n.uniformView = v
	}
	return v, n.timeline
}

func (n *Node) drawFraction() float64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.random.Float64()
}

// requestSchedule is the schedule of one request.
type requestSchedule struct {
	backend int
	ticket  ticket
	// The node reads its state at evaluationTime, so a response can be stale when it arrives responseDelay later.
	evaluationTime, responseDelay time.Duration
	// rejection is the response of the rate limit or of a full queue.
	rejection error
}

// scheduleRequest draws the backend and the latency of a request that is sent at time at, and queues it.
func (n *Node) scheduleRequest(endpoint Endpoint, rowCount uint64, at time.Duration) requestSchedule {
	a := requestSchedule{backend: 1 + int(n.drawFraction()*backendCount), ticket: noTicket}
	v, _ := n.getView(endpoint, a.backend, at)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	latency := min(n.drawLatency(), cmp.Or(n.config.MaxLatency, Never))
	if fault := v.findFault(FaultSlow); fault != nil {
		latency += fault.Delay
	}
	a.responseDelay = time.Duration(n.random.Float64() * float64(latency))
	a.rejection = n.applyRateLimit(v, at)
	if a.rejection == nil {
		a.ticket, a.rejection = n.queue.addRequest(endpoint, rowCount, at)
	}
	a.evaluationTime = max(at, a.ticket.end) + latency - a.responseDelay
	n.getSecond(at).addRequest(endpoint, rowCount, a.rejection)
	return a
}

// acceptSubscription counts a subscription, which has neither a latency nor a cost, and applies the rate limit to it.
func (n *Node) acceptSubscription(v *view, at time.Duration) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	rejection := n.applyRateLimit(v, at)
	n.getSecond(at).addRequest(EndpointEvents, 0, rejection)
	return rejection
}

func (n *Node) cancelRequest(a *requestSchedule, at time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if at < a.ticket.end {
		n.queue.cancelRequest(a.ticket, at)
		n.getSecond(at).CancelledCount++
	}
}

// applyRateLimit models nginx's limit_req without a burst, which sends no Retry-After.
func (n *Node) applyRateLimit(v *view, at time.Duration) error {
	if fault := v.findFault(FaultRateLimited); fault != nil {
		if at < n.nextAcceptedAt {
			return &upstream.StatusError{StatusCode: http.StatusTooManyRequests, Message: "request rate is above the limit"}
		}
		n.nextAcceptedAt = at + time.Duration(float64(time.Second)/fault.Rate)
	}
	return nil
}

func (n *Node) drawLatency() time.Duration {
	const standardNormalP99 = 2.3263478740408408
	p50, p99 := float64(n.config.LatencyP50), float64(n.config.LatencyP99)
	if p99 == 0 {
		return n.config.LatencyP50
	}
	return time.Duration(p50 * math.Exp(math.Log(p99/p50)/standardNormalP99*n.random.NormFloat64()))
}
