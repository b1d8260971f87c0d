package httpapi

import (
	"net/http"
	"strings"

	"bifrost.internal/dutyd/duty"
)

const (
	// resultBytes holds an encoded attester result.
	resultBytes = 448
	// maxIndexDigits is the length of the largest 64-bit integer.
	maxIndexDigits = 20
	// maxInlineRowCount is the size of a set that is encoded for each request, in about 20 µs.
	maxInlineRowCount = 64
)

func (s *server) handleDuty(writer http.ResponseWriter, request *http.Request) error {
	dutyType, slot, err := parseDutyPath(request)
	if err != nil {
		return err
	}
	result, err := s.queryValidator(dutyType, slot, request.PathValue("validator"))
	if err != nil {
		return err
	}
	buffer := s.resultBuffers.Get().(*[resultBytes]byte)
	defer s.resultBuffers.Put(buffer)
	writeBody(writer, http.StatusOK, result.AppendJSON(buffer[:0]))
	return nil
}

func (s *server) queryValidator(dutyType duty.Type, slot duty.Slot, validator string) (duty.Result, error) {
	if len(validator) > maxIndexDigits || strings.HasPrefix(validator, "0x") {
		var publicKey duty.PublicKey
		if err := publicKey.UnmarshalText([]byte(validator)); err != nil {
			return duty.Result{}, err
		}
		return s.Scheduler.QueryDutyByPublicKey(dutyType, slot, publicKey), nil
	}
	var index duty.ValidatorIndex
	if err := index.UnmarshalText([]byte(validator)); err != nil {
		return duty.Result{}, err
	}
	return s.Scheduler.QueryDuty(dutyType, slot, index), nil
}

func (s *server) handleDuties(writer http.ResponseWriter, request *http.Request) error {
	dutyType, slot, err := parseDutyPath(request)
	if err != nil {
		return err
	}
	cluster, err := parseClusterQuery(request)
	if err != nil {
		return err
	}
	var result duty.SetResult
	if cluster == "" {
		result = s.Scheduler.QueryDuties(dutyType, slot)
	} else {
		result = s.Scheduler.QueryClusterDuties(dutyType, slot, cluster)
	}
	if result.Definitions.Len() <= maxInlineRowCount || s.HasUnsharedSets {
		writeBody(writer, http.StatusOK, result.AppendJSON(nil))
		return nil
	}
	body := &pagedBody{server: s, next: pageKey{result: result}}
	writeHeader(writer, http.StatusOK, body.computeLength())
	if request.Method != http.MethodHead {
		getConnection(request).writePagedBody(writer, body)
	}
	return nil
}
