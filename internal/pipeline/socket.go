package pipeline

import (
	"errors"
	"net"
	"os"
	"time"
)

// watchedSocket tells a late server from a late reader. The server is late only if a response was still incomplete
// when the socket was empty after lateAt. It lies below TLS, whose reads end with each record.
type watchedSocket struct {
	net.Conn
	client *Client
	// lateAt and failAt are the deadlines of the response that is being read.
	lateAt, failAt time.Time
	// emptyAt is the last time at which the socket was empty. incompleteAt is its value when more data was last needed.
	emptyAt, incompleteAt time.Time
}

func (s *watchedSocket) isLate() bool { return s.incompleteAt.After(s.lateAt) }

func (s *watchedSocket) Read(buffer []byte) (int, error) {
	s.incompleteAt = s.emptyAt
	if !s.isLate() {
		count, err := s.readUntil(s.lateAt, buffer)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		}
		s.incompleteAt = s.emptyAt
	}
	s.client.mutex.Lock()
	s.client.setLate(true)
	s.client.mutex.Unlock()
	return s.readUntil(s.failAt, buffer)
}

// readUntil reads once more after deadline, because a read that times out does not check the socket for data.
func (s *watchedSocket) readUntil(deadline time.Time, buffer []byte) (count int, err error) {
	for range 2 {
		_ = s.SetReadDeadline(deadline) // It fails only on a closed connection, whose read returns the cause.
		count, err = s.Conn.Read(buffer)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
		deadline = time.Now().Add(timerResolution)
	}
	if count < len(buffer) {
		s.emptyAt = time.Now()
	}
	return count, err
}
