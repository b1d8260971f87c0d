//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

// floodKind is the request that a load repeats.
type floodKind string

const (
	queryFlood     floodKind = "query"
	pipelinedFlood floodKind = "pipelined"
	// clusterFlood asks for the duties of the floodClusterCount largest clusters.
	clusterFlood floodKind = "clusters"
	// tenantFlood asks for those of a token with all clusters or, without TLS, of a form with the 10,000 largest.
	tenantFlood   floodKind = "tenant"
	slotFlood     floodKind = "slot"
	listFlood     floodKind = "list"
	explainFlood  floodKind = "explain"
	upcomingFlood floodKind = "upcoming"
	statusFlood   floodKind = "status"
	scrapeFlood   floodKind = "scrape"
	// connectionFlood opens a connection for each query.
	connectionFlood floodKind = "connection"
	// stalledFlood sends one request for a large response on each connection, and does not read.
	stalledFlood floodKind = "stalled"
	replayFlood  floodKind = "replay"

	floodClusterCount = 64
	pipelineDepth     = 64
	// maxFloodConnectionCount and the streams fit an open file limit of 20,000.
	maxFloodConnectionCount = 3000
)

var floodConnectionCounts = map[floodKind]int{
	queryFlood: 3000, pipelinedFlood: 64, clusterFlood: 1000, tenantFlood: 256, slotFlood: 2000, listFlood: 64,
	explainFlood: 64, upcomingFlood: 64, statusFlood: 1000, scrapeFlood: 1000, connectionFlood: 1000, stalledFlood: 1000,
	replayFlood: 1000,
}

type floodConfig struct {
	peakConfig
	Kinds      []floodKind
	Start, End time.Time
}

// flood is one kind of load.
type flood struct {
	*worker
	kind    floodKind
	address string
	// selection holds the cluster parameters of a set's request, and selectedCount is the number of its clusters.
	selection     string
	selectedCount int
	// refusalCount counts the unresolved answers too.
	answerCount, refusalCount atomic.Int64
	// sets has each setAnswer as a key, which is checked after the load.
	sets sync.Map
}

type setAnswer struct {
	slot     duty.Slot
	checksum uint32
}

// runFlood has a lower priority than the processes that measure latencies on the same processors. It checks each answer
// to a duty query, and of the other responses only the status code.
func runFlood(config floodConfig) {
	for _, thread := range fatal.RequireValue(procfs.AllThreads(os.Getpid())) {
		fatal.ExitOnError(unix.Setpriority(unix.PRIO_PROCESS, thread.PID, 19))
	}
	growDescriptorTable(2 * maxFloodConnectionCount)
	w := newLoadWorker(config.Instance, config.Chain)
	totalCount := 0
	for _, kind := range config.Kinds {
		totalCount += floodConnectionCounts[kind]
	}
	divisor := w.Divisor * (1 + (totalCount-1)/maxFloodConnectionCount)
	ctx, cancel := context.WithDeadline(context.Background(), config.End)
	defer cancel()
	time.Sleep(time.Until(config.Start))
	var floods []*flood
	var group sync.WaitGroup
	for _, kind := range config.Kinds {
		f := w.newFlood(kind, config.Address)
		floods = append(floods, f)
		for range max(1, floodConnectionCounts[kind]/divisor) {
			group.Go(func() {
				for ctx.Err() == nil {
					_ = f.runConnection(ctx) // The server can close a connection that stalls, and ctx closes the others.
				}
			})
		}
	}
	<-ctx.Done()
	group.Wait()
	w.measureRecovery(&config)
	for _, f := range floods {
		seconds := config.End.Sub(config.Start).Seconds()
		w.addValues(string(f.kind)+"_answers_per_s", float64(f.answerCount.Load())/seconds)
		w.addValues(string(f.kind)+"_refusals_per_s", float64(f.refusalCount.Load())/seconds)
		f.checkSets()
	}
	w.printSamples()
}

func (w *worker) newFlood(kind floodKind, address string) *flood {
	f := &flood{worker: w, kind: kind, address: address, selectedCount: w.ValidatorCount / meanClusterSize}
	switch {
	case kind == clusterFlood || kind == upcomingFlood:
		f.selectedCount = floodClusterCount
	case kind == tenantFlood && w.Certificate == nil:
		f.selectedCount = min(f.selectedCount, maxClusterStreamCount)
	default:
		return f
	}
	var parameters []string
	for index := range f.selectedCount {
		parameters = append(parameters, "cluster="+getClusterID(index))
	}
	f.selection = strings.Join(parameters, "&")
	return f
}

// measureRecovery adds the time from the load's end until 20 consecutive queries on a new connection were resolved
// within 50 ms each.
func (w *worker) measureRecovery(config *floodConfig) {
	probe := &queryLoad{worker: w, address: config.Address}
	connection := w.dialServer(config.Address)
	defer connection.Close()
	reader := bufio.NewReader(connection)
	for successCount := 0; successCount < 20 && time.Since(config.End) < waitTimeout; successCount++ {
		unresolvedCount := probe.unresolved.Load()
		if probe.sendQuery(connection, reader, 0, time.Now()) > 50*time.Millisecond ||
			probe.unresolved.Load() > unresolvedCount {
			successCount = -1
		}
	}
	w.addDuration("recovery", time.Since(config.End))
}

func (f *flood) runConnection(ctx context.Context) error {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", f.address)
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	_ = socket.(*net.TCPConn).SetLinger(0) // Sockets in TIME_WAIT would exhaust the host's ports.
	connection := socket
	if f.Certificate != nil {
		connection = tls.Client(socket, f.newClientTLSConfig())
	}
	reader, keys := bufio.NewReader(connection), f.newHotKeys()
	for err == nil {
		slot, index, sentAt := f.drawSlotPair(), duty.ValidatorIndex(keys.Uint64()), time.Now()
		requestCount := 1
		if f.Divisor > 1 { // A smoke run shares its processors with other cases.
			time.Sleep(slotDuration / 20)
		}
		if f.kind == pipelinedFlood {
			requestCount = pipelineDepth
		}
		_, err = io.WriteString(connection, strings.Repeat(f.formatRequest(slot, index), requestCount))
		if f.kind == stalledFlood {
			<-ctx.Done()
			break
		}
		for ; requestCount > 0 && err == nil; requestCount-- {
			err = f.readResponse(reader, slot, index, sentAt)
		}
		if f.kind == connectionFlood || f.kind == replayFlood {
			break
		}
	}
	return err
}

func (f *flood) formatRequest(slot duty.Slot, index duty.ValidatorIndex) string {
	setPath := fmt.Sprint("/v1/duties/attester/", slot)
	target, token := fmt.Sprint(setPath, "/", index), monitorToken
	switch f.kind {
	case tenantFlood:
		return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n%s\r\n%s",
			setPath, len(f.selection), f.formatAuthorization(queryToken), f.selection)
	case clusterFlood, slotFlood:
		target = setPath + "?" + f.selection
	case listFlood:
		target = "/v1/validators"
	case explainFlood:
		target = fmt.Sprint("/v1/explain/", slot-2)
	case upcomingFlood:
		target = "/v1/upcoming?" + f.selection
	case statusFlood:
		target = "/v1/status"
	case scrapeFlood:
		target = "/metrics"
	case stalledFlood:
		target = []string{setPath, "/v1/validators", "/v1/status", "/v1/events"}[rand.N(4)]
	case replayFlood:
		target = fmt.Sprintf("/v1/events?cluster=%s&from_slot=%d&to_slot=%d", getClusterID(rand.N(f.selectedCount)),
			peakFirstSlot-2, slot-2)
	case queryFlood, pipelinedFlood, connectionFlood:
	}
	return fmt.Sprintf("GET %s HTTP/1.1\r\nHost: localhost\r\n%s\r\n", target, f.formatAuthorization(token))
}

func (f *flood) readResponse(reader *bufio.Reader, slot duty.Slot, index duty.ValidatorIndex, sentAt time.Time) error {
	response, err := http.ReadResponse(reader, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	isResolved := true
	switch {
	case response.StatusCode == http.StatusServiceUnavailable:
		isResolved = false
	case response.StatusCode != http.StatusOK:
		fatal.ExitOnError(fmt.Errorf("a request of the load %s has status %s, expected 200 or 503", f.kind, response.Status))
	case slices.Contains([]floodKind{queryFlood, pipelinedFlood, connectionFlood}, f.kind):
		isResolved, err = f.readResult(response, slot, index, sentAt)
	case slices.Contains([]floodKind{clusterFlood, tenantFlood, slotFlood}, f.kind):
		isResolved, err = f.readSet(response, slot)
	}
	if err == nil {
		_, err = io.Copy(io.Discard, response.Body)
	}
	if err == nil && isResolved {
		f.answerCount.Add(1)
	} else if err == nil {
		f.refusalCount.Add(1)
	}
	return err
}

func (f *flood) readResult(
	response *http.Response, slot duty.Slot, index duty.ValidatorIndex, sentAt time.Time,
) (isResolved bool, err error) {
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return false, err
	}
	var result duty.Result
	fatal.ExitOnError(json.Unmarshal(body, &result))
	fatal.ExitOnError(checkResult(f.chain, slot, index, &result, sentAt))
	return result.Status != duty.Unresolved, nil
}

// readSet keeps only a checksum, because thousands of sets are in transfer at once.
func (f *flood) readSet(response *http.Response, slot duty.Slot) (isResolved bool, err error) {
	body, checksum := bufio.NewReader(response.Body), crc32.NewIEEE()
	prefix, _ := body.Peek(len(`{"status":"unresolved"`)) // io.Copy meets the same error.
	if bytes.Contains(prefix, []byte(duty.Unresolved)) {
		return false, nil
	}
	if _, err = io.Copy(checksum, body); err == nil {
		f.sets.Store(setAnswer{slot, checksum.Sum32()}, nil)
	}
	return true, err
}

// checkSets compares each checksum with that of the chain's duties.
func (f *flood) checkSets() {
	var isSelected []bool
	for key := range f.sets.Range {
		if isSelected == nil {
			for _, validator := range f.listValidators() {
				rank := fatal.RequireValue(strconv.Atoi(strings.TrimPrefix(validator.Cluster, "cluster-")))
				isSelected = append(isSelected, rank < f.selectedCount)
			}
		}
		answer := key.(setAnswer)
		root := getFinalRoot(f.chain, duty.Attester, answer.slot)
		duties := f.chain.GetDuties(duty.Attester, f.chain.GetEpoch(answer.slot), root)
		var definitions []duty.Definition
		for _, index := range listAssigned(f.chain, duty.Attester, answer.slot, root) {
			if isSelected[index] {
				definitions = append(definitions, duties.GetDefinition(answer.slot, index))
			}
		}
		expected := duty.SetResult{Status: duty.Assigned, DependentRoot: root, Definitions: duty.WrapDefinitions(definitions)}
		if crc32.ChecksumIEEE(append(expected.AppendJSON(nil), '\n')) != answer.checksum {
			log.Fatalf("a set of the load %s differs from the %d duties of slot %d", f.kind, len(definitions), answer.slot)
		}
	}
}
