package httpapi

import (
	"net/http"
	"strings"

	"bifrost.internal/dutyd/duty"
)

// handleUpcoming reads only the length of each set. Its queries are no bulk task, because those of a gateway
// wait for the network.
func (s *server) handleUpcoming(writer http.ResponseWriter, request *http.Request) error {
	clusterIDs, err := parseClusterQuery(request)
	if err != nil {
		return err
	}
	var status duty.NodeStatus
	s.statusWork.RunTask(func() { status = s.Scheduler.GetStatus() })
	if status.Chain == nil {
		return newError(http.StatusServiceUnavailable, "the node knows no chain yet: %s",
			strings.Join(restrictReasons(status.NotReadyReasons, getGrant(request)), "; "))
	}
	if s.GetUpcoming != nil {
		upcoming, err := s.GetUpcoming(request.Context(), clusterIDs)
		if err != nil {
			return newError(http.StatusServiceUnavailable, "%v", err)
		}
		return writeJSON(writer, upcoming)
	}
	query := func(dutyType duty.Type, slot duty.Slot) duty.SetResult {
		if request.Context().Err() != nil {
			return duty.SetResult{Status: duty.Unresolved}
		}
		s.Budget.RunBulkTask(getFlow(request), func() {})
		return s.Scheduler.QueryFilteredDuties(dutyType, slot, clusterIDs)
	}
	return writeJSON(writer, duty.SummarizeUpcoming(status.Chain, status.Slot, query))
}
