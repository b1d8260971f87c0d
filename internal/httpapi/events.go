package httpapi

import (
	"errors"
	"net/http"

	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/scheduler"
)

// handleEvents returns as soon as the stream has its own goroutine, which frees net/http's buffers and stack.
func (s *server) handleEvents(writer http.ResponseWriter, request *http.Request) error {
	options, err := parseStreamOptions(request)
	if err != nil {
		return err
	}
	subscription, err := s.Scheduler.Subscribe(options.SubscribeOptions)
	if errors.Is(err, scheduler.ErrStopped) {
		return newError(http.StatusServiceUnavailable, "%v", err)
	} else if err != nil {
		return err
	}
	cursor := (*eventlog.Cursor)(subscription)
	if cursor.IsFinished(request.Context()) {
		cursor.Close()
		writer.WriteHeader(http.StatusNoContent) // Any other status makes an EventSource reconnect or fail.
		return nil
	}
	opened := &stream{server: s, connection: getConnection(request), cursor: cursor, options: options, isChunked: request.ProtoAtLeast(1, 1)}
	if err := s.streams.addStream(s.limits.maxSubscribers, opened); err != nil {
		cursor.Close()
		return err
	}
	if _, _, err := http.NewResponseController(writer).Hijack(); err != nil {
		cursor.Close()
		s.streams.removeStream(opened)
		return newError(http.StatusInternalServerError, "hijack connection: %v", err)
	}
	limitRetransmissionBackoff(opened.connection.Conn)
	cursor.EnableEncoding()
	go func() {
		defer s.streams.removeStream(opened)
		s.Logger.Debug("subscriber connected", "subscriber", options.Name)
		cause := opened.serveSubscriber()
		s.Logger.Debug("subscriber disconnected", "subscriber", options.Name, "cause", cause)
	}()
	return nil
}
