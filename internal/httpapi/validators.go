package httpapi

import (
	"iter"
	"net/http"
)

// validatorsPerTask keeps a task of bulkWork near 0.5 ms.
const validatorsPerTask = 500

// handleValidators encodes one page at a time, so a client that does not read keeps one page in memory.
func (s *server) handleValidators(writer http.ResponseWriter, request *http.Request) error {
	clusterIDs, err := parseClusterQuery(request)
	if err != nil {
		return err
	}
	validators, err := s.Scheduler.ListValidators(clusterIDs)
	if err != nil {
		return newError(http.StatusServiceUnavailable, "%v", err)
	}
	next, stop := iter.Pull(validators)
	defer stop()
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	separator := ""
	for page, isDone := []byte("["), false; !isDone && err == nil; page = page[:0] {
		s.runBulkTask(func() {
			for range validatorsPerTask {
				validator, found := next()
				if isDone = !found; isDone {
					page = append(page, "]\n"...)
					return
				}
				page, separator = validator.AppendJSON(append(page, separator...)), ","
			}
		})
		_, err = writer.Write(page)
	}
	return nil // An error means that the client has disconnected.
}
