package beaconhttp

import (
	"context"
	"crypto/tls"
	"net"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

const (
	// transferSampleInterval lets two samples precede the 3 s after which a request can count as lost.
	transferSampleInterval = time.Second
	// A part is about 512 validators of a lookup, as when its rows are counted: their keys, or their rows.
	uploadPartBytes, downloadPartBytes = 48 << 10, 256 << 10
)

// TransferMonitor reports the progress of a slow request that has no rows yet: its body is being sent, or a host's client reads
// the whole response first. It samples the kernel's counters, because a write completes when the kernel has buffered it, and a
// host's client hides its reads. It ignores HTTP/2, where they include other requests. The zero value is ready for use.
type TransferMonitor struct{ current atomic.Pointer[transfer] }

// socketCounters are totals of a connection. sentBytes counts only what the peer has acknowledged.
type socketCounters struct {
	sentBytes, receivedBytes uint64
	hasUnacknowledgedBytes   bool
}

// transfer is one request's use of a connection.
type transfer struct {
	connection       net.Conn
	upload, download partCounter
}

// TraceRequests returns a context whose latest HTTP request is monitored, until it ends or SkipRequest is called.
func (m *TransferMonitor) TraceRequests(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn:     func(info httptrace.GotConnInfo) { m.current.Store(newTransfer(info.Conn)) },
		PutIdleConn: func(error) { m.SkipRequest() },
	})
}

// SkipRequest ends the monitoring of the current request.
func (m *TransferMonitor) SkipRequest() { m.current.Store(nil) }

// ReportParts calls onSent or onReceived for each part that is transferred, until ctx is done.
func (m *TransferMonitor) ReportParts(ctx context.Context, onSent, onReceived func()) {
	ticker := time.NewTicker(transferSampleInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if current := m.current.Load(); current != nil {
			sentCount, receivedCount := current.takeSample()
			for range sentCount {
				onSent()
			}
			for range receivedCount {
				onReceived()
			}
		}
	}
}

// newTransfer returns nil if connection has no counters of its own.
func newTransfer(connection net.Conn) *transfer {
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		if usesHTTP2(encrypted) {
			return nil
		}
		connection = encrypted.NetConn()
	}
	counters, err := readSocketCounters(connection)
	if err != nil {
		return nil
	}
	return &transfer{
		connection: connection,
		upload:     partCounter{partBytes: uploadPartBytes, byteCount: counters.sentBytes},
		download:   partCounter{partBytes: downloadPartBytes, byteCount: counters.receivedBytes},
	}
}

// takeSample returns the number of parts that have ended since the last call.
func (t *transfer) takeSample() (sentCount, receivedCount uint64) {
	counters, err := readSocketCounters(t.connection)
	if err != nil {
		return 0, 0 // The connection is closed, and the request reports that.
	}
	if socket, isTCP := t.connection.(*net.TCPConn); isTCP && counters.hasUnacknowledgedBytes {
		// After a cancellation the kernel would still send its buffer, at the expense of the attempt that goes on.
		_ = socket.SetLinger(0)
	}
	return t.upload.addSample(counters.sentBytes, counters.hasUnacknowledgedBytes), t.download.addSample(counters.receivedBytes, true)
}

// partCounter divides one direction of a transfer into parts. The first part ends with the second interval of progress,
// unless that finishes it. A fast link therefore has none, and nor has a hung peer, whose kernel fills its buffer at once.
type partCounter struct {
	partBytes, byteCount uint64
	// hasAdvanced is true if byteCount has grown at an earlier sample.
	hasAdvanced bool
	// partEnd is the byteCount at which the last part ended, or 0 before the first.
	partEnd uint64
}

// addSample returns the number of parts that have ended since the last sample.
func (c *partCounter) addSample(byteCount uint64, isUnfinished bool) (partCount uint64) {
	hasAdvanced := byteCount > c.byteCount
	if c.partEnd > 0 {
		partCount = (byteCount - c.partEnd) / c.partBytes
		c.partEnd += partCount * c.partBytes
	} else if hasAdvanced && c.hasAdvanced && isUnfinished {
		partCount, c.partEnd = 1, byteCount
	}
	c.byteCount, c.hasAdvanced = byteCount, c.hasAdvanced || hasAdvanced
	return partCount
}
