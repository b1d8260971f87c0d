package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/lowpriority"
	"bifrost.internal/dutyd/internal/validatorfile"
)

const (
	// outcomesPerTask keeps a bulk task near 0.5 ms.
	outcomesPerTask = 100
	// maxExplanationCount bounds the explanations in progress, each of 2 MB for 40,000 validators. Further requests wait.
	maxExplanationCount = 8
)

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
	if err := checkBacklog(request, s.explainWork, maxWaitingLongCount); err != nil {
		return err
	}
	var body []byte
	s.explainWork.RunFlowTask(getFlow(request), func() { body, err = s.buildExplanation(request, slot, options) })
	if errors.Is(err, duty.ErrUnavailable) {
		return newError(http.StatusServiceUnavailable, "%v", err)
	} else if err != nil {
		return err
	}
	return s.writeLargeBody(writer, request, body)
}

// buildExplanation does no work for a client that has disconnected while it waited.
func (s *server) buildExplanation(request *http.Request, slot duty.Slot, options duty.ExplainOptions) ([]byte, error) {
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	explanation, err := s.Explain(getFlowContext(request), slot, options)
	if err != nil {
		return nil, err
	}
	return append(s.encodeExplanation(getFlow(request), explanation), '\n'), nil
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
