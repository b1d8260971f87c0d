package gateway_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/gateway"
	"bifrost.internal/dutyd/internal/replicas"
	"bifrost.internal/dutyd/test/require"
)

// bulkReplicas answers one path with a body that ends 1 s after its content. The fake replicas answer the others.
type bulkReplicas struct {
	fakeReplicas
	path    string
	getBody func(*http.Request) any
	// These count the requests to host a: all, those with an open body, and those whose content has been read.
	requestCount, openCount, readCount atomic.Int64
}

func startBulkGateway(t *testing.T, path string, getBody func(*http.Request) any) (*gateway.Gateway, *bulkReplicas) {
	f := &bulkReplicas{path: path, getBody: getBody}
	g, _ := startGatewayWithTransport(t, &f.fakeReplicas, f)
	for _, stream := range f.streams {
		go sendHeartbeats(t.Context(), stream)
	}
	return g, f
}

// sendHeartbeats keeps stream open, as a node does. The gateway reopens a stream that is silent for 10 s, and a request
// that starts during that omits the replica.
func sendHeartbeats(ctx context.Context, stream io.Writer) {
	for {
		select {
		case <-time.After(time.Second):
			_, _ = io.WriteString(stream, ":\n\n") // The gateway can have closed the stream.
		case <-ctx.Done():
			return
		}
	}
}

func (f *bulkReplicas) RoundTrip(request *http.Request) (*http.Response, error) {
	if !strings.HasPrefix(request.URL.Path, f.path) {
		return f.fakeReplicas.RoundTrip(request)
	}
	content, err := json.Marshal(f.getBody(request))
	reader, writer := io.Pipe()
	response := &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: reader}
	response.Header.Set(duty.ReplicaIDHeader, request.URL.Host)
	weight := int64(strings.Count(request.URL.Host, "a"))
	f.requestCount.Add(weight)
	f.openCount.Add(weight)
	go func() {
		defer writer.Close()
		defer f.openCount.Add(-weight)
		if _, err := writer.Write(content[:len(content)-1]); err != nil {
			return
		}
		f.readCount.Add(weight)
		select {
		case <-time.After(time.Second):
			_, _ = writer.Write(content[len(content)-1:]) // The gateway can have closed the body.
		case <-request.Context().Done():
		}
	}()
	return response, err
}

func newValidators(count int, cluster string) (validators []duty.ValidatorStatus) {
	for index := range duty.ValidatorIndex(count) {
		validators = append(validators, duty.ValidatorStatus{Index: &index, Cluster: cluster, State: duty.ValidatorActive})
	}
	return validators
}

// runConcurrently returns the number of calls that have been refused without a wait. No other may fail.
func runConcurrently(t *testing.T, count int, call func(index int) error) int64 {
	var group sync.WaitGroup
	var refusedCount atomic.Int64
	for index := range count {
		group.Go(func() {
			start := time.Now()
			if err := call(index); errors.Is(err, duty.ErrUnavailable) && time.Since(start) == 0 {
				refusedCount.Add(1)
			} else if err != nil {
				t.Errorf("call %d has failed after %s: %v", index, time.Since(start), err)
			}
		})
		synctest.Wait()
	}
	group.Wait()
	return refusedCount.Load()
}

func TestWaitingListsShareOneRequestThatFollowsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var version atomic.Int64
		g, f := startBulkGateway(
			t,
			"/v1/validators",
			func(*http.Request) any { return newValidators(int(version.Load()), "") },
		)
		refusedCount := runConcurrently(t, 20, func(index int) error {
			minLength := version.Add(1)
			validators, err := g.ListValidators(t.Context(), "")
			if len(validators) < int(minLength) {
				t.Errorf("call %d has a list of %d, expected the %d that preceded it", index, len(validators), minLength)
			}
			return err
		})
		if refusedCount != 0 || f.requestCount.Load() != 2 {
			t.Errorf("20 lists caused %d requests and %d refusals, expected 2 and 0", f.requestCount.Load(), refusedCount)
		}
	})
}

func TestLargeSelectionsRunOneAtATimeAndFurtherOnesAreRefused(t *testing.T) {
	validators := newValidators(600, strings.Repeat("x", 2000))
	outcomes := slices.Repeat([]duty.Outcome{{Cluster: strings.Repeat("x", 2000)}}, 600)
	for path, body := range map[string]any{"/v1/validators": validators, "/v1/explain": duty.Explanation{Duties: outcomes}} {
		synctest.Test(t, func(t *testing.T) {
			g, f := startBulkGateway(t, path, func(*http.Request) any { return body })
			start, acceptedCount := time.Now(), map[string]int{"/v1/validators": 17, "/v1/explain": 5}[path]
			refusedCount := runConcurrently(t, acceptedCount+2, func(index int) error {
				if path == "/v1/explain" {
					_, err := g.Explain(t.Context(), slot, duty.ExplainOptions{Clusters: []string{fmt.Sprint(index)}})
					return err
				}
				actual, err := g.ListValidators(t.Context(), fmt.Sprint(index))
				if err == nil && !reflect.DeepEqual(actual, validators) {
					t.Errorf("list %d has %d validators that differ from the replicas' %d", index, len(actual), len(validators))
				}
				return err
			})
			actual := fmt.Sprint(f.readCount.Load(), " in ", time.Since(start), ", ", refusedCount, " refused")
			if expected := fmt.Sprintf("%d in %[1]ds, 2 refused", acceptedCount); actual != expected {
				t.Errorf("the whole responses to %s are %s, expected %s", path, actual, expected)
			}
		})
	}
}

func TestSmallListDoesNotWaitForALargeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, _ := startBulkGateway(t, "/v1/validators", func(*http.Request) any { return newValidators(1, "") })
		runConcurrently(t, 3, func(index int) error {
			start := time.Now()
			_, err := g.ListValidators(t.Context(), []string{"", "", "small"}[index])
			if index == 2 && time.Since(start) != time.Second {
				t.Errorf("the small list took %s, expected the replicas' 1s", time.Since(start))
			}
			return err
		})
	})
}

func TestSharedListEndsWithItsLastCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, f := startBulkGateway(t, "/v1/validators", func(*http.Request) any { return newValidators(1, "") })
		// The first call ends after 1 s. The others share the next one, and leave during it.
		for _, timeout := range []time.Duration{time.Minute, 1100 * time.Millisecond, 1500 * time.Millisecond} {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			go func() { _, _ = g.ListValidators(ctx, "") }() // Only its requests matter.
			synctest.Wait()
		}
		for _, expected := range []struct {
			delay     time.Duration
			openCount int64
		}{{1400 * time.Millisecond, 1}, {400 * time.Millisecond, 0}} {
			time.Sleep(expected.delay)
			if f.openCount.Load() != expected.openCount {
				t.Errorf(
					"%d requests are open after another %s, expected %d",
					f.openCount.Load(),
					expected.delay,
					expected.openCount,
				)
			}
		}
	})
}

// The gateway stores the replicas' common rows once. That must not change the result.
func TestRandomListsAreMergedAsSeparateCopiesAre(t *testing.T) {
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			random, lists := rand.New(rand.NewPCG(seed, 0)), map[string][]duty.ValidatorStatus{}
			var answers []replicas.Answer[[]duty.ValidatorStatus]
			for index, host := range []string{"a", "b", "c"} {
				list := newValidators(8+random.IntN(2), "first")
				switch rowIndex := random.IntN(len(list)); random.IntN(5) {
				case 0:
					list[rowIndex].Cluster = "second"
				case 1:
					list[rowIndex].Fenced = true
				case 2:
					list = slices.Delete(list, rowIndex, rowIndex+1)
				}
				lists[host] = list
				answers = append(answers, replicas.Answer[[]duty.ValidatorStatus]{
					Voter: replicas.Voter{Index: index, ID: host}, Value: list,
				})
			}
			g, _ := startBulkGateway(t, "/v1/validators", func(request *http.Request) any { return lists[request.URL.Host] })
			actual, err := g.ListValidators(t.Context(), "")
			require.NoError(t, err)
			expected, _ := replicas.MergeValidators(answers)
			for _, list := range [][]duty.ValidatorStatus{actual, expected} { // The order depends on the first answer.
				slices.SortFunc(list, func(a, b duty.ValidatorStatus) int { return int(*a.Index) - int(*b.Index) })
			}
			if !reflect.DeepEqual(actual, expected) {
				t.Errorf("seed %d has the list %+v, expected %+v", seed, actual, expected)
			}
		})
	}
}

// Host a is in the next slot, host b is on a fork from slot+2 on, and host c has not resolved slot+3.
func TestUpcomingHasWhatTwoReplicasAgreeOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spec := newSpec()
		g, f := startBulkGateway(t, "/v1/upcoming", func(request *http.Request) any {
			host := request.URL.Host
			firstSlot := slot + duty.Slot(strings.Count(host, "a"))
			return duty.SummarizeUpcoming(&spec, firstSlot, func(_ duty.Type, queried duty.Slot) duty.SetResult {
				definitions := []duty.Definition{{ValidatorIndex: duty.ValidatorIndex(queried)}}
				if host == "b" && queried >= slot+2 {
					definitions = []duty.Definition{{ValidatorIndex: 1}, {ValidatorIndex: 2}}
				} else if host == "c" && queried == slot+3 {
					return duty.SetResult{Status: duty.Unresolved, Reason: duty.ReasonFetching}
				}
				return duty.SetResult{Status: duty.Assigned, Definitions: duty.WrapDefinitions(definitions)}
			})
		})
		upcoming, err := g.GetUpcoming(t.Context(), nil)
		require.NoError(t, err)
		var actual []string
		for _, duties := range upcoming.Slots[:5] {
			actual = append(actual, fmt.Sprint(duties.Proposers, duties.Counts[duty.Attester], duties.Unresolved[duty.Attester]))
		}
		if expected := "[[100] 1 [101] 1 [102] 1 [] 0no_quorum [104] 1]"; fmt.Sprint(actual) != expected {
			t.Errorf("the first slots are %s, expected %s", actual, expected)
		}
		if len(upcoming.Slots) != 60 || f.requestCount.Load() != 1 {
			t.Errorf("%d slots took %d requests, expected 60 and 1", len(upcoming.Slots), f.requestCount.Load())
		}
	})
}
