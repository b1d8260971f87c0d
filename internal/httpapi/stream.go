package httpapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog"
)

const (
	// heartbeatInterval is the longest time without a write. It lets a client detect a dead connection.
	heartbeatInterval = 3 * time.Second
	// readRetryDelay separates the attempts to read a slot from a failing disk.
	readRetryDelay = 50 * time.Millisecond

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
type stream struct {
	server     *server
	connection *connection
	cursor     *eventlog.Cursor
	options    streamOptions
	isChunked  bool

	writeMutex sync.Mutex
	hasEnded   bool
}

// serveSubscriber closes the connection and the cursor, and returns why the stream ended.
func (s *stream) serveSubscriber() error {
	var monitor sync.WaitGroup
	defer monitor.Wait()
	defer s.closeStream()
	if err := s.writeHeaders(); err != nil {
		return err
	}
	monitor.Go(s.monitorConnection)
	if err := s.writeEvents(); err != nil {
		return err
	}
	// The subscriber closes first. Linux aborts a closed socket whose peer does not read, and discards its unsent events.
	s.cursor.Close()
	if connection, canCloseWrite := s.connection.Conn.(interface{ CloseWrite() error }); canCloseWrite {
		if err := connection.CloseWrite(); err != nil {
			return err
		}
	}
	monitor.Wait()
	return nil
}

// closeStream unblocks both of the stream's goroutines.
func (s *stream) closeStream() {
	s.cursor.Close()
	s.connection.Close()
}

func (s *stream) writeHeaders() error {
	headers := streamHeaders
	if s.isChunked {
		headers += "Transfer-Encoding: chunked\r\n"
	}
	buffers := append(net.Buffers{[]byte(headers + "\r\n")}, *newTextChunk(retryField).getBuffers(s.isChunked)...)
	if _, err := buffers.WriteTo(s.connection.Conn); err != nil {
		return err
	}
	return s.connection.SetReadDeadline(time.Now().Add(heartbeatInterval))
}

func (s *stream) writeEvents() error {
	for {
		var events *chunk
		// closeStream ends this wait. A context shared by all streams would make them contend for its channel's lock.
		err := s.cursor.NextBatch(context.Background(), func(delivery *eventlog.Delivery) bool {
			if events == nil {
				if delivery.IsReplayed {
					s.server.replayWork.yieldProcessor() // The event log admits one replay at a time.
				}
				events = s.server.chunks.acquireChunk()
			}
			return events.appendEvent(delivery)
		})
		if errors.Is(err, io.EOF) {
			last := newTextChunk(endComment)
			last.isLast = true
			return s.writeChunk(last)
		}
		if err == nil {
			err = s.writeChunk(events)
			s.server.chunks.releaseChunk(events)
		} else if errors.Is(err, duty.ErrStoreRead) {
			err = s.writeChunk(newNoticeChunk("read_error", newError(http.StatusInternalServerError, "%v", err)))
			time.Sleep(readRetryDelay)
		}
		if err != nil {
			return err
		}
	}
}

func (s *stream) writeChunk(chunk *chunk) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.hasEnded {
		return s.connection.SetReadDeadline(time.Time{}) // No heartbeat follows the end. TCP keep-alive detects a dead peer.
	}
	if _, err := chunk.getBuffers(s.isChunked).WriteTo(s.connection.Conn); err != nil {
		return fmt.Errorf("write events: %w", err)
	}
	s.hasEnded = chunk.isLast
	return s.connection.SetReadDeadline(time.Now().Add(heartbeatInterval))
}

// monitorConnection ends the stream when the client disconnects. The read deadline is the heartbeat timer.
func (s *stream) monitorConnection() {
	defer s.server.bulkWork.runTask(s.closeStream) // Thousands of subscribers can disconnect at once.
	discarded := make([]byte, 64)
	for {
		_, err := s.connection.Read(discarded)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			err = s.writeHeartbeat()
		}
		if err != nil {
			return
		}
	}
}

// writeHeartbeat also reports a cursor that is ahead of the node, because its stream otherwise looks healthy.
func (s *stream) writeHeartbeat() error {
	status := s.cursor.GetStatus()
	// After a restart, this process's clock can be behind the previous one's by part of a slot.
	if status.AheadSlots > 1 && !s.options.Cursor.IsZero() {
		s.server.aheadWarning.Do(func() {
			s.server.Logger.Warn("subscriber resumes after a future event and receives nothing until then",
				"subscriber", status.Name, "slot", status.Slot, "ahead_slots", status.AheadSlots)
		})
	}
	if s.options.hasHeartbeatEvents {
		return s.writeChunk(newNoticeChunk("heartbeat", status))
	}
	return s.writeChunk(newTextChunk(heartbeatComment))
}
