package httpapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog"
)

const (
	// heartbeatInterval is the longest time without a write. It lets a client detect a dead connection.
	heartbeatInterval = 3 * time.Second

	streamHeaders = "HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nCache-Control: no-store\r\n" +
		"X-Accel-Buffering: no\r\nConnection: close\r\n"
	// retryField shortens a stock EventSource's reconnection delay from about 3 s. It joins the first event's fields.
	retryField       = "retry: 250\n"
	heartbeatComment = ": heartbeat\n"
	// endComment tells the end of the requested range from a lost connection.
	endComment = ": end\n"
)

// stream writes one subscription to a hijacked connection. Owning the socket lets one writev send an event's shared
// encoding without a copy. Writes have no timeout: a subscriber is live while it is connected.
//
// A stream has a goroutine only while it has something to write, because every garbage collection scans each
// goroutine's stack. See journal/idle-streams.md.
type stream struct {
	server     *server
	connection *connection
	cursor     *eventlog.Cursor
	access     streamAccess
	// id is the stream's key in server.streams.
	id                                       uint64
	name                                     string
	isChunked, isResumed, hasHeartbeatEvents bool
	heartbeat                                *time.Timer
	isBackoffLimited                         atomic.Bool

	writeMutex sync.Mutex
	hasEnded   bool
}

func (s *server) newStream(accepted *connection, cursor *eventlog.Cursor, options *streamOptions, isChunked bool) *stream {
	opened := &stream{
		server: s, connection: accepted, cursor: cursor, name: options.Name, access: options.access,
		isChunked: isChunked, isResumed: !options.Cursor.IsZero(), hasHeartbeatEvents: options.hasHeartbeatEvents,
	}
	opened.heartbeat = time.AfterFunc(math.MaxInt64, func() { opened.closeOnError(opened.writeHeartbeat()) })
	cursor.SetResumeFunc(func() { opened.closeOnError(opened.writeEvents()) })
	cursor.EnableEncoding()
	s.eventLog.Store(cursor.GetLog())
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
	s.heartbeat.Stop()
	if s.server.streams.removeStream(s) {
		s.server.Logger.Debug("subscriber disconnected", "subscriber", s.name, "cause", cause)
	}
	s.cursor.Close()
	s.connection.Close()
}

func (s *stream) writeHeaders() error {
	headers := streamHeaders
	if s.server.ReplicaID != "" {
		headers += duty.ReplicaIDHeader + ": " + s.server.ReplicaID + "\r\n"
	}
	if s.isChunked {
		headers += "Transfer-Encoding: chunked\r\n"
	}
	buffers := append(net.Buffers{[]byte(headers + "\r\n")}, *newTextChunk(retryField).getBuffers(s.isChunked)...)
	if _, err := buffers.WriteTo(s.connection.Conn); err != nil {
		return err
	}
	s.heartbeat.Reset(heartbeatInterval)
	return nil
}

// writeEvents returns nil if the cursor is parked or has passed its last slot.
func (s *stream) writeEvents() error {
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
			if err = s.writeChunk(events); err == nil {
				s.cursor.ConfirmDeliveries()
			}
			s.server.chunks.releaseChunk(events)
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

// writeEnd leaves it to the subscriber to close first. Linux aborts a closed socket whose peer does not read, and
// discards its unsent events.
func (s *stream) writeEnd() error {
	s.cursor.Close()
	last := newTextChunk(endComment)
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
	if _, err := chunk.getBuffers(s.isChunked).WriteTo(s.connection.Conn); err != nil {
		return fmt.Errorf("write events: %w", err)
	}
	s.hasEnded = chunk.isLast
	s.heartbeat.Reset(heartbeatInterval)
	return nil
}

// writeHeartbeat also reports a cursor that is ahead of the node, because its stream otherwise looks healthy.
func (s *stream) writeHeartbeat() error {
	status := s.cursor.GetStatus()
	// After a restart, this process's clock can be behind the previous one's by part of a slot.
	if status.AheadSlots > 1 && s.isResumed {
		s.server.aheadWarning.Do(func() {
			s.server.Logger.Warn("subscriber resumes after a future event and receives nothing until then",
				"subscriber", status.Name, "slot", status.Slot, "ahead_slots", status.AheadSlots)
		})
	}
	if s.hasHeartbeatEvents {
		return s.writeChunk(newUnnumberedEventChunk("heartbeat", status))
	}
	return s.writeChunk(newTextChunk(heartbeatComment))
}
