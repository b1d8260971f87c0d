package httpapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog"
)

const (
	streamHeaders = "HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nCache-Control: no-store\r\n" +
		"X-Accel-Buffering: no\r\nConnection: close\r\n"
	// retryField shortens a stock EventSource's reconnection delay from about 3 s. It joins the first event's fields.
	retryField       = "retry: 250\n"
	heartbeatComment = ": heartbeat\n"
	// endComment distinguishes the end of the requested range from a lost connection.
	endComment = ": end\n"
	// deliveryPartBytes holds a slot of 40,000 validators, and is written in about 0.3 ms.
	deliveryPartBytes = 512 << 10
)

// stream writes one subscription to a hijacked connection. Owning the socket lets one writev send an event's shared
// encoding without a copy. Writes have no timeout: a subscriber is live while it is connected.
//
// A stream has a goroutine only while it replays, or has more to write than the socket takes at once. Otherwise the
// event log's dispatcher writes its events. See journal/peak-load.md.
type stream struct {
	server     *server
	connection *connection
	cursor     *eventlog.Cursor
	access     streamAccess
	// id is the stream's key in server.streams.
	id                                       uint64
	name                                     string
	isChunked, isResumed, hasHeartbeatEvents bool
	// lastWriteAt is the time.Duration from the visitor's origin to the start of the last write.
	lastWriteAt atomic.Int64
	// The visitor owns these. The subscriber has acknowledged everything up to the write at acknowledgedWriteAt.
	acknowledgedWriteAt time.Duration
	isBackoffLimited    bool
	// isSlowToEncode keeps the dispatcher from encoding the stream's events, which would delay all later streams.
	isSlowToEncode bool
	// pendingChunk is nil unless tryWriteEvents has left a write to writeEvents.
	pendingChunk *chunk

	writeMutex sync.Mutex
	hasEnded   bool
}

func (s *server) newStream(
	accepted *connection, cursor *eventlog.Cursor, options *streamOptions, isChunked bool,
) *stream {
	opened := &stream{
		server: s, connection: accepted, cursor: cursor, name: options.Name, access: options.access,
		isChunked: isChunked, isResumed: !options.Cursor.IsZero(), hasHeartbeatEvents: options.hasHeartbeatEvents,
	}
	opened.isSlowToEncode = len(options.Clusters) > maxInlineClusterCount
	// Even without tokens, neither a gateway's votes nor a cluster's signer wait behind the readers of all duties.
	if options.Name == duty.GatewaySubscriber {
		accepted.flow.Route = duty.GatewaySubscriber
	} else if len(options.Clusters) == 1 {
		accepted.flow.Route = "cluster"
	}
	opened.writeMutex.Lock() // writeHeaders unlocks it, so that no heartbeat precedes them.
	cursor.SetResumeFuncs(opened.tryWriteEvents, func() { opened.closeOnError(opened.writeEvents()) })
	cursor.EnableEncoding()
	if log := cursor.GetLog(); s.eventLog.Swap(log) != log {
		s.Budget.SetDeliveryWait(log.WaitForBroadcast)
	}
	return opened
}

// startDelivery returns when the stream has no event to write.
func (s *stream) startDelivery() error {
	s.server.Logger.Debug("subscriber connected", "subscriber", s.name)
	if err := s.server.streams.watchStream(s); err != nil {
		return err
	}
	if err := s.writeHeaders(); err != nil {
		return err
	}
	return s.writeEvents()
}

// closeOnError ends the stream and unblocks its writes, unless cause is nil. It is idempotent.
func (s *stream) closeOnError(cause error) {
	if cause == nil {
		return
	}
	if s.server.streams.removeStream(s) {
		s.server.Logger.Debug("subscriber disconnected", "subscriber", s.name, "cause", cause)
	}
	s.cursor.Close()
	s.connection.Close()
}

func (s *stream) writeHeaders() error {
	defer s.writeMutex.Unlock()
	s.server.visitor.recordWrite(s)
	headers := streamHeaders
	if s.server.ReplicaID != "" {
		headers += duty.ReplicaIDHeader + ": " + s.server.ReplicaID + "\r\n"
	}
	if s.isChunked {
		headers += "Transfer-Encoding: chunked\r\n"
	}
	_, err := s.connection.Conn.Write(append([]byte(headers+"\r\n"), newTextChunk(retryField).getBytes(s.isChunked)...))
	return err
}

// tryWriteEvents never blocks. It returns false if writeEvents must continue.
func (s *stream) tryWriteEvents() bool {
	for !s.isSlowToEncode {
		events := s.server.chunks.acquireChunk()
		if err := s.cursor.TryNextBatch(events.appendEvent); err != nil {
			s.server.chunks.releaseChunk(events)
			if errors.Is(err, eventlog.ErrWouldBlock) || errors.Is(err, io.EOF) {
				return false
			}
			if !errors.Is(err, eventlog.ErrParked) {
				s.closeOnError(err)
			}
			return true
		}
		if events.isFull() || !s.tryWriteChunk(events) {
			s.pendingChunk = events
			s.isSlowToEncode = len(events.buffer) > bytesPerTask
			return false
		}
		s.cursor.ConfirmDeliveries()
		s.server.chunks.releaseChunk(events)
	}
	return false
}

// tryWriteChunk never blocks, and reports whether the kernel has all of the chunk. Otherwise writeChunk must follow.
func (s *stream) tryWriteChunk(chunk *chunk) bool {
	if !s.writeMutex.TryLock() {
		return false
	}
	defer s.writeMutex.Unlock()
	if s.hasEnded {
		return true
	}
	if s.connection.socket.needsFlush() {
		return false
	}
	s.server.visitor.recordWrite(s)
	chunk.isTaken = true
	return s.connection.writeWithoutBlocking(chunk.getBytes(s.isChunked))
}

// writeEvents returns nil if the cursor is parked or has passed its last slot.
func (s *stream) writeEvents() error {
	if pending := s.pendingChunk; pending != nil {
		s.pendingChunk = nil
		if err := s.writeEventChunk(pending); err != nil {
			return err
		}
	}
	if s.isSlowToEncode {
		s.server.Budget.AdmitDelivery(s.connection.flow)
	}
	for {
		var events *chunk
		err := s.cursor.NextBatch(context.Background(), func(delivery *eventlog.Delivery) bool {
			if events == nil {
				if delivery.IsReplayed {
					s.server.replayWork.YieldProcessor() // The event log bounds the concurrent replays.
				}
				events = s.server.chunks.acquireChunk()
			}
			return events.appendEvent(delivery)
		})
		switch {
		case err == nil:
			err = s.writeEventChunk(events)
		case errors.Is(err, eventlog.ErrParked):
			return nil
		case errors.Is(err, io.EOF):
			return s.writeEnd()
		case errors.Is(err, duty.ErrStoreRead):
			err = s.writeChunk(newUnnumberedEventChunk("read_error", newError(http.StatusInternalServerError, "%v", err)))
		}
		if err != nil {
			return err
		}
	}
}

func (s *stream) writeEventChunk(events *chunk) error {
	defer s.server.chunks.releaseChunk(events)
	err := s.writeChunk(events)
	if err == nil {
		s.cursor.ConfirmDeliveries()
	}
	return err
}

// writeEnd leaves it to the subscriber to close first. Linux aborts a closed socket whose peer does not read, and
// discards its unsent events.
func (s *stream) writeEnd() error {
	s.cursor.Close()
	text := endComment
	if id := s.cursor.GetEndID(); !id.IsZero() { // The npm package eventsource ignores an ID without a data field.
		text = "id: " + id.String() + "\nevent: end\ndata:\n\n" + endComment
	}
	last := newTextChunk(text)
	last.isLast = true
	if err := s.writeChunk(last); err != nil {
		return err
	}
	return s.connection.CloseWrite()
}

func (s *stream) writeChunk(chunk *chunk) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.hasEnded {
		return nil // No heartbeat follows the end. TCP keep-alive detects a dead peer.
	}
	s.server.visitor.recordWrite(s)
	err := s.connection.socket.flushUnsent()
	if err == nil && !chunk.isTaken {
		err = s.writeBuffers(chunk)
	}
	if err != nil {
		return fmt.Errorf("write events: %w", err)
	}
	s.hasEnded = chunk.isLast
	return nil
}

// writeBuffers waits for the flow's turn before each part of a full chunk.
func (s *stream) writeBuffers(chunk *chunk) error {
	isFull := chunk.isFull()
	for buffers := *chunk.getBuffers(s.isChunked); len(buffers) > 0; {
		if isFull {
			s.server.Budget.AdmitDelivery(s.connection.flow)
		}
		var part net.Buffers
		part, buffers = splitBuffers(buffers, deliveryPartBytes)
		if _, err := part.WriteTo(s.connection.Conn); err != nil {
			return err
		}
	}
	return nil
}

// splitBuffers returns the first byteCount bytes of buffers, and the rest. It modifies buffers, but not their bytes.
func splitBuffers(buffers net.Buffers, byteCount int) (first, rest net.Buffers) {
	for index, buffer := range buffers {
		if len(buffer) > byteCount {
			first = append(slices.Clone(buffers[:index]), buffer[:byteCount])
			buffers[index] = buffer[byteCount:]
			return first, buffers[index:]
		}
		byteCount -= len(buffer)
	}
	return buffers, nil
}

// writeHeartbeat also reports a cursor that is ahead of the node, because its stream otherwise looks healthy.
func (s *stream) writeHeartbeat() {
	status := s.cursor.GetStatus()
	// After a restart, this process's clock can be behind the previous one's by part of a slot.
	if status.AheadSlots > 1 && s.isResumed {
		s.server.aheadWarning.Do(func() {
			s.server.Logger.Warn("subscriber resumes after a future event and receives nothing until then",
				"subscriber", status.Name, "slot", status.Slot, "ahead_slots", status.AheadSlots)
		})
	}
	heartbeat := newTextChunk(heartbeatComment)
	if s.hasHeartbeatEvents {
		heartbeat = newUnnumberedEventChunk("heartbeat", status)
	}
	// If another write is in progress, it serves as the heartbeat.
	if !s.tryWriteChunk(heartbeat) && heartbeat.isTaken {
		go func() { s.closeOnError(s.writeChunk(heartbeat)) }()
	}
}
