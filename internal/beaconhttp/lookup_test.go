package beaconhttp_test

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/test/require"
)

// lookupServer knows validators 0 to validatorCount-1, and answers in reverse order.
type lookupServer struct {
	t              *testing.T
	validatorCount duty.ValidatorIndex
	isGetOnly      bool
	requestCount   atomic.Int64
}

func (s *lookupServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.requestCount.Add(1)
	ids := r.URL.Query()["id"]
	if len(ids) > 64 || r.ContentLength > 4<<20 || r.URL.Path != "/eth/v1/beacon/states/head/validators" {
		s.t.Errorf("request for %s has %d query IDs and %d body bytes", r.URL.Path, len(ids), r.ContentLength)
	}
	if r.Method == http.MethodPost {
		if s.isGetOnly {
			http.NotFound(w, r)
			return
		}
		ids = decodeRequestBody[map[string][]string](s.t, r)["ids"]
	}
	if len(ids) == 0 {
		s.t.Error("request has no IDs, which selects every validator")
	}
	var indices []duty.ValidatorIndex
	for _, id := range slices.Backward(ids) {
		var index duty.ValidatorIndex
		var key duty.PublicKey
		if key.UnmarshalText([]byte(id)) == nil {
			index = duty.ValidatorIndex(binary.LittleEndian.Uint64(key[:]))
		} else if err := index.UnmarshalText([]byte(id)); err != nil {
			s.t.Error(err)
		}
		if index < s.validatorCount {
			indices = append(indices, index)
		}
	}
	fmt.Fprint(w, formatResponse(formatRows(indices, formatValidator)))
}

func TestLookupConfirmsKnownValidators(t *testing.T) {
	for _, test := range []struct {
		listedCount  int
		isGetOnly    bool
		requestCount int64
	}{{4, false, 1}, {42_000, false, 2}, {128, true, 2}, {1000, true, 16}} {
		knownCount := test.listedCount - 1
		server := &lookupServer{t: t, validatorCount: duty.ValidatorIndex(knownCount), isGetOnly: test.isGetOnly}
		request := newLookupRequest(t, test.listedCount)
		request.IsFallback = test.isGetOnly
		registry := executeRequest(t, newHandlerClient(t, server.ServeHTTP), request).Registry
		if !slices.Equal(registry.GetIndices(), listIndices(knownCount)) || server.requestCount.Load() != test.requestCount {
			t.Errorf("%+v: confirmed %d validators in %d requests", test, len(registry.GetIndices()), server.requestCount.Load())
		}
		for epoch, expected := range map[duty.Epoch]duty.ValidatorCounts{
			1: {Pending: knownCount}, 2: {Active: knownCount}, 4: {Exited: knownCount},
		} {
			expected.Total, expected.Unknown = test.listedCount, 1
			if counts := registry.CountValidators(epoch); counts != expected {
				t.Errorf("%+v: counts in epoch %d = %+v, expected %+v", test, epoch, counts, expected)
			}
		}
	}
}

func TestRecheckUpdatesOnlyItsValidators(t *testing.T) {
	request := newDutyRequest(t, dutyset.AttesterEndpoint, 2)
	request.Kind, request.Recheck = exchange.LookUpValidators, []duty.ValidatorIndex{1}
	registry := executeRequest(t, newHandlerClient(t, (&lookupServer{t: t, validatorCount: 2}).ServeHTTP),
		request).Registry
	if !registry.IsActive(0, 4) || registry.IsActive(1, 4) {
		t.Errorf("counts in epoch 4 = %+v, expected validator 0 active and validator 1 exited", registry.CountValidators(4))
	}
}

// Teku and Nimbus fail the whole lookup if one index exceeds 2^31-1.
func TestIndexAboveInt32IsNotRequested(t *testing.T) {
	client := newHandlerClient(t, func(w http.ResponseWriter, r *http.Request) {
		if ids := decodeRequestBody[map[string][]string](t, r)["ids"]; !slices.Equal(ids, []string{"1", "2147483647"}) {
			http.Error(w, "Validator Index is too high to use", http.StatusBadRequest)
			return
		}
		fmt.Fprint(w, formatResponse(formatValidator(1)))
	})
	registry, err := dutyset.NewRegistry([]duty.Validator{{Index: 1}, {Index: 1<<31 - 1}, {Index: 1 << 31}})
	require.NoError(t, err)
	registry = executeRequest(t, client, exchange.Request{Kind: exchange.LookUpValidators, Registry: registry}).Registry
	counts, expected := registry.CountValidators(2), (duty.ValidatorCounts{Total: 3, Active: 1, Unknown: 2})
	if counts != expected {
		t.Errorf("counts = %+v, expected %+v", counts, expected)
	}
}

func TestLookupThatReadsOnlyTheFirstIDIsRefused(t *testing.T) {
	server := &lookupServer{t: t, validatorCount: 4, isGetOnly: true}
	request := newLookupRequest(t, 4)
	request.IsFallback = true
	for _, readsLast := range []bool{false, true} {
		client := newHandlerClient(t, func(w http.ResponseWriter, r *http.Request) {
			ids := r.URL.Query()["id"]
			if readsLast {
				slices.Reverse(ids)
			}
			r.URL.RawQuery = "id=" + ids[0]
			server.ServeHTTP(w, r)
		})
		checkFailure(t, client.Execute(t.Context(), request, nil), http.StatusNotImplemented, "reads only the first id")
	}

	server.validatorCount = 2
	registry, err := dutyset.NewRegistry([]duty.Validator{{Index: 1}, {Index: 7}})
	require.NoError(t, err)
	request.Registry = registry
	if registry := executeRequest(t, newHandlerClient(t, server.ServeHTTP),
		request).Registry; len(registry.GetIndices()) != 1 {
		t.Errorf("a server that reads every ID has confirmed %v, expected validator 1", registry.GetIndices())
	}
}

func TestStatus500SkipsOnlyAnIndexAtTheEndOfTheState(t *testing.T) {
	for failingID, isSkipped := range map[string]bool{"4": true, "2": false} {
		server := &lookupServer{t: t, validatorCount: 4, isGetOnly: true}
		client := newHandlerClient(t, func(w http.ResponseWriter, r *http.Request) {
			if slices.Contains(r.URL.Query()["id"], failingID) {
				http.Error(w, "index out of bounds", http.StatusInternalServerError)
				return
			}
			server.ServeHTTP(w, r)
		})
		registry, err := dutyset.NewRegistry([]duty.Validator{{Index: 1}, {Index: 2}, {Index: 4}})
		require.NoError(t, err)
		response := client.Execute(t.Context(),
			exchange.Request{Kind: exchange.LookUpValidators, Registry: registry, IsFallback: true}, nil)
		if !isSkipped {
			checkFailure(t, response, http.StatusInternalServerError, "index out of bounds")
		} else if response.Err != nil || len(response.Registry.GetIndices()) != 2 {
			t.Errorf("the lookup has the error %v, expected validators 1 and 2", response.Err)
		}
	}
}
