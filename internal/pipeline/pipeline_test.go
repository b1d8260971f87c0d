package pipeline_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/pipeline"
)

// maxFailureLatency is the timeout, the read that confirms it, and the resolution of the timer.
const maxFailureLatency = timeout + 2*time.Millisecond

func TestEachRequestGetsItsOwnResponseOrAnError(t *testing.T) {
	const requestCount = 100
	withHeader := func(header string) responder {
		return func(_, _ int, path string) (string, bool) { return formatResponse(header, path), false }
	}
	for name, test := range map[string]struct {
		respond       responder
		expectedCount int
	}{
		"healthy server": {echoTarget, requestCount},
		"close after 7 responses": {func(_, index int, path string) (string, bool) {
			return formatResponse("", path), index == 6
		}, requestCount},
		"bytes after Connection: close": {func(_, _ int, path string) (string, bool) {
			return formatResponse("Connection: close\r\n", path) + formatResponse("", "/other"), false
		}, requestCount},
		"truncated third response": {func(_, index int, path string) (string, bool) {
			text := formatResponse("", path)
			return text[:len(text)-index/2], index == 2
		}, requestCount},
		"chunked body": {func(_, _ int, path string) (string, bool) {
			const format = "HTTP/1.1 200 OK\r\nContent-Length: 1\r\ntransfer-encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n"
			return fmt.Sprintf(format, len(path), path), false
		}, requestCount},
		"body until the close": {func(_, _ int, path string) (string, bool) {
			return "HTTP/1.1 200 OK\r\n\r\n" + path, true
		}, requestCount},
		"interim response": {func(_, _ int, path string) (string, bool) {
			return "HTTP/1.1 103 Early Hints\r\n\r\n" + formatResponse("", path), false
		}, 0},
		"oversized body": {func(int, int, string) (string, bool) {
			return formatResponse("", strings.Repeat("x", 1<<17)), false
		}, 0},
		"oversized header":         {withHeader("Date: " + strings.Repeat("x", 1<<17) + "\r\n"), 0},
		"two lengths":              {withHeader("Content-Length: 1\r\n"), 0},
		"negative length":          {func(int, int, string) (string, bool) { return "HTTP/1.1 200 OK\r\nContent-Length: -1\r\n\r\n", false }, 0},
		"close without a response": {func(int, int, string) (string, bool) { return "", true }, 0},
		"refused connection":       {nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				result := startFixture(t, test.respond).sendRequests(requestCount, 0, 1)
				if result.answerCount != test.expectedCount || result.maxLatency > 0 {
					t.Errorf("the outcome is %+v, expected %d answers at once", result, test.expectedCount)
				}
			})
		})
	}
}

func TestLongQueryIsSentAsAForm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, long := startFixture(t, echoTarget), strings.Repeat("a=b&", 1000)
		for query, expected := range map[string]string{"a=b": "/path?a=b", long: "/path" + long} {
			if response := f.sendRequest("/path", query); string(response.Body) != expected {
				t.Errorf("the response is %.20q with error %v, expected %.20q", response.Body, response.Err, expected)
			}
		}
	})
}

func TestHungConnectionFailsItsRequestsAndIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, func(connectionIndex, requestIndex int, path string) (string, bool) {
			if connectionIndex == 0 && requestIndex > 0 {
				return "", false
			}
			return formatResponse("", path), false
		})
		f.sendRequests(1, 0, 1)
		if result := f.sendRequests(5000, 0, 3); result.answerCount != 0 || result.maxLatency > maxFailureLatency {
			t.Errorf("the outcome is %+v, expected only failures within %s", result, maxFailureLatency)
		}
		time.Sleep(time.Second)
		before := f.receivedCount.Load()
		for range 3 {
			if result := f.sendRequests(10, 0, 1); result.answerCount != 10 || f.dialCount.Load() != 2 {
				t.Errorf("the outcome is %+v after %d dials, expected 10 answers after 2", result, f.dialCount.Load())
			}
			time.Sleep(time.Minute)
		}
		if before > 300 || f.receivedCount.Load() != before+30 {
			t.Errorf("the server has received %d requests and then %d, expected one window and then 30",
				before, f.receivedCount.Load()-before)
		}
	})
}

// Each load has 3,000 callers, whose backlog takes several times the timeout.
func TestBacklogFailsNoRequest(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 2 * time.Millisecond, 20 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t, echoTarget)
			f.serviceTime.Store(int64(35 * time.Microsecond))
			f.roundTrip.Store(int64(roundTrip))
			start := time.Now()
			if result := f.sendRequests(3000, 0, 5); result.failureCount > 0 || time.Since(start) > 600*time.Millisecond {
				t.Errorf("with a round trip of %s the outcome is %+v after %s, expected no failure and the server's rate",
					roundTrip, result, time.Since(start))
			}
		})
	}
}

func TestWindowAdaptsToExpensiveRequestsAndToALongerRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, echoTarget)
		f.serviceTime.Store(int64(time.Millisecond))
		f.sendRequests(300, 0, 20) // The first window takes 256 ms, and shrinks in twice that time.
		if result := f.sendRequests(300, 0, 3); result.failureCount > 0 {
			t.Errorf("with expensive requests the outcome is %+v, expected no failure", result)
		}
		f.serviceTime.Store(0)
		f.roundTrip.Store(int64(25 * time.Millisecond))
		f.sendRequests(10_000, 100*time.Microsecond, 1)
		if result := f.sendRequests(2000, 100*time.Microsecond, 1); result.failureCount > 0 || result.maxLatency > timeout {
			t.Errorf("at a distance the outcome is %+v, expected no failure and no backlog", result)
		}
	})
}

func TestPauseOfTheClientFailsNoRequest(t *testing.T) {
	for _, pause := range []time.Duration{200 * time.Millisecond, 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t, echoTarget)
			f.sendRequests(1, 0, 1)
			f.nextPause.Store(int64(pause))
			if result := f.sendRequests(1, 0, 3); result.failureCount > 0 || f.dialCount.Load() != 1 {
				t.Errorf("after a pause of %s the outcome is %+v with %d dials, expected no failure with 1",
					pause, result, f.dialCount.Load())
			}
		})
	}
}

// The server answers all the time, so it is never silent for the timeout.
func TestSlowServerDelaysNoRequestPastTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, echoTarget)
		f.sendRequests(1, 0, 1)
		f.roundTrip.Store(int64(100 * time.Millisecond))
		if result := f.sendRequests(3000, 200*time.Microsecond, 1); result.maxLatency > maxFailureLatency {
			t.Errorf("the outcome is %+v, expected failures within %s", result, maxFailureLatency)
		}
		f.roundTrip.Store(0)
		time.Sleep(200 * time.Millisecond)
		if result := f.sendRequests(10, 0, 1); result.failureCount > 0 || f.dialCount.Load() != 1 {
			t.Errorf("then the outcome is %+v with %d dials, expected no failure with 1", result, f.dialCount.Load())
		}
	})
}

func TestBacklogEndsSoonAfterAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, echoTarget)
		f.serviceTime.Store(int64(100 * time.Microsecond))
		result := f.sendRequests(20_000, 10*time.Microsecond, 1)
		if result.maxLatency > 550*time.Millisecond || int64(result.answerCount) != f.receivedCount.Load() {
			t.Errorf("the outcome is %+v of %d sent requests, expected an answer to each of those within 550ms",
				result, f.receivedCount.Load())
		}
	})
}

func TestCancelledRequestIsNotSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, echoTarget)
		for range 10 {
			request := pipeline.NewRequest("/cancelled", "", 1)
			request.Cancel()
			f.client.SendRequest(request)
		}
		if f.sendRequests(1, 0, 1); f.receivedCount.Load() != 1 {
			t.Errorf("the server has received %d requests, expected 1", f.receivedCount.Load())
		}
	})
}

func TestLengthOfALateResponseIsRecorded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, request, lengths := startFixture(t, echoTarget), pipeline.NewRequest("/path", "", 1), make(chan int, 1)
		f.serviceTime.Store(int64(2 * timeout))
		request.RecordLength = func(byteCount int) { lengths <- byteCount }
		f.client.SendRequest(request)
		if response, length := <-request.GetResponses(), <-lengths; response.Err == nil || length != len("/path") {
			t.Errorf("the response is %+v with length %d, expected a timeout with the body's length", response, length)
		}
	})
}

// sendRequests requires each response to have the path of its own request.
func TestResponseAfterADroppedRequestReachesNoOtherRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, func(connectionIndex, requestIndex int, target string) (string, bool) {
			if connectionIndex == 0 && requestIndex == 1 {
				return "", false
			}
			return formatResponse(duty.RequestIDHeader+": "+requestIDPlaceholder+"\r\n", target), false
		})
		if result := f.sendRequests(5, time.Millisecond, 1); result.answerCount != 5 {
			t.Errorf("the outcome is %+v, expected 5 answers", result)
		}
	})
}

// The server answers 10,000 requests a second, and gets twice as many for 1 s.
func TestSaturatedServerDelaysNoRequestBeyond50Milliseconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startConfiguredFixture(t, pipeline.Config{MinWindowSize: 256, MaxWindowWait: 10 * time.Millisecond}, echoTarget)
		f.serviceTime.Store(int64(100 * time.Microsecond))
		result := f.sendRequests(20_000, 50*time.Microsecond, 1)
		if result.maxLatency > 50*time.Millisecond || result.answerCount < 9500 {
			t.Errorf("the outcome is %+v, expected the server's rate of answers, and every response within 50ms", result)
		}
	})
}
