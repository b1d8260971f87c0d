package httpapi

import (
	"net/http"
	"strings"
)

func (s *server) handleStatus(writer http.ResponseWriter, _ *http.Request) error {
	return writeJSON(writer, s.Scheduler.GetStatus())
}

func handleLiveness(writer http.ResponseWriter, _ *http.Request) error {
	return writeJSON(writer, map[string]bool{"live": true})
}

func (s *server) handleReadiness(writer http.ResponseWriter, _ *http.Request) error {
	status := s.Scheduler.GetStatus()
	if status.Ready {
		return writeJSON(writer, map[string]bool{"ready": true})
	}
	err := newError(http.StatusServiceUnavailable, "not ready: %s", strings.Join(status.NotReadyReasons, "; "))
	err.Reasons = status.NotReadyReasons
	return err
}

func (s *server) handleMetrics(writer http.ResponseWriter, request *http.Request) error {
	s.Metrics.ServeHTTP(writer, request)
	return nil
}

func (s *server) handleReload(writer http.ResponseWriter, _ *http.Request) error {
	changes, err := s.Reload()
	if err != nil {
		return newError(http.StatusUnprocessableEntity, "%v; the previous validator list stays in use", err)
	}
	return writeJSON(writer, changes)
}
