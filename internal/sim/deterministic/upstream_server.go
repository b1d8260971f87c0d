package deterministic

import (
	"net/http"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/beaconnode"
	"bifrost.internal/dutyd/internal/upstream"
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

func getEndpoint(request *upstream.Request) beaconnode.Endpoint {
	return [...]beaconnode.Endpoint{
		upstream.FetchSpec:        beaconnode.EndpointSpec,
		upstream.FetchHealth:      beaconnode.EndpointSyncing,
		upstream.ProbeRoot:        beaconnode.EndpointAttester,
		upstream.LookUpValidators: beaconnode.EndpointValidators,
		upstream.FetchDuties:      beaconnode.Endpoint(request.Endpoint.String()),
	}[request.Kind]
}

func newFailure(statusCode int) upstream.Response {
	response := upstream.Response{Err: errInjected, StatusCode: statusCode}
	if statusCode == http.StatusTooManyRequests || statusCode == http.StatusServiceUnavailable {
		response.RetryAfter = time.Second
	}
	return response
}

// findConnectionFailure returns the failure that view gives every request, including a subscription.
func findConnectionFailure(view *beaconnode.View) (upstream.Response, bool) {
	if fault := view.FindFault(beaconnode.FaultError); fault != nil {
		return newFailure(fault.StatusCode), true
	}
	return newFailure(0), view.HasFault(beaconnode.FaultCutOff)
}

func (u *upstreamServer) answerRequest(request *upstream.Request, view *beaconnode.View) upstream.Response {
	if failure, found := findConnectionFailure(view); found {
		return failure
	}
	if view.HasFault(beaconnode.FaultTruncatedBody, beaconnode.FaultOversizedBody) {
		return newFailure(http.StatusOK)
	}
	currentSlot := max(u.chain.GetSlot(u.now.Add(u.config.ClockOffset)), view.Head.Slot)
	switch request.Kind {
	case upstream.FetchSpec:
		return upstream.Response{Spec: buildSpec(view.Chain)}
	case upstream.FetchHealth:
		health := upstream.Health{HeadSlot: view.Head.Slot, CurrentSlot: currentSlot, Syncing: view.HasFault(beaconnode.FaultSyncing)}
		if !u.config.OmitsDate {
			health.Date = u.now.Add(u.config.ClockOffset).Truncate(time.Second)
		}
		return upstream.Response{Health: health}
	case upstream.LookUpValidators:
		return upstream.Response{Registry: lookUpValidators(request, view)}
	}
	return u.answerDutyRequest(request, view, u.chain.GetEpoch(currentSlot))
}

func (u *upstreamServer) answerDutyRequest(request *upstream.Request, view *beaconnode.View, currentEpoch duty.Epoch) upstream.Response {
	dutyType, indices := getDutyType(request.Endpoint), request.Registry.GetIndices()
	if request.Kind == upstream.ProbeRoot {
		dutyType, indices = duty.Attester, indices[:1]
	}
	switch {
	case view.HasFault(beaconnode.FaultSyncing):
		return newFailure(http.StatusServiceUnavailable)
	case dutyType != duty.SyncMessage && (request.Epoch > currentEpoch+1 || !u.chain.IsEnabled(dutyType, currentEpoch)),
		dutyType != duty.Proposer && !u.chain.IsKnown(indices[len(indices)-1], currentEpoch):
		return newFailure(http.StatusBadRequest)
	case request.Kind == upstream.ProbeRoot:
		return upstream.Response{Root: view.Chain.GetDependentRoot(dutyType, request.Epoch, view.Head)}
	case view.HasFault(beaconnode.FaultInconsistentBody):
		return newFailure(http.StatusOK)
	}
	set, err := buildSet(request, view)
	if err != nil {
		return upstream.Response{Err: err, StatusCode: http.StatusOK}
	}
	isV1 := dutyType == duty.Proposer && (u.config.V1Only || request.Epoch <= request.Spec.FuluForkEpoch)
	if isV1 {
		set = set.ReplaceDependentRoot(view.Chain.GetBoundaryRoot(view.Head, min(request.Epoch, currentEpoch)))
	}
	return upstream.Response{Set: set, ProposerV1: isV1}
}
