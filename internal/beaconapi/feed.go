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

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/beaconhttp"
	"bifrost.internal/dutyd/internal/lowpriority"
	"bifrost.internal/dutyd/upstream"
)

const reconnectDelay = time.Second

// feed reads one set of topics from all upstreams of the chain at once, so that the death of one loses no event.
type feed struct {
	handler *handler
	topics  []string
	// headTopic is read from each upstream even if topics lacks it. It shows that a stream works, and its branch.
	headTopic string
	cancel    context.CancelFunc
	// creator is the flow of the first subscriber. The feed counts in its share until the last one has left.
	creator lowpriority.Flow
	holding
	// The mutex of the handler's feedTable guards subscriberCount, holding and history.
	subscriberCount int
	history         eventHistory
	// decided is closed once an upstream has accepted the topics, or they are refused and refusal is set.
	decided chan struct{}
	refusal *apiError

	// The remaining fields belong to relayEvents.
	inputs  chan feedInput
	streams map[*beaconhttp.Client]*upstreamStream
	filter  eventFilter
}

// streamState is the outcome of a stream's last connection attempt.
type streamState int

const (
	streamConnecting streamState = iota
	streamOpen
	streamFailed
	streamRefused // The response had status 400.
)

type upstreamStream struct {
	client *beaconhttp.Client
	cancel context.CancelFunc
	state  streamState
	// isJoined sends the topics in one parameter, for a server that reads only the first.
	isJoined bool
	// lastHead is nil until the stream has delivered a head.
	lastHead *eventFields
	// headSlot is the slot of lastHead, or the upstream's head slot at the last connection attempt.
	headSlot duty.Slot
	// behindSince is zero unless the scheduler knows a later head of the upstream than headSlot.
	behindSince time.Time
	// connectionSlot is the slot of the present connection's last head, and revertedTo the last block to which the
	// upstream has gone back or reorganized.
	connectionSlot duty.Slot
	revertedTo     duty.Root
}

// feedInput is an event, or the outcome of a connection attempt if event is nil.
type feedInput struct {
	stream *upstreamStream
	event  *sse.Event
	err    error
}

func newFeed(h *handler, topics []string, creator lowpriority.Flow, cancel context.CancelFunc) *feed {
	f := &feed{
		handler: h, topics: topics, headTopic: string(upstream.HeadTopic), creator: creator, cancel: cancel,
		history: eventHistory{changed: make(chan struct{})}, decided: make(chan struct{}),
		inputs: make(chan feedInput), streams: map[*beaconhttp.Client]*upstreamStream{},
	}
	if slices.Contains(topics, string(upstream.HeadV2Topic)) {
		f.headTopic = string(upstream.HeadV2Topic)
	}
	return f
}

func (f *feed) relayEvents(ctx context.Context) {
	for ctx.Err() == nil {
		view := f.handler.Node.GetView()
		f.updateStreams(ctx, &view)
		f.decideTopics(&view)
		for _, event := range f.filter.releaseEvents(f.getFilterState(&view)) {
			f.publishEvent(event.Event)
		}
		select {
		case <-view.Superseded:
		case <-ctx.Done():
		case input := <-f.inputs:
			f.runTask(input, func() { f.processInput(input) })
		}
	}
}

// runTask gives a low priority to the topics that can have thousands of events in a slot.
func (f *feed) runTask(input feedInput, task func()) {
	if input.event == nil || slices.Contains(headTopics, input.event.Type) {
		task()
	} else {
		f.handler.signingWork.RunFlowTask(f.creator, task)
	}
}

func (f *feed) getFilterState(view *View) *filterState {
	state := &filterState{View: view}
	for _, candidate := range f.handler.listCandidates(view, &call{policy: policy{lastRank: rankOnBranch}}) {
		stream := f.streams[candidate.Client]
		if state.reader == nil && stream.state != streamFailed { // A read fails over at once from a dead upstream.
			state.reader = candidate.Client
		}
		isVerified := stream.lastHead == nil || !stream.lastHead.IsOptimistic
		if isVerified && stream.isUsable() && candidate.State == duty.UpstreamVoting {
			state.verified = append(state.verified, candidate.Client)
		}
	}
	return state
}

func (s *upstreamStream) isUsable() bool { return s.state == streamConnecting || s.state == streamOpen }

// updateStreams follows a reload of the upstreams and a change of an upstream's chain. It reopens a stream that has
// lacked a head for a slot, in the other form of the topics unless its own has delivered one.
func (f *feed) updateStreams(ctx context.Context, view *View) {
	upstreams := view.listUpstreams(rankSameChain)
	for client, stream := range f.streams {
		if !slices.ContainsFunc(upstreams, func(u *Upstream) bool { return u.Client == client }) {
			stream.cancel()
			delete(f.streams, client)
		}
	}
	for _, u := range upstreams {
		switch stream := f.streams[u.Client]; {
		case stream == nil:
			f.openStream(ctx, u, false)
		case stream.isJoined && stream.state == streamRefused:
			f.openStream(ctx, u, false)
		case !stream.isUsable(), u.HeadSlot <= stream.headSlot:
			stream.behindSince = time.Time{}
		case stream.behindSince.IsZero():
			stream.behindSince = time.Now()
		case view.Spec != nil && time.Since(stream.behindSince) >= max(view.Spec.SlotDuration, voteTimeout):
			f.openStream(ctx, u, stream.isJoined == (stream.lastHead != nil))
		}
	}
}

func (f *feed) openStream(ctx context.Context, u *Upstream, isJoined bool) {
	if previous := f.streams[u.Client]; previous != nil {
		previous.cancel()
	}
	// headTopic comes last, so that it is among the topics that a partial stream lacks.
	topics := slices.DeleteFunc(slices.Clone(f.topics), func(topic string) bool { return topic == f.headTopic })
	topics = append(topics, f.headTopic)
	if isJoined {
		topics = []string{strings.Join(topics, ",")}
	}
	ctx, cancel := context.WithCancel(ctx)
	stream := &upstreamStream{client: u.Client, cancel: cancel, isJoined: isJoined, headSlot: u.HeadSlot}
	f.streams[u.Client] = stream
	go f.followUpstream(ctx, stream, url.Values{"topics": topics})
}

func (f *feed) followUpstream(ctx context.Context, stream *upstreamStream, query url.Values) {
	send := func(input feedInput) {
		select {
		case f.inputs <- input:
		case <-ctx.Done():
		}
	}
	transport := f.handler.getPoolState(stream.client, streamPool).transport
	for ctx.Err() == nil {
		err := stream.client.ForwardEvents(ctx, transport, query,
			func() { send(feedInput{stream: stream}) },
			func(event sse.Event) { send(feedInput{stream: stream, event: &event}) })
		send(feedInput{stream: stream, err: err})
		select {
		case <-time.After(reconnectDelay):
		case <-ctx.Done():
		}
	}
}

func (f *feed) processInput(input feedInput) {
	view, stream := f.handler.Node.GetView(), input.stream
	if f.streams[stream.client] != stream {
		return
	} else if input.event == nil {
		stream.recordConnection(&view, input.err)
		return
	}
	event := parseEvent(stream.client, input.event)
	if event == nil {
		return
	}
	if slices.Contains(headTopics, event.Type) {
		stream.markReversion(event)
	}
	if event.Type == f.headTopic {
		stream.lastHead = &event.eventFields
		stream.headSlot = event.Slot
		stream.behindSince = time.Time{}
	}
	if f.filter.forwardOrBufferEvent(event, &view) {
		f.publishEvent(input.event)
	}
}

func (s *upstreamStream) markReversion(e *relayedEvent) {
	if e.isReorg() || e.Slot < s.connectionSlot {
		s.revertedTo = e.Block
	}
	s.connectionSlot = e.Slot
	e.isReverted = e.Block == s.revertedTo
}

func (s *upstreamStream) recordConnection(view *View, err error) {
	s.connectionSlot = 0
	switch failure, hasStatus := errors.AsType[*upstream.StatusError](err); {
	case err == nil:
		s.state = streamOpen
	case hasStatus && failure.StatusCode == http.StatusBadRequest:
		s.state = streamRefused
	default:
		s.state = streamFailed
	}
	if u := view.findUpstream(s.client); u != nil {
		s.headSlot = u.HeadSlot
	}
}

// decideTopics closes the clients' streams once an upstream refuses the topics and no other can deliver them. A
// reconnect then gets 400, at which a client chooses other topics.
func (f *feed) decideTopics(view *View) {
	var hasRefusal, hasSource, isAccepted bool
	for client, stream := range f.streams {
		state := view.findUpstream(client).State
		isDown := state == duty.UpstreamUnreachable || state == duty.UpstreamSlow
		hasRefusal = hasRefusal || stream.state == streamRefused
		hasSource = hasSource || (stream.isUsable() && !isDown)
		isAccepted = isAccepted || stream.state == streamOpen
	}
	isRefused := hasRefusal && !hasSource
	select {
	case <-f.decided:
	default:
		if isRefused {
			f.refusal = newError(http.StatusBadRequest, "the beacon nodes refuse the topics %q", f.topics)
		}
		if isRefused || isAccepted {
			close(f.decided)
		}
	}
	if isRefused {
		f.handler.feeds.endFeed(f)
	}
}

func (f *feed) publishEvent(event *sse.Event) {
	if event.Type == f.headTopic && !slices.Contains(f.topics, f.headTopic) {
		return
	}
	data := strings.ReplaceAll(event.Data, "\n", "\ndata: ")
	f.handler.feeds.publishEvent(f, []byte("event: "+event.Type+"\ndata: "+data+"\n\n"))
}
