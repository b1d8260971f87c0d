package telemetry

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
)

// maxQueuedLogRecords bounds the memory that a blocked log handler costs.
const maxQueuedLogRecords = 1024

// LogQueue passes log records to the host's handler on one goroutine, so that a blocked handler delays no worker and
// no counter. Records beyond its capacity are dropped, and their number is logged.
type LogQueue struct {
	handler      slog.Handler
	entries      chan logEntry
	droppedCount atomic.Int64
	isRunning    atomic.Bool
}

type logEntry struct {
	handler slog.Handler
	record  slog.Record
}

// NewLogQueue returns a queue to logger's handler, and a logger that does not block while the queue runs. At other
// times it calls the handler directly.
func NewLogQueue(logger *slog.Logger) (*LogQueue, *slog.Logger) {
	queue := &LogQueue{handler: logger.Handler(), entries: make(chan logEntry, maxQueuedLogRecords)}
	return queue, slog.New(queueingHandler{logger.Handler(), queue})
}

// Start starts the goroutine. stop returns once that has handled the queued records and exited.
func (q *LogQueue) Start() (stop func()) {
	var worker sync.WaitGroup
	stopped := make(chan struct{})
	q.isRunning.Store(true)
	worker.Go(func() { q.handleEntries(stopped) })
	return func() {
		q.isRunning.Store(false)
		close(stopped)
		worker.Wait()
	}
}

func (q *LogQueue) handleEntries(stop <-chan struct{}) {
	for isStopped := false; !isStopped || len(q.entries) > 0; {
		select {
		case <-stop:
			isStopped = true
		case entry := <-q.entries:
			_ = entry.handler.Handle(context.Background(), entry.record) // slog.Logger discards this error too.
			if len(q.entries) == 0 && q.droppedCount.Load() > 0 {
				slog.New(q.handler).Warn("the log handler blocked, and records were dropped", "count", q.droppedCount.Swap(0))
			}
		}
	}
}

type queueingHandler struct {
	slog.Handler
	queue *LogQueue
}

func (h queueingHandler) Handle(ctx context.Context, record slog.Record) error {
	if !h.queue.isRunning.Load() {
		return h.Handler.Handle(ctx, record)
	}
	select {
	case h.queue.entries <- logEntry{h.Handler, record.Clone()}:
	default:
		h.queue.droppedCount.Add(1)
	}
	return nil
}

func (h queueingHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return queueingHandler{h.Handler.WithAttrs(attributes), h.queue}
}

func (h queueingHandler) WithGroup(name string) slog.Handler {
	return queueingHandler{h.Handler.WithGroup(name), h.queue}
}
