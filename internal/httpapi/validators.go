package httpapi

import (
	"iter"
	"net/http"

	"bifrost.internal/dutyd/duty"
)

// validatorsPerTask keeps a bulk task near 0.5 ms.
const validatorsPerTask = 500

// handleValidators encodes one page at a time, so a client that does not read keeps one page in memory.
func (s *server) handleValidators(writer http.ResponseWriter, request *http.Request) error {
	clusterIDs, err := parseClusterQuery(request)
	if err != nil {
		return err
	}
	if err := checkBacklog(request, s.Budget.GetBulkQueue(), maxWaitingBulkCount); err != nil {
		return err
	}
	validators, err := s.Scheduler.ListValidators(getFlowContext(request), clusterIDs)
	if err != nil {
		return newError(http.StatusServiceUnavailable, "%v", err)
	}
	nextPage, stop := iter.Pull(encodeValidators(validators, request.Header.Get("Prefer") == duty.MinimalPreference))
	defer stop()
	var page []byte
	var hasPage bool
	encodePage := func() { page, hasPage = nextPage() }
	s.Budget.RunBulkTask(getFlow(request), encodePage)
	release, err := s.reserveBody(request, new(byte), cap(page))
	if err != nil {
		return err
	}
	defer release()
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	for ; hasPage; s.Budget.RunBulkTask(getFlow(request), encodePage) {
		if s.writePart(writer, request, page) != nil {
			break
		}
	}
	return nil
}

// encodeValidators yields the pages of a JSON array. Each is valid until the next.
func encodeValidators(validators iter.Seq[duty.ValidatorStatus], isMinimal bool) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		page, count := []byte("["), 0
		for validator := range validators {
			if isMinimal && validator.Index != nil {
				validator.PublicKey = duty.PublicKey{}
				validator.ActivationEpoch = nil
				validator.ExitEpoch = nil
			}
			if count > 0 {
				page = append(page, ',')
			}
			page = validator.AppendJSON(page)
			count++
			if count%validatorsPerTask == 0 {
				if !yield(page) {
					return
				}
				page = page[:0]
			}
		}
		yield(append(page, "]\n"...))
	}
}
