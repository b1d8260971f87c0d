package httpapi

import (
	"fmt"
	"net/http"
	"strings"
	"sync"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/access"
	"bifrost.internal/dutyd/internal/lowpriority"
)

// The set of several clusters is collected for each query, so the page cache cannot serve it.

// maxLargeSelectionCount bounds largeSelections, whose keys hold 32 MiB of parameters at most.
const maxLargeSelectionCount = 1024

const (
	// maxRemoteSetCount bounds one flow's running queries of remoteSetWork. It is the number that a gateway sends at once
	// for large sets, so another flow's query waits there for one round trip.
	maxRemoteSetCount = 4
	// maxRemoteClusterCount bounds the clusters of such a query. Larger ones would time out behind each other at a replica.
	maxRemoteClusterCount = 1024
)

// selection is a query for several clusters, without its slot.
type selection struct {
	grant      *access.Grant
	dutyType   duty.Type
	parameters string
}

// largeSelections holds the selections that have had over a page of rows. Even two clusters can have most of a slot's,
// and collecting those takes milliseconds. An outdated entry only lowers a query's priority.
type largeSelections struct {
	mutex      sync.RWMutex
	selections map[selection]bool
}

func (l *largeSelections) hasSelection(key selection) bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.selections[key]
}

func (l *largeSelections) addSelection(key selection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.selections) == 0 || len(l.selections) == maxLargeSelectionCount {
		l.selections = map[selection]bool{}
	}
	key.parameters = strings.Clone(key.parameters) // It can be a part of a batch.
	l.selections[key] = true
}

// queryInlineSet answers as part of a small request, unless that is expected to take milliseconds.
func (s *server) queryInlineSet(
	request *http.Request, dutyType duty.Type, slot duty.Slot, clusterIDs []string,
) (result duty.SetResult, isInline bool) {
	if len(clusterIDs) <= 1 {
		return s.Scheduler.QueryFilteredDuties(dutyType, slot, clusterIDs), true
	}
	key := selection{getGrant(request), dutyType, request.URL.RawQuery}
	if len(clusterIDs) > maxInlineClusterCount || s.largeSelections.hasSelection(key) ||
		(s.setWork.CountWaiters(getFlow(request)) >= maxWaitingLongCount && s.isLongLocalSet(dutyType, slot, clusterIDs)) {
		return result, false
	}
	result = s.Scheduler.QueryFilteredDuties(dutyType, slot, clusterIDs)
	if result.Definitions.Len() > pageRowCount && len(key.parameters) <= maxSmallBodyBytes {
		s.largeSelections.addSelection(key)
	}
	return result, true
}

// isLongLocalSet reports whether a node's clusters have over a page of rows, without collecting them. So a set that
// would be refused costs little, and a small one is never refused. A gateway would have to ask its replicas.
func (s *server) isLongLocalSet(dutyType duty.Type, slot duty.Slot, clusterIDs []string) bool {
	rowCount := 0
	for index := 0; !s.HasUnsharedSets && index < len(clusterIDs) && rowCount <= pageRowCount; index++ {
		rowCount += s.Scheduler.QueryFilteredDuties(dutyType, slot, clusterIDs[index:index+1]).Definitions.Len()
	}
	return rowCount > pageRowCount
}

// writeTenantSet runs a query that takes milliseconds, once for all equal requests that wait together.
func (s *server) writeTenantSet(
	writer http.ResponseWriter, request *http.Request, dutyType duty.Type, slot duty.Slot, clusterIDs []string,
) error {
	flow := getFlow(request)
	queue, runStep := flowQueue(s.setWork), func(_ lowpriority.Flow, step func()) { step() }
	if s.HasUnsharedSets && len(clusterIDs) <= maxRemoteClusterCount {
		// A wait for the replicas must not hold a worker, which all tokens share.
		queue, runStep = s.remoteSetWork, s.setWork.RunFlowTask
	}
	if err := checkBacklog(request, queue, maxWaitingLongCount); err != nil {
		return err
	}
	type response struct {
		entityTag string
		isKnown   bool
		body      []byte
	}
	key := fmt.Sprintf("%p %d %d %q %s",
		getGrant(request), dutyType, slot, request.Header.Get("If-None-Match"), request.URL.RawQuery)
	shared := runSharedTask(&s.setCalls, key, queue, flow, func() (computed response) {
		runStep(flow, func() {}) // This gives the start of a gateway's query a low priority.
		result := s.Scheduler.QueryFilteredDuties(dutyType, slot, clusterIDs)
		runStep(flow, func() {
			computed.entityTag, computed.isKnown = s.findEntityTag(request, result, false)
			if !computed.isKnown {
				computed.body = s.encodeSet(flow, result)
			}
		})
		return computed
	})
	if writeEntityTag(writer, shared.entityTag, shared.isKnown) {
		s.Budget.AdmitRequest(flow) // As in writeInParts.
		return nil
	}
	return s.writeLargeBody(writer, request, shared.body)
}

// writeUnsharedSet encodes a set of up to one page as a bulk task, so that it does not wait behind the long ones.
func (s *server) writeUnsharedSet(writer http.ResponseWriter, request *http.Request, result duty.SetResult) error {
	isLong := result.Definitions.Len() > pageRowCount
	queue, maxWaitingCount := s.selectSetQueue(isLong)
	var body []byte
	encode := func() { body = s.encodeSet(getFlow(request), result) }
	if !isLong {
		encode = func() { body = append(result.AppendJSON(nil), '\n') }
	}
	if err := checkBacklog(request, queue, maxWaitingCount); err != nil {
		return err
	}
	queue.RunFlowTask(getFlow(request), encode)
	return s.writeLargeBody(writer, request, body)
}

func (s *server) selectSetQueue(isLong bool) (queue lowpriority.Queue, maxWaitingCount int) {
	if isLong {
		return s.setWork, maxWaitingLongCount
	}
	return s.Budget.GetBulkQueue(), maxWaitingBulkCount
}

// encodeSet runs a bulk task for each page.
func (s *server) encodeSet(flow lowpriority.Flow, result duty.SetResult) []byte {
	if result.Definitions.Len() <= maxInlineRowCount {
		return append(result.AppendJSON(nil), '\n')
	}
	body := make([]byte, 0, result.Definitions.Len()*definitionBytes)
	for key := (pageKey{result: result}); key.getRowCount() > 0; key.index++ {
		s.Budget.RunBulkTask(flow, func() { body = key.appendPage(body) })
	}
	return body
}
