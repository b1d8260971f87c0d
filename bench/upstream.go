//go:build linux

package main

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

type latencyModel bool

const (
	noLatency latencyModel = false
	// tailLatency is log-normal, with a median of 150 ms and a 99th percentile of 3 s.
	tailLatency latencyModel = true

	reorgIntervalSlots = 3
	// maxProbeBodySize exceeds the body of a request for one index.
	maxProbeBodySize = 32
)

func (w *worker) startUpstream(latency latencyModel) {
	w.upstreamAddress = startServer(newRoleCommand(upstreamRole, w.newUpstreamConfig(latency)))
}

func (w *worker) newUpstreamConfig(latency latencyModel) beacontest.Config {
	config := beacontest.Config{Chain: w.chain.GetConfig()}
	config.Seed = rand.Uint64()
	if latency == tailLatency {
		config.LatencyP50, config.LatencyP99 = 150*time.Millisecond, 3*time.Second
	}
	return config
}

// scheduleReorgs adds a reorg at a random time of every third slot, which changes the attesters of the epoch that
// is epochOffset ahead. It leaves out each epoch's last slots, so that a refetch ends in the epoch of its reorg.
func (w *worker) scheduleReorgs(epochOffset duty.Epoch) {
	endSlot := startSlot + duty.Slot(w.SlotCount) + duty.Slot(waitTimeout/slotDuration)
	for slot := duty.Slot(startSlot); slot < endSlot; slot += reorgIntervalSlots {
		if slot%slotsPerEpoch < slotsPerEpoch-2 {
			instant := w.chain.GetSlotStart(slot) + rand.N(slotDuration)
			depth := w.chain.GetReorgDepth(duty.Attester, w.chain.GetEpoch(slot)+epochOffset, instant)
			w.chain = fatal.RequireValue(w.chain.AddReorg(beacontest.Reorg{At: instant, Depth: depth}))
		}
	}
}

// fetchCounter counts the requests for attester sets, and the distinct sets that they ask for.
type fetchCounter struct {
	*beacontest.Node
	mutex        sync.Mutex
	requestCount int
	roots        map[duty.Root]bool
}

func newUpstreamHandler() http.Handler {
	counter := &fetchCounter{
		Node: fatal.RequireValue(beacontest.New(readConfig[beacontest.Config]())), roots: map[duty.Root]bool{},
	}
	mux := http.NewServeMux()
	mux.Handle("/", counter.Node)
	mux.HandleFunc("POST /eth/v1/validator/duties/attester/{epoch}", counter.countRequest)
	mux.HandleFunc("GET /requests-per-fetch", counter.writeRatio)
	return mux
}

func (c *fetchCounter) countRequest(writer http.ResponseWriter, request *http.Request) {
	var epoch duty.Epoch
	fatal.ExitOnError(epoch.UnmarshalText([]byte(request.PathValue("epoch"))))
	body := bufio.NewReader(request.Body)
	if _, err := body.Peek(maxProbeBodySize); err == nil {
		c.mutex.Lock()
		c.requestCount++
		c.roots[c.GetChain().GetCanonicalRoot(duty.Attester, epoch, c.Now())] = true
		c.mutex.Unlock()
	}
	forwarded := request.WithContext(request.Context())
	forwarded.Body = io.NopCloser(body)
	c.ServeHTTP(writer, forwarded)
}

func (c *fetchCounter) writeRatio(writer http.ResponseWriter, _ *http.Request) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	fmt.Fprint(writer, float64(c.requestCount)/float64(len(c.roots)))
}

// requireBody returns the body of a response with status 200.
func requireBody(method, url string, content io.Reader) io.ReadCloser {
	request := fatal.RequireValue(http.NewRequest(method, url, content))
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	fatal.ExitOnError(err)
	if response.StatusCode != http.StatusOK {
		fatal.ExitOnError(fmt.Errorf("%s %s: status %s", method, url, response.Status))
	}
	return response.Body
}
