package httpapi

import (
	"bytes"
	"encoding/json"
	"net"
	"strconv"
	"sync"

	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/rowreference"
)

const (
	// sizeLineBytes is the space reserved for a chunk's size line: 16 hex digits and CRLF.
	sizeLineBytes = 18
	// targetChunkBytes is the size at which a batch of replayed events is written.
	targetChunkBytes = 32 << 10
)

// chunk is the content of one write: the subscriber's own bytes, then optionally an encoding that all share.
type chunk struct {
	// buffer starts with sizeLineBytes of reserved space.
	buffer []byte
	shared []byte
	isLast bool
	// isTaken is true once a nonblocking write has sent the chunk or has buffered the rest.
	isTaken bool
	// beforeID and afterID surround the ID in the last header that was encoded, which is most of an event's cost.
	beforeID, afterID []byte

	// vector and its backing array are fields so that a write allocates nothing.
	vector      net.Buffers
	vectorArray [3][]byte
}

func newTextChunk(text string) *chunk {
	return &chunk{buffer: append(make([]byte, sizeLineBytes), text...)}
}

// newUnnumberedEventChunk returns an event without an ID, which does not move the subscriber's cursor.
func newUnnumberedEventChunk(name string, data any) *chunk {
	body, _ := json.Marshal(data) // Integers and strings always encode.
	return newTextChunk("event: " + name + "\ndata: " + string(body) + "\n\n")
}

// chunkPool shares buffers among streams, so that an idle stream holds none and a delivery allocates nothing.
type chunkPool struct{ pool sync.Pool }

func (p *chunkPool) acquireChunk() *chunk {
	if pooled, found := p.pool.Get().(*chunk); found {
		return pooled
	}
	return newTextChunk("")
}

func (p *chunkPool) releaseChunk(c *chunk) {
	*c = chunk{buffer: c.buffer[:sizeLineBytes]}
	p.pool.Put(c)
}

// appendEvent appends one server-sent event, and reports whether the chunk can take another.
func (c *chunk) appendEvent(delivery *eventlog.Delivery) bool {
	event := &delivery.Event
	if delivery.OmitsHeader {
		c.buffer, _ = event.ID.AppendText(append(c.buffer, `data: {"id":"`...))
		c.buffer = append(event.AppendJSONSuffix(append(c.buffer, '"')), "\n\n"...)
		return !c.isFull()
	}
	var id []byte
	if !event.ID.IsZero() {
		c.buffer = append(c.buffer, "id: "...)
		start := len(c.buffer)
		c.buffer, _ = event.ID.AppendText(c.buffer)
		id = c.buffer[start:]
		c.buffer = append(c.buffer, '\n')
	}
	if start := len(c.buffer); delivery.HasSameHeader {
		c.buffer = append(append(append(c.buffer, c.beforeID...), id...), c.afterID...)
	} else {
		c.buffer = append(append(c.buffer, "event: "...), event.Kind...)
		c.buffer = event.AppendJSONPrefix(append(c.buffer, "\ndata: "...))
		c.beforeID, c.afterID, _ = bytes.Cut(c.buffer[start:], id)
	}
	c.buffer = rowreference.AppendMember(c.buffer, delivery.NoticeNumber)
	switch shared := delivery.GetSharedJSONSuffix(); {
	case len(shared) >= targetChunkBytes:
		c.shared = shared
	case shared != nil:
		c.buffer = append(append(c.buffer, shared...), "\n\n"...)
	default:
		c.buffer = append(event.AppendJSONSuffix(c.buffer), "\n\n"...)
	}
	return !c.isFull()
}

func (c *chunk) isFull() bool { return c.shared != nil || len(c.buffer) >= targetChunkBytes }

// getBuffers completes the chunk and returns its bytes, in one buffer unless it has a shared encoding. HTTP/1.0 has no
// chunk framing.
func (c *chunk) getBuffers(isChunked bool) *net.Buffers {
	start, sharedOffset := sizeLineBytes, len(c.buffer)
	if c.shared != nil {
		c.buffer = append(c.buffer, "\n\n"...)
	}
	if isChunked {
		size := len(c.buffer) - sizeLineBytes + len(c.shared)
		sizeLine := append(strconv.AppendInt(c.buffer[:0], int64(size), 16), "\r\n"...)
		start -= len(sizeLine)
		copy(c.buffer[start:], sizeLine)
		c.buffer = append(c.buffer, "\r\n"...)
		if c.isLast {
			c.buffer = append(c.buffer, "0\r\n\r\n"...)
		}
	}
	c.vector = append(c.vectorArray[:0], c.buffer[start:])
	if c.shared != nil {
		c.vector = append(c.vectorArray[:0], c.buffer[start:sharedOffset], c.shared, c.buffer[sharedOffset:])
	}
	return &c.vector
}

// getBytes is getBuffers for a chunk without a shared encoding.
func (c *chunk) getBytes(isChunked bool) []byte { return (*c.getBuffers(isChunked))[0] }
