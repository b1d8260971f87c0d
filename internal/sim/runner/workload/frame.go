package workload

import (
	"bufio"
	"bytes"
	"io"
	"iter"
	"time"

	"bifrost.internal/dutyd/internal/sim/runner/shard"
)

// frame is one server-sent event, not yet decoded.
type frame struct {
	id   string
	data []byte
	// receivedAt is the time at which the read of the frame's last byte returned.
	receivedAt time.Duration
}

// frameReader splits an event stream into frames. An SSE library would timestamp an event only after parsing it.
type frameReader struct {
	stream  io.Reader
	buffers frameBuffers
	now     func() time.Duration
	scanner *bufio.Scanner
	readAt  time.Duration
	// searchOffset is the length of the buffered prefix that is known to contain no terminator.
	searchOffset int
}

func newFrameReader(stream io.Reader, now func() time.Duration, buffers frameBuffers) *frameReader {
	reader := &frameReader{stream: stream, now: now, buffers: buffers}
	reader.scanner = bufio.NewScanner(reader)
	reader.scanner.Buffer(buffers.readBuffer, shard.MaxEventSize)
	reader.scanner.Split(reader.splitFrame)
	return reader
}

// Read timestamps each read of the stream.
func (r *frameReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.stream.Read(buffer)
	r.readAt = r.now()
	return byteCount, err
}

// splitFrame never returns an unterminated frame, which is what a killed server leaves.
func (r *frameReader) splitFrame(buffered []byte, _ bool) (int, []byte, error) {
	const terminator = "\n\n"
	index := bytes.Index(buffered[r.searchOffset:], []byte(terminator))
	if index < 0 {
		r.searchOffset = max(0, len(buffered)-1)
		return 0, nil, nil
	}
	length := r.searchOffset + index
	r.searchOffset = 0
	return length + len(terminator), buffered[:length], nil
}

// readFrame returns the next frame that has data and is no notice. Only a read_error has no ID. It reports false when
// the stream ends or fails.
func (r *frameReader) readFrame() (frame, bool) {
	for r.scanner.Scan() {
		next, isNotice := frame{receivedAt: r.readAt}, false
		for line := range bytes.SplitSeq(r.scanner.Bytes(), []byte("\n")) {
			if id, found := bytes.CutPrefix(line, []byte("id: ")); found {
				next.id = string(id)
			} else if name, found := bytes.CutPrefix(line, []byte("event: ")); found {
				isNotice = string(name) != "slot" && string(name) != "duty" && string(name) != "read_error"
			} else if data, found := bytes.CutPrefix(line, []byte("data: ")); found {
				next.data = r.buffers.copyData(data)
			}
		}
		if len(next.data) > 0 && !isNotice {
			return next, true
		}
	}
	return frame{}, false
}

// ReadEventData iterates over the data of a stream's slot and duty events, with the time at which each had been read.
// eventSize is the expected size of the largest one. A caller that measures lag passes each event to releaseData once
// it is decoded: otherwise the next event's time includes the allocation of this one, up to 20 ms for 3 MB.
func ReadEventData(stream io.Reader, eventSize int) (events iter.Seq2[[]byte, time.Time], releaseData func([]byte)) {
	start := time.Now()
	reader := newFrameReader(stream, func() time.Duration { return time.Since(start) }, newFrameBuffers(eventSize))
	return func(yield func([]byte, time.Time) bool) {
		for next, ok := reader.readFrame(); ok && yield(next.data, start.Add(next.receivedAt)); {
			next, ok = reader.readFrame()
		}
	}, reader.buffers.releaseData
}
