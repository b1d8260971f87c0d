package httpapi

import (
	"context"
	"encoding/json"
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
	connection net.Conn
	cursor     *eventlog.Cursor
	chunks     *chunkPool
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
	if connection, canCloseWrite := s.connection.(interface{ CloseWrite() error }); canCloseWrite {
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
	if _, err := io.WriteString(s.connection, headers+"\r\n"); err != nil {
		return err
	}
	return s.writeChunk(newTextChunk(retryField))
}

func (s *stream) writeEvents() error {
	for {
		var events *chunk
		// closeStream ends this wait. A context shared by all streams would make them contend for its channel's lock.
		err := s.cursor.NextBatch(context.Background(), func(delivery *eventlog.Delivery) bool {
			if events == nil {
				events = s.chunks.acquireChunk()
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
			s.chunks.releaseChunk(events)
		} else if errors.Is(err, duty.ErrStoreRead) {
			body, _ := json.Marshal(newError(http.StatusInternalServerError, "%v", err)) // Integers and strings always encode.
			err = s.writeChunk(newTextChunk("event: read_error\ndata: " + string(body) + "\n\n"))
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
	if _, err := chunk.getBuffers(s.isChunked).WriteTo(s.connection); err != nil {
		return fmt.Errorf("write events: %w", err)
	}
	s.hasEnded = chunk.isLast
	return s.connection.SetReadDeadline(time.Now().Add(heartbeatInterval))
}

// monitorConnection ends the stream when the client disconnects. The read deadline is the heartbeat timer.
func (s *stream) monitorConnection() {
	defer s.closeStream()
	discarded := make([]byte, 64)
	for {
		_, err := s.connection.Read(discarded)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			err = s.writeChunk(newTextChunk(heartbeatComment))
		}
		if err != nil {
			return
		}
	}
}
