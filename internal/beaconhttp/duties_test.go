package beaconhttp_test

import (
	"fmt"
	"io"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

func checkDuty(t testing.TB, set *dutyset.Set, expected duty.Definition) {
	t.Helper()
	expected.PublicKey = getPublicKey(expected.ValidatorIndex)
	if actual, _ := set.FindDuty(expected.Slot, expected.ValidatorIndex); !reflect.DeepEqual(actual, expected) {
		t.Errorf("duty = %+v, expected %+v", actual, expected)
	}
}

func TestAttesterDutiesDecodeInAnyLayout(t *testing.T) {
	reordered := fmt.Sprintf(
		` { "dependent_root" : "%s", "extra": [{"data": null}], "data": [ {"sl\u006ft": "\u0031", "validator_committee_index": 17,
		"committees_at_slot": "64", "extra": {"slot": "9"}, "committee_length": "400", "committee_index": "3", "validator_index": "1", "pubkey": "%s"} ] }
		`,
		testRoot,
		strings.ToUpper(getPublicKey(1).String()),
	)
	for _, body := range []string{
		formatResponse(formatAttester(1)), formatResponse(formatAttester(1) + "," + formatAttester(1)), reordered,
	} {
		client := newReaderClient(t, func() io.Reader { return iotest.OneByteReader(strings.NewReader(body)) })
		set := executeRequest(t, client, newDutyRequest(t, dutyset.AttesterEndpoint, 2)).Set
		checkDuty(t, set, duty.Definition{
			ValidatorIndex: 1, Slot: 1, CommitteeIndex: 3, CommitteeLength: 400, CommitteesAtSlot: 64,
			ValidatorCommitteeIndex: 17,
		})
		if set.DependentRoot != testRoot || set.GetDutyCount() != 1 {
			t.Errorf("%d duties with root %s, expected 1 with %s", set.GetDutyCount(), set.DependentRoot, testRoot)
		}
	}
}

func formatSyncResponse() string {
	return `{"data":[` + formatRows(listIndices(2), func(index duty.ValidatorIndex) string {
		return fmt.Sprintf(`{"pubkey":"%s","validator_index":"%d","validator_sync_committee_indices":["%d","%d"]}`,
			getPublicKey(index), index, index, index+64)
	}) + "]}"
}

func TestSyncDutiesHaveNoDependentRoot(t *testing.T) {
	set := executeRequest(t, newBodyClient(t, formatSyncResponse()), newDutyRequest(t, dutyset.SyncEndpoint, 3)).Set
	checkDuty(t, set, duty.Definition{ValidatorIndex: 0, SyncCommitteeIndices: []duty.SyncCommitteeIndex{0, 64}})
	checkDuty(t, set, duty.Definition{ValidatorIndex: 1, SyncCommitteeIndices: []duty.SyncCommitteeIndex{1, 65}})
}

func TestEmptyCommitteeDutiesAreValid(t *testing.T) {
	for endpoint, path := range map[dutyset.Endpoint]string{
		dutyset.SyncEndpoint: "/eth/v1/validator/duties/sync/0", dutyset.PTCEndpoint: "/eth/v1/validator/duties/ptc/0",
	} {
		client := newHandlerClient(t, func(w http.ResponseWriter, r *http.Request) {
			ids := decodeRequestBody[[]string](t, r)
			if r.Method != http.MethodPost || r.URL.Path != path || !slices.Equal(ids, []string{"0", "1"}) {
				t.Errorf("request is %s %s %q, expected POST %s with indices 0 and 1", r.Method, r.URL.Path, ids, path)
			}
			fmt.Fprint(w, formatResponse(""))
		})
		if count := executeRequest(t, client, newDutyRequest(t, endpoint, 2)).Set.GetDutyCount(); count != 0 {
			t.Errorf("%s: %d duties, expected 0", endpoint, count)
		}
	}
}

func TestProposerEndpointVersion(t *testing.T) {
	for _, test := range []struct {
		epoch      duty.Epoch
		isFallback bool
		expected   string
	}{{0, false, "v1"}, {4, false, "v1"}, {5, false, "v1"}, {6, false, "v2"}, {6, true, "v1"}} {
		client := newHandlerClient(t, func(w http.ResponseWriter, r *http.Request) {
			expected := fmt.Sprintf("GET /eth/%s/validator/duties/proposer/%d", test.expected, test.epoch)
			if r.Method+" "+r.URL.Path != expected {
				t.Errorf("request is %s %s, expected %s", r.Method, r.URL.Path, expected)
			}
			fmt.Fprint(w, formatProposers(test.epoch))
		})
		request := newDutyRequest(t, dutyset.ProposerEndpoint, 2)
		request.Epoch, request.IsFallback = test.epoch, test.isFallback
		response := executeRequest(t, client, request)
		checkDuty(t, response.Set, duty.Definition{ValidatorIndex: 1, Slot: testSpec.FirstSlot(test.epoch) + 1})
		if response.ProposerV1 != (test.expected == "v1") {
			t.Errorf("%+v: ProposerV1 = %t", test, response.ProposerV1)
		}
	}
}

// Lodestar 1.5.1 answers a request for the next epoch with the slots of the current one.
func TestProposersOfAnotherEpochAreRejected(t *testing.T) {
	request := newDutyRequest(t, dutyset.ProposerEndpoint, 0)
	request.Epoch = 3
	checkFailure(t, newBodyClient(t, formatProposers(2)).Execute(t.Context(), request, nil), 200,
		"slot 64 is outside epoch 3")
}

func TestProbeRequestsOneIndex(t *testing.T) {
	client := newHandlerClient(t, func(w http.ResponseWriter, r *http.Request) {
		ids := decodeRequestBody[[]string](t, r)
		if r.URL.Path != "/eth/v1/validator/duties/attester/9" || !slices.Equal(ids, []string{"0"}) {
			t.Errorf("request is %s %q, expected the attester duties of epoch 9 for index 0", r.URL.Path, ids)
		}
		fmt.Fprint(w, formatResponse(""))
	})
	request := newDutyRequest(t, dutyset.ProposerEndpoint, 3)
	request.Kind, request.Epoch = exchange.ProbeRoot, 9
	if root := executeRequest(t, client, request).Root; root != testRoot {
		t.Errorf("root = %s, expected %s", root, testRoot)
	}
}

func TestEmptyIndexListIsNeverSent(t *testing.T) {
	client := newHandlerClient(t, func(_ http.ResponseWriter, r *http.Request) {
		t.Errorf("unexpected request for %s", r.URL)
	})
	request := newDutyRequest(t, dutyset.AttesterEndpoint, 0)
	checkFailure(t, client.Execute(t.Context(), request, nil), 0, "no validator is confirmed")
	request.Kind = exchange.ProbeRoot
	executeRequest(t, newHandlerClient(t, func(w http.ResponseWriter, r *http.Request) {
		if body, err := io.ReadAll(r.Body); err != nil || string(body) != `["0"]` {
			t.Errorf("the probe's body is %s with error %v, expected index 0", body, err)
		}
		fmt.Fprint(w, formatResponse(""))
	}), request)
	request.Kind = exchange.LookUpValidators
	if response := client.Execute(t.Context(), request, nil); response.Err != nil || response.Registry == nil {
		t.Errorf("lookup without IDs = %+v, expected a registry", response)
	}
}

func TestInvalidDutyResponseIsAnError(t *testing.T) {
	valid := formatResponse(formatRows(listIndices(2), formatAttester))
	for _, test := range []struct{ body, expected string }{
		{"", "body is empty"},
		{"null", `"{" expected`},
		{"<html>", `"{" expected`},
		{strings.Replace(valid, `"data"`, `"other"`, 1), `"data" is missing`},
		{strings.Replace(formatResponse(""), "[]", "null", 1), `data: "[" expected`},
		{formatResponse("null"), `data: "{" expected`},
		{strings.Replace(valid, "dependent_root", "other", 1), `"dependent_root" is missing`},
		{strings.Replace(valid, testRoot.String(), duty.Root{}.String(), 1), "dependent_root is zero"},
		{strings.Replace(valid, `,"slot":"1"`, "", 1), `"slot" is missing`},
		{strings.Replace(valid, `"slot":"1"`, `"slot":null`, 1), `slot "null" is not`},
		{strings.Replace(valid, `"slot":"1"`, `"slot":"1","slot":"2"`, 1), `"slot" occurs twice`},
		{strings.Replace(valid, `"400"`, `"-1"`, 1), `committee_length: "-1" is not`},
		{valid + valid, "continues after its JSON value"},
		{`{"extra":[` + strings.Repeat("1,", 1<<20), "response body exceeds the limit"},
	} {
		request := newDutyRequest(t, dutyset.AttesterEndpoint, 2)
		for _, request.Kind = range []exchange.RequestKind{exchange.FetchDuties, exchange.ProbeRoot} {
			checkFailure(t, newBodyClient(t, test.body).Execute(t.Context(), request, nil), 200, test.expected)
		}
	}
}

func TestResponseToAnotherRequestIsRejected(t *testing.T) {
	checkFailure(t,
		newBodyClient(t, formatSyncResponse()).Execute(t.Context(), newDutyRequest(t, dutyset.SyncEndpoint, 1), nil), 200,
		"not requested")
	checkFailure(t, newBodyClient(t, formatResponse(formatValidator(1))).Execute(t.Context(), newLookupRequest(t, 1), nil),
		200, "not requested")
}

func TestOversizedTokenIsRejected(t *testing.T) {
	client := newBodyClient(t, `{"extra":"`+strings.Repeat("x", 2<<20))
	checkFailure(t, client.Execute(t.Context(), newDutyRequest(t, dutyset.AttesterEndpoint, 2000), nil), 200,
		"limit of 1048576 bytes between two rows")
}

func TestEveryTruncationIsAnError(t *testing.T) {
	for body, request := range map[string]exchange.Request{
		formatResponse(formatRows(listIndices(2), formatAttester)):  newDutyRequest(t, dutyset.AttesterEndpoint, 2),
		formatResponse(formatRows(listIndices(2), formatValidator)): newLookupRequest(t, 2),
		formatSyncResponse(): newDutyRequest(t, dutyset.SyncEndpoint, 2),
		healthBody:           {Kind: exchange.FetchHead, IsFallback: true},
	} {
		executeRequest(t, newBodyClient(t, body), request)
		for length := range len(body) {
			checkFailure(t, newBodyClient(t, body[:length]).Execute(t.Context(), request, nil), 200, "")
		}
	}
}

// Each batch would add the upstream's latency to a restart and to a refetch.
func TestHalfAMillionIndicesNeedOneRequest(t *testing.T) {
	requestCount := 0
	client := newHandlerClient(t, func(w http.ResponseWriter, _ *http.Request) {
		requestCount++
		fmt.Fprint(w, formatResponse(""))
	})
	if executeRequest(t, client, newDutyRequest(t, dutyset.SyncEndpoint, 500_000)); requestCount != 1 {
		t.Errorf("%d requests, expected 1", requestCount)
	}
}

// A duty row is read without the JSON decoder. For a validator row, jx copies each of its 12 keys and nothing else.
func TestDecodingAllocatesOnlyTheKeysOfValidatorRows(t *testing.T) {
	const rowCount, validatorKeyCount = 10_000, 12
	for _, test := range []struct {
		formatRow      func(duty.ValidatorIndex) string
		request        exchange.Request
		keyCountPerRow int
	}{
		{formatAttester, newDutyRequest(t, dutyset.AttesterEndpoint, rowCount), 0},
		{formatValidator, newLookupRequest(t, rowCount), validatorKeyCount},
	} {
		client, limit := newBodyClient(t,
			formatResponse(formatRows(listIndices(rowCount), test.formatRow))), test.keyCountPerRow*rowCount+rowCount/20
		allocationCount := testing.AllocsPerRun(1, func() { executeRequest(t, client, test.request) })
		if allocationCount > float64(limit) {
			t.Errorf("%s: %v allocations for %d rows, expected at most %d", test.request.Kind, allocationCount, rowCount, limit)
		}
	}
}
