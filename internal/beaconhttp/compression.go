package beaconhttp

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/gzip"
)

const (
	// maxSlowLinkRate is in bytes per second. gzip leaves under a third of a response, but on a faster link a server
	// takes longer to compress it than to send it. See journal/fetch-time.md.
	maxSlowLinkRate = 25e6
	// minMeasuredBytes is the size of a body from which its rate is that of the link.
	minMeasuredBytes = 256 << 10
)

// linkMeter knows whether the last large response of a node has arrived at under maxSlowLinkRate.
type linkMeter struct{ isSlow atomic.Bool }

// offerCompression asks for gzip on a slow link, unless the configured headers have an Accept-Encoding.
func (m *linkMeter) offerCompression(header http.Header) {
	if m.isSlow.Load() && header.Get("Accept-Encoding") == "" {
		header.Set("Accept-Encoding", "gzip")
	}
}

// meteredBody measures only the time inside Read, so that the decoder's own time does not count.
type meteredBody struct {
	io.ReadCloser
	meter     *linkMeter
	byteCount int
	waitTime  time.Duration
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	start := time.Now()
	count, err := b.ReadCloser.Read(buffer)
	b.waitTime += time.Since(start)
	b.byteCount += count
	return count, err
}

func (b *meteredBody) Close() error {
	if b.byteCount >= minMeasuredBytes {
		b.meter.isSlow.Store(float64(b.byteCount) < maxSlowLinkRate*b.waitTime.Seconds())
	}
	return b.ReadCloser.Close()
}

// decodeContent replaces a compressed body by its content. It reads at most maxByteCount compressed bytes, because
// those can go on without any content.
func decodeContent(response *http.Response, maxByteCount int64) error {
	if !strings.EqualFold(response.Header.Get("Content-Encoding"), "gzip") {
		return nil
	}
	content, err := gzip.NewReader(bufio.NewReaderSize(io.LimitReader(response.Body, maxByteCount), maxReadBufferBytes))
	if err != nil {
		return fmt.Errorf("read gzip header: %w", err)
	}
	response.Body = content
	return nil
}
