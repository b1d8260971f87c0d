package beaconhttp_test

import (
	"encoding/json"
	"strings"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

func FuzzResponseBody(f *testing.F) {
	for _, body := range []string{
		formatResponse(formatAttester(1)), formatResponse(formatValidator(1)), formatSyncResponse(), healthBody,
	} {
		f.Add(body)
	}
	requests := append(listRequests(f), newDutyRequest(f, dutyset.SyncEndpoint, 2),
		newDutyRequest(f, dutyset.PTCEndpoint, 2))
	f.Fuzz(func(t *testing.T, body string) {
		var members map[string]json.RawMessage
		hasData := json.Unmarshal([]byte(body), &members) == nil && len(members) > 0
		for _, request := range requests {
			response := newBodyClient(t, body).Execute(t.Context(), request, nil)
			hasRows := response.Set != nil || response.Registry != nil
			if response.Err != nil || !hasData || hasRows && !strings.HasPrefix(string(members["data"]), "[") {
				checkFailure(t, response, 200, "")
			}
		}
	})
}

func FuzzSpec(f *testing.F) {
	f.Add(minimalSpec + `,"SLOT_DURATION_MS":"100","AGGREGATE_DUE_BPS":"9999"`)
	f.Add(minimalSpec + `,"EPOCHS_PER_SYNC_COMMITTEE_PERIOD":"1","ATTESTATION_DUE_BPS_GLOAS":"1"`)
	f.Add(minimalSpec + `,"SLOT_DURATION_MS":"100","AGGREGATE_DUE_BPS":"9900"`)
	f.Fuzz(func(t *testing.T, members string) {
		spec := fetchSpec(t, members).Parameters
		if spec == nil {
			return
		}
		for dutyType := range duty.TypeCount {
			if spec.SlotsPerEpoch == 0 || spec.EpochsPerSyncCommitteePeriod == 0 ||
				max(spec.Offsets[dutyType], spec.GloasOffsets[dutyType]) >= spec.SlotDuration {
				t.Fatalf("accepted %+v", spec)
			}
		}
	})
}

func FuzzEventStream(f *testing.F) {
	for _, message := range messagesByTopic {
		f.Add(message)
	}
	f.Add(`{"code":400,"message":"invalid topic"}`)
	f.Fuzz(func(t *testing.T, stream string) {
		events, _ := followEvents(t.Context(), t, newBodyClient(t, stream))
		for _, event := range events {
			if event.Kind != exchange.StreamOpened && event.Block.IsZero() {
				t.Fatalf("event without a block: %+v", event)
			}
		}
	})
}
