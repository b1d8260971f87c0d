package daemon

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestLogWriterFlushesInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		writer := startLogWriter(&output)
		for line := range 3 {
			fmt.Fprintln(writer, line)
		}
		if writer.flushAndStop(); output.String() != "0\n1\n2\n" {
			t.Errorf("output %q, expected lines 0 to 2", output.String())
		}
	})
}

func TestBlockedLogOutputDropsLinesAndBoundsShutdown(t *testing.T) {
	for lineCount, expectedDropCount := range map[int]uint64{1: 0, logQueueLength + 6: 5} {
		synctest.Test(t, func(t *testing.T) {
			reader, output := io.Pipe()
			defer reader.Close()
			writer, start := startLogWriter(output), time.Now()
			for line := range lineCount {
				fmt.Fprintln(writer, line)
				synctest.Wait()
			}
			writer.flushAndStop()
			elapsed, dropCount := time.Since(start), writer.droppedCount.Load()
			if elapsed > logFlushTimeout || dropCount != expectedDropCount {
				t.Errorf("%d lines took %s and dropped %d, expected at most %s and %d",
					lineCount, elapsed, dropCount, logFlushTimeout, expectedDropCount)
			}
		})
	}
}
