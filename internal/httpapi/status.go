package httpapi

import (
	"bytes"
	"encoding/json"
	"net/http"
	"strings"

	"bifrost.internal/dutyd/duty"
)

func (s *server) handleStatus(writer http.ResponseWriter, request *http.Request) error {
	if status, isFound := s.findMinimalStatus(request); isFound {
		return writeJSON(writer, status)
	}
	var body []byte
	var err error
	s.statusWork.RunTask(func() {
		status := s.Scheduler.GetStatus()
		status.ReplicaID = s.ReplicaID
		body, err = json.Marshal(restrictStatus(&status, getGrant(request)))
	})
	if err != nil {
		return newError(http.StatusInternalServerError, "encode status: %v", err)
	}
	writeBody(writer, http.StatusOK, body)
	return nil
}

func handleLiveness(writer http.ResponseWriter, _ *http.Request) error {
	return writeJSON(writer, map[string]bool{"live": true})
}

// readiness is the body of a 200 response to /readyz.
type readiness struct {
	Ready    bool           `json:"ready"`
	Warnings []duty.Warning `json:"warnings,omitempty"`
}

// handleReadiness needs no token, but gives the details only to a request that could read them in the status.
func (s *server) handleReadiness(writer http.ResponseWriter, request *http.Request) error {
	var status duty.NodeStatus
	s.statusWork.RunTask(func() { status = s.Scheduler.GetStatus() })
	grant, refusal := s.Guard.GetPolicy().CheckRequest(request)
	if refusal != nil {
		grant = nil
	}
	reasons, warnings := restrictReasons(status.NotReadyReasons, grant), restrictWarnings(status.Warnings, grant)
	if status.Ready {
		return writeJSON(writer, readiness{Ready: true, Warnings: warnings})
	}
	err := newError(http.StatusServiceUnavailable, "not ready: %s", strings.Join(reasons, "; "))
	err.Reasons, err.Warnings = reasons, warnings
	return err
}

func (s *server) handleMetrics(writer http.ResponseWriter, request *http.Request) error {
	response := bufferedResponse{ResponseWriter: writer}
	s.metricsWork.RunTask(func() { s.Metrics.ServeHTTP(&response, request) })
	_, _ = response.body.WriteTo(writer) // An error means that the client has disconnected.
	return nil
}

// bufferedResponse keeps a handler from waiting for the client.
type bufferedResponse struct {
	http.ResponseWriter
	body bytes.Buffer
}

func (r *bufferedResponse) Write(data []byte) (int, error) { return r.body.Write(data) }

func (s *server) handleReload(writer http.ResponseWriter, request *http.Request) error {
	changes, err := s.Reload(request.Context())
	if err != nil {
		return newError(http.StatusUnprocessableEntity, "%v", err)
	}
	return writeJSON(writer, changes)
}
