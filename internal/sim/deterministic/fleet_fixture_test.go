package deterministic

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/sim/beaconnode"
	"bifrost.internal/dutyd/internal/sim/chain"
	"bifrost.internal/dutyd/test/require"
)

const (
	upstreamsPerSeat   = 2
	seatValidatorCount = 4
	// fleetValidatorCount is small, and shared by the seats, because a response costs time for each validator.
	fleetValidatorCount = 64
	// In scenarios/per-seat.yaml, each upstream serves 2,000 requests/s and is the first choice of 1,250 processes.
	fullSeatsPerUpstream = 1250
	// fleetRoundTime is the time in which the upstreams serve one request of every process.
	fleetRoundTime = fullSeatsPerUpstream * time.Second / 2000
)

// fleetConfig scales scenarios/per-seat.yaml. Capacity and queue length are proportional to seatsPerUpstream.
type fleetConfig struct {
	upstreamCount, seatsPerUpstream int
	// lossProbability applies to each packet of a request to upstream 0.
	lossProbability float64
}

// fleet runs many state machines, without stores or faults, against upstreams of limited capacity.
type fleet struct {
	*simulation
	fleetConfig
	serviceTime time.Duration
	queueLength int
	seats       []*seat
	queues      []fleetQueue
	// requestCounts holds the HTTP requests sent in each second, by kind.
	requestCounts [][exchange.RequestKindCount]int
}

// seat is one process of a fleet.
type seat struct {
	*fleet
	index    int
	clock    hostClock
	machine  *core.Machine
	snapshot *core.Snapshot
	// elapsedOffset is the machine's Elapsed clock minus the simulation's.
	elapsedOffset        time.Duration
	wakeAt               time.Duration
	inFlight             map[uint64][]*fleetRequest
	lastEventAt          [upstreamsPerSeat]time.Duration
	idleConnectionCounts [upstreamsPerSeat]int
}

// newFleet starts all processes at once.
func newFleet(t *testing.T, scenario *Scenario, config fleetConfig) *fleet {
	t.Helper()
	s := &simulation{scenario: scenario, random: generator{rand.New(rand.NewPCG(scenario.Seed, 1))}}
	s.now = scenario.Start
	var err error
	if s.chain, err = chain.New(scenario.Chain); err != nil {
		t.Fatal(err)
	}
	for range config.upstreamCount {
		server, err := newUpstreamServer(s, &Upstream{ClockOffset: s.random.drawDuration(-MaxDrift, MaxDrift)})
		require.NoError(t, err)
		s.upstreams = append(s.upstreams, server)
	}
	f := &fleet{simulation: s, fleetConfig: config, queues: make([]fleetQueue, config.upstreamCount)}
	f.serviceTime = fleetRoundTime / time.Duration(config.seatsPerUpstream)
	f.queueLength = beaconnode.DefaultQueueLength * config.seatsPerUpstream / fullSeatsPerUpstream
	f.requestCounts = make([][exchange.RequestKindCount]int, scenario.getDuration()/time.Second)
	for index := range config.upstreamCount * config.seatsPerUpstream {
		var validators []duty.Validator
		for offset := range seatValidatorCount {
			validators = append(validators, duty.Validator{Index: duty.ValidatorIndex((index*seatValidatorCount + offset) % fleetValidatorCount)})
		}
		registry, err := dutyset.NewRegistry(validators)
		require.NoError(t, err)
		member := &seat{fleet: f, index: index, snapshot: core.NewSnapshot(registry), inFlight: map[uint64][]*fleetRequest{}}
		member.clock = hostClock{trueTime: &s.eventQueue, offset: s.random.drawDuration(-MaxDrift, MaxDrift)}
		member.machine = core.New(core.Config{
			UpstreamNames: make([]string, upstreamsPerSeat), MaxDrift: MaxDrift, Retention: time.Hour, Registry: registry, Seed: s.random.Uint64(),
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
	s.elapsedOffset = time.Duration(effects.Reading.Elapsed) - s.elapsed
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
		s.cancelRequest(requestID)
	}
	for _, subscription := range effects.OpenStreams {
		index := subscription.Upstream
		s.scheduleAfter(2*siteRoundTrip, func() {
			s.sendEvents(exchange.Event{Upstream: index, Kind: exchange.StreamOpened})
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

func (s *seat) sendEvents(events ...exchange.Event) {
	index := events[0].Upstream
	delay := s.random.drawDuration(0, maxEventDelay) + s.drawTransitTime(index, dataRetransmissionTimeout)
	s.lastEventAt[index] = max(s.lastEventAt[index], s.elapsed+delay) // A stream delivers in order.
	s.scheduleAfter(s.lastEventAt[index]-s.elapsed, func() {
		for _, event := range events {
			s.stepMachine(event)
		}
	})
}

func (s *seat) followHead(index int, previous chain.Block) {
	s.scheduleAt(s.chain.GetNextHeadTime(s.now), func() {
		c, head := s.chain, s.chain.GetHead(s.now)
		var events []exchange.Event
		if depth := previous.Slot - c.GetCommonAncestor(previous, head).Slot; depth > 0 {
			events = append(events, exchange.Event{Upstream: index, Kind: exchange.ChainReorg, Slot: head.Slot, Block: head.Root, Depth: uint64(depth)})
		}
		if epoch := c.GetEpoch(head.Slot); head.Root != previous.Root {
			s.sendEvents(append(events, exchange.Event{
				Upstream: index, Kind: exchange.Head, Slot: head.Slot, Block: head.Root,
				PreviousRoot: c.GetBoundaryRoot(head, epoch-1), CurrentRoot: c.GetBoundaryRoot(head, epoch),
			})...)
		}
		s.followHead(index, head)
	})
}

// isResolved reports whether the seat answers queries for the epoch's proposals, attestations and sync messages.
func (s *seat) isResolved(epoch duty.Epoch) bool {
	return !slices.ContainsFunc([]duty.Type{duty.Proposer, duty.Attester, duty.SyncMessage}, func(dutyType duty.Type) bool {
		return s.snapshot.QueryDuties(clock.Instant(s.elapsed+s.elapsedOffset), dutyType, s.chain.GetFirstSlot(epoch), "").Status == duty.Unresolved
	})
}

// measureResolveTimes runs for duration. For the current and the next epoch, it returns the sorted times at which
// the seats were last unresolved.
func (f *fleet) measureResolveTimes(duration time.Duration) (times [2][]time.Duration) {
	start, epoch := f.now, f.chain.GetEpoch(f.chain.GetSlot(f.now))
	for offset := range times {
		times[offset] = make([]time.Duration, len(f.seats))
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
