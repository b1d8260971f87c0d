package decode

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"runtime"
	"sort"
	"testing"

	"github.com/go-faster/jx"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/experiments/internal/dutyfixture"
	"bifrost.internal/dutyd/internal/adapter"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

// workload is a request and the simulator's response to it. As an http.RoundTripper it replays that response.
type workload struct {
	request exchange.Request
	body    []byte
}

func newWorkload(t testing.TB, validatorCount int) workload {
	request := dutyfixture.NewRequests(t, validatorCount, 1)[0]
	indices, err := json.Marshal(request.Registry.GetIndices())
	if err != nil {
		t.Fatal(err)
	}
	httpRequest, recorder := httptest.NewRequest(http.MethodPost, "/eth/v1/validator/duties/attester/0",
		bytes.NewReader(indices)), httptest.NewRecorder()
	httpRequest.Header.Set("Content-Type", "application/json")
	dutyfixture.NewNode(t, validatorCount, beacontest.NodeConfig{}).ServeHTTP(recorder, httpRequest)
	return workload{request, recorder.Body.Bytes()}
}

func (w workload) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(w.body))}, nil
}

type dutyFinder interface {
	FindDuty(duty.Slot, duty.ValidatorIndex) (duty.Definition, bool)
}

// structSet holds plain structs by slot, in response order.
type structSet map[duty.Slot][]duty.Definition

func (s structSet) FindDuty(slot duty.Slot, index duty.ValidatorIndex) (duty.Definition, bool) {
	rows := s[slot]
	position, found := sort.Find(len(rows), func(position int) int {
		return cmp.Compare(index, rows[position].ValidatorIndex)
	})
	if !found {
		return duty.Definition{}, false
	}
	return rows[position], true
}

type setLoader func(testing.TB, workload) (dutyFinder, error)

func loadStructs(decode responseDecoder) setLoader {
	return func(_ testing.TB, w workload) (dutyFinder, error) {
		set := structSet{}
		_, err := decode(bytes.NewReader(w.body), func(definition *duty.Definition) error {
			set[definition.Slot] = append(set[definition.Slot], *definition)
			return nil
		})
		return set, err
	}
}

func loadColumns(decode responseDecoder) setLoader {
	return func(_ testing.TB, w workload) (dutyFinder, error) {
		builder := dutyset.NewBuilder(w.request.Spec, w.request.Registry, w.request.Endpoint, w.request.Epoch)
		root, err := decode(bytes.NewReader(w.body), builder.AddDuty)
		if err != nil {
			return nil, err
		}
		return builder.BuildSet(root)
	}
}

func loadProduction(t testing.TB, w workload) (dutyFinder, error) {
	response := adapter.Execute(t.Context(), dutyfixture.NewClient(t, "http://node.test", &http.Client{Transport: w}),
		w.request, nil)
	return response.Set, response.Err
}

var candidates = []struct {
	name    string
	loadSet setLoader
}{
	{"standard-buffered-structs", loadStructs(decodeStandardBuffered)},
	{"standard-buffered-columns", loadColumns(decodeStandardBuffered)},
	{"standard-streaming-structs", loadStructs(decodeStandardStreaming)},
	{"standard-streaming-columns", loadColumns(decodeStandardStreaming)},
	{"v2-streaming-columns", loadColumns(decodeV2Streaming)},
	{"jx-streaming-columns", loadColumns(decodeJxStreaming)},
	{"jx-buffered-columns", loadColumns(decodeJxBuffered)},
	{"production", loadProduction},
}

// checkSet compares set with every row as encoding/json decodes it.
func checkSet(t testing.TB, w workload, set dutyFinder) {
	t.Helper()
	rowCount := 0
	_, err := decodeStandardBuffered(bytes.NewReader(w.body), func(expected *duty.Definition) error {
		rowCount++
		if actual, _ := set.FindDuty(expected.Slot, expected.ValidatorIndex); !reflect.DeepEqual(actual, *expected) {
			return fmt.Errorf("duty is %+v, expected %+v", actual, *expected)
		}
		return nil
	})
	if expectedCount := len(w.request.Registry.GetIndices()); err != nil || rowCount != expectedCount {
		t.Fatalf("checked %d of %d rows, error: %v", rowCount, expectedCount, err)
	}
}

func TestCandidatesAgree(t *testing.T) {
	w := newWorkload(t, 1000)
	for _, candidate := range candidates {
		set, err := candidate.loadSet(t, w)
		if err != nil {
			t.Fatalf("%s: %v", candidate.name, err)
		}
		checkSet(t, w, set)
	}
}

func measureLiveBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second cycle empties each sync.Pool.
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func BenchmarkLoadSet(b *testing.B) {
	w := newWorkload(b, 40_000)
	for _, candidate := range candidates {
		b.Run(candidate.name, func(b *testing.B) {
			var set dutyFinder
			var err error
			liveBytes := measureLiveBytes()
			b.SetBytes(int64(len(w.body)))
			for b.Loop() {
				if set, err = candidate.loadSet(b, w); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(measureLiveBytes()-liveBytes, "retained-B")
			checkSet(b, w, set)
		})
	}
}

// BenchmarkValidateOnly is the floor: it checks the syntax of a body in memory and converts nothing.
func BenchmarkValidateOnly(b *testing.B) {
	w := newWorkload(b, 40_000)
	b.SetBytes(int64(len(w.body)))
	for b.Loop() {
		if !jx.Valid(w.body) {
			b.Fatal("response is not valid JSON")
		}
	}
}
