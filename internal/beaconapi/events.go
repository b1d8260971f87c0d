package beaconapi

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"bifrost.internal/dutyd/internal/lowpriority"
)

const (
	eventsResource  = "events"
	eventStreamType = "text/event-stream"
	// maxFeedCount bounds the distinct sets of topics, each of which has a stream from every upstream.
	maxFeedCount = 48
	// minFeedCount gives one client four sets at any open file limit, because a client can open a stream for each topic.
	minFeedCount  = 6
	maxTopicCount = 64
	// subscriberQueueLength is the number of unread events at which a client's stream is closed.
	subscriberQueueLength = 4096
	// keepAliveInterval is also how long an idle stream can stay open after its token is revoked.
	keepAliveInterval = 5 * time.Second
	eventWriteTimeout = 30 * time.Second
)

var topicPattern = regexp.MustCompile(`^[a-z0-9_]{1,64}$`)

// feedTable shares one feed between the clients of the same topics.
type feedTable struct {
	mutex  sync.Mutex
	feeds  map[string]*feed
	shares shareTable
}

// eventHistory holds a feed's last events for all of its subscribers, so that a stream has no queue of its own.
type eventHistory struct {
	// events has event n at index n%subscriberQueueLength, for the last n below eventCount.
	events     [][]byte
	eventCount int
	// changed is closed by the next event, and by the feed's end.
	changed chan struct{}
	isEnded bool
}

func parseTopics(target route) ([]string, error) {
	topics := strings.Split(strings.Join(target.query["topics"], ","), ",")
	slices.Sort(topics)
	topics = slices.Compact(topics)
	isInvalid := func(topic string) bool { return !topicPattern.MatchString(topic) }
	if len(topics) > maxTopicCount || slices.ContainsFunc(topics, isInvalid) {
		return nil, newError(http.StatusBadRequest, "topics is %.200q, expected 1 to %d names", topics, maxTopicCount)
	}
	return topics, nil
}

// serveEvents answers 200 while the upstreams are down, because an error status ends a standard EventSource
// permanently.
func (h *handler) serveEvents(writer http.ResponseWriter, request *http.Request, c *call) error {
	topics, err := parseTopics(c.route)
	if err := cmp.Or(err, checkTopics(c.clusterIDs, topics)); err != nil {
		return err
	}
	f, position, err := h.addSubscriber(topics, c.origin.flow)
	if err != nil {
		return err
	}
	defer h.feeds.removeSubscriber(f)
	select {
	case <-f.decided:
		if f.refusal != nil {
			return f.refusal
		}
	case <-time.After(voteTimeout): // Some servers send their headers only with the first event.
	case <-request.Context().Done():
		return request.Context().Err()
	}
	h.metrics.countRequest(outcomeStream)
	setResponseHeaders(writer.Header(), eventStreamType)
	writer.Header().Set("X-Accel-Buffering", "no")
	h.writeEvents(writer, request, c, f, position)
	return nil
}

// writeEvents starts at the feed's event with the number position.
func (h *handler) writeEvents(writer http.ResponseWriter, request *http.Request, c *call, f *feed, position int) {
	controller, keepAlive := http.NewResponseController(writer), time.Tick(keepAliveInterval)
	for event := []byte(nil); ; h.admitEvent(c.origin, event) {
		if current, _, err := h.CheckAccess(request); err != nil || isNarrowed(c.clusterIDs, current) {
			return
		}
		_ = controller.SetWriteDeadline(time.Now().Add(eventWriteTimeout)) // A host's writer need not support it.
		if _, err := writer.Write(event); err != nil || controller.Flush() != nil {
			return
		}
		for event = nil; event == nil; {
			var changed <-chan struct{}
			event, changed = h.feeds.getEvent(f, position)
			if event != nil {
				position++
				break
			} else if changed == nil {
				return
			}
			select {
			case <-changed:
			case <-keepAlive:
				event = []byte(":\n\n")
			case <-request.Context().Done():
				return
			}
		}
	}
}

// admitEvent gives a head the priority of a duty's delivery, because a client attests when it arrives.
func (h *handler) admitEvent(o *origin, event []byte) {
	if bytes.HasPrefix(event, []byte("event: head")) {
		h.budget.AdmitDelivery(o.flow)
	} else {
		h.eventWork.RunFlowTask(o.flow, func() {})
	}
}

func (h *handler) getFeedLimit() int { return max(h.scaleConnectionLimit(maxFeedCount), minFeedCount) }

// addSubscriber returns the feed of topics, and the number of its next event.
func (h *handler) addSubscriber(topics []string, flow lowpriority.Flow) (_ *feed, position int, _ error) {
	h.feeds.mutex.Lock()
	defer h.feeds.mutex.Unlock()
	key := strings.Join(topics, ",")
	f := h.feeds.feeds[key]
	if f == nil {
		if limit := h.getFeedLimit(); !h.feeds.shares.canGrow(flow, limit) {
			return nil, 0, newError(http.StatusServiceUnavailable,
				"this client's share of the limit of %d topic sets is reached", limit)
		}
		ctx, cancel := context.WithCancel(context.Background())
		f = newFeed(h, topics, flow, cancel)
		h.feeds.feeds[key] = f
		h.feeds.shares.addAmount(&f.holding, flow, nil, 1)
		go f.relayEvents(ctx)
	}
	f.subscriberCount++
	return f, f.history.eventCount, nil
}

// removeSubscriber ends the feed with its last subscriber.
func (t *feedTable) removeSubscriber(f *feed) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	f.subscriberCount--
	if f.subscriberCount == 0 {
		t.endFeedLocked(f)
	}
}

// endFeed closes each stream after the events that it has not read yet.
func (t *feedTable) endFeed(f *feed) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.endFeedLocked(f)
}

func (t *feedTable) endFeedLocked(f *feed) {
	if f.history.isEnded {
		return
	}
	f.history.isEnded = true
	close(f.history.changed)
	f.cancel()
	delete(t.feeds, strings.Join(f.topics, ","))
	t.shares.subtractAmount(&f.holding, 1)
}

// publishEvent never waits for a client.
func (t *feedTable) publishEvent(f *feed, event []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	history := &f.history
	if history.isEnded {
		return
	}
	if len(history.events) < subscriberQueueLength {
		history.events = append(history.events, nil)
	}
	history.events[history.eventCount%subscriberQueueLength] = event
	history.eventCount++
	close(history.changed)
	history.changed = make(chan struct{})
}

// getEvent returns the event with the number position, or else a channel that is closed once that can exist. Both are
// nil if the subscriber is too far behind, or the feed has ended.
func (t *feedTable) getEvent(f *feed, position int) (event []byte, changed <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch unreadCount := f.history.eventCount - position; {
	case unreadCount > subscriberQueueLength, unreadCount == 0 && f.history.isEnded:
		return nil, nil
	case unreadCount == 0:
		return nil, f.history.changed
	}
	return f.history.events[position%subscriberQueueLength], nil
}
