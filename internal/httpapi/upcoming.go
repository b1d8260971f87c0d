package httpapi

import (
	"net/http"
	"strings"

	"bifrost.internal/dutyd/duty"
)

// handleUpcoming reads only the length of each set.
func (s *server) handleUpcoming(writer http.ResponseWriter, request *http.Request) error {
	clusterIDs, err := parseClusterQuery(request)
	if err != nil {
		return err
	}
	status := s.getSharedStatus(&s.statusCalls, s.statusWork)
	s.Budget.AdmitRequest(getFlow(request)) // As in writeInParts.
	if status.Chain == nil {
		return newError(http.StatusServiceUnavailable, "the node knows no chain yet: %s",
			strings.Join(restrictReasons(status.NotReadyReasons, getGrant(request)), "; "))
	}
	if s.GetUpcoming != nil {
		upcoming, err := s.GetUpcoming(getFlowContext(request), clusterIDs)
		if err != nil {
			return newError(http.StatusServiceUnavailable, "%v", err)
		}
		return writeJSON(writer, upcoming)
	}
	queue, maxWaitingCount := s.selectSetQueue(len(clusterIDs) > 1)
	if err := checkBacklog(request, queue, maxWaitingCount); err != nil {
		return err
	}
	query := func(dutyType duty.Type, slot duty.Slot) duty.SetResult {
		result := duty.SetResult{Status: duty.Unresolved}
		if request.Context().Err() == nil {
			queue.RunFlowTask(getFlow(request), func() { result = s.Scheduler.QueryFilteredDuties(dutyType, slot, clusterIDs) })
		}
		return result
	}
	return writeJSON(writer, duty.SummarizeUpcoming(status.Chain, status.Slot, query))
}
