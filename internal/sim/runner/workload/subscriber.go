// Package workload holds the clients of a run: event subscribers and the open-loop query generator.
// They record what the server sent, without the corrections that the client package applies.
package workload

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/sim/runner/shard"
)

const (
	minReconnectDelay = 5 * time.Millisecond
	maxReconnectDelay = 100 * time.Millisecond
	// keepAliveInterval detects a peer that lost power without closing its connections.
	keepAliveInterval = 2 * time.Second
	// laggingReceiveBufferSize makes a subscriber that does not read block the server within a few events.
	laggingReceiveBufferSize = 128 << 10
)

type subscriber struct {
	plan.Subscriber
	shard   *shard.Shard
	index   int
	frames  frameQueue
	buffers frameBuffers
	cursor  string
	// nextPauseTime is when a stalling or reconnecting subscriber next stops reading.
	nextPauseTime time.Duration
}

// RunSubscriber records the events of the plan's subscriber at index until ctx is cancelled.
func RunSubscriber(ctx context.Context, localShard *shard.Shard, index int) {
	s := &subscriber{
		Subscriber: localShard.Plan.Subscribers[index], shard: localShard, index: index,
	}
	s.frames = newFrameQueue(decodeQueueSize)
	if localShard.IsGateway() { // It sends one event per duty.
		s.frames = newFrameQueue(decodeQueueSize + localShard.Plan.Operators[s.Operator].ValidatorCount)
	}
	s.nextPauseTime = localShard.Plan.Scenario.GetStartTime() + s.Period
	s.buffers = newFrameBuffers(estimateEventSize(localShard.Plan, &s.Subscriber))
	go s.receiveFrames(ctx)
	for received, ok := s.frames.popFrame(localShard.Clock.Now); ok; received, ok = s.frames.popFrame(localShard.Clock.Now) {
		s.recordFrame(received)
		s.buffers.releaseData(received.data)
	}
}

func (s *subscriber) recordFrame(received frame) {
	if received.id == "" {
		s.shard.Recorder.Append(&history.Event{
			Subscriber: s.index, ReceivedAt: received.receivedAt, Kind: history.ReadErrorKind,
		})
		return
	}
	var event duty.Event
	if err := cmp.Or(event.UnmarshalJSON(received.data), event.ID.UnmarshalText([]byte(received.id))); err != nil {
		s.shard.AbortRun(fmt.Errorf("subscriber %s received a malformed event %.200q: %w", s.Name, received.data, err))
		return
	}
	s.shard.Recorder.Append(history.NewEvent(s.index, received.receivedAt, &event, s.shard.Clock.GetGenesisTime()))
}

// receiveFrames connects halfway through the warmup, and again whenever the connection ends.
func (s *subscriber) receiveFrames(ctx context.Context) {
	defer s.frames.close()
	config, clock := s.shard.Plan.Scenario, s.shard.Clock
	transport := &http.Transport{DialContext: s.dialOperator, DisableKeepAlives: true, DisableCompression: true}
	reconnectDelay := minReconnectDelay
	for connectTime := config.GetStartTime() - config.Warmup/2; clock.WaitUntil(ctx, connectTime); {
		previousCursor := s.cursor
		s.readConnection(ctx, transport)
		reconnectDelay = min(maxReconnectDelay, reconnectDelay*11/10)
		if s.cursor != previousCursor {
			reconnectDelay = minReconnectDelay
		}
		connectTime = clock.Now() + reconnectDelay
		if s.Behavior == plan.BehaviorReconnecting && s.isPauseDue() {
			s.pauseReading(ctx)
		}
	}
}

func (s *subscriber) readConnection(ctx context.Context, transport http.RoundTripper) {
	header := http.Header{}
	if s.cursor != "" {
		header.Set("Last-Event-ID", s.cursor)
	}
	stream, err := s.shard.OpenURL(ctx, transport, s.buildURL(), header)
	if err != nil {
		return // The operator may be down. If it never serves the stream, the checker reports the missing slots.
	}
	defer stream.Close()
	reader := newFrameReader(stream, s.shard.Clock.Now, s.buffers)
	for received, ok := reader.readFrame(); ok; received, ok = reader.readFrame() {
		s.cursor = cmp.Or(received.id, s.cursor)
		s.frames.pushFrame(received)
		if s.isPauseDue() {
			if s.Behavior == plan.BehaviorReconnecting {
				return
			}
			s.pauseReading(ctx)
		}
	}
}

func (s *subscriber) isPauseDue() bool {
	now := s.shard.Clock.Now()
	return s.Delay > 0 && s.nextPauseTime <= now && now < s.getCatchUpTime()
}

func (s *subscriber) pauseReading(ctx context.Context) {
	resumeTime := min(s.shard.Clock.Now()+s.Delay, s.getCatchUpTime())
	s.shard.Clock.WaitUntil(ctx, resumeTime)
	s.nextPauseTime = resumeTime + s.Period
}

// getCatchUpTime returns the time from which the subscriber reads at full speed.
func (s *subscriber) getCatchUpTime() time.Duration {
	config := s.shard.Plan.Scenario
	return config.GetSlotStart(config.GetLastSlot())
}

func (s *subscriber) buildURL() string {
	p := s.shard.Plan
	parameters := url.Values{
		"subscriber":  {s.Name},
		"from_slot":   {strconv.FormatUint(p.Scenario.FirstSlot, 10)},
		"definitions": {strconv.FormatBool(p.Scenario.Subscribers.Definitions)},
	}
	if s.StartsLive {
		parameters.Del("from_slot")
	}
	if s.Cluster != plan.AllClusters {
		parameters.Set("cluster", p.Clusters[s.Cluster].Name)
	}
	return s.shard.Placement.Operators[s.Operator].Address.GetURL() + "/v1/events?" + parameters.Encode()
}

func (s *subscriber) dialOperator(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := net.Dialer{
		Timeout:         time.Second,
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: keepAliveInterval, Interval: time.Second, Count: 2},
	}
	connection, err := dialer.DialContext(ctx, network, address)
	if err != nil || s.Behavior != plan.BehaviorSlow && s.Behavior != plan.BehaviorStalling {
		return connection, err
	}
	if err := connection.(*net.TCPConn).SetReadBuffer(laggingReceiveBufferSize); err != nil {
		connection.Close()
		return nil, err
	}
	return connection, nil
}
