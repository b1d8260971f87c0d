package beacon

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/tmaxmax/go-sse"

	"bifrost.internal/dutyd/internal/exchange"
)

const (
	eventStreamType = "text/event-stream"
	maxEventBytes   = 64 << 10
)

var errStreamClosed = errors.New("server closed the event stream")

// FollowEvents follows one connection to the event stream until it fails or ctx is cancelled. On the calling
// goroutine it delivers StreamOpened for each subscription with status 200, then the events, and always exactly one
// StreamClosed, whose Err is set. A Head event can repeat the previous one. The caller sets Event.Upstream.
func (c *Client) FollowEvents(ctx context.Context, deliver func(exchange.Event)) {
	var err error
	// A server either ignores an unknown topic, so the first query has both head topics, or rejects it with 400.
	for _, query := range []string{
		"topics=head_v2&topics=head&topics=chain_reorg",
		"topics=head&topics=chain_reorg",
		"topics=head_v2&topics=chain_reorg",
	} {
		var isRejected bool
		if isRejected, err = c.followTopics(ctx, query, deliver); !isRejected {
			break
		}
	}
	_, retryAfter := getErrorDetails(err)
	deliver(exchange.Event{Kind: exchange.StreamClosed, Err: err, RetryAfter: retryAfter})
}

// followTopics returns why the stream ended, and whether the server rejected the topics. exchange.RequestTimeout
// applies only until the stream opens.
func (c *Client) followTopics(ctx context.Context, query string, deliver func(exchange.Event)) (isRejected bool, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	openTimer := time.AfterFunc(exchange.RequestTimeout, func() { cancel(errTimeout) })
	defer openTimer.Stop()
	err = c.sendRequest(ctx, httpCall{path: "/eth/v1/events", query: query, accept: eventStreamType}, func(response *http.Response) error {
		openTimer.Stop()
		if contentType := response.Header.Get("Content-Type"); !strings.HasPrefix(strings.ToLower(contentType), eventStreamType) {
			return fmt.Errorf("content type is %q, expected %s", contentType, eventStreamType)
		}
		deliver(exchange.Event{Kind: exchange.StreamOpened})
		stream := bufio.NewReader(response.Body)
		if code, err := readErrorDocument(stream); err != nil {
			isRejected = code == http.StatusBadRequest
			return err
		}
		return readEvents(stream, deliver)
	})
	return isRejected || hasStatus(err, http.StatusBadRequest), err
}

// readErrorDocument waits for the first byte, and consumes nothing unless it starts a JSON error. Teku sends status
// 200 before it validates the topics, so its error code is only in the body.
func readErrorDocument(stream *bufio.Reader) (code int, err error) {
	switch prefix, err := stream.Peek(1); {
	case errors.Is(err, io.EOF):
		return 0, errStreamClosed
	case err != nil || prefix[0] != '{':
		return 0, err
	}
	var document struct {
		Code    int
		Message string
	}
	if err := json.NewDecoder(io.LimitReader(stream, maxErrorBodyBytes)).Decode(&document); err != nil {
		return 0, fmt.Errorf("decode JSON at the start of the event stream: %w", err)
	}
	return document.Code, fmt.Errorf("event stream starts with error %d: %q", document.Code, document.Message)
}

// readEvents returns why the stream ended. An undecodable event ends it, because skipping one could hide a reorg.
func readEvents(stream io.Reader, deliver func(exchange.Event)) error {
	parsers := map[string]func([]byte) (exchange.Event, error){"head": parseHead, "head_v2": parseHeadV2, "chain_reorg": parseChainReorg}
	for message, err := range sse.Read(stream, &sse.ReadConfig{MaxEventSize: maxEventBytes}) {
		if err != nil {
			return fmt.Errorf("read event of at most %d bytes: %w", maxEventBytes, err)
		}
		parse, isSubscribed := parsers[message.Type]
		if !isSubscribed {
			continue
		}
		if message.Type == "head_v2" {
			// Topics are not ordered relative to each other, so mixing both could look like a reorg.
			delete(parsers, "head")
		}
		event, err := parse([]byte(message.Data))
		if err != nil {
			return fmt.Errorf("decode %s event: %w", message.Type, err)
		}
		deliver(event)
	}
	return errStreamClosed
}
