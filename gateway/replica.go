package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/pipeline"
	"bifrost.internal/dutyd/internal/replicas"
	"bifrost.internal/dutyd/internal/timeout"
)

var errNoReplicaID = errors.New("it sends no " + duty.ReplicaIDHeader + ", expected a node of release 0.4.0 or later")

var errSilentStream = errors.New("it was silent while a status request failed")

// replica is one URL of Config.Replicas.
type replica struct {
	index                              int
	baseURL                            string
	voteClient, queryClient, setClient atomic.Pointer[client.Client]
	pipelines                          [pipelineCount]*pipeline.Client
	// transfers bounds the requests that can receive a large set.
	transfers *semaphore.Weighted
	// setRequests has maxSetQueryCount permits.
	setRequests *semaphore.Weighted
	// omitsTags is true if its last large set had no ETag, as behind a proxy that removes it. Each request is then a
	// transfer.
	omitsTags atomic.Bool
	// statusID holds the replica ID of the last status that the machine has received.
	statusID atomic.Value
	// failingSince is nil unless the last status request has failed, and then the time of the first such failure.
	failingSince atomic.Pointer[time.Time]
	// stream is nil until the first event stream has opened.
	stream atomic.Pointer[openStream]
}

type openStream struct {
	cancel     context.CancelCauseFunc
	eventCount atomic.Uint64
}

// isFailing is false for a replica that only a pause of the gateway has made unreachable, because that returns within
// one poll.
func (r *replica) isFailing() bool {
	since := r.failingSince.Load()
	return since != nil && time.Since(*since) >= replicas.PollInterval
}

// watchStream returns a function that closes the present stream, unless that has had an event since this call.
func (r *replica) watchStream() (closeIfSilent func()) {
	stream := r.stream.Load()
	if stream == nil {
		return func() {}
	}
	eventCount := stream.eventCount.Load()
	return func() {
		if stream.eventCount.Load() == eventCount {
			stream.cancel(errSilentStream)
		}
	}
}

func (g *Gateway) setToken(target *replica, token string) error {
	voteClient, voteErr := client.New(target.baseURL, client.Options{AuthToken: token, HTTPClient: g.voteHTTPClient})
	queryClient, queryErr := client.New(target.baseURL,
		client.Options{AuthToken: token, HTTPClient: g.newIdentifyingClient(g.queryHTTPClient)})
	setClient, setErr := client.New(target.baseURL,
		client.Options{AuthToken: token, HTTPClient: g.newIdentifyingClient(g.setHTTPClient)})
	if err := cmp.Or(voteErr, queryErr, setErr); err != nil {
		return err
	}
	target.voteClient.Store(voteClient)
	target.queryClient.Store(queryClient)
	target.setClient.Store(setClient)
	if target.pipelines[0] == nil { // This is the call of New, and client.New has accepted the URL.
		target.pipelines = g.newPipelines(target.index, parseURL(target.baseURL))
	}
	for _, queries := range target.pipelines {
		queries.SetToken(token)
	}
	return nil
}

func startResponseTimer(cancel context.CancelCauseFunc) *timeout.Timer {
	return timeout.AfterFunc(replicas.ResponseTimeout, func() {
		cancel(fmt.Errorf("no response within %s", replicas.ResponseTimeout))
	})
}

// pollStatus reports the replica's status until Run stops. It polls faster while the replica cannot vote.
//
// What has failed a request, such as lost NAT state, can have silenced the stream too. So a silent stream is replaced as
// soon as a new connection works.
func (g *Gateway) pollStatus(target *replica) {
	var closeSuspectStream func()
	for g.lifetime.Err() == nil {
		closeIfSilent := target.watchStream()
		report, err := g.fetchStatus(target)
		if err != nil {
			closeSuspectStream = closeIfSilent
		} else if closeSuspectStream != nil {
			closeSuspectStream()
			closeSuspectStream = nil
		}
		g.sendStatus(target, report)
		if err == nil && report.Status.Ready {
			g.sleep(replicas.PollInterval)
		} else {
			g.sleep(replicas.RetryDelay)
		}
	}
}

// fetchStatus returns a report also with an error.
func (g *Gateway) fetchStatus(target *replica) (replicas.StatusReport, error) {
	ctx, cancel := context.WithCancelCause(g.lifetime)
	defer cancel(nil)
	defer startResponseTimer(cancel).Stop()
	report := replicas.StatusReport{Index: target.index, SentAt: g.clock.Now()}
	status, err := target.voteClient.Load().GetStatus(withCertificateCheck(ctx))
	if err == nil && status.ReplicaID == "" {
		err = errNoReplicaID
	}
	if err != nil {
		report.Error = err.Error()
		return report, err
	}
	report.ID = status.ReplicaID
	report.Status = &status
	report.Duration = g.clock.Now().Counter.Sub(report.SentAt.Counter)
	return report, nil
}

func (g *Gateway) sendStatus(target *replica, report replicas.StatusReport) {
	g.sendInput(report)
	if report.Status != nil {
		target.statusID.Store(report.ID)
		target.failingSince.Store(nil)
	} else {
		target.failingSince.CompareAndSwap(nil, new(time.Now()))
	}
}

// followStream passes the replica's events to the machine until Run stops.
func (g *Gateway) followStream(target *replica) {
	select {
	case <-g.chainKnown:
	case <-g.lifetime.Done():
	}
	for g.lifetime.Err() == nil {
		err := g.forwardEvents(target)
		g.sendInput(replicas.Disconnected{Index: target.index, Error: "event stream: " + err.Error()})
		if !errors.Is(err, errSilentStream) {
			g.sleep(replicas.RetryDelay)
		}
	}
}

// forwardEvents returns the error that ends one connection.
func (g *Gateway) forwardEvents(target *replica) error {
	ctx, cancel := context.WithCancelCause(g.lifetime)
	defer cancel(nil)
	timer := startResponseTimer(cancel)
	options := g.streamOptions.Load()
	connection, err := target.voteClient.Load().Connect(ctx, *options)
	timer.Stop()
	if err != nil {
		return err
	}
	defer connection.Close()
	if connection.GetReplicaID() == "" {
		return errNoReplicaID
	}
	if target.statusID.Load() != connection.GetReplicaID() { // The count of its votes needs this store's clock.
		report, err := g.fetchStatus(target)
		if err != nil {
			return err
		}
		g.sendStatus(target, report)
	}
	stream := &openStream{cancel: cancel}
	target.stream.Store(stream)
	g.sendInput(replicas.Connected{Index: target.index, ID: connection.GetReplicaID()})
	if g.canUsePipelines() {
		g.startRequests([]replicas.Voter{{Index: target.index}}, func(replicas.Voter) { keepConnectionsOpen(ctx, target) })
	}
	if replay, ok := replicas.GetAttestationOptions(g.status.Load().Chain, *options.FromSlot); ok {
		g.startRequests([]replicas.Voter{{Index: target.index}}, func(replicas.Voter) {
			g.replayAttestations(ctx, target.index, replay)
		})
	}
	for {
		switch event, err := connection.ReadEvent(); {
		case err == nil:
			stream.eventCount.Add(1)
			g.sendInput(replicas.Received{Index: target.index, Event: event})
		case !errors.Is(err, duty.ErrStoreRead):
			return err
		}
	}
}
