package pipeline_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/internal/pipeline"
)

// responder returns the bytes that answer a connection's request, and whether the server then closes the connection.
type responder func(connectionIndex, requestIndex int, path string) (text string, closes bool)

func formatResponse(header, body string) string {
	return fmt.Sprintf("HTTP/1.1 200 OK\r\n%sContent-Length: %d\r\n\r\n%s", header, len(body), body)
}

func serveConnection(connection net.Conn, connectionIndex int, respond responder) {
	defer connection.Close()
	// A pipe has no buffer, so requests are read while a response is written.
	paths := make(chan string, 4096)
	go func() {
		defer close(paths)
		for reader := bufio.NewReader(connection); ; {
			request, err := http.ReadRequest(reader)
			if err != nil {
				return
			}
			paths <- request.URL.Path
		}
	}()
	requestIndex := 0
	for path := range paths {
		text, closes := respond(connectionIndex, requestIndex, path)
		if text != "" {
			_, _ = connection.Write([]byte(text)) // The client can have closed the connection.
		}
		if closes {
			return
		}
		requestIndex++
	}
}

// startClient returns a running client. Its dials fail if respond is nil.
func startClient(t *testing.T, respond responder) (client *pipeline.Client, dialCount *int) {
	dialCount = new(int)
	client = pipeline.NewClient(func(context.Context) (net.Conn, error) {
		if respond == nil {
			return nil, errors.New("refused")
		}
		near, far := net.Pipe()
		go serveConnection(far, *dialCount, respond)
		*dialCount++
		return near, nil
	})
	go client.Run(t.Context())
	return client, dialCount
}

// countAnswers sends requestCount requests at once, and requires each response to repeat the path of its request.
func countAnswers(t *testing.T, client *pipeline.Client, requestCount int, timeout time.Duration) (answerCount int) {
	var pending sync.WaitGroup
	var mutex sync.Mutex
	for index := range requestCount {
		path := fmt.Sprint("/", index)
		pending.Add(1)
		client.SendRequest(&pipeline.Request{
			Text: []byte("GET " + path + " HTTP/1.1\r\nHost: node\r\n\r\n"), Deadline: time.Now().Add(timeout),
			HandleResponse: func(_ *http.Response, body []byte, err error) {
				defer pending.Done()
				mutex.Lock()
				defer mutex.Unlock()
				if err != nil {
					return
				}
				answerCount++
				if string(body) != path {
					t.Errorf("request %s has the response %.20q", path, body)
				}
			},
		})
	}
	pending.Wait()
	return answerCount
}

func TestEachRequestGetsItsOwnResponseOrAnError(t *testing.T) {
	const requestCount = 100
	for name, test := range map[string]struct {
		respond       responder
		expectedCount int
	}{
		"healthy server": {func(_, _ int, path string) (string, bool) {
			return formatResponse("", path), false
		}, requestCount},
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
		"interim response": {func(_, _ int, path string) (string, bool) {
			return "HTTP/1.1 103 Early Hints\r\n\r\n" + formatResponse("", path), false
		}, 0},
		"oversized response": {func(int, int, string) (string, bool) {
			return formatResponse("", strings.Repeat("x", 1<<17)), false
		}, 0},
		"close without a response": {func(int, int, string) (string, bool) { return "", true }, 0},
		"refused connection":       {nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client, _ := startClient(t, test.respond)
				if count := countAnswers(t, client, requestCount, time.Minute); count != test.expectedCount {
					t.Errorf("%d requests have a response, expected %d", count, test.expectedCount)
				}
			})
		})
	}
}

func TestHungConnectionFailsItsRequestsAndIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, dialCount := startClient(t, func(connectionIndex, _ int, path string) (string, bool) {
			if connectionIndex == 0 {
				return "", false
			}
			return formatResponse("", path), false
		})
		start := time.Now()
		if count := countAnswers(t, client, 5000, 30*time.Millisecond); count != 0 || time.Since(start) != time.Second {
			t.Errorf("%d requests have a response after %s, expected 0 after 1s", count, time.Since(start))
		}
		for range 3 {
			if count := countAnswers(t, client, 10, 30*time.Millisecond); count != 10 || *dialCount != 2 {
				t.Errorf("%d requests have a response after %d dials, expected 10 after 2", count, *dialCount)
			}
			time.Sleep(time.Minute)
		}
	})
}
