package gateway_test

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/gateway"
	"bifrost.internal/dutyd/test/require"
)

// largeRowCount rows have over 64 KiB of JSON.
const largeRowCount = 400

// setServer is one replica's route for a slot's duties. The zero value has root 0 and largeRowCount rows.
type setServer struct {
	root                    byte
	removedCount            int
	isUnresolved, isCorrupt bool
	// hasNoTags is a node of release 0.4.0.
	hasNoTags            bool
	roundTrip, bodyDelay time.Duration
}

type setServers struct {
	mutex   sync.Mutex
	servers map[string]setServer
	// transferCounts counts the large bodies of each slot.
	transferCounts map[duty.Slot]int
}

func (s setServer) newResult(slot duty.Slot) duty.SetResult {
	if s.isUnresolved {
		return duty.SetResult{Status: duty.Unresolved, Reason: duty.ReasonReorg}
	}
	rows := make([]duty.Definition, largeRowCount-s.removedCount)
	for index := range rows {
		rows[index] = duty.Definition{Slot: slot, ValidatorIndex: duty.ValidatorIndex(index), CommitteeLength: 500}
	}
	return duty.SetResult{Status: duty.Assigned, DependentRoot: duty.Root{s.root}, Definitions: duty.WrapDefinitions(rows)}
}

func (s *setServers) serveSet(request *http.Request, response *http.Response) {
	number, _ := strconv.Atoi(path.Base(request.URL.Path))
	s.mutex.Lock()
	server := s.servers[request.URL.Host]
	s.mutex.Unlock()
	result := server.newResult(duty.Slot(number))
	body, knownTags := result.AppendJSON(nil), request.Header.Get("If-None-Match")
	time.Sleep(server.roundTrip)
	if tag := fmt.Sprintf(`"%x"`, sha256.Sum256(body)); !server.hasNoTags && !server.isUnresolved {
		response.Header.Set("ETag", tag)
		if knownTags == "*" || strings.Contains(knownTags, tag) {
			response.StatusCode = http.StatusNotModified
			response.Body = http.NoBody
			return
		}
	}
	s.mutex.Lock()
	s.transferCounts[duty.Slot(number)]++
	s.mutex.Unlock()
	if server.isCorrupt {
		body = body[:len(body)/2]
	}
	response.Body = io.NopCloser(io.MultiReader(delayReader(server.bodyDelay), bytes.NewReader(body)))
}

type delayReader time.Duration

func (d delayReader) Read([]byte) (int, error) {
	time.Sleep(time.Duration(d))
	return 0, io.EOF
}

func (s *setServers) setServers(a, b, c setServer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.servers = map[string]setServer{"a": a, "b": b, "c": c}
}

// getTransferCount returns the count of the constant slot, once the pending responses have been sent.
func (s *setServers) getTransferCount() int {
	time.Sleep(time.Second)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.transferCounts[slot]
}

func startSetGateway(t *testing.T, a, b, c setServer) (*gateway.Gateway, *setServers, *fakeReplicas) {
	servers := &setServers{transferCounts: map[duty.Slot]int{}}
	servers.setServers(a, b, c)
	f := &fakeReplicas{serveSet: servers.serveSet}
	g, _ := startGateway(t, f)
	t.Cleanup(func() { time.Sleep(time.Second) }) // The fake's delays ignore cancellation.
	return g, servers, f
}

// assertSet expects the answer of expected, or no_quorum if that is nil.
func assertSet(t *testing.T, g *gateway.Gateway, slot duty.Slot, expected *setServer) {
	t.Helper()
	actual, err := g.ReadDuties(t.Context(), duty.Attester, slot, "")
	result := duty.SetResult{Status: duty.Unresolved, Reason: duty.ReasonNoQuorum}
	if expected != nil {
		result = expected.newResult(slot)
	}
	if err != nil || !bytes.Equal(actual.AppendJSON(nil), result.AppendJSON(nil)) {
		t.Errorf("slot %d has %d rows in %.120s with error %v, expected %d in %.120s", slot,
			actual.Definitions.Len(), actual.AppendJSON(nil), err, result.Definitions.Len(), result.AppendJSON(nil))
	}
}

func TestConcurrentQueriesForASlotShareItsTransfers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		distant := setServer{roundTrip: 25 * time.Millisecond}
		g, servers, _ := startSetGateway(t, setServer{roundTrip: time.Millisecond}, distant, distant)
		for range 2 {
			var queries sync.WaitGroup
			for range 50 {
				queries.Go(func() { assertSet(t, g, slot, &distant) })
			}
			queries.Wait()
			if count := servers.getTransferCount(); count > 6 {
				t.Fatalf("the replicas have sent the set %d times, expected at most twice each", count)
			}
		}
	})
}

// Each change takes effect just before a query, beside a copy of the earlier answer.
func TestCopyOfASetNeedsTwoNewConfirmations(t *testing.T) {
	old, reorged, reloaded := setServer{}, setServer{root: 1}, setServer{removedCount: 1}
	unresolved, hung := setServer{isUnresolved: true}, setServer{roundTrip: time.Second}
	for name, c := range map[string]struct {
		a, b, c  setServer
		expected *setServer
	}{
		"one has left":          {reorged, old, old, &old},
		"two have a new root":   {old, reorged, reorged, &reorged},
		"two have a new list":   {old, reloaded, reloaded, &reloaded},
		"two are unresolved":    {old, unresolved, unresolved, &unresolved},
		"all differ":            {old, reorged, reloaded, nil},
		"two are hung":          {old, hung, hung, nil},
		"two have rolled back":  {old, setServer{root: 1, hasNoTags: true}, setServer{root: 1, hasNoTags: true}, &reorged},
		"one of two has no tag": {old, setServer{hasNoTags: true}, hung, &old},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g, servers, _ := startSetGateway(t, old, old, old)
				assertSet(t, g, slot, &old)
				synctest.Wait()
				for _, server := range []*setServer{&c.b, &c.c} {
					server.roundTrip = cmp.Or(server.roundTrip, 25*time.Millisecond)
				}
				servers.setServers(c.a, c.b, c.c)
				assertSet(t, g, slot, c.expected)
			})
		})
	}
}

func TestOneNodeCannotConfirmACopyTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, _, f := startSetGateway(t, setServer{}, setServer{}, setServer{})
		assertSet(t, g, slot, &setServer{})
		f.update(func() { f.sharedID = "a" })
		assertSet(t, g, slot, nil)
	})
}

func TestQueriesForAllValidatorsEndInTimeWithHungReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, _ := startGateway(t, &fakeReplicas{hungHosts: "abc"})
		var queries sync.WaitGroup
		start := time.Now()
		for range 64 {
			queries.Go(func() { assertSet(t, g, slot, nil) })
		}
		queries.Wait()
		if elapsed := time.Since(start); elapsed != 30*time.Millisecond {
			t.Errorf("64 queries took %s, expected the timeout of 30ms", elapsed)
		}
	})
}

func TestSetThatExceedsTheTimeoutServesLaterQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := setServer{bodyDelay: 100 * time.Millisecond}
		g, _, _ := startSetGateway(t, slow, slow, slow)
		assertSet(t, g, slot, nil)
		for offset := range duty.Slot(3) {
			time.Sleep(time.Second)
			assertSet(t, g, slot+offset, &slow)
		}
	})
}

func TestStalledTransferDelaysNoQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		later := setServer{roundTrip: 5 * time.Millisecond}
		g, _, _ := startSetGateway(t, setServer{bodyDelay: time.Second}, later, later)
		assertSet(t, g, slot, &later)
	})
}

func TestCorruptSetIsNotKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		later := setServer{roundTrip: 5 * time.Millisecond}
		g, _, _ := startSetGateway(t, setServer{isCorrupt: true}, later, later)
		assertSet(t, g, slot, &later)
	})
}

func TestCopiesOfSetsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, servers, _ := startSetGateway(t, setServer{}, setServer{}, setServer{})
		for offset := range duty.Slot(70) {
			assertSet(t, g, slot+offset, &setServer{})
			synctest.Wait()
		}
		earlierCount := servers.getTransferCount()
		_, err := g.ReadDuties(t.Context(), duty.Attester, slot, "")
		require.NoError(t, err)
		if servers.getTransferCount() == earlierCount {
			t.Error("the first of 70 sets still has a copy, expected at most 64 copies")
		}
	})
}

// A replica without tags sends its whole set to each request, so it gets only two at once.
func TestTransfersWithoutTagsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		untagged := setServer{hasNoTags: true, roundTrip: 20 * time.Millisecond}
		g, servers, _ := startSetGateway(t, untagged, untagged, untagged)
		assertSet(t, g, slot-1, &untagged)
		time.Sleep(time.Second)
		var queries sync.WaitGroup
		for _, expected := range []*setServer{&untagged, &untagged, nil} {
			queries.Go(func() { assertSet(t, g, slot, expected) })
			synctest.Wait()
		}
		queries.Wait()
		if count := servers.getTransferCount(); count != 6 {
			t.Errorf("the replicas have sent the set %d times, expected twice each", count)
		}
	})
}

func TestEqualSetsWithoutTagsAreDecodedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		untagged, reorged := setServer{hasNoTags: true}, setServer{hasNoTags: true, root: 1}
		g, servers, _ := startSetGateway(t, untagged, untagged, untagged)
		var results [2]duty.SetResult
		for index := range results {
			results[index], _ = g.ReadDuties(t.Context(), duty.Attester, slot, "") // After an error, it has no rows.
			synctest.Wait()
		}
		if results[0].Definitions.Len() != largeRowCount || results[0] != results[1] {
			t.Errorf("two queries have separate or incomplete sets, expected one copy of %d rows", largeRowCount)
		}
		servers.setServers(untagged, reorged, reorged)
		assertSet(t, g, slot, &reorged)
	})
}

// The replicas free their permits at different times. If each went to another query, none would get two answers.
func TestLoopOfQueriesWithoutTagsKeepsResolving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 12 * time.Millisecond
		a := setServer{hasNoTags: true, roundTrip: delay}
		b, c := a, a
		b.roundTrip += time.Millisecond
		c.roundTrip += 3 * time.Millisecond
		g, _, _ := startSetGateway(t, a, b, c)
		assertSet(t, g, slot, &a)
		time.Sleep(time.Second)
		var queries sync.WaitGroup
		var resolvedCount atomic.Int64
		end := time.Now().Add(500 * time.Millisecond)
		for range 64 {
			queries.Go(func() {
				for time.Now().Before(end) {
					if result, _ := g.ReadDuties(t.Context(), duty.Attester, slot, ""); result.Status == duty.Assigned {
						resolvedCount.Add(1)
					}
				}
			})
			time.Sleep(170 * time.Microsecond)
		}
		queries.Wait()
		if count := resolvedCount.Load(); count < 70 {
			t.Errorf("%d queries have been resolved in 500 ms, expected two in each %s", count, b.roundTrip)
		}
	})
}

func TestLargeSelectionsAtADistanceEndInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		distant := setServer{roundTrip: 20 * time.Millisecond}
		g, _, _ := startSetGateway(t, distant, distant, distant)
		assertSet(t, g, slot, &distant)
		time.Sleep(time.Second)
		var queries sync.WaitGroup
		start := time.Now()
		for range 12 { // Only the duration matters.
			queries.Go(func() { _, _ = g.ReadFilteredDuties(t.Context(), duty.Attester, slot, make([]string, 257)) })
		}
		queries.Wait()
		if elapsed := time.Since(start); elapsed > 50*time.Millisecond {
			t.Errorf("12 queries took %s, expected at most 50ms", elapsed)
		}
	})
}

// The replicas take 100 ms, so each query times out while its requests are still being served.
func TestUnansweredRequestsForLargeSelectionsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := setServer{roundTrip: 100 * time.Millisecond}
		servers := &setServers{transferCounts: map[duty.Slot]int{}}
		servers.setServers(slow, slow, slow)
		var requestCount atomic.Int64
		g, _ := startGateway(t, &fakeReplicas{serveSet: func(request *http.Request, response *http.Response) {
			requestCount.Add(1)
			servers.serveSet(request, response)
		}})
		var queries sync.WaitGroup
		for range 200 { // The result is unresolved.
			queries.Go(func() { _, _ = g.ReadFilteredDuties(t.Context(), duty.Attester, slot, make([]string, 257)) })
		}
		time.Sleep(99 * time.Millisecond)
		if count := requestCount.Load(); count > 3*4 {
			t.Errorf("the replicas have %d unanswered requests, expected at most 4 each", count)
		}
		queries.Wait()
		time.Sleep(2 * time.Second) // The fake's delays ignore cancellation.
	})
}

func TestSetResolvesBehindAProxyThatChangesTags(t *testing.T) {
	for name, changeTag := range map[string]func(*http.Response){
		"weakened in 200": func(response *http.Response) {
			if response.StatusCode == http.StatusOK {
				response.Header.Set("ETag", "W/"+response.Header.Get("ETag"))
			}
		},
		"removed from 304": func(response *http.Response) {
			if response.StatusCode == http.StatusNotModified {
				response.Header.Del("ETag")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				servers := &setServers{transferCounts: map[duty.Slot]int{}}
				g, _ := startGateway(t, &fakeReplicas{serveSet: func(request *http.Request, response *http.Response) {
					servers.serveSet(request, response)
					changeTag(response)
				}})
				for range 3 {
					assertSet(t, g, slot, &setServer{})
					synctest.Wait()
				}
			})
		})
	}
}
