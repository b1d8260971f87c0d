package telemetry

import (
	"log/slog"
	"strings"
	"testing"
)

func TestFullLogQueueDropsRecordsAndReportsTheirNumber(t *testing.T) {
	var output strings.Builder
	queue, logger := NewLogQueue(slog.New(slog.NewTextHandler(&output, nil)))
	queue.isRunning.Store(true) // No goroutine reads the queue yet, as if the handler blocked.
	for range maxQueuedLogRecords + 3 {
		logger.WithGroup("group").With("key", 1).Info("message")
	}
	queue.Start()()
	count := strings.Count(output.String(), "msg=message group.key=1")
	if count != maxQueuedLogRecords || !strings.HasSuffix(output.String(), "count=3\n") {
		t.Errorf("%d records, expected %d and a last one with the dropped count", count, maxQueuedLogRecords)
	}
}
