// Package beaconnode serves the Beacon API of a simulated chain, with configurable latency, capacity, clock error and
// faults.
package beaconnode

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/internal/sim/chain"
)

// Node is an http.Handler. It starts no goroutine, so it needs no shutdown and works under testing/synctest.
type Node struct {
	config     Config
	clock      trueClock
	startTime  time.Time
	otherChain *chain.Chain
	mux        http.ServeMux
	queue      *requestQueue
	counter    requestCounter
	// generatorCount gives each request its own random sequence.
	generatorCount atomic.Uint64

	updateMutex sync.Mutex
	timeline    atomic.Pointer[timeline]
}

// New validates config and returns a node that is ready to serve.
func New(config Config) (*Node, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	canonical, err := chain.New(config.Chain)
	if err != nil {
		return nil, err
	}
	clock := trueClock{hostOffset: config.HostClockOffset}
	node := &Node{config: config, clock: clock, startTime: clock.getTime(), queue: newRequestQueue(config.Capacity)}
	otherConfig := config.Chain
	otherConfig.Seed, otherConfig.Reorgs = ^otherConfig.Seed, nil
	if node.otherChain, err = chain.New(otherConfig); err != nil {
		return nil, err
	}
	node.timeline.Store(&timeline{clock: clock, chain: canonical, replaced: make(chan struct{})})
	for index, fault := range config.Faults {
		if err := node.AddFault(fault); err != nil {
			return nil, fmt.Errorf("faults[%d]: %w", index, err)
		}
	}
	node.registerBeaconRoutes()
	node.registerAdminRoutes()
	return node, nil
}

// ServeHTTP serves the Beacon API under /eth and, to loopback peers, the admin API under /admin.
func (n *Node) ServeHTTP(w http.ResponseWriter, r *http.Request) { n.mux.ServeHTTP(w, r) }

// GetChain returns the ground truth, including the reorgs injected so far.
func (n *Node) GetChain() *chain.Chain { return n.timeline.Load().chain }

// InjectReorg adds a reorg. A zero Time means now. Nodes of one chain agree only if they receive equal values.
func (n *Node) InjectReorg(reorg chain.Reorg) error {
	return n.updateTimeline(func(next *timeline) (err error) {
		reorg.Time = n.clock.replaceZeroTime(reorg.Time)
		next.chain, err = next.chain.AddReorg(reorg)
		return err
	})
}

// AddFault schedules a fault.
func (n *Node) AddFault(fault Fault) error {
	return n.updateTimeline(func(next *timeline) error {
		fault.Start = n.clock.replaceZeroTime(fault.Start)
		fault.applyDefaults(&n.config.Chain)
		next.faults = append(slices.Clip(next.faults), fault)
		return fault.validate()
	})
}

// ClearFaults removes all active and scheduled faults.
func (n *Node) ClearFaults() {
	_ = n.updateTimeline(func(next *timeline) error { // The update cannot fail.
		next.faults = nil
		return nil
	})
}

// updateTimeline applies update to a copy of the timeline, installs the copy and wakes all waiting handlers.
func (n *Node) updateTimeline(update func(next *timeline) error) error {
	n.updateMutex.Lock()
	defer n.updateMutex.Unlock()
	current := n.timeline.Load()
	next := &timeline{clock: n.clock, chain: current.chain, faults: current.faults, replaced: make(chan struct{})}
	if err := update(next); err != nil {
		return err
	}
	if err := next.resolveChains(n.otherChain); err != nil {
		return err
	}
	n.timeline.Store(next)
	close(current.replaced)
	return nil
}

// trueClock reads true time.
type trueClock struct{ hostOffset time.Duration }

func (c trueClock) getTime() time.Time { return time.Now().Round(0).Add(c.hostOffset) }

func (c trueClock) replaceZeroTime(instant time.Time) time.Time {
	if instant.IsZero() {
		return c.getTime()
	}
	return instant
}

// getLocalTime returns the reading of the node's clock at the true time instant.
func (n *Node) getLocalTime(instant time.Time) time.Time {
	return instant.Add(n.config.ClockOffset + time.Duration(float64(instant.Sub(n.startTime))*n.config.ClockRatePPM/1e6))
}

func (n *Node) newGenerator() *rand.Rand {
	return rand.New(rand.NewPCG(n.config.Seed, n.generatorCount.Add(1)))
}

// DrawLatency returns a log-normal duration with the given median and 99th percentile, or p50 if p99 is zero.
func DrawLatency(generator *rand.Rand, p50, p99 time.Duration) time.Duration {
	const standardNormalP99 = 2.3263478740408408
	if p99 == 0 {
		return p50
	}
	sigma := math.Log(float64(p99)/float64(p50)) / standardNormalP99
	return time.Duration(float64(p50) * math.Exp(sigma*generator.NormFloat64()))
}
