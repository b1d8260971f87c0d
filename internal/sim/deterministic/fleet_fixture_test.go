package deterministic

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/sim/beaconnode"
	"bifrost.internal/dutyd/internal/sim/chain"
	"bifrost.internal/dutyd/internal/upstream"
	"bifrost.internal/dutyd/test/require"
)

// Processes and queue entries per upstream are a tenth of those in scenarios/per-seat.yaml.
const (
	fleetSize          = 250
	fleetUpstreamCount = 2
	fleetQueueLength   = beaconnode.DefaultQueueLength / 10
	seatValidatorCount = 4
	// fleetValidatorCount is small, and shared by the seats, because a response costs time for each validator.
	fleetValidatorCount = 64
	// Three of four seats are in another site than an upstream. Some of their requests also need a new connection.
	fleetSiteCount   = 4
	siteRoundTrip    = 80 * time.Millisecond
	meanConnectDelay = 30 * time.Millisecond
)

// fleet runs many state machines, without stores or faults, against upstreams of limited capacity.
type fleet struct {
	*simulation
	serviceTime time.Duration
	queueLength int
	seats       []*seat
	// queues holds each upstream's admitted requests. The first is in service.
	queues [fleetUpstreamCount][]*fleetRequest
	// requestCounts holds the HTTP requests sent in each second, by kind.
	requestCounts [][upstream.FetchDuties + 1]int
}

// seat is one process of a fleet.
type seat struct {
	*fleet
	index    int
	clock    hostClock
	machine  *core.Machine
	snapshot *core.Snapshot
	// elapsedOffset is the machine's Elapsed clock minus the simulation's.
	elapsedOffset time.Duration
	wakeAt        time.Duration
	inFlight      map[uint64]bool
}

// fleetRequest is one HTTP request.
type fleetRequest struct {
	sender *seat
	id     uint64
	// respond runs when the request has been served or rejected.
	respond func(isRejected bool)
}

func (r *fleetRequest) isCancelled() bool { return !r.sender.inFlight[r.id] }

// newFleet starts all processes at once. capacity is in requests per second and upstream.
func newFleet(t *testing.T, scenario *Scenario, capacity int) *fleet {
	t.Helper()
	s := &simulation{scenario: scenario, random: generator{rand.New(rand.NewPCG(scenario.Seed, 1))}}
	s.now = scenario.Start
	var err error
	if s.chain, err = chain.New(scenario.Chain); err != nil {
		t.Fatal(err)
	}
	for range fleetUpstreamCount {
		server, err := newUpstreamServer(s, &Upstream{ClockOffset: s.random.drawDuration(-MaxDrift, MaxDrift)})
		require.NoError(t, err)
		s.upstreams = append(s.upstreams, server)
	}
	f := &fleet{simulation: s, queueLength: fleetQueueLength, serviceTime: time.Second / time.Duration(capacity)}
	f.requestCounts = make([][upstream.FetchDuties + 1]int, scenario.getDuration()/time.Second)
	for index := range fleetSize {
		var validators []duty.Validator
		for offset := range seatValidatorCount {
			validators = append(validators, duty.Validator{Index: duty.ValidatorIndex((index*seatValidatorCount + offset) % fleetValidatorCount)})
		}
		registry, err := dutyset.NewRegistry(validators)
		require.NoError(t, err)
		member := &seat{fleet: f, index: index, snapshot: core.NewSnapshot(registry), inFlight: map[uint64]bool{}}
		member.clock = hostClock{trueTime: &s.eventQueue, offset: s.random.drawDuration(-MaxDrift, MaxDrift)}
		member.machine = core.New(core.Config{
			UpstreamNames: make([]string, fleetUpstreamCount), MaxDrift: MaxDrift, Retention: time.Hour, Registry: registry, Seed: s.random.Uint64(),
		})
		f.seats = append(f.seats, member)
		member.stepMachine(core.Wakeup{})
	}
	return f
}

func (f *fleet) runUntil(instant time.Time) {
	for f.now.Before(instant) {
		f.runNextAction()
	}
}

func (s *seat) stepMachine(input core.Input) {
	effects := s.machine.Step(s.clock.readSample(), input)
	s.elapsedOffset = effects.Reading.Elapsed - s.elapsed
	if effects.Snapshot != nil {
		s.snapshot = effects.Snapshot
	}
	if effects.Store != nil {
		s.scheduleAfter(0, func() { s.stepMachine(record.Result{}) })
	}
	for _, request := range effects.Requests {
		s.sendRequest(&request)
	}
	for _, requestID := range effects.CancelRequests {
		delete(s.inFlight, requestID)
	}
	for _, index := range effects.OpenStreams {
		s.scheduleAfter(2*siteRoundTrip, func() {
			s.sendEvents(upstream.Event{Upstream: index, Kind: upstream.StreamOpened})
			s.followHead(index, s.chain.GetHead(s.now))
		})
	}
	if wakeAt := s.elapsed + effects.WakeAfter + time.Microsecond; s.wakeAt <= s.elapsed || wakeAt < s.wakeAt {
		s.wakeAt = wakeAt
		s.scheduleAfter(wakeAt-s.elapsed, func() {
			if s.wakeAt == wakeAt {
				s.stepMachine(core.Wakeup{})
			}
		})
	}
}

func (s *seat) sendEvents(events ...upstream.Event) {
	s.scheduleAfter(s.random.drawDuration(0, maxEventDelay), func() {
		for _, event := range events {
			s.stepMachine(event)
		}
	})
}

func (s *seat) followHead(index int, previous chain.Block) {
	s.scheduleAt(s.chain.GetNextHeadTime(s.now), func() {
		c, head := s.chain, s.chain.GetHead(s.now)
		var events []upstream.Event
		if depth := previous.Slot - c.GetCommonAncestor(previous, head).Slot; depth > 0 {
			events = append(events, upstream.Event{Upstream: index, Kind: upstream.ChainReorg, Slot: head.Slot, Block: head.Root, Depth: uint64(depth)})
		}
		if epoch := c.GetEpoch(head.Slot); head.Root != previous.Root {
			s.sendEvents(append(events, upstream.Event{
				Upstream: index, Kind: upstream.Head, Slot: head.Slot, Block: head.Root,
				PreviousRoot: c.GetBoundaryRoot(head, epoch-1), CurrentRoot: c.GetBoundaryRoot(head, epoch),
			})...)
		}
		s.followHead(index, head)
	})
}

// sendRequest applies latency and capacity in the same order as beaconnode. Seats alternate their preferred upstream.
func (s *seat) sendRequest(request *upstream.Request) {
	s.inFlight[request.ID] = true
	serverIndex, remainingCount := (request.Upstream+s.index)%fleetUpstreamCount, 1
	if request.Kind == upstream.FetchSpec {
		remainingCount = 2 // Genesis and spec.
	}
	for range remainingCount {
		s.requestCounts[s.elapsed/time.Second][request.Kind]++
		profile := s.scenario.getLatencyProfile()
		latency := beaconnode.DrawLatency(s.random.Rand, profile.p50, profile.p99)
		responseDelay := s.random.drawDuration(0, latency)
		if s.index/fleetUpstreamCount%fleetSiteCount != serverIndex {
			latency, responseDelay = latency+siteRoundTrip+meanConnectDelay, responseDelay+siteRoundTrip/2
		}
		respond := func(isRejected bool) {
			response := s.buildResponse(serverIndex, request, isRejected)
			s.scheduleAfter(responseDelay, func() {
				if remainingCount--; s.inFlight[request.ID] && (remainingCount == 0 || response.Err != nil) {
					delete(s.inFlight, request.ID)
					s.stepMachine(response)
				}
			})
		}
		s.scheduleAfter(latency-responseDelay, func() { s.admitRequest(serverIndex, &fleetRequest{s, request.ID, respond}) })
	}
}

func (f *fleet) buildResponse(serverIndex int, request *upstream.Request, isRejected bool) upstream.Response {
	response := newFailure(http.StatusTooManyRequests)
	response.RetryAfter = (time.Duration(f.queueLength)*f.serviceTime + time.Second).Truncate(time.Second)
	if server := f.upstreams[serverIndex]; !isRejected {
		response = server.answerRequest(request, new(server.node.GetView(getEndpoint(request), f.now)))
	}
	response.RequestID = request.ID
	return response
}

func (f *fleet) admitRequest(serverIndex int, request *fleetRequest) {
	queue := &f.queues[serverIndex]
	if len(*queue) > 1 {
		*queue = (*queue)[:1+len(slices.DeleteFunc((*queue)[1:], (*fleetRequest).isCancelled))]
	}
	switch {
	case request.isCancelled():
	case len(*queue) > f.queueLength:
		request.respond(true)
	default:
		if *queue = append(*queue, request); len(*queue) == 1 {
			f.serveQueue(queue)
		}
	}
}

func (f *fleet) serveQueue(queue *[]*fleetRequest) {
	f.scheduleAfter(f.serviceTime, func() {
		(*queue)[0].respond(false)
		if *queue = slices.DeleteFunc((*queue)[1:], (*fleetRequest).isCancelled); len(*queue) > 0 {
			f.serveQueue(queue)
		}
	})
}

// isResolved reports whether the seat answers queries for the epoch's proposals, attestations and sync messages.
func (s *seat) isResolved(epoch duty.Epoch) bool {
	return !slices.ContainsFunc([]duty.Type{duty.Proposer, duty.Attester, duty.SyncMessage}, func(dutyType duty.Type) bool {
		return s.snapshot.QueryDuties(s.elapsed+s.elapsedOffset, dutyType, s.chain.GetFirstSlot(epoch), "").Status == duty.Unresolved
	})
}

// measureResolveTimes runs for duration. For the current and the next epoch, it returns the sorted times at which
// the seats were last unresolved.
func (f *fleet) measureResolveTimes(duration time.Duration) (times [2][]time.Duration) {
	start, epoch := f.now, f.chain.GetEpoch(f.chain.GetSlot(f.now))
	for offset := range times {
		times[offset] = make([]time.Duration, fleetSize)
	}
	for elapsed := 2 * maxEventDelay; elapsed < duration; elapsed += maxEventDelay {
		f.runUntil(start.Add(elapsed))
		for offset := range times {
			for index, member := range f.seats {
				if !member.isResolved(epoch + duty.Epoch(offset)) {
					times[offset][index] = elapsed
				}
			}
		}
	}
	slices.Sort(times[0])
	slices.Sort(times[1])
	return times
}

// countRequests returns the requests of all seconds that overlap duration from start, and those of the busiest one.
func (f *fleet) countRequests(start time.Time, duration time.Duration) (total, maximum int) {
	offset := start.Sub(f.scenario.Start)
	for _, counts := range f.requestCounts[offset/time.Second : (offset+duration+time.Second-1)/time.Second] {
		sum := 0
		for _, count := range counts {
			sum += count
		}
		total, maximum = total+sum, max(maximum, sum)
	}
	return total, maximum
}
