package httpapi

import (
	"context"
	"errors"
	"net/http"
	"sync"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/scheduler"
)

// handleEvents returns as soon as the stream has its own goroutine, which frees net/http's buffers and stack.
func (s *server) handleEvents(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	options, err := parseSubscribeOptions(request)
	if err != nil {
		return err
	}
	if err := s.streams.addStream(s.limits.maxSubscribers); err != nil {
		return err
	}
	stream, err := s.openStream(writer, options)
	if err != nil {
		s.streams.removeStream()
		return err
	}
	stream.isChunked = request.ProtoAtLeast(1, 1)
	go func() {
		defer s.streams.removeStream()
		defer s.connectionCount.Add(-1)
		s.Logger.Debug("subscriber connected", "subscriber", options.Name)
		cause := stream.serveSubscriber(ctx)
		s.Logger.Debug("subscriber disconnected", "subscriber", options.Name, "cause", cause)
	}()
	return nil
}

func (s *server) openStream(writer http.ResponseWriter, options duty.SubscribeOptions) (*stream, error) {
	subscription, err := s.Scheduler.Subscribe(options)
	if errors.Is(err, scheduler.ErrStopped) {
		return nil, newError(http.StatusServiceUnavailable, "%v", err)
	} else if err != nil {
		return nil, err
	}
	connection, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		subscription.Close()
		return nil, newError(http.StatusInternalServerError, "hijack connection: %v", err)
	}
	return &stream{connection: connection, cursor: (*eventlog.Cursor)(subscription)}, nil
}

// streamGroup limits and joins the event streams, which net/http does not track after a hijack.
type streamGroup struct {
	mutex     sync.Mutex
	count     int64
	closed    bool
	waitGroup sync.WaitGroup
}

func (g *streamGroup) addStream(maxCount int64) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case g.closed:
		return newError(http.StatusServiceUnavailable, "the server is stopping")
	case g.count == maxCount:
		return newError(http.StatusServiceUnavailable, "the limit of %d subscribers is reached", maxCount)
	}
	g.count++
	g.waitGroup.Add(1)
	return nil
}

func (g *streamGroup) removeStream() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.count--
	g.waitGroup.Done()
}

func (g *streamGroup) closeAndWait() {
	g.mutex.Lock()
	g.closed = true
	g.mutex.Unlock()
	g.waitGroup.Wait()
}
