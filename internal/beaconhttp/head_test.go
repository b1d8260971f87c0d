package beaconhttp_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/adapter"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/upstream"
)

var headerMembers = fmt.Sprintf(
	`"root":"%s","canonical":true,"header":{"message":{"slot":"71","proposer_index":"63","parent_root":"%s"},"signature":"0x00"}`,
	duty.Root{1},
	duty.Root{2},
)

func TestHeadComesFromTheHeaderOrFromTheSyncStatus(t *testing.T) {
	date := time.Unix(1606824023, 0).UTC()
	client := newHandlerClient(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Date", date.Format(http.TimeFormat))
		fmt.Fprint(w, map[string]string{
			"/eth/v1/beacon/headers/head": `{"data":{` + headerMembers + `},"execution_optimistic":true}`,
			"/eth/v1/node/syncing":        `{"data":{"head_slot":71,"sync_distance":0,"is_syncing":false,"is_optimistic":true,"el_offline":null}}`,
		}[r.URL.Path])
	})
	for isFallback, expected := range map[bool]exchange.HeadHeader{
		false: {Slot: 71, Block: duty.Root{1}, Parent: duty.Root{2}, IsOptimistic: true, Date: date},
		true:  {Slot: 71, IsOptimistic: true, Date: date},
	} {
		head := executeRequest(t, client, exchange.Request{Kind: exchange.FetchHead, IsFallback: isFallback}).Head
		if head != expected {
			t.Errorf("isFallback %t: head = %+v, expected %+v", isFallback, head, expected)
		}
	}
}

func TestOnlyTheGenesisHeaderCanLackAParent(t *testing.T) {
	request := exchange.Request{Kind: exchange.FetchHead}
	withoutParent := strings.Replace(headerMembers, duty.Root{2}.String(), duty.Root{}.String(), 1)
	checkFailure(t, fetchDocument(t, request, withoutParent), 200, "root or parent_root is zero")
	if response := fetchDocument(t, request, strings.Replace(withoutParent, `"71"`, `"0"`, 1)); response.Err != nil {
		t.Errorf("header of slot 0: %v", response.Err)
	}
}

func TestFinalityHasTheCurrentJustifiedEpoch(t *testing.T) {
	client := newHandlerClient(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/eth/v1/beacon/states/head/finality_checkpoints" {
			fmt.Fprintf(
				w,
				`{"execution_optimistic":true,"finalized":false,"data":{"previous_justified":{"epoch":"8","root":"%[1]s"},
				"current_justified":{"epoch":9,"root":"%[1]s"},"finalized":{"epoch":"7","root":"%[1]s"}}}`,
				testRoot,
			)
		}
	})
	finality, expected := executeRequest(t, client,
		exchange.Request{Kind: exchange.FetchFinality}).Finality, (exchange.Finality{JustifiedEpoch: 9, IsOptimistic: true})
	if finality != expected {
		t.Errorf("finality = %+v, expected %+v", finality, expected)
	}
}

func TestHeaderByRootMustHaveTheRequestedRoot(t *testing.T) {
	client := newHandlerClient(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/eth/v1/beacon/headers/"+(duty.Root{3}).String() {
			http.NotFound(w, r)
			return
		}
		fmt.Fprint(w, `{"data":{`+headerMembers+`},"execution_optimistic":true}`)
	})
	fetchHeader := func(root duty.Root) exchange.Response {
		request := exchange.Request{Kind: exchange.FetchHeaderByRoot, BlockRoot: root}
		return adapter.Execute(t.Context(), client, request, nil)
	}
	expected := exchange.BlockHeader{Slot: 71, Block: duty.Root{1}, Parent: duty.Root{2}, IsOptimistic: true}
	if response := fetchHeader(duty.Root{1}); response.Header != expected {
		t.Errorf("header = %+v, error %v, expected %+v", response.Header, response.Err, expected)
	}
	checkFailure(t, fetchHeader(duty.Root{2}), 200, "expected "+duty.Root{2}.String())
	checkFailure(t, fetchHeader(duty.Root{3}), 404, "not found")
}

func TestClientWithoutGetHeaderRefusesHeadersByRoot(t *testing.T) {
	client := struct{ upstream.Client }{newHandlerClient(t, func(http.ResponseWriter, *http.Request) {})}
	request := exchange.Request{Kind: exchange.FetchHeaderByRoot, BlockRoot: duty.Root{1}}
	checkFailure(t, adapter.Execute(t.Context(), client, request, nil), 501, "no method GetHeader")
}

func TestParticipationIsCountedInAFullBlock(t *testing.T) {
	payload := `"execution_payload":{"transactions":["0x` + strings.Repeat("ab", 10<<20) + `"]}`
	for _, test := range []struct {
		body               string
		expectedShare      float64
		expectedStatusCode int
	}{
		{body: payload + `,"sync_aggregate":{"sync_committee_bits":"0xff0f00ff"}`, expectedShare: 0.625},
		{body: `"sync_aggregate":{"sync_committee_bits":"0xfg"}`, expectedStatusCode: exchange.StatusInvalidResponse},
		{body: `"attestations":[]`, expectedStatusCode: exchange.StatusNotImplemented},
	} {
		client := newHandlerClient(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/eth/v2/beacon/blocks/"+(duty.Root{1}).String() {
				fmt.Fprint(w, `{"data":{"message":{"body":{`, test.body, `}}}}`)
			}
		})
		response := adapter.Execute(t.Context(), client,
			exchange.Request{Kind: exchange.FetchParticipation, BlockRoot: duty.Root{1}}, nil)
		if response.Participation != test.expectedShare || response.StatusCode != test.expectedStatusCode {
			t.Errorf("body %.60s: share %g, status %d and error %v, expected share %g and status %d", test.body,
				response.Participation, response.StatusCode, response.Err, test.expectedShare, test.expectedStatusCode)
		}
	}
}

func TestExecutionStatusHasTheFlagAndItsHead(t *testing.T) {
	response := fetchDocument(t, exchange.Request{Kind: exchange.FetchExecutionStatus},
		`"head_slot":"71","sync_distance":"0","is_syncing":false,"el_offline":true`)
	if !response.IsExecutionOffline || response.Head.Slot != 71 {
		t.Errorf("response is %+v, expected el_offline with a head in slot 71", response)
	}
}
