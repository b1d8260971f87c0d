package httpapi

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minBackoffLimit and defaultBackoffLimit are the smallest and the largest TCP_RTO_MAX_MS that the kernel accepts.
	minBackoffLimit     = time.Second
	defaultBackoffLimit = 120 * time.Second
	// Linux can abort a connection whose peer has been silent for twice the limit. A check finds a silence of
	// maxAnswerInterval before that.
	maxAnswerInterval = minBackoffLimit * 5 / 4
)

// selectBackoffLimit is short only while the peer answers retransmissions without accepting them, as a slow
// subscriber's kernel does after it has dropped a segment. Nothing else retransmits when that subscriber reads again. A
// short limit for a silent peer would end its stream after seconds of packet loss. See
// journal/bugs/stream-aborted-by-packet-loss.md.
func selectBackoffLimit(info *unix.TCPInfo) time.Duration {
	if info.Unacked > 0 && info.Backoff > 0 && time.Duration(info.Last_ack_recv)*time.Millisecond < maxAnswerInterval {
		return minBackoffLimit
	}
	return defaultBackoffLimit
}

// updateBackoffLimit applies selectBackoffLimit. It has no effect before Linux 6.15. It reports whether the peer
// has acknowledged all data, so that the socket needs no further check until its next write.
func (s *stream) updateBackoffLimit() (isAcknowledged bool) {
	socket, isTCP := s.connection.socket.Conn.(*net.TCPConn)
	if !isTCP {
		return true
	}
	_ = controlSocket(socket, func(descriptor int) error {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return err
		}
		isAcknowledged = info.Unacked == 0 && info.Notsent_bytes == 0
		limit, wasLimited := selectBackoffLimit(info), s.isBackoffLimited
		s.isBackoffLimited = limit == minBackoffLimit
		if s.isBackoffLimited == wasLimited {
			return nil
		}
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(limit.Milliseconds()))
	})
	return isAcknowledged
}
