package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/lowpriority"
	"bifrost.internal/dutyd/internal/validatorfile"
)

const (
	// outcomesPerTask keeps a bulk task near 0.5 ms.
	outcomesPerTask = 100
	// maxExplanationCount bounds the explanations in memory, each of 2 MB for 40,000 validators. Further requests wait.
	maxExplanationCount = 8
	// maxWaitingExplanationCount bounds those. A further one is refused.
	maxWaitingExplanationCount = 64
	// explanationWriteTimeout bounds that wait behind clients that do not read.
	explanationWriteTimeout = 5 * time.Second
)

func (s *server) newExplainHandler() handlerFunc {
	explanations := semaphore.NewWeighted(maxExplanationCount)
	requests := semaphore.NewWeighted(maxExplanationCount + maxWaitingExplanationCount)
	return func(writer http.ResponseWriter, request *http.Request) error {
		if !requests.TryAcquire(1) {
			return newError(http.StatusServiceUnavailable, "%d other explanations are waiting, which is the limit",
				maxWaitingExplanationCount)
		}
		defer requests.Release(1)
		if err := explanations.Acquire(request.Context(), 1); err != nil {
			return err
		}
		defer explanations.Release(1)
		return s.handleExplain(writer, request)
	}
}

func (s *server) handleExplain(writer http.ResponseWriter, request *http.Request) error {
	var slot duty.Slot
	if err := slot.UnmarshalText([]byte(request.PathValue("slot"))); err != nil {
		return err
	}
	query, err := parseQuery(request, "cluster", "validator")
	if err != nil {
		return err
	}
	options, err := parseExplainOptions(request, query)
	if err != nil {
		return err
	}
	explanation, err := s.Explain(request.Context(), slot, options)
	if errors.Is(err, duty.ErrUnavailable) {
		return newError(http.StatusServiceUnavailable, "%v", err)
	} else if err != nil {
		return err
	}
	body := s.encodeExplanation(getFlow(request), explanation)
	// An error means that the client has disconnected.
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(explanationWriteTimeout))
	writeBody(writer, http.StatusOK, body)
	return nil
}

func parseExplainOptions(request *http.Request, query url.Values) (options duty.ExplainOptions, err error) {
	if query.Has("validator") {
		validator, err := validatorfile.ParseValidator(query.Get("validator"))
		if err != nil {
			return options, fmt.Errorf("parameter validator: %w", err)
		}
		options.Validator = &validator
	}
	if grant := getGrant(request); grant.IsScoped() {
		options.RenameSubscriber = func(name string, clusterIDs []string) string {
			if grant.CoversClusters(clusterIDs) {
				return name
			}
			return hideName(name)
		}
	}
	options.Clusters, err = parseClusters(request, query)
	return options, err
}

// encodeExplanation encodes the duties, which are the last member, at a low priority. Every value encodes.
func (s *server) encodeExplanation(flow lowpriority.Flow, explanation duty.Explanation) []byte {
	outcomes := explanation.Duties
	explanation.Duties = []duty.Outcome{}
	body, _ := json.Marshal(explanation)
	body = bytes.TrimSuffix(body, []byte("]}"))
	for batch := range slices.Chunk(outcomes, outcomesPerTask) {
		s.Budget.RunBulkTask(flow, func() {
			if log := s.eventLog.Load(); log != nil { // Unlike a query, an explanation has no deadline.
				log.WaitForLiveDeliveries()
			}
			array, _ := json.Marshal(batch)
			body = append(append(body, array[1:len(array)-1]...), ',')
		})
	}
	return append(bytes.TrimSuffix(body, []byte(",")), "]}"...)
}
