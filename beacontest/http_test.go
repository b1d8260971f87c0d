package beacontest_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

func TestRoutesAnswerValidRequestsAndNameWhatIsInvalid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newConfig()
		config.V1Only = true
		config.Chain.Lifecycles = map[duty.ValidatorIndex]beacontest.Lifecycle{
			5: {DepositEpoch: 4, ActivationEpoch: 9, ExitEpoch: 9}, 6: {ActivationEpoch: 4, ExitEpoch: 9}, 7: {ExitEpoch: 3},
		}
		node := newNode(t, config)
		for _, test := range []struct {
			path, body string
			statusCode int
			text       string
		}{
			{attesterPath, `[]`, 400, "empty"},
			{attesterPath, `[1]`, 400, "validator indices"},
			{attesterPath, `["1","1000"]`, 400, "unknown validator index 1000"},
			{attesterPath, `["5"]`, 400, "unknown validator index 5"},
			{attesterPath, `["6","7"]`, 200, `"data":[]`},
			{"/eth/v1/validator/duties/attester/4", `["6"]`, 200, `"validator_index":"6"`},
			{"/eth/v1/validator/duties/attester/5", `["1"]`, 400, "epoch 5"},
			{"/eth/v1/validator/duties/sync/511", `["1"]`, 200, "data"},
			{"/eth/v1/validator/duties/sync/512", `["1"]`, 400, "epoch 512"},
			{"/eth/v1/validator/duties/ptc/3", `["1"]`, 400, "before the fork"},
			{"/eth/v2/validator/duties/proposer/3", "", 404, "v2 proposer"},
			{"/eth/v1/events?topics=head_v2", "", 400, "head_v2"},
			{lookupPath, `{"ids":["5","1000","` + duty.PublicKey{1}.String() + `"]}`, 200, `"data":[]`},
			{lookupPath, `{"statuses":["exited"]}`, 200, `[{"index":"7"`},
			{lookupPath + "?id=6", "", 200, "pending_queued"},
			{lookupPath + "?id=1" + strings.Repeat(",1", 64), "", 400, "65 ids"},
			{"/admin/reorgs", `{}`, 400, "depth is 0"},
			{"/admin/reorgs", `{"slots":3}`, 400, "slots"},
			{"/admin/faults", `{"kind":"sleepy"}`, 400, "sleepy"},
			{"/admin/faults", `{"kind":"error","endpoint":"attester","status_code":429}`, 200, "error"},
			{attesterPath, `["1"]`, 429, "injected"},
			{syncingPath, "", 200, `"sync_distance":"1"`},
			{"/admin/requests", "", 200, `"attester":7`},
		} {
			assertResponse(t, node, test.path, test.body, test.statusCode, test.text)
		}
	})
}

func TestAdminRejectsRemotePeer(t *testing.T) {
	node, recorder := newNode(t, newConfig()), httptest.NewRecorder()
	node.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/admin/reorgs", strings.NewReader(`{"depth":1}`)))
	if reorgs := node.GetChain().GetConfig().Reorgs; recorder.Code != http.StatusForbidden || len(reorgs) != 0 {
		t.Errorf("status %d and reorgs %v, expected 403 and none", recorder.Code, reorgs)
	}
}

func TestClockErrorDelaysTheEpochBoundary(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newConfig()
		config.HostClockOffset, config.ClockOffset, config.ClockRatePPM = slotDuration, -400*time.Millisecond, -300
		config.ClockOrigin = 101 * slotDuration
		node := newNode(t, config)
		time.Sleep(27*slotDuration + 490*time.Millisecond) // The rate error has accumulated 97 ms.
		assertResponse(t, node, "/eth/v1/validator/duties/attester/5", `["1"]`, 400, "epoch 5")
		time.Sleep(10 * time.Millisecond)
		assertResponse(t, node, "/eth/v1/validator/duties/attester/5", `["1"]`, 200, "slot")
	})
}

func TestLatencyHasTheConfiguredQuantiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newConfig()
		config.LatencyP50, config.LatencyP99 = 150*time.Millisecond, 3*time.Second
		node := newNode(t, config)
		latenciesMs := make([]int64, 10_000)
		for index := range latenciesMs {
			start := time.Now()
			require.NoError(t, sendRequest(node, syncingPath, "", time.Hour).err)
			latenciesMs[index] = time.Since(start).Milliseconds()
		}
		slices.Sort(latenciesMs)
		if p50, p99 := latenciesMs[5000], latenciesMs[9900]; p50 < 140 || p50 > 160 || p99 < 2600 || p99 > 3400 {
			t.Errorf("p50 %d ms and p99 %d ms, expected about 150 and 3000", p50, p99)
		}
	})
}

func TestQueueIsBoundedAndDropsCancelledRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newConfig()
		config.Capacity = beacontest.Capacity{RequestsPerSecond: 2, RowsPerSecond: 4, QueueLength: 2}
		node, start := newNode(t, config), time.Now()
		var group sync.WaitGroup
		for index, expected := range []struct {
			timeout, elapsed time.Duration
			statusCode       int
			retryAfter       string
		}{
			{time.Hour, time.Second, 200, ""},
			{time.Hour, 2 * time.Second, 200, ""},
			{time.Millisecond, time.Millisecond, 0, ""},
			{time.Hour, 0, 429, "3"},
			{time.Hour, 3 * time.Second, 200, ""},
		} {
			if index == 4 {
				time.Sleep(2 * time.Millisecond)
			}
			group.Go(func() {
				actual := sendRequest(node, attesterPath, `["1","2"]`, expected.timeout)
				elapsed := time.Since(start)
				if elapsed != expected.elapsed || actual.statusCode != expected.statusCode ||
					actual.retryAfter != expected.retryAfter {
					t.Errorf("request %d: %+v after %s, expected %+v", index, actual, elapsed, expected)
				}
			})
			synctest.Wait()
		}
		group.Wait()
		count := node.GetRequestCounts()[0]
		if count.Requests[beacontest.EndpointAttester] != 5 || count.RejectedCount != 1 || count.CancelledCount != 1 {
			t.Errorf("first second: %+v", count)
		}
	})
}

func FuzzRequestBody(f *testing.F) {
	f.Add(`["1","2"]`)
	f.Add(`{"ids":["1","` + beacontest.GetPublicKey(2).String() + `"],"statuses":null}`)
	node := newNode(f, newConfig())
	f.Fuzz(func(t *testing.T, body string) {
		for _, path := range []string{attesterPath, lookupPath} {
			recorder := httptest.NewRecorder()
			node.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, path, strings.NewReader(body)))
			if recorder.Code != http.StatusOK && recorder.Code != http.StatusBadRequest || !json.Valid(recorder.Body.Bytes()) {
				t.Errorf("%s: status %d, body %.300q", path, recorder.Code, recorder.Body)
			}
		}
	})
}

func BenchmarkRequestFor40000Validators(b *testing.B) {
	config := newConfig()
	config.Chain.ValidatorCount = 40_000
	node := newNode(b, config)
	var indices, keys []any
	for index := range duty.ValidatorIndex(config.Chain.ValidatorCount) {
		indices, keys = append(indices, index), append(keys, beacontest.GetPublicKey(index))
	}
	for _, test := range []struct {
		name, path string
		body       any
	}{{"attester", attesterPath, indices}, {"lookup", lookupPath, map[string]any{"ids": keys}}} {
		b.Run(test.name, func(b *testing.B) {
			data, err := json.Marshal(test.body)
			require.NoError(b, err)
			body := string(data)
			for b.Loop() {
				recorder := &httptest.ResponseRecorder{}
				node.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, test.path, strings.NewReader(body)))
				if recorder.Code != http.StatusOK {
					b.Fatalf("status %d", recorder.Code)
				}
			}
		})
	}
}
