package deterministic

import (
	"net/http"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/sim/beaconnode"
)

// upstreamServer is a simulated beacon node behind the Beacon API client: it turns the node's views into the
// client's messages, without HTTP.
type upstreamServer struct {
	*simulation
	config  *Upstream
	node    *beaconnode.Node
	streams []*stream
}

func newUpstreamServer(s *simulation, config *Upstream) (*upstreamServer, error) {
	node, err := beaconnode.New(beaconnode.Config{Chain: s.scenario.Chain, Faults: config.Faults})
	if err != nil {
		return nil, err
	}
	u := &upstreamServer{simulation: s, config: config, node: node}
	u.advanceStreams()
	return u, nil
}

// advanceStreams sends the events of this instant, and runs again at the node's next change.
func (u *upstreamServer) advanceStreams() {
	view := u.node.GetView(beaconnode.EndpointEvents, u.now)
	u.streams = slices.DeleteFunc(u.streams, func(s *stream) bool { return s.isClosed || s.client.process != s.client })
	for _, s := range u.streams {
		s.advanceView(view)
	}
	u.scheduleAt(u.node.GetNextChangeTime(&view, u.now), u.advanceStreams)
}

// hadFault reports whether a fault of one of kinds, or of any kind if there are none, was active at or after since.
func (u *upstreamServer) hadFault(since time.Time, kinds ...beaconnode.FaultKind) bool {
	for index := range u.config.Faults {
		if fault := &u.config.Faults[index]; fault.End.After(since) && !fault.Start.After(u.now) && (len(kinds) == 0 || slices.Contains(kinds, fault.Kind)) {
			return true
		}
	}
	return false
}

func getEndpoint(request *exchange.Request) beaconnode.Endpoint {
	return [...]beaconnode.Endpoint{
		exchange.FetchSpec:        beaconnode.EndpointSpec,
		exchange.FetchGenesis:     beaconnode.EndpointSpec,
		exchange.FetchHealth:      beaconnode.EndpointSyncing,
		exchange.ProbeRoot:        beaconnode.EndpointAttester,
		exchange.LookUpValidators: beaconnode.EndpointValidators,
		exchange.FetchDuties:      beaconnode.Endpoint(request.Endpoint.String()),
	}[request.Kind]
}

func newFailure(statusCode int) exchange.Response {
	response := exchange.Response{Err: errInjected, StatusCode: statusCode}
	if statusCode == http.StatusTooManyRequests || statusCode == http.StatusServiceUnavailable {
		response.RetryAfter = time.Second
	}
	return response
}

// findConnectionFailure returns the failure that view gives every request, including a subscription.
func findConnectionFailure(view *beaconnode.View) (exchange.Response, bool) {
	if fault := view.FindFault(beaconnode.FaultError); fault != nil {
		return newFailure(fault.StatusCode), true
	}
	return newFailure(0), view.HasFault(beaconnode.FaultCutOff)
}

func (u *upstreamServer) answerRequest(request *exchange.Request, view *beaconnode.View) exchange.Response {
	if failure, found := findConnectionFailure(view); found {
		return failure
	}
	if view.HasFault(beaconnode.FaultTruncatedBody, beaconnode.FaultOversizedBody) {
		return newFailure(http.StatusOK)
	}
	currentSlot := max(u.chain.GetSlot(u.now.Add(u.config.ClockOffset)), view.Head.Slot)
	switch request.Kind {
	case exchange.FetchSpec:
		return exchange.Response{Parameters: (*exchange.Parameters)(buildSpec(view.Chain))}
	case exchange.FetchGenesis:
		return exchange.Response{Genesis: exchange.Genesis{Time: view.Chain.GetConfig().GenesisTime, ValidatorsRoot: view.Chain.GetGenesisValidatorsRoot()}}
	case exchange.FetchHealth:
		health := exchange.Health{HeadSlot: view.Head.Slot, CurrentSlot: currentSlot, Syncing: view.HasFault(beaconnode.FaultSyncing)}
		if !u.config.OmitsDate {
			health.Date = u.now.Add(u.config.ClockOffset).Truncate(time.Second)
		}
		return exchange.Response{Health: health}
	case exchange.LookUpValidators:
		return exchange.Response{Registry: lookUpValidators(request, view)}
	}
	return u.answerDutyRequest(request, view, u.chain.GetEpoch(currentSlot))
}

func (u *upstreamServer) answerDutyRequest(request *exchange.Request, view *beaconnode.View, currentEpoch duty.Epoch) exchange.Response {
	dutyType, indices := getDutyType(request.Endpoint), request.Registry.GetIndices()
	if request.Kind == exchange.ProbeRoot {
		dutyType, indices = duty.Attester, indices[:1]
	}
	switch {
	case view.HasFault(beaconnode.FaultSyncing):
		return newFailure(http.StatusServiceUnavailable)
	case dutyType != duty.SyncMessage && (request.Epoch > currentEpoch+1 || !u.chain.IsEnabled(dutyType, currentEpoch)),
		dutyType != duty.Proposer && !u.chain.IsKnown(indices[len(indices)-1], currentEpoch):
		return newFailure(http.StatusBadRequest)
	case request.Kind == exchange.ProbeRoot:
		return exchange.Response{Root: view.Chain.GetDependentRoot(dutyType, request.Epoch, view.Head)}
	case view.HasFault(beaconnode.FaultInconsistentBody):
		return newFailure(http.StatusOK)
	}
	set, err := buildSet(request, view)
	if err != nil {
		return exchange.Response{Err: err, StatusCode: http.StatusOK}
	}
	isV1 := dutyType == duty.Proposer && (u.config.V1Only || request.Epoch <= request.Spec.FuluForkEpoch)
	if isV1 {
		set = set.ReplaceDependentRoot(view.Chain.GetBoundaryRoot(view.Head, min(request.Epoch, currentEpoch)))
	}
	return exchange.Response{Set: set, ProposerV1: isV1}
}
