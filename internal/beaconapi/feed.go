package beaconapi

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/tmaxmax/go-sse"

	"bifrost.internal/dutyd/internal/beaconhttp"
	"bifrost.internal/dutyd/upstream"
)

const reconnectDelay = time.Second

// feed reads one set of topics from all upstreams of the chain at once, so that the death of one loses no event.
type feed struct {
	handler     *handler
	topics      []string
	cancel      context.CancelFunc
	subscribers map[subscriber]bool
	// decided is closed once an upstream has accepted the topics, or all have refused them and refusal is set.
	decided chan struct{}
	refusal *apiError

	// The remaining fields belong to relayEvents.
	inputs  chan feedInput
	streams map[*beaconhttp.Client]*upstreamStream
	filter  eventFilter
}

type upstreamStream struct {
	cancel context.CancelFunc
	// isRefused is true if the last response had status 400.
	isRefused bool
}

// feedInput is an event, or the outcome of a connection attempt if event is nil.
type feedInput struct {
	client *beaconhttp.Client
	event  *sse.Event
	err    error
}

func newFeed(h *handler, topics []string, cancel context.CancelFunc) *feed {
	return &feed{
		handler: h, topics: topics, cancel: cancel, subscribers: map[subscriber]bool{}, decided: make(chan struct{}),
		inputs: make(chan feedInput), streams: map[*beaconhttp.Client]*upstreamStream{},
	}
}

func (f *feed) relayEvents(ctx context.Context) {
	for ctx.Err() == nil {
		view := f.handler.Node.GetView()
		f.updateStreams(ctx, &view)
		for _, event := range f.filter.releaseHeadEvents(view.Head.Root) {
			f.publishEvent(event)
		}
		select {
		case <-view.Superseded:
		case <-ctx.Done():
		case input := <-f.inputs:
			f.handler.work.RunTask(func() { f.processInput(input) })
		}
	}
}

// updateStreams is called after a reload of the upstreams, and a change of an upstream's chain.
func (f *feed) updateStreams(ctx context.Context, view *View) {
	upstreams := view.listUpstreams(rankSameChain)
	for client, stream := range f.streams {
		if !slices.ContainsFunc(upstreams, func(u *Upstream) bool { return u.Client == client }) {
			stream.cancel()
			delete(f.streams, client)
		}
	}
	for _, u := range upstreams {
		if f.streams[u.Client] == nil {
			streamContext, cancel := context.WithCancel(ctx)
			f.streams[u.Client] = &upstreamStream{cancel: cancel}
			go f.followUpstream(streamContext, u.Client)
		}
	}
}

func (f *feed) followUpstream(ctx context.Context, client *beaconhttp.Client) {
	send := func(input feedInput) {
		select {
		case f.inputs <- input:
		case <-ctx.Done():
		}
	}
	for ctx.Err() == nil {
		err := client.ForwardEvents(ctx, f.handler.getTransport(client, streamPool), url.Values{"topics": f.topics},
			func() { send(feedInput{client: client}) },
			func(event sse.Event) { send(feedInput{client: client, event: &event}) })
		send(feedInput{client: client, err: err})
		select {
		case <-time.After(reconnectDelay):
		case <-ctx.Done():
		}
	}
}

func (f *feed) processInput(input feedInput) {
	view, stream := f.handler.Node.GetView(), f.streams[input.client]
	switch {
	case stream == nil:
	case input.event == nil:
		f.recordConnection(stream, input.err)
	case f.filter.forwardOrBufferEvent(input.client, input.event, view.isOnWinningBranch(input.client)):
		f.publishEvent(input.event)
	}
}

// recordConnection closes the clients' streams once all upstreams refuse the topics. A reconnect then gets 400.
func (f *feed) recordConnection(stream *upstreamStream, err error) {
	failure, hasStatus := errors.AsType[*upstream.StatusError](err)
	stream.isRefused = hasStatus && failure.StatusCode == http.StatusBadRequest
	isRefused := true
	for _, other := range f.streams {
		isRefused = isRefused && other.isRefused
	}
	select {
	case <-f.decided:
	default:
		if isRefused {
			f.refusal = newError(http.StatusBadRequest, "the beacon nodes refuse the topics %q", f.topics)
		}
		if isRefused || err == nil {
			close(f.decided)
		}
	}
	if isRefused {
		f.handler.feeds.publishEvent(f, nil)
	}
}

func (f *feed) publishEvent(event *sse.Event) {
	data := strings.ReplaceAll(event.Data, "\n", "\ndata: ")
	f.handler.feeds.publishEvent(f, []byte("event: "+event.Type+"\ndata: "+data+"\n\n"))
}
