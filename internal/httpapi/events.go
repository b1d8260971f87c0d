package httpapi

import (
	"errors"
	"net/http"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/scheduler"
)

// handleEvents returns as soon as the stream has its own goroutine, which frees net/http's buffers and stack.
func (s *server) handleEvents(writer http.ResponseWriter, request *http.Request) error {
	options, err := parseSubscribeOptions(request)
	if err != nil {
		return err
	}
	stream, err := s.streams.addStream(s.limits.maxSubscribers, func() (*stream, error) { return s.openStream(writer, request, options) })
	if err != nil {
		return err
	}
	go func() {
		defer s.streams.removeStream(stream)
		defer s.connectionCount.Add(-1)
		s.Logger.Debug("subscriber connected", "subscriber", options.Name)
		cause := stream.serveSubscriber()
		s.Logger.Debug("subscriber disconnected", "subscriber", options.Name, "cause", cause)
	}()
	return nil
}

func (s *server) openStream(writer http.ResponseWriter, request *http.Request, options duty.SubscribeOptions) (*stream, error) {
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
	limitRetransmissionBackoff(connection)
	cursor := (*eventlog.Cursor)(subscription)
	cursor.EnableEncoding()
	return &stream{connection: connection, cursor: cursor, chunks: &s.chunks, isChunked: request.ProtoAtLeast(1, 1)}, nil
}
