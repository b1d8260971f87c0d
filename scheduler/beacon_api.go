package scheduler

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/beaconapi"
	"bifrost.internal/dutyd/internal/beaconhttp"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/deliveries"
	"bifrost.internal/dutyd/internal/record"
)

// BeaconAPIOptions configures NewBeaconAPIHandler.
type BeaconAPIOptions struct {
	// Gate holds a request for a block, attestation data, an aggregate or a contribution until its duty has fired, and
	// refuses it if that is missed. The client then acts on the scheduler's clock and fences. It is off because a
	// proposal then waits for MaxDrift, and a validator that is not listed loses duties. Set it if the client is one
	// operator's signer in a cluster. See journal/beacon-api.md.
	Gate bool
	// CheckAccess refuses a request by returning a status code and an error. Without it, every request is served.
	// clusterIDs, which must be sorted, limits a request to those clusters, as docs/access.md describes.
	CheckAccess func(*http.Request) (clusterIDs []string, statusCode int, err error)
	// Registerer receives the handler's metrics. The default registers none.
	Registerer prometheus.Registerer
}

// NewBeaconAPIHandler returns a handler of the standard Beacon API, for an unchanged validator client. It serves duties
// from the scheduler, and forwards the other routes to those of Config.BeaconNodes that are on the winning branch.
// Once the context of Run has ended, every request fails.
func (s *Scheduler) NewBeaconAPIHandler(options BeaconAPIOptions) (http.Handler, error) {
	if options.Gate {
		s.hasGate.Store(true)
		s.loadSignatures()
	}
	return beaconapi.NewHandler(beaconapi.Options{
		Node: beaconAPINode{s}, Lifetime: s.lifetime, HasGate: options.Gate, CheckAccess: options.CheckAccess,
		Logger: s.config.Logger, Registerer: options.Registerer, Clients: s.beaconClients,
		Transport: s.getHostTransport(), Deliveries: s.log.GetDeliveries(),
	})
}

// loadSignatures does nothing unless the scheduler has started and has a gated handler. Each of the two events calls it.
func (s *Scheduler) loadSignatures() {
	select {
	case <-s.started:
		if s.hasGate.Load() {
			_, _ = s.actor.AddSignatures(nil) // It fails only after a stop.
		}
	default:
	}
}

// getHostTransport returns nil unless Config.HTTPClient has a transport.
func (s *Scheduler) getHostTransport() http.RoundTripper {
	if s.upstreams.ownsClient {
		return nil
	}
	return s.upstreams.httpClient.Transport
}

// upstreamView holds a pool, and the status and the details of the same step, whose upstreams are parallel.
type upstreamView struct {
	pool    *upstreamPool
	status  *duty.NodeStatus
	details []core.UpstreamDetails
	// head is the result of beaconapi.SelectHead.
	head duty.Block
}

// changeSignal wakes any number of readers. Its zero value is ready for use.
type changeSignal struct{ channel atomic.Pointer[chan struct{}] }

// getChannel returns a channel that the next wakeReaders closes.
func (s *changeSignal) getChannel() <-chan struct{} {
	for {
		if channel := s.channel.Load(); channel != nil {
			return *channel
		}
		s.channel.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

func (s *changeSignal) wakeReaders() {
	if channel := s.channel.Swap(nil); channel != nil {
		close(*channel)
	}
}

// beaconAPINode implements beaconapi.Node.
type beaconAPINode struct{ *Scheduler }

// GetView reads the snapshot last, so that it is no older than the head.
func (n beaconAPINode) GetView() beaconapi.View {
	view := beaconapi.View{Superseded: n.viewChange.getChannel(), Clock: n.actor.ReadClock()}
	if current := n.upstreamView.Load(); current != nil {
		view.Head = current.head
		for index, status := range current.status.Upstreams {
			if client, isHTTP := current.pool.clients[index].(*beaconhttp.Client); isHTTP {
				upstream := beaconapi.Upstream{UpstreamStatus: status, Client: client, UpstreamDetails: current.details[index]}
				view.Upstreams = append(view.Upstreams, upstream)
			}
		}
	}
	snapshot, elapsed := n.actor.BeginQuery()
	view.Snapshot = snapshot.Snapshot
	view.Clock.Elapsed = elapsed
	return view
}

// AddSignatures returns an error if the runtime directory is read-only or the scheduler has stopped.
func (n beaconAPINode) AddSignatures(signatures []record.Signature) ([]record.SignatureStatus, error) {
	select {
	case <-n.started:
		return n.actor.AddSignatures(signatures)
	case <-n.lifetime.Done():
		return nil, n.lifetime.Err()
	}
}

// ListFiredValidators returns an error if the store is unreadable or the scheduler has stopped.
func (n beaconAPINode) ListFiredValidators(dutyType duty.Type, slot duty.Slot) ([]duty.ValidatorIndex, error) {
	cursor, err := n.log.Subscribe(SubscribeOptions{
		Name: deliveries.GateName, FromSlot: &slot, ToSlot: &slot, Types: []duty.Type{dutyType}, OmitDefinitions: true,
	})
	if err != nil {
		return nil, err
	}
	defer cursor.Close()
	var validators []duty.ValidatorIndex
	for {
		event, found, err := cursor.Poll()
		switch {
		case err != nil && !errors.Is(err, io.EOF):
			return nil, err
		case !found:
			slices.Sort(validators)
			return validators, nil
		case event.Status == duty.Fired || event.Status == duty.Expired:
			validators = append(validators, event.Validators...)
		}
	}
}
