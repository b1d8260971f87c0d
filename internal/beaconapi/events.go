package beaconapi

import (
	"cmp"
	"context"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	eventStreamType = "text/event-stream"
	// maxFeedCount bounds the distinct sets of topics, each of which has a stream from every upstream.
	maxFeedCount  = 32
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
	// mutex also guards each feed's subscribers.
	mutex sync.Mutex
	feeds map[string]*feed
}

// subscriber receives encoded events. It is closed when the client is too slow, or the upstreams refuse the topics.
type subscriber chan []byte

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
func (h *handler) serveEvents(
	writer http.ResponseWriter, request *http.Request, target route, clusterIDs []string,
) error {
	topics, err := parseTopics(target)
	if err := cmp.Or(err, checkTopics(clusterIDs, topics)); err != nil {
		return err
	}
	events := make(subscriber, subscriberQueueLength)
	f, err := h.addSubscriber(topics, events)
	if err != nil {
		return err
	}
	defer h.removeSubscriber(f, events)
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
	h.writeEvents(writer, request, events, clusterIDs)
	return nil
}

func (h *handler) writeEvents(
	writer http.ResponseWriter, request *http.Request, events subscriber, clusterIDs []string,
) {
	controller, keepAlive := http.NewResponseController(writer), time.Tick(keepAliveInterval)
	for event, isOpen := []byte(nil), true; isOpen; h.eventWork.YieldProcessor() {
		if current, _, err := h.CheckAccess(request); err != nil || isNarrowed(clusterIDs, current) {
			return
		}
		_ = controller.SetWriteDeadline(time.Now().Add(eventWriteTimeout)) // A host's writer need not support it.
		if _, err := writer.Write(event); err != nil || controller.Flush() != nil {
			return
		}
		select {
		case event, isOpen = <-events:
		case <-keepAlive:
			event = []byte(":\n\n")
		case <-request.Context().Done():
			return
		}
	}
}

func (h *handler) addSubscriber(topics []string, events subscriber) (*feed, error) {
	h.feeds.mutex.Lock()
	defer h.feeds.mutex.Unlock()
	key := strings.Join(topics, ",")
	f := h.feeds.feeds[key]
	if f == nil {
		if limit := h.scaleConnectionLimit(maxFeedCount); len(h.feeds.feeds) >= limit {
			return nil, newError(http.StatusServiceUnavailable, "the limit of %d topic sets is reached", limit)
		}
		ctx, cancel := context.WithCancel(context.Background())
		f = newFeed(h, topics, cancel)
		h.feeds.feeds[key] = f
		go f.relayEvents(ctx)
	}
	f.subscribers[events] = true
	return f, nil
}

func (h *handler) removeSubscriber(f *feed, events subscriber) {
	h.feeds.mutex.Lock()
	defer h.feeds.mutex.Unlock()
	h.feeds.removeLocked(f, events)
}

// removeLocked closes events, and ends the feed with its last subscriber.
func (t *feedTable) removeLocked(f *feed, events subscriber) {
	if !f.subscribers[events] {
		return
	}
	close(events)
	delete(f.subscribers, events)
	if len(f.subscribers) == 0 {
		f.cancel()
		delete(t.feeds, strings.Join(f.topics, ","))
	}
}

// publishEvent never waits for a client. A nil event closes all streams.
func (t *feedTable) publishEvent(f *feed, event []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for events := range f.subscribers {
		if event == nil || len(events) == cap(events) {
			t.removeLocked(f, events)
		} else {
			events <- event
		}
	}
}
