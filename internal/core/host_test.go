package core_test

import (
	"context"
	"fmt"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/core/firing"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
)

const (
	// maxStepCount ends a script whose machine loops.
	maxStepCount = 20_000
	// checkInterval is the longest time between two checks of a standing expectation.
	checkInterval = 100 * time.Millisecond
)

// host executes a machine's effects in virtual time, against scripted nodes and a store that never fails.
type host struct {
	// spec converts the script's slots to times.
	spec   duty.ChainSpec
	blocks blockTree
	nodes  []*node
	seed   uint64

	// now is true time, and wallError is added to it to give the host's wall clock.
	now       time.Time
	wallError time.Duration
	// uptime stops during a suspend, and the counter adds suspendedTime.
	uptime, suspendedTime time.Duration

	machine  *core.Machine
	snapshot *core.Snapshot
	reading  clock.Reading
	state    stored.State
	wakeAt   time.Time
	fatal    error
	inputs   []core.Input
	inFlight []*call

	// blocked, rejected and delayed select the requests that are not answered at once from the node's current state.
	blocked, rejected, delayed selector
	rejection                  exchange.Response
	latency                    time.Duration
	// blockedCommits holds the store's results while blocksCommits is true.
	blockedCommits []core.Input
	blocksCommits  bool

	previousProcessGeneration uint64
	stepCount                 int
	// trace lists the commands, requests and responses. A failure prints it with -v.
	trace []string
	// checks holds the standing expectations.
	checks []func()
	observations
}

// observations holds what the machine has done since the last reset.
type observations struct {
	requests          []exchange.Request
	published         []record.Record
	closedStreamCount int
}

// call is a request in flight. A delayed one has its response from the time of sending.
type call struct {
	exchange.Request
	response  *exchange.Response
	deliverAt time.Time
}

func (h *host) startMachine(config core.Config) {
	config.MaxDrift, config.Retention, config.Seed = 500*time.Millisecond, time.Hour, h.seed
	config.UpstreamNames = h.resetStreams()
	h.machine, h.snapshot, h.state = core.New(config), core.NewSnapshot(config.Registry), config.Start.State
	if len(h.published) > 0 {
		h.previousProcessGeneration = h.published[0].Header.ID.Incarnation
	}
	h.inFlight, h.observations = nil, observations{}
	h.sendInput(core.Wakeup{})
}

// sendInput steps the machine with input, and with every input that follows from it without a delay.
func (h *host) sendInput(input core.Input) {
	h.inputs = append(h.inputs, input)
	h.drainInputs()
}

func (h *host) drainInputs() {
	for ; len(h.inputs) > 0 && h.fatal == nil; h.inputs = h.inputs[1:] {
		h.stepCount++
		if h.stepCount > maxStepCount {
			panic(fmt.Sprintf("the machine has taken over %d steps", maxStepCount))
		}
		sample := clock.Sample{
			Wall: h.now.Add(h.wallError), Monotonic: h.uptime, Counter: clock.Counter(h.uptime + h.suspendedTime),
		}
		if response, ok := h.inputs[0].(exchange.Response); ok {
			h.addTrace("response %d, error %v", response.RequestID, response.Err)
		}
		h.applyEffects(h.machine.Step(sample, h.inputs[0]))
		if h.fatal == nil {
			mustSucceed(h.machine.CheckInvariants())
		}
		h.answerRequests()
		h.runChecks()
	}
}

func (h *host) runChecks() {
	for _, check := range h.checks {
		check()
	}
}

func (h *host) applyEffects(effects *core.Effects) {
	h.reading, h.wakeAt, h.fatal = effects.Reading, h.now.Add(effects.WakeAfter), effects.Fatal
	if effects.Snapshot != nil {
		h.snapshot = effects.Snapshot
	}
	for _, r := range effects.Publish {
		h.published = append(h.published, r)
		if r.Header.Status == duty.Fired {
			checkRows(r.Header.Type, r.Header.DependentRoot, r.Rows.Validators[0])
		}
	}
	if effects.Store != nil && h.blocksCommits {
		h.blockedCommits = append(h.blockedCommits, record.Result{})
	} else if effects.Store != nil {
		h.inputs = append(h.inputs, record.Result{})
	}
	if effects.Background != nil {
		h.inputs = append(h.inputs, firing.BackgroundResult{})
	}
	if effects.State != nil {
		h.state = *effects.State
		h.inputs = append(h.inputs, firing.StateSaved{Sets: h.state.Sets})
	}
	for _, request := range effects.Requests {
		h.addTrace("request %d %s", request.ID, describeRequest(&request))
		h.requests, h.inFlight = append(h.requests, request), append(h.inFlight, &call{Request: request})
	}
	h.inFlight = slices.DeleteFunc(h.inFlight, func(c *call) bool { return slices.Contains(effects.CancelRequests, c.ID) })
	for _, subscription := range effects.OpenStreams {
		h.openStream(subscription.Upstream)
	}
	for _, index := range effects.CloseStreams {
		h.closedStreamCount++
		if h.nodes[index].streamMode != "delay-close" {
			h.inputs = append(h.inputs, h.closeStream(index))
		}
	}
}

// checkRows fails if the duties of one branch are served under the root of another.
func checkRows(dutyType duty.Type, root duty.Root, validator duty.ValidatorIndex) {
	if (dutyType == duty.Proposer || dutyType == duty.PayloadAttester) && validator != getBranchValidator(root[0]) {
		panic(fmt.Sprintf("%s duties of branch %c are used under root %s",
			dutyType, branchNames[validator-1], formatRoot(root)))
	}
}

func (h *host) openStream(index int) {
	n := h.nodes[index]
	n.isStreamOpen = n.streamMode == "open" || n.streamMode == "drop"
	if n.isStreamOpen {
		h.inputs = append(h.inputs, exchange.Event{Upstream: index, Kind: exchange.StreamOpened})
	}
	if n.streamMode == "refuse" || n.streamMode == "drop" {
		h.inputs = append(h.inputs, h.closeStream(index))
	}
}

func (h *host) closeStream(index int) exchange.Event {
	h.nodes[index].isStreamOpen = false
	return exchange.Event{Upstream: index, Kind: exchange.StreamClosed, Err: newFailure(0).Err}
}

func (h *host) sendEvent(index int, event exchange.Event) {
	event.Upstream = index
	if !h.nodes[index].isStreamOpen {
		panic(fmt.Sprintf("node %d has no open stream", index))
	}
	h.sendInput(event)
}

// answerRequests queues the responses that are due.
func (h *host) answerRequests() {
	h.inFlight = slices.DeleteFunc(h.inFlight, func(c *call) bool {
		if c.response == nil && !h.blocked.matches(&c.Request) {
			c.response = new(h.rejection)
			if h.rejected.matches(&c.Request) {
				c.response.Progress = c.Progress // A failed attempt keeps the batches that it has resumed.
			} else {
				c.response = new(h.nodes[c.Upstream].buildResponse(&c.Request, h.now))
			}
			c.response.RequestID = c.ID
			if h.delayed.matches(&c.Request) {
				c.deliverAt = h.now.Add(h.latency)
			}
		}
		if c.response == nil || c.deliverAt.After(h.now) {
			return false
		}
		h.inputs = append(h.inputs, *c.response)
		return true
	})
}

// advanceTo wakes the machine only when it has asked for that, so a missing deadline fails a script.
func (h *host) advanceTo(target time.Time) {
	if target.Before(h.now) {
		panic(fmt.Sprintf("the target is %s in the past", h.now.Sub(target)))
	}
	for h.deliverInputs(); h.now.Before(target) && h.fatal == nil; h.deliverInputs() {
		delay := min(target.Sub(h.now), h.wakeAt.Sub(h.now), checkInterval)
		for _, c := range h.inFlight {
			if c.response != nil {
				delay = min(delay, c.deliverAt.Sub(h.now))
			}
		}
		h.passTime(delay)
	}
}

// deliverInputs passes the responses and the wake-ups that are due.
func (h *host) deliverInputs() {
	h.answerRequests()
	h.drainInputs()
	for !h.wakeAt.After(h.now) && h.fatal == nil {
		h.sendInput(core.Wakeup{})
	}
	h.runChecks()
}

func (h *host) passTime(duration time.Duration) {
	h.now, h.uptime = h.now.Add(duration), h.uptime+duration
}

func (h *host) getElapsed() clock.Instant {
	return h.reading.Elapsed.Add(h.uptime - h.reading.Monotonic)
}

func (h *host) replaceValidators(validators []duty.Validator) {
	base := h.snapshot.Registry
	input := core.ReplaceValidators{Registry: mustGetValue(base.ReplaceValidators(context.Background(), validators))}
	if added := input.Registry.ListChanges(base).Added; len(added) > 0 {
		input.Change.Added = new(record.NewFence(added))
	}
	h.sendInput(input)
}

// replaceUpstreams keeps the first nodeCount nodes, or adds copies of the first one.
func (h *host) replaceUpstreams(nodeCount int) {
	for len(h.nodes) < nodeCount {
		h.nodes = append(h.nodes, new(*h.nodes[0]))
	}
	h.nodes, h.inFlight = h.nodes[:nodeCount], nil
	h.sendInput(core.ReplaceUpstreams{Names: h.resetStreams()})
}

// resetStreams closes all streams without an input, and returns the names of the nodes.
func (h *host) resetStreams() (names []string) {
	for index, n := range h.nodes {
		names, n.isStreamOpen = append(names, fmt.Sprintf("node%d", index)), false
	}
	return names
}

func newDefaultRegistry() *dutyset.Registry {
	return mustGetValue(dutyset.NewRegistry(parseValidators([]string{"1,2,3,4,5,6,9:main"})))
}
