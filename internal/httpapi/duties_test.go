package httpapi

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"weak"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/lowpriority"
	"bifrost.internal/dutyd/test/harness"
)

func TestLargeSetsAreEncodedOnceAndEqualTheirJSON(t *testing.T) {
	for _, rowCount := range []int{maxInlineRowCount + 1, pageRowCount, pageRowCount + 1, largeRowCount} {
		f := newFixture(t)
		f.node.rowCount = rowCount
		result := f.node.QueryDuties(duty.Attester, 5)
		expected := string(result.AppendJSON(nil)) + "\n"
		f.node.readRowCount.Store(0)
		f.startServer()
		for range 3 {
			if actual := f.readText(f.sendRequest(http.MethodGet, "/v1/duties/attester/5").Body); actual != expected {
				t.Fatalf("%d rows: the body of %d bytes differs from the expected %d bytes", rowCount, len(actual), len(expected))
			}
		}
		if count := f.node.readRowCount.Load(); count != int64(rowCount) {
			t.Errorf("three requests encoded %d rows, expected %d", count, rowCount)
		}
	}
}

// Each response exceeds the socket buffers, and there are more clients than the bulk queue accepts.
func TestClientsThatDoNotReadSetsHoldNeitherTheQueueNorTheCache(t *testing.T) {
	f := newFixture(t)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	f.node.rowCount, f.Budget = 2*largeRowCount, lowpriority.NewBudget()
	f.startServer()
	for slot := range 4 {
		connection := f.openConnection(fmt.Sprintf("GET /v1/duties/attester/%d HTTP/1.1\r\nHost: localhost\r\n\r\n", slot))
		if line, err := bufio.NewReader(connection).ReadString('\n'); line != "HTTP/1.1 200 OK\r\n" {
			t.Fatalf("status line %q with error %v, expected 200", line, err)
		}
	}
	var readers sync.WaitGroup
	for slot := duty.Slot(4); slot < 7; slot++ { // These evict and reuse each other's pages.
		readers.Go(func() {
			result := f.node.QueryDuties(duty.Attester, slot)
			actual := f.readText(f.sendRequest(http.MethodGet, fmt.Sprint("/v1/duties/attester/", slot)).Body)
			if actual != string(result.AppendJSON(nil))+"\n" {
				t.Errorf("the body of slot %d differs from the set's JSON", slot)
			}
		})
	}
	readers.Wait()
	f.pages.mutex.Lock()
	sizeBytes := f.pages.sizeBytes
	f.pages.mutex.Unlock()
	if limit := 2 * f.node.rowCount * definitionBytes; sizeBytes > limit {
		t.Errorf("the cache holds %d bytes after seven sets, expected at most %d", sizeBytes, limit)
	}
}

func TestClientThatDoesNotReadKeepsNoPageInMemory(t *testing.T) {
	f := newFixture(t)
	f.node.rowCount = 2 * largeRowCount
	result := f.node.QueryDuties(duty.Attester, 5)
	var pages []weak.Pointer[byte]
	for key := (pageKey{result: result}); key.getRowCount() > 0; key.index++ {
		f.pages.readPage(key, func(page []byte) { pages = append(pages, weak.Make(&page[0])) })
	}
	response := f.startServer().sendRequest(http.MethodGet, "/v1/duties/attester/5")
	harness.WaitUntil(t, "the handler waits for the client", func() bool {
		stacks := make([]byte, 1<<20)
		return slices.ContainsFunc(strings.Split(string(stacks[:runtime.Stack(stacks, true)]), "\n\n"),
			func(stack string) bool {
				return strings.Contains(stack, "handleDuties") && strings.Contains(stack, "waitWrite")
			})
	})
	f.pages.clearPages()
	runtime.GC()
	if index := slices.IndexFunc(pages, func(page weak.Pointer[byte]) bool { return page.Value() != nil }); index >= 0 {
		t.Errorf("page %d is reachable after its eviction", index)
	}
	if actual := f.readText(response.Body); actual != string(result.AppendJSON(nil))+"\n" {
		t.Errorf("the body of %d bytes differs from the set's JSON", len(actual))
	}
}

// Validator 1 is in cluster alpha, 2 in beta, and a reload moves 3 during its query.
func TestClusterIsNamedOnlyOnRequestAndInsideTheToken(t *testing.T) {
	f := newFixture(t)
	var moveCount atomic.Int64
	f.FindClusterID = func(validator duty.Validator) string {
		return []string{"", "alpha", `be"ta`, fmt.Sprint(moveCount.Add(1))}[validator.Index]
	}
	f.setTenantPolicy()
	f.startServer()
	for _, test := range []struct{ token, header, target, expected string }{
		{"reader", "true", "2", `be"ta`}, {"tenant", "true", "1", "alpha"}, {"tenant", "true", "2", ""},
		{"reader", "true", "0", ""}, {"reader", "true", "3", ""}, {"reader", "false", "1", ""},
		{"reader", "true", "1?cluster=gamma", ""},
	} {
		response := f.sendRequest(http.MethodGet, "/v1/duties/attester/5/"+test.target,
			"Authorization", "Bearer "+test.token, duty.NameClusterHeader, test.header)
		var result struct{ Status, Cluster string }
		if err := json.NewDecoder(response.Body).Decode(&result); result.Status == "" || result.Cluster != test.expected {
			t.Errorf("%+v has the result %+v with error %v", test, result, err)
		}
	}
}
