//go:build linux

package main

import (
	"bufio"
	"bytes"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/directjson"
	"bifrost.internal/dutyd/internal/fatal"
)

// queryKind is what an attester query selects.
type queryKind string

const (
	validatorQuery queryKind = "validator"
	// The frequency of a clusterQuery is independent of its cluster's size. A largeClusterQuery prefers the largest.
	clusterQuery      queryKind = "cluster"
	largeClusterQuery queryKind = "large"
	slotQuery         queryKind = "slot"
	// wideTokenQuery is a validatorQuery whose token lists every cluster.
	wideTokenQuery queryKind = "wide-token"
	// mixedQuery is a validatorQuery or a clusterQuery.
	mixedQuery queryKind = "mixed"
)

func (k queryKind) listConnectionCounts(hasTokens bool) []int {
	switch {
	case k != wideTokenQuery:
		return []int{queryConnectionCount, manyConnectionCount}
	case hasTokens:
		return []int{queryConnectionCount}
	}
	return nil
}

// answerChecker compares answers with the chain. It decodes each distinct answer to a query once, so that the check
// does not limit the rate.
type answerChecker struct {
	*worker
	validators []duty.Validator
	// checked maps a checkedAnswer to its duty.Result without the definition.
	checked sync.Map
	// assigned maps a slotRoot to a function that returns the slot's sorted attesters by cluster, and under "" all.
	assigned sync.Map
}

type checkedAnswer struct {
	isSet         bool
	slot          duty.Slot
	key, checksum uint32
}

type slotRoot struct {
	slot duty.Slot
	root duty.Root
}

func (w *worker) newAnswerChecker() *answerChecker {
	return &answerChecker{worker: w, validators: w.listValidators()}
}

func (c *answerChecker) listClusterAttesters(slot duty.Slot, root duty.Root, clusterID string) []duty.ValidatorIndex {
	list, _ := c.assigned.LoadOrStore(slotRoot{slot, root}, sync.OnceValue(func() map[string][]duty.ValidatorIndex {
		attesters := map[string][]duty.ValidatorIndex{"": listAssigned(c.chain, duty.Attester, slot, root)}
		for _, index := range attesters[""] {
			attesters[c.validators[index].Cluster] = append(attesters[c.validators[index].Cluster], index)
		}
		return attesters
	}))
	return list.(func() map[string][]duty.ValidatorIndex)()[clusterID]
}

// checkSet leaves the check of the root's time to the caller.
func (c *answerChecker) checkSet(slot duty.Slot, clusterID string, body []byte) duty.Result {
	var result duty.SetResult
	fatal.ExitOnError(result.UnmarshalJSON(body))
	if result.Status != duty.Unresolved {
		expected := c.listClusterAttesters(slot, result.DependentRoot, clusterID)
		fatal.ExitOnError(checkDefinitions(c.chain, duty.Attester, slot, result.DependentRoot, expected,
			slices.Collect(result.Definitions.Values())))
	}
	return duty.Result{Status: result.Status, DependentRoot: result.DependentRoot}
}

// queryConnection sends one query at a time. It avoids net/http, whose client needs more CPU than the server.
type queryConnection struct {
	checker       *answerChecker
	address       string
	socket        net.Conn
	reader        *bufio.Reader
	hotKeys       *rand.Zipf
	request, body []byte
	// lastSentAt holds the time of the last query that was answered from each root.
	lastSentAt map[duty.Root]time.Time
}

func (c *answerChecker) openConnection(address string) *queryConnection {
	socket := c.dialServer(address)
	opened := &queryConnection{
		checker: c, address: address, socket: socket, reader: bufio.NewReader(socket), hotKeys: c.newHotKeys(),
		lastSentAt: map[duty.Root]time.Time{},
	}
	opened.sendQuery(validatorQuery) // A server closes a connection that has no first request within 10 s.
	return opened
}

// sendQuery checks the answer to a query for one of the next 32 slots. A refusal counts as unresolved.
func (q *queryConnection) sendQuery(kind queryKind) duty.Status {
	c := q.checker
	if kind == mixedQuery {
		kind = []queryKind{validatorQuery, clusterQuery}[rand.N(2)]
	}
	answer := checkedAnswer{isSet: true, slot: c.getCurrentSlot() + rand.N[duty.Slot](slotsPerEpoch)}
	answer.key = uint32(q.hotKeys.Uint64())
	selection, clusterID, token, clusterCount := "", "", monitorToken, c.ValidatorCount/meanClusterSize
	switch kind {
	case slotQuery:
		answer.slot, answer.key = c.drawSlotPair(), uint32(clusterCount)
	case clusterQuery, largeClusterQuery:
		if kind == clusterQuery {
			answer.key = (answer.key + 1) * 7919 // A prime permutes the ranks.
		}
		answer.key %= uint32(clusterCount)
		clusterID = getClusterID(int(answer.key))
		selection = "?cluster=" + clusterID
	default:
		answer.isSet = false
		selection = "/" + strconv.Itoa(int(answer.key))
	}
	if kind == wideTokenQuery {
		token = queryToken
	}
	q.request = fmt.Appendf(q.request[:0], "GET /v1/duties/attester/%d%s HTTP/1.1\r\nHost: %s\r\n%s\r\n",
		answer.slot, selection, q.address, c.formatAuthorization(token))
	sentAt := time.Now()
	fatal.RequireValue(q.socket.Write(q.request))
	if !q.readResponse() {
		return duty.Unresolved
	}
	result := q.checkBody(answer, clusterID, sentAt)
	if result.Status != duty.Unresolved {
		fatal.ExitOnError(checkRoot(c.chain, duty.Attester, answer.slot, result.DependentRoot, sentAt, time.Now()))
		q.lastSentAt[result.DependentRoot] = sentAt
	}
	return result.Status
}

func (q *queryConnection) checkBody(answer checkedAnswer, clusterID string, sentAt time.Time) (result duty.Result) {
	answer.checksum = crc32.ChecksumIEEE(q.body)
	if known, isKnown := q.checker.checked.Load(answer); isKnown {
		return *known.(*duty.Result)
	}
	if answer.isSet {
		result = q.checker.checkSet(answer.slot, clusterID, q.body)
	} else {
		fatal.ExitOnError(directjson.Unmarshal(q.body, &result))
		fatal.ExitOnError(checkResult(q.checker.chain, answer.slot, duty.ValidatorIndex(answer.key), &result, sentAt))
	}
	q.checker.checked.Store(answer, &duty.Result{Status: result.Status, DependentRoot: result.DependentRoot})
	return result
}

// readResponse returns false if the server has refused the query for its load.
func (q *queryConnection) readResponse() bool {
	line := fatal.RequireValue(q.reader.ReadSlice('\n'))
	statusCode, length := fatal.RequireValue(strconv.Atoi(string(bytes.Fields(line)[1]))), 0
	for len(line) > len("\r\n") {
		line = fatal.RequireValue(q.reader.ReadSlice('\n'))
		if value, isLength := bytes.CutPrefix(line, []byte("Content-Length:")); isLength {
			length = fatal.RequireValue(strconv.Atoi(string(bytes.TrimSpace(value))))
		}
	}
	q.body = slices.Grow(q.body[:0], length)[:length]
	fatal.RequireValue(io.ReadFull(q.reader, q.body))
	if !slices.Contains([]int{http.StatusOK, http.StatusTooManyRequests, http.StatusServiceUnavailable}, statusCode) {
		fatal.ExitOnError(fmt.Errorf("the response to %q has status %d: %s", q.request, statusCode, q.body))
	}
	return statusCode == http.StatusOK
}
