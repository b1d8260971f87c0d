package client

import (
	"context"
	"errors"
	"io"

	"bifrost.internal/dutyd/duty"
)

// Connection is one response of the event stream. Unlike a Subscription, it neither resumes nor checks deadlines, so a
// signer must not use it. A gateway does, because it attributes each event to the node that sent it.
type Connection struct {
	stream *stream
	reader *eventReader
}

// Connect opens an event stream, which lasts until ctx is cancelled, Close is called or it is silent for 10 s.
func (c *Client) Connect(ctx context.Context, options duty.SubscribeOptions) (*Connection, error) {
	opened, err := c.openStream(ctx, &options)
	if err != nil {
		return nil, err
	}
	return &Connection{stream: opened, reader: newEventReader(opened)}, nil
}

// GetReplicaID returns the response's header [duty.ReplicaIDHeader], or "" if it has none.
func (c *Connection) GetReplicaID() string { return c.stream.header.Get(duty.ReplicaIDHeader) }

// ReadEvent waits for the next event. It returns [io.EOF] only after ToSlot. Every error but [duty.ErrStoreRead] is
// final. Later events can share the event's slices, so the caller must not modify them.
func (c *Connection) ReadEvent() (duty.Event, error) {
	event, err := c.reader.readEvent()
	switch {
	case errors.Is(err, errRangeEnded):
		err = io.EOF
	case errors.Is(err, io.EOF):
		err = io.ErrUnexpectedEOF
	}
	return event, err
}

// Close ends the stream.
func (c *Connection) Close() { _ = c.stream.Close() }
