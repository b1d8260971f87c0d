package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/replicas"
)

var errNoReplicaID = errors.New("it sends no " + duty.ReplicaIDHeader + ", expected a node of release 0.4.0 or later")

// replica is one URL of Config.Replicas.
type replica struct {
	index      int
	baseURL    string
	httpClient *http.Client
	client     atomic.Pointer[client.Client]
}

func (r *replica) setToken(token string) error {
	created, err := client.New(r.baseURL, client.Options{AuthToken: token, HTTPClient: r.httpClient})
	if err == nil {
		r.client.Store(created)
	}
	return err
}

// pollStatus reports the replica's status until Run stops. It polls faster while the replica cannot vote.
func (g *Gateway) pollStatus(target *replica) {
	for g.lifetime.Err() == nil {
		ctx, cancel := context.WithTimeout(g.lifetime, replicas.ResponseTimeout)
		status, err := target.client.Load().GetStatus(ctx)
		cancel()
		if err == nil && status.ReplicaID == "" {
			err = errNoReplicaID
		}
		report := replicas.StatusReport{Index: target.index, ID: status.ReplicaID, Status: &status}
		if err != nil {
			report = replicas.StatusReport{Index: target.index, Error: err.Error()}
		}
		g.sendInput(report)
		if err == nil && status.Ready {
			g.sleep(replicas.PollInterval)
		} else {
			g.sleep(replicas.RetryDelay)
		}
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
		g.sleep(replicas.RetryDelay)
	}
}

// forwardEvents returns the error that ends one connection.
func (g *Gateway) forwardEvents(target *replica) error {
	ctx, cancel := context.WithCancelCause(g.lifetime)
	defer cancel(nil)
	timeout := time.AfterFunc(replicas.ResponseTimeout, func() {
		cancel(fmt.Errorf("no response within %s", replicas.ResponseTimeout))
	})
	connection, err := target.client.Load().Connect(ctx, *g.streamOptions.Load())
	timeout.Stop()
	if err != nil {
		return err
	}
	defer connection.Close()
	if connection.GetReplicaID() == "" {
		return errNoReplicaID
	}
	g.sendInput(replicas.Connected{Index: target.index, ID: connection.GetReplicaID()})
	for {
		switch event, err := connection.ReadEvent(); {
		case err == nil:
			g.sendInput(replicas.Received{Index: target.index, Event: event})
		case !errors.Is(err, duty.ErrStoreRead):
			return err
		}
	}
}
