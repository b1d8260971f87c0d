package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"golang.org/x/sync/singleflight"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/lowpriority"
	"bifrost.internal/dutyd/scheduler"
)

func (s *server) handleStatus(writer http.ResponseWriter, request *http.Request) error {
	if status, isFound := s.findMinimalStatus(request); isFound {
		return writeJSON(writer, status)
	}
	status, grant := s.getSharedStatus(&s.statusCalls, s.statusWork), getGrant(request)
	body, err, _ := s.statusCalls.Do(fmt.Sprintf("%p %p", status, grant), func() (any, error) {
		var body bytes.Buffer
		var err error
		s.statusWork.RunFlowTask(getFlow(request), func() {
			err = json.NewEncoder(&body).Encode(restrictStatus(status, grant))
		})
		return body.Bytes(), err
	})
	if err != nil {
		return newError(http.StatusInternalServerError, "encode status: %v", err)
	}
	return s.writeLargeBody(writer, request, body.([]byte))
}

// getSharedStatus returns a status that is newer than the call, and must not be modified. Reading it takes milliseconds
// with 10,000 subscribers, so a gateway's poll or a probe must not wait for one read per other request.
func (s *server) getSharedStatus(calls *singleflight.Group, queue lowpriority.Queue) *duty.NodeStatus {
	return runSharedTask(calls, "", queue, lowpriority.Flow{}, func() *duty.NodeStatus {
		status := s.Scheduler.GetStatus()
		status.ReplicaID = s.ReplicaID
		return &status
	})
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
	status := s.getSharedStatus(&s.readinessCalls, s.readinessWork)
	s.Budget.AdmitRequest(getFlow(request)) // The end of a shared call wakes all of its requests at once.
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
	if err := checkBacklog(request, s.metricsWork, maxWaitingLongCount); err != nil {
		return err
	}
	response := bufferedResponse{ResponseWriter: writer}
	s.metricsWork.RunFlowTask(getFlow(request), func() { s.Metrics.ServeHTTP(&response, request) })
	release, err := s.reserveBody(request, new(byte), response.body.Cap())
	if err != nil {
		return err
	}
	defer release()
	s.writeInParts(writer, request, response.body.Bytes())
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
	if errors.Is(err, scheduler.ErrStopped) {
		return newError(http.StatusServiceUnavailable, "%v", err)
	} else if err != nil {
		return newError(http.StatusUnprocessableEntity, "%v", err)
	}
	return writeJSON(writer, changes)
}
