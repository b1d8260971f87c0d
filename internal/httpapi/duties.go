package httpapi

import (
	"net/http"
	"strings"

	"github.com/go-faster/jx"

	"bifrost.internal/dutyd/duty"
)

const (
	// resultBytes holds an encoded attester result.
	resultBytes = 512
	// maxIndexDigits is the length of the largest 64-bit integer.
	maxIndexDigits = 20
	// maxInlineRowCount is the size of a set that is encoded for each request, in about 20 µs.
	maxInlineRowCount = 64
)

func (s *server) handleDuty(writer http.ResponseWriter, request *http.Request) error {
	buffer := s.resultBuffers.Get().(*[resultBytes]byte)
	defer s.resultBuffers.Put(buffer)
	body, err := s.appendDuty(buffer[:0], request)
	if err == nil {
		writeBody(writer, http.StatusOK, body)
	}
	return err
}

// appendDuty returns body unchanged after an error.
func (s *server) appendDuty(body []byte, request *http.Request) ([]byte, error) {
	dutyType, slot, err := parseDutyPath(request)
	if err != nil {
		return body, err
	}
	clusterIDs, err := parseClusterQuery(request)
	if err != nil {
		return body, err
	}
	validator, isZeroKey, err := parseValidator(request.PathValue("validator"))
	if err != nil {
		return body, err
	}
	result, clusterID := duty.Result{Status: duty.NotAssigned, Reason: duty.ReasonUnknownValidator}, ""
	if !isZeroKey {
		clusterID = s.findNamedCluster(request, validator)
		result = s.Scheduler.QueryFilteredDuty(dutyType, slot, validator, clusterIDs)
	}
	// With a cluster parameter, which a gateway always passes on, the question itself is inside the token's clusters.
	if result.Reason == duty.ReasonUnknownValidator && getGrant(request).IsScoped() && request.URL.RawQuery == "" {
		return body, newError(http.StatusForbidden, "the validator is not in the token's clusters")
	}
	body = result.AppendJSON(body)
	if clusterID == "" || clusterID != s.findNamedCluster(request, validator) { // A reload can have moved it meanwhile.
		return body, nil
	}
	encoder := jx.Writer{Buf: append(body[:len(body)-len("}")], `,"cluster":`...)}
	encoder.Str(clusterID)
	return append(encoder.Buf, '}'), nil
}

// parseValidator reports the zero public key, which would name index 0 in a duty.Validator.
func parseValidator(name string) (validator duty.Validator, isZeroKey bool, err error) {
	if len(name) <= maxIndexDigits && !strings.HasPrefix(name, "0x") {
		err = validator.Index.UnmarshalText([]byte(name))
		return validator, false, err
	}
	err = validator.PublicKey.UnmarshalText([]byte(name))
	return validator, validator.PublicKey.IsZero(), err
}

// findNamedCluster returns "" unless the request asks for the validator's cluster, has no filter, and can read it.
func (s *server) findNamedCluster(request *http.Request, validator duty.Validator) string {
	if s.FindClusterID == nil || request.URL.RawQuery != "" || request.Header.Get(duty.NameClusterHeader) != "true" {
		return ""
	}
	if clusterID := s.FindClusterID(validator); getGrant(request).HasCluster(clusterID) {
		return clusterID
	}
	return ""
}

func (s *server) handleDuties(writer http.ResponseWriter, request *http.Request) error {
	dutyType, slot, err := parseDutyPath(request)
	if err != nil {
		return err
	}
	clusterIDs, err := parseClusterQuery(request)
	if err != nil {
		return err
	}
	result, isInline := s.queryInlineSet(request, dutyType, slot, clusterIDs)
	if !isInline {
		return s.writeTenantSet(writer, request, dutyType, slot, clusterIDs)
	}
	entityTag, isKnown := s.findEntityTag(request, result, len(clusterIDs) == 0 && !s.HasUnsharedSets)
	if writeEntityTag(writer, entityTag, isKnown) {
		return nil
	}
	switch {
	case result.Definitions.Len() <= maxInlineRowCount:
		writeBody(writer, http.StatusOK, result.AppendJSON(nil))
		return nil
	case len(clusterIDs) > 1:
		return s.writeUnsharedSet(writer, request, result)
	}
	if err := checkBacklog(request, s.Budget.GetBulkQueue(), maxWaitingBulkCount); err != nil {
		return err
	}
	body := &pagedBody{server: s, flow: getFlow(request), next: pageKey{result: result}}
	writeHeader(writer, http.StatusOK, body.computeLength())
	if request.Method != http.MethodHead {
		getConnection(request).writePagedBody(writer, body)
	}
	return nil
}
