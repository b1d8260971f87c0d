package daemon

import (
	"bytes"
	"io"
	"log/slog"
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
	lines         chan []byte
	stop, stopped chan struct{}
	droppedCount  atomic.Uint64
}

func newLogger(output io.Writer, options *Options) *slog.Logger {
	handlerOptions := &slog.HandlerOptions{Level: options.LogLevel}
	if options.LogJSON {
		return slog.New(slog.NewJSONHandler(output, handlerOptions))
	}
	return slog.New(slog.NewTextHandler(output, handlerOptions))
}

func startLogWriter(output io.Writer) *logWriter {
	w := &logWriter{lines: make(chan []byte, logQueueLength), stop: make(chan struct{}), stopped: make(chan struct{})}
	go w.copyLines(output)
	return w
}

func (w *logWriter) copyLines(output io.Writer) {
	defer close(w.stopped)
	for {
		select {
		case line := <-w.lines:
			if _, err := output.Write(line); err != nil {
				w.droppedCount.Add(1)
			}
		case <-w.stop:
			if len(w.lines) == 0 {
				return
			}
		}
	}
}

// Write queues one line. It never blocks.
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
	close(w.stop)
	select {
	case <-w.stopped:
	case <-time.After(logFlushTimeout):
	}
}
