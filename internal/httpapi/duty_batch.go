package httpapi

import (
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	batchPath = "/v1/duties"
	// maxBatchSize queries have a response of at most 2 MB.
	maxBatchSize = 128
	// maxBatchBytes holds that many queries of 1 KiB.
	maxBatchBytes = maxBatchSize * (1<<10 + len("\n"))
	// batchTimeSlice is the time after which a batch waits for another turn.
	batchTimeSlice = 100 * time.Microsecond
)

// handleBatch answers each line of the body, which is the target of a query, with a line that has the body of its GET.
// The line is empty if that would be an error or a large set. See journal/gateway-fan-out.md.
func (s *server) handleBatch(writer http.ResponseWriter, request *http.Request) error {
	release, err := s.reserveBody(request, new(byte), min(getMaxFormLength(request), maxBatchBytes))
	if err != nil {
		return err
	}
	defer release()
	content, err := readBody(writer, request, maxBatchBytes)
	if err != nil {
		return err
	}
	targets := strings.SplitN(strings.TrimSuffix(string(content), "\n"), "\n", maxBatchSize+1)
	if len(targets) > maxBatchSize {
		return newError(http.StatusRequestEntityTooLarge, "the body exceeds the limit of %d lines", maxBatchSize)
	}
	query := request.Clone(request.Context())
	query.URL = &url.URL{}
	body, sliceStart := make([]byte, 0, len(targets)*resultBytes/3), time.Now()
	waitForTurn := func() {
		if time.Since(sliceStart) > batchTimeSlice {
			s.Budget.AdmitRequest(getFlow(request))
			sliceStart = time.Now()
		}
	}
	for _, target := range targets {
		waitForTurn()
		body = append(s.appendBatchAnswer(body, query, strings.TrimSuffix(target, "\r")), '\n')
	}
	releaseResponse, err := s.reserveBody(request, &body[0], cap(body))
	if err != nil {
		return err
	}
	defer releaseResponse()
	header := writer.Header()
	header["Content-Type"], header["Content-Length"] = []string{"application/x-ndjson"}, []string{strconv.Itoa(len(body))}
	for part := range slices.Chunk(body, bytesPerTask) { // As a bulk task, it would delay every query of the gateway.
		waitForTurn()
		if s.writePart(writer, request, part) != nil {
			break
		}
	}
	return nil
}

// appendBatchAnswer overwrites the path values and the parameters of query with those of target.
func (s *server) appendBatchAnswer(body []byte, query *http.Request, target string) []byte {
	path, parameters, _ := strings.Cut(target, "?")
	path, hasPrefix := strings.CutPrefix(path, batchPath+"/")
	if !hasPrefix || len(target) > maxTargetBytes {
		return body
	}
	typeName, path, _ := strings.Cut(path, "/")
	slotText, validator, hasValidator := strings.Cut(path, "/")
	query.SetPathValue("type", typeName)
	query.SetPathValue("slot", slotText)
	query.SetPathValue("validator", validator)
	query.URL.RawQuery = parameters
	if hasValidator {
		body, _ = s.appendDuty(body, query) // The client gets the error from a GET.
		return body
	}
	dutyType, slot, pathErr := parseDutyPath(query)
	clusterIDs, clusterErr := parseClusterQuery(query)
	if pathErr != nil || clusterErr != nil {
		return body
	}
	result, isInline := s.queryInlineSet(query, dutyType, slot, clusterIDs)
	if !isInline || result.Definitions.Len() > maxInlineRowCount {
		return body
	}
	return result.AppendJSON(body)
}
