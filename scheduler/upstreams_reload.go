package scheduler

import (
	"errors"
	"maps"
	"net/http"
	"reflect"
	"slices"

	"bifrost.internal/dutyd/internal/core"
)

// upstreamInput is a response or an event from a client of pool.
type upstreamInput struct {
	pool  *upstreamPool
	input core.Input
}

// SetBeaconNodes replaces Config.BeaconNodes and Config.BeaconHeaders while Run is running. After an error, or if both
// are unchanged, it has no effect. Otherwise all upstreams are connected and probed again: queries are unresolved
// until one has answered, and known duties go on firing.
func (s *Scheduler) SetBeaconNodes(urls []string, headers map[string]http.Header) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasStarted {
		return errors.New("SetBeaconNodes needs a running scheduler; before Run, set Config.BeaconNodes")
	}
	if slices.Equal(urls, s.config.BeaconNodes) &&
		maps.EqualFunc(headers, s.config.BeaconHeaders, func(a, b http.Header) bool { return reflect.DeepEqual(a, b) }) {
		return nil
	}
	config := Config{
		Upstreams: s.config.Upstreams, BeaconNodes: slices.Clone(urls), BeaconHeaders: cloneHeaders(headers),
		HTTPClient: s.upstreams.httpClient,
	}
	if err := config.validate(); err != nil {
		return err
	}
	pool, err := newUpstreamPool(config)
	if err != nil {
		return err
	}
	select {
	case s.inputs <- pool:
	case <-s.stopped:
		return ErrStopped
	}
	s.config.BeaconNodes, s.config.BeaconHeaders = config.BeaconNodes, config.BeaconHeaders
	s.config.Logger.Info("beacon nodes replaced", "upstreams", pool.names)
	return nil
}

// replacePool ends the requests and streams of the pool in use, and returns the machine's input for the new one.
func (d *driver) replacePool(pool *upstreamPool) core.Input {
	for requestID := range d.cancelRequest {
		d.CancelRequest(requestID)
	}
	for index := range d.cancelStream {
		d.CloseStream(index)
	}
	d.pool.Store(pool)
	return core.ReplaceUpstreams{Names: pool.names}
}
