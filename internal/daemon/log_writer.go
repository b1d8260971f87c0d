package daemon

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	logQueueLength = 1024
	// logFlushTimeout is the part of the 100 ms shutdown limit that a blocked log output may use.
	logFlushTimeout = 20 * time.Millisecond
)

// logWriter decouples logging from its output, so that a blocked stderr delays neither duties nor shutdown.
// Lines are dropped and counted while the queue is full.
type logWriter struct {
	// lines holds a nil element after the last line.
	lines        chan []byte
	done         chan struct{}
	droppedCount atomic.Uint64
}

func startLogWriter(output io.Writer) *logWriter {
	w := &logWriter{lines: make(chan []byte, logQueueLength), done: make(chan struct{})}
	go func() {
		defer close(w.done)
		for line := <-w.lines; line != nil; line = <-w.lines {
			if _, err := output.Write(line); err != nil {
				w.droppedCount.Add(1)
			}
		}
	}()
	return w
}

// Write queues one non-empty line. It never blocks.
func (w *logWriter) Write(line []byte) (int, error) {
	select {
	case w.lines <- bytes.Clone(line):
	default:
		w.droppedCount.Add(1)
	}
	return len(line), nil
}

// flushAndStop waits at most logFlushTimeout for the queued lines to be written.
func (w *logWriter) flushAndStop() {
	timeout := time.After(logFlushTimeout)
	select {
	case w.lines <- nil:
	case <-timeout:
		return
	}
	select {
	case <-w.done:
	case <-timeout:
	}
}
