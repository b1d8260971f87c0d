package core

import (
	"errors"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/record"
)

const (
	testSlotDuration = 12 * time.Second
	testEpoch        = duty.Epoch(10)
	testSlot         = duty.Slot(340)
	lastSlot         = duty.Slot(351) // The last slot of testEpoch.
)

// fixture drives a machine with scripted upstreams that answer at once, unless isHeld selects the request.
type fixture struct {
	t       *testing.T
	machine *Machine
	spec    duty.ChainSpec
	sample  clock.Sample
	wakeAt  time.Duration
	nodes   []testNode
	isHeld  func(exchange.Request) bool
	pending []exchange.Request
	inputs  []Input
	// areStreamsLate opens an upstream's stream only when its first spec request is answered.
	areStreamsLate bool

	closedStreamCount int
	incarnation       uint64
	firedRoots        []duty.Root
	missed            []record.Record
}

// testNode is an upstream's view. R(e) is named by e and a branch, which is 0 before forkEpoch.
type testNode struct {
	isExecutionOffline bool
	forkEpoch          duty.Epoch
	isSyncing          bool
	headSlot           duty.Slot
	branch             byte
	// editSpec changes the spec that the node reports. It can be nil.
	editSpec func(*duty.ChainSpec)
}

func (n testNode) getRoot(boundary duty.Epoch) duty.Root {
	if boundary < n.forkEpoch {
		return duty.Root{byte(boundary)}
	}
	return duty.Root{byte(boundary), n.branch}
}

// newFixture returns a machine that has resolved testEpoch, 3 s into testSlot.
func newFixture(t *testing.T, upstreamCount int, fuluEpoch duty.Epoch) *fixture {
	f := &fixture{t: t, nodes: slices.Repeat([]testNode{{headSlot: testSlot}}, upstreamCount), spec: duty.ChainSpec{
		GenesisTime: time.Unix(1_600_000_000, 0), GenesisValidatorsRoot: duty.Root{1}, SlotDuration: testSlotDuration,
		SlotsPerEpoch: 32, EpochsPerSyncCommitteePeriod: 256, FuluForkEpoch: fuluEpoch, GloasForkEpoch: duty.FarFutureEpoch,
	}}
	f.sample = clock.Sample{Wall: f.spec.SlotStart(testSlot).Add(2 * time.Second), Monotonic: time.Hour}
	f.startMachine()
	f.advanceTo(testSlot, 3*time.Second)
	f.assertVerifiedRoot(duty.Attester, testEpoch, duty.Root{9})
	return f
}

func (f *fixture) startMachine() {
	registry, err := dutyset.NewRegistry([]duty.Validator{{Index: 1}, {Index: 2}}) // The chain does not know validator 2.
	if err != nil {
		f.t.Fatal(err)
	}
	f.machine = New(Config{
		UpstreamNames: make([]string, len(f.nodes)), MaxDrift: 500 * time.Millisecond, Retention: time.Hour, Registry: registry,
	})
	f.sendInput(Wakeup{})
}

// startMachineWithLateStreams starts a machine whose first spec responses precede its streams, 3 s into testSlot.
func (f *fixture) startMachineWithLateStreams() {
	f.areStreamsLate = true
	f.startMachine()
	f.advanceTo(testSlot, 3*time.Second+firstStreamTimeout)
}

// sendInput steps the machine with input and with every input that follows from it.
func (f *fixture) sendInput(input Input) {
	for f.inputs = append(f.inputs, input); len(f.inputs) > 0; f.inputs = f.inputs[1:] {
		effects := f.machine.Step(f.sample, f.inputs[0])
		if effects.Fatal != nil {
			f.t.Fatal(effects.Fatal)
		}
		f.wakeAt, f.closedStreamCount = f.sample.Monotonic+effects.WakeAfter, f.closedStreamCount+len(effects.CloseStreams)
		for _, published := range effects.Publish {
			f.incarnation = published.Header.ID.Incarnation
			switch published.Header.Status {
			case duty.Fired:
				f.firedRoots = append(f.firedRoots, published.Header.DependentRoot)
			case duty.Missed:
				f.missed = append(f.missed, published)
			}
		}
		if effects.Store != nil {
			f.inputs = append(f.inputs, record.Result{})
		}
		for _, subscription := range effects.OpenStreams {
			index := subscription.Upstream
			if !f.areStreamsLate {
				f.inputs = append(f.inputs, exchange.Event{Upstream: index, Kind: exchange.StreamOpened})
			}
		}
		f.pending = slices.DeleteFunc(append(f.pending, effects.Requests...), func(request exchange.Request) bool {
			if f.isHeld != nil && f.isHeld(request) {
				return slices.Contains(effects.CancelRequests, request.ID)
			}
			f.inputs = append(f.inputs, f.buildResponse(request))
			if f.areStreamsLate && request.Kind == exchange.FetchSpec && f.machine.upstreams[request.Upstream].spec == nil {
				f.inputs = append(f.inputs, exchange.Event{Upstream: request.Upstream, Kind: exchange.StreamOpened})
			}
			return true
		})
	}
}

func (f *fixture) advanceTo(slot duty.Slot, offset time.Duration) {
	for target := f.spec.SlotStart(slot).Add(offset); f.sample.Wall.Before(target); {
		delay := min(f.wakeAt-f.sample.Monotonic, target.Sub(f.sample.Wall))
		f.sample = clock.Sample{Wall: f.sample.Wall.Add(delay), Monotonic: f.sample.Monotonic + delay, Counter: f.sample.Counter.Add(delay)}
		f.sendInput(Wakeup{})
	}
}

func (f *fixture) announceHead(index int, node testNode) {
	f.nodes[index] = node
	epoch := f.spec.EpochOf(node.headSlot)
	f.sendInput(exchange.Event{
		Upstream: index, Kind: exchange.Head, Slot: node.headSlot, Block: duty.Root{0, node.branch, byte(node.headSlot)},
		PreviousRoot: node.getRoot(epoch - 1), CurrentRoot: node.getRoot(epoch),
	})
}

func (f *fixture) buildResponse(request exchange.Request) exchange.Response {
	response, node := exchange.Response{RequestID: request.ID}, f.nodes[request.Upstream]
	if !isIdentityRequest(request) && f.sample.Wall.Before(f.spec.GenesisTime) {
		return exchange.Response{RequestID: request.ID, Err: errors.New("before genesis"), StatusCode: statusServiceUnavailable}
	}
	switch request.Kind {
	case exchange.FetchSpec, exchange.FetchGenesis:
		spec := f.spec
		if node.editSpec != nil {
			node.editSpec(&spec)
		}
		response.Genesis, response.Parameters = exchange.Genesis{Time: spec.GenesisTime, ValidatorsRoot: spec.GenesisValidatorsRoot}, (*exchange.Parameters)(&spec)
	case exchange.FetchHealth:
		response.Health = exchange.Health{HeadSlot: node.headSlot, CurrentSlot: f.spec.SlotAt(f.sample.Wall), Syncing: node.isSyncing, ExecutionOffline: node.isExecutionOffline}
	case exchange.ProbeRoot:
		response.Root = node.getRoot(request.Epoch - 1)
	case exchange.LookUpValidators:
		response.Registry = dutysettest.ApplyLookup(request.Registry, []dutyset.LookupRow{{Index: 1, PublicKey: duty.PublicKey{1}, ExitEpoch: duty.FarFutureEpoch}})
	case exchange.FetchDuties:
		response.Set = f.buildSet(request, node.getRoot(dutytable.GetDependency(&f.spec, request.Endpoint, request.Epoch).Boundary))
	}
	return response
}

// buildSet lets validator 1 propose in every slot and attest in the first.
func (f *fixture) buildSet(request exchange.Request, root duty.Root) *dutyset.Set {
	builder, firstSlot := dutyset.NewBuilder(&f.spec, request.Registry, request.Endpoint, request.Epoch), f.spec.FirstSlot(request.Epoch)
	for slot := firstSlot; (slot == firstSlot && request.Endpoint != dutyset.SyncEndpoint) || (slot < firstSlot+32 && request.Endpoint == dutyset.ProposerEndpoint); slot++ {
		if err := builder.AddDuty(&duty.Definition{PublicKey: duty.PublicKey{1}, ValidatorIndex: 1, Slot: slot, CommitteeLength: 1, CommitteesAtSlot: 1}); err != nil {
			f.t.Fatal(err)
		}
	}
	set, err := builder.BuildSet(root)
	if err != nil {
		f.t.Fatal(err)
	}
	return set
}

func isIdentityRequest(r exchange.Request) bool {
	return r.Kind == exchange.FetchSpec || r.Kind == exchange.FetchGenesis
}

func selectFetches(endpoint dutyset.Endpoint, epoch duty.Epoch) func(exchange.Request) bool {
	return func(r exchange.Request) bool {
		return r.Kind == exchange.FetchDuties && r.Endpoint == endpoint && r.Epoch == epoch
	}
}

// answerFetch answers a held request with a set under root. Proposers come from the v1 endpoint.
func (f *fixture) answerFetch(endpoint dutyset.Endpoint, epoch duty.Epoch, root duty.Root) {
	f.t.Helper()
	index := slices.IndexFunc(f.pending, selectFetches(endpoint, epoch))
	if index < 0 {
		f.t.Fatalf("no %s request for epoch %d is pending", endpoint, epoch)
	}
	request := f.pending[index]
	f.pending = slices.Delete(f.pending, index, index+1)
	f.sendInput(exchange.Response{RequestID: request.ID, Set: f.buildSet(request, root), ProposerV1: endpoint == dutyset.ProposerEndpoint})
}

// failPendingRequests answers every held request with failure, and returns their count.
func (f *fixture) failPendingRequests(failure exchange.Response) int {
	requests := f.pending
	f.pending = nil
	for _, request := range requests {
		failure.RequestID = request.ID
		f.sendInput(failure)
	}
	return len(requests)
}

// assertUnresolvedUntil advances to offset into slot, and checks the attesters of epoch every 100 ms.
func (f *fixture) assertUnresolvedUntil(epoch duty.Epoch, slot duty.Slot, offset time.Duration) {
	f.t.Helper()
	for remaining := f.spec.SlotStart(slot).Add(offset).Sub(f.sample.Wall); remaining >= 0; remaining -= 100 * time.Millisecond {
		f.advanceTo(slot, offset-remaining)
		f.assertVerifiedRoot(duty.Attester, epoch, unresolvedRoot)
	}
}

// assertVerifiedRoot checks the dependent root of a query's answer. The zero root means unresolved.
func (f *fixture) assertVerifiedRoot(dutyType duty.Type, epoch duty.Epoch, expected duty.Root) {
	f.t.Helper()
	result := f.machine.snapshot.QueryDuties(f.machine.now.Reading.Elapsed, dutyType, f.spec.FirstSlot(epoch), "")
	if result.DependentRoot != expected || (result.Status == duty.Unresolved) != expected.IsZero() {
		f.t.Fatalf("%s of epoch %d is %s %s under root %x, expected root %x", dutyType, epoch, result.Status, result.Reason, result.DependentRoot[:2], expected[:2])
	}
}
