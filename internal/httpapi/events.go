package httpapi

import (
	"errors"
	"net/http"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/access"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/rowdigest"
	"bifrost.internal/dutyd/internal/rowreference"
	"bifrost.internal/dutyd/scheduler"
)

// handleEvents returns before the first write, which can block, to free net/http's buffers.
func (s *server) handleEvents(writer http.ResponseWriter, request *http.Request) error {
	options, err := parseStreamOptions(request)
	if err != nil {
		return err
	}
	options.access = streamAccess{token: access.ReadToken(request), followsToken: len(options.Clusters) == 0}
	options.Clusters, err = getGrant(request).SelectClusters(options.Clusters)
	if err != nil {
		return err
	}
	if err := s.promoteConnection(getConnection(request), options.access.token); err != nil {
		return err
	}
	subscription, err := s.openSubscription(request, options.SubscribeOptions)
	if errors.Is(err, duty.ErrUnavailable) {
		return newError(http.StatusServiceUnavailable, "%v", err)
	} else if err != nil {
		return err
	}
	cursor := (*eventlog.Cursor)(subscription)
	if request.Header.Get(rowdigest.RequestHeader) == "true" && !getGrant(request).IsScoped() {
		cursor.EnableRowDigests()
		options.access.hasRowDigests = true
	}
	if cursor.PeekEOF(request.Context()) {
		cursor.Close()
		writer.WriteHeader(http.StatusNoContent) // Any other status makes an EventSource reconnect or fail.
		return nil
	}
	if request.Header.Get(rowreference.RequestHeader) == "true" {
		cursor.EnableCompactEvents()
	}
	accepted := getConnection(request)
	opened := s.newStream(accepted, cursor, &options, request.ProtoAtLeast(1, 1))
	if err := s.streams.addStream(&s.limits, opened); err != nil {
		cursor.Close()
		writer.Header().Set("Connection", "close") // A subscriber that retries would keep a connection that is for queries.
		return err
	}
	// A policy that came between checkAccess and addStream has not been applied to this stream.
	if err := opened.applyPolicy(); err != nil {
		opened.closeOnError(err)
		return nil
	}
	if _, _, err := http.NewResponseController(writer).Hijack(); err != nil {
		opened.closeOnError(err)
		return nil
	}
	go func() { opened.closeOnError(opened.startDelivery()) }()
	return nil
}

// openSubscription gives a low priority to a subscription of many clusters, which holds the dispatcher's mutex while it
// is listed under each of them.
func (s *server) openSubscription(
	request *http.Request, options duty.SubscribeOptions,
) (subscription *scheduler.Subscription, err error) {
	if len(options.Clusters) <= maxInlineClusterCount {
		return s.Scheduler.Subscribe(options)
	}
	s.selectionWork.RunFlowTask(getFlow(request), func() { subscription, err = s.Scheduler.Subscribe(options) })
	return subscription, err
}
