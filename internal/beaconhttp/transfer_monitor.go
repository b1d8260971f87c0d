package beaconhttp

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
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
	// maxBodyReadBytes is what HTTP/1.1 reads at a time. HTTP/2 would read 512 KiB, which a slow link sends for
	// minutes.
	maxBodyReadBytes = 32 << 10
)

// TransferMonitor reports the progress of a slow request that has no rows yet: its body is being sent, or a host's
// client reads the whole response first. It samples the kernel's counters, because a write completes when the kernel
// has buffered it, and a host's client hides its reads.
//
// Under HTTP/2 those counters include other requests, and outside Linux there are none. It then samples how much of a
// Client's request body the transport has read, which flow control paces. The zero value is ready for use.
type TransferMonitor struct {
	current atomic.Pointer[transfer]
	// bodyByteCount is the number of bytes that have been read from the bodies of all requests.
	bodyByteCount atomic.Uint64
	// bodyEnd is the bodyByteCount at which the latest body ends.
	bodyEnd atomic.Uint64
}

type monitorKey struct{}

// countedBody adds the bytes that are read to its monitor.
type countedBody struct {
	io.Reader
	monitor *TransferMonitor
}

func (b countedBody) Read(buffer []byte) (int, error) {
	count, err := b.Reader.Read(buffer[:min(len(buffer), maxBodyReadBytes)])
	b.monitor.bodyByteCount.Add(uint64(count))
	return count, err
}

// monitorBody returns a reader of body, which has length bytes, for the monitor of ctx if that has one.
func monitorBody(ctx context.Context, body io.Reader, length int64) io.Reader {
	monitor, isMonitored := ctx.Value(monitorKey{}).(*TransferMonitor)
	if !isMonitored {
		return body
	}
	monitor.bodyEnd.Store(monitor.bodyByteCount.Load() + uint64(length))
	return countedBody{body, monitor}
}

// socketCounters are totals of a connection. sentBytes counts only what the peer has acknowledged.
type socketCounters struct {
	sentBytes, receivedBytes uint64
	hasUnacknowledgedBytes   bool
}

// transfer is one request's use of a connection.
type transfer struct {
	readCounters     func() (socketCounters, error)
	upload, download partCounter
}

// TraceRequests returns a context whose latest HTTP request is monitored, until it ends or SkipRequest is called.
func (m *TransferMonitor) TraceRequests(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(context.WithValue(ctx, monitorKey{}, m), &httptrace.ClientTrace{
		GotConn:     func(info httptrace.GotConnInfo) { m.current.Store(m.newTransfer(info.Conn)) },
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

func (m *TransferMonitor) newTransfer(connection net.Conn) *transfer {
	t := &transfer{readCounters: func() (socketCounters, error) { return readConnectionCounters(connection) }}
	counters, err := t.readCounters()
	if err != nil {
		t.readCounters = m.readBodyCounters
		counters, _ = t.readCounters()
	}
	t.upload = partCounter{partBytes: uploadPartBytes, byteCount: counters.sentBytes}
	t.download = partCounter{partBytes: downloadPartBytes, byteCount: counters.receivedBytes}
	return t
}

// readBodyCounters never fails.
func (m *TransferMonitor) readBodyCounters() (socketCounters, error) {
	byteCount := m.bodyByteCount.Load()
	return socketCounters{sentBytes: byteCount, hasUnacknowledgedBytes: byteCount < m.bodyEnd.Load()}, nil
}

// readConnectionCounters fails if connection has no counters that belong to one request.
func readConnectionCounters(connection net.Conn) (socketCounters, error) {
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		if usesHTTP2(encrypted) {
			return socketCounters{}, errors.ErrUnsupported
		}
		connection = encrypted.NetConn()
	}
	counters, err := readSocketCounters(connection)
	if socket, isTCP := connection.(*net.TCPConn); isTCP && counters.hasUnacknowledgedBytes {
		// After a cancellation the kernel would still send its buffer, at the expense of the attempt that goes on.
		_ = socket.SetLinger(0)
	}
	return counters, err
}

// takeSample returns the number of parts that have ended since the last call.
func (t *transfer) takeSample() (sentCount, receivedCount uint64) {
	counters, err := t.readCounters()
	if err != nil {
		return 0, 0 // The connection is closed, and the request reports that.
	}
	sentCount = t.upload.addSample(counters.sentBytes, counters.hasUnacknowledgedBytes)
	return sentCount, t.download.addSample(counters.receivedBytes, true)
}

// partCounter divides one direction of a transfer into parts. The first part ends with the second interval of progress,
// unless that finishes it. A fast link therefore has none, and nor has a hung peer, whose kernel fills its buffer at
// once.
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
