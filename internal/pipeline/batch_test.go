package pipeline_test

import (
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const batchPath = "/batch"

func formatRefusal(status string) string {
	return "HTTP/1.1 " + status + "\r\nContent-Length: 0\r\n\r\n"
}

// newBatchResponder repeats the target of a request that is no batch.
func newBatchResponder(batchCount *atomic.Int64, answerBatch func(lines string) string) responder {
	return func(connectionIndex, requestIndex int, target string) (string, bool) {
		if lines, isBatch := strings.CutPrefix(target, batchPath); isBatch {
			batchCount.Add(1)
			return answerBatch(lines), false
		}
		if target == "/close" {
			return formatResponse("Connection: close\r\n", ""), true
		}
		return echoTarget(connectionIndex, requestIndex, target)
	}
}

func echoLines(lines string) string {
	if strings.Count(lines, "\n") > 128 {
		return formatRefusal("413 Too Large")
	}
	return formatResponse("", lines)
}

func TestEachRequestOfABatchGetsItsOwnResponse(t *testing.T) {
	const requestCount, batchCount = 200, 2
	for name, test := range map[string]struct {
		answerBatch   func(string) string
		repeatedCount int64
		deferredCount int
	}{
		"all lines": {echoLines, 0, 0},
		"empty lines": {func(lines string) string {
			return formatResponse("", regexp.MustCompile(`/.*7/.*`).ReplaceAllString(lines, ""))
		}, 0, requestCount / 10},
		"missing first line": {func(lines string) string {
			return formatResponse("", lines[strings.Index(lines, "\n")+1:])
		}, requestCount, 0},
		"unknown route": {func(string) string { return formatRefusal("404 Not Found") }, requestCount, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startBatchingFixture(t, batchPath, newBatchResponder(new(atomic.Int64), test.answerBatch))
				result, count := f.sendRequests(requestCount, 0, 1), f.receivedCount.Load()
				if result.answerCount != requestCount-test.deferredCount || count != batchCount+test.repeatedCount {
					t.Errorf("the outcome is %+v with %d HTTP requests, expected %d deferred and no failed ones with %d",
						result, count, test.deferredCount, batchCount+test.repeatedCount)
				}
			})
		})
	}
}

// Each call of sendsBatch needs a new connection, because the server closes it after a request for /close.
func TestOnlyARefusalOfTheRouteSuspendsBatches(t *testing.T) {
	for status, isSuspended := range map[string]bool{
		"405 Not Allowed": true, "401 Unauthorized": false, "502 Bad Gateway": false, "503 Overloaded": false,
	} {
		synctest.Test(t, func(t *testing.T) {
			var batchCount atomic.Int64
			f := startBatchingFixture(t, batchPath,
				newBatchResponder(&batchCount, func(string) string { return formatRefusal(status) }))
			sendsBatch := func() bool {
				batchCount.Store(0)
				f.sendRequests(100, 0, 1)
				f.sendRequest("/close", "")
				synctest.Wait()
				return batchCount.Load() > 0
			}
			if !sendsBatch() || sendsBatch() == isSuspended {
				t.Errorf("after status %s, expected the suspension of batches to be %t", status, isSuspended)
			}
			if time.Sleep(time.Minute); !sendsBatch() {
				t.Errorf("a minute after status %s no batch was sent, expected one", status)
			}
		})
	}
}
