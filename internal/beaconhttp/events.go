package beaconhttp

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/go-faster/jx"
	"github.com/tmaxmax/go-sse"

	"bifrost.internal/dutyd/upstream"
)

const (
	eventStreamType = "text/event-stream"
	maxEventBytes   = 64 << 10
)

var errStreamClosed = errors.New("server closed the event stream")

// FollowEvents implements upstream.Client. It repeats "topics=", since Lodestar ignores a list with commas.
func (c *Client) FollowEvents(
	ctx context.Context, topics []upstream.Topic, onOpen func(), onEvent func(upstream.Event),
) error {
	return c.followEvents(ctx, "&topics=", topics, onOpen, onEvent)
}

// FollowJoinedTopics is FollowEvents with one "topics=", since Caplin reads only the first.
func (c *Client) FollowJoinedTopics(
	ctx context.Context, topics []upstream.Topic, onOpen func(), onEvent func(upstream.Event),
) error {
	return c.followEvents(ctx, ",", topics, onOpen, onEvent)
}

func (c *Client) followEvents(
	ctx context.Context, separator string, topics []upstream.Topic, onOpen func(), onEvent func(upstream.Event),
) error {
	var names []string
	for _, topic := range topics {
		names = append(names, url.QueryEscape(string(topic)))
	}
	return c.sendRequest(ctx, httpCall{
		path: "/eth/v1/events", query: "topics=" + strings.Join(names, separator), accept: eventStreamType,
	}, func(response *http.Response) error {
		contentType := response.Header.Get("Content-Type")
		if !strings.HasPrefix(strings.ToLower(contentType), eventStreamType) {
			return fmt.Errorf("content type is %q, expected %s", contentType, eventStreamType)
		}
		onOpen()
		stream := bufio.NewReader(response.Body)
		err := readErrorDocument(stream)
		if _, isRefused := errors.AsType[*upstream.StatusError](err); isRefused {
			return err
		}
		defer c.disconnectCount.Add(1)
		if err != nil {
			return err
		}
		return readEvents(stream, topics, onEvent)
	})
}

// readErrorDocument waits for the first byte, and consumes nothing unless it starts a JSON error. Teku sends status
// 200 before it validates the topics, so its error code is only in the body.
func readErrorDocument(stream *bufio.Reader) error {
	switch prefix, err := stream.Peek(1); {
	case errors.Is(err, io.EOF):
		return errStreamClosed
	case err != nil || prefix[0] != '{':
		return err
	}
	// The connection can stay open, so the document ends with its JSON value.
	body, err := jx.Decode(io.LimitReader(stream, maxErrorBodyBytes), maxErrorBodyBytes).Raw()
	if err != nil {
		return fmt.Errorf("decode JSON at the start of the event stream: %w", err)
	}
	document := parseStatusDocument(body)
	if document.code < http.StatusBadRequest {
		return fmt.Errorf("event stream starts with JSON: %q", document.message)
	}
	return &upstream.StatusError{StatusCode: document.code, Message: document.message}
}

// readEvents returns why the stream ended. An undecodable event ends it, because skipping one could hide a reorg.
func readEvents(stream io.Reader, topics []upstream.Topic, onEvent func(upstream.Event)) error {
	var event upstream.Event
	membersByTopic := listEventMembers(&event)
	for message, err := range sse.Read(stream, &sse.ReadConfig{MaxEventSize: maxEventBytes}) {
		if err != nil {
			return fmt.Errorf("read event of at most %d bytes: %w", maxEventBytes, err)
		}
		if event = (upstream.Event{Topic: upstream.Topic(message.Type)}); !slices.Contains(topics, event.Topic) {
			continue
		}
		if err := readObject(jx.DecodeStr(message.Data), membersByTopic[event.Topic]); err != nil {
			return fmt.Errorf("decode %s event: %w", event.Topic, err)
		}
		onEvent(event)
	}
	return errStreamClosed
}

func listEventMembers(event *upstream.Event) map[upstream.Topic][]member {
	slot, isOptimistic := newTextMember("slot", &event.Slot), newFlagMember("execution_optimistic", &event.IsOptimistic)
	listHeadMembers := func(previousRootName, currentRootName string) []member {
		return []member{
			slot, isOptimistic, newTextMember("block", &event.Block), newTextMember(previousRootName, &event.PreviousRoot),
			newTextMember(currentRootName, &event.CurrentRoot),
		}
	}
	return map[upstream.Topic][]member{
		upstream.HeadTopic: listHeadMembers("previous_duty_dependent_root", "current_duty_dependent_root"),
		upstream.HeadV2Topic: {
			newObjectMember("data", listHeadMembers("current_epoch_dependent_root", "next_epoch_dependent_root")...),
		},
		upstream.PayloadTopic: {slot, newTextMember("block_root", &event.Block)},
		upstream.ChainReorgTopic: {
			slot, isOptimistic, newTextMember("new_head_block", &event.Block),
			makeOptional(newTextMember("old_head_block", &event.OldHead)), newIntegerMember("depth", &event.Depth),
		},
	}
}
