// Command loadgen opens event streams or sends duty queries for a bounded duration, and prints one JSON summary.
package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand"
	"net"
	"net/http"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

var (
	mode           = flag.String("mode", "streams", "streams or queries")
	address        = flag.String("address", "", "HOST:PORT of dutyd")
	genesis        = flag.Int64("genesis", 0, "genesis time in Unix seconds")
	slotDuration   = flag.Duration("slot-duration", 2*time.Second, "slot duration")
	duration       = flag.Duration("duration", 10*time.Second, "upper bound of the run time")
	count          = flag.Int("count", 1, "number of connections")
	clusterCount   = flag.Int("cluster-count", 0, "number of clusters; 0 disables the cluster filter")
	validatorCount = flag.Int("validator-count", 1, "number of validators")
	parameters     = flag.String("parameters", "", "further query parameters of a stream")
	fromSlot       = flag.Int64("from-slot", -1, "first slot of each stream")
	fromSpread     = flag.Int64("from-spread", 1, "stream i starts at from-slot + i mod from-spread")
	rate           = flag.Float64("rate", 0, "queries per second; 0 is a closed loop")
	ramp           = flag.Duration("ramp", 0, "time in which the query rate rises from 0 to rate")
	token          = flag.String("token", "", "bearer token")
	kind           = flag.String("kind", "validator", "validator, cluster or slot")
	sourceNetwork  = flag.Int("source-network", 77, "second byte of the source addresses")
	startTime      = time.Now()
	stopped        = make(chan struct{})
	mutex          sync.Mutex
)

func isStopped() bool {
	select {
	case <-stopped:
		return true
	default:
		return false
	}
}

func dialServer(index int) (net.Conn, error) {
	source := &net.TCPAddr{IP: net.IPv4(127, byte(*sourceNetwork), 0, byte(1+index%64))}
	const bindAddressNoPort = 24
	dialer := net.Dialer{LocalAddr: source, Timeout: 5 * time.Second, KeepAlive: -1,
		Control: func(_, _ string, raw syscall.RawConn) error {
			return raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_IP, bindAddressNoPort, 1) })
		}}
	return dialer.Dial("tcp", *address)
}

func getCommonHeaders() string {
	if *token == "" {
		return "Host: 127.0.0.1\r\n"
	}
	return "Host: 127.0.0.1\r\nAuthorization: Bearer " + *token + "\r\n"
}

func getSlotOffset(slot int64) float64 {
	return time.Since(time.Unix(*genesis, 0).Add(time.Duration(slot) * *slotDuration)).Seconds()
}

func getCurrentSlot() int64 { return int64(time.Since(time.Unix(*genesis, 0)) / *slotDuration) }

func findString(data []byte, key string) string {
	_, rest, found := bytes.Cut(data, []byte(`"`+key+`":"`))
	if !found {
		return ""
	}
	value, _, _ := bytes.Cut(rest, []byte(`"`))
	return string(value)
}

// outcome counts the events of one slot, type, status and reason. Offsets are seconds from the slot's start.
type outcome struct {
	Events      int     `json:"events"`
	Duties      int     `json:"duties"`
	FirstOffset float64 `json:"first"`
	LastOffset  float64 `json:"last"`
}

var streamSummary = struct {
	Slots       map[int64]map[string]*outcome `json:"slots"`
	Connections int                           `json:"connections"`
	Refusals    int                           `json:"refusals"`
	OrderErrors int                           `json:"order_errors"`
	Ended       int                           `json:"ended"`
	Seconds     float64                       `json:"seconds"`
}{Slots: map[int64]map[string]*outcome{}}

type subscriber struct {
	index    int
	lastID   string
	lastSlot int64
	seenIDs  map[string]bool
}

func (s *subscriber) recordEvent(id, eventKind string, data []byte) {
	header, rows, _ := bytes.Cut(data, []byte(`"validators":[`))
	rows, _, _ = bytes.Cut(rows, []byte("]"))
	slot, _ := strconv.ParseInt(findString(header, "slot"), 10, 64)
	key := eventKind
	isOrderError := false
	if eventKind == "slot" {
		isOrderError = s.lastSlot >= 0 && slot != s.lastSlot+1
		s.lastSlot = slot
		clear(s.seenIDs)
	} else {
		if s.seenIDs[id] {
			return
		}
		s.seenIDs[id] = true
		isOrderError = slot != s.lastSlot
		key = findString(header, "type")
	}
	key += "/" + findString(header, "status")
	if reason := findString(header, "reason"); reason != "" {
		key += "/" + reason
	}
	offset := getSlotOffset(slot)
	mutex.Lock()
	defer mutex.Unlock()
	if isOrderError {
		streamSummary.OrderErrors++
	}
	if streamSummary.Slots[slot] == nil {
		streamSummary.Slots[slot] = map[string]*outcome{}
	}
	entry := streamSummary.Slots[slot][key]
	if entry == nil {
		entry = &outcome{FirstOffset: offset}
		streamSummary.Slots[slot][key] = entry
	}
	entry.Events++
	entry.Duties += bytes.Count(rows, []byte(`"`)) / 2
	entry.LastOffset = offset
}

func incrementCounter(counter *int) {
	mutex.Lock()
	defer mutex.Unlock()
	*counter++
}

func (s *subscriber) readStream() (hasEnded bool) {
	connection, err := dialServer(s.index)
	if err != nil {
		return false
	}
	defer connection.Close()
	query, headers, bufferBytes := "subscriber=s"+strconv.Itoa(s.index), "", 1<<20
	if *clusterCount > 0 {
		query, bufferBytes = query+"&cluster=c"+strconv.Itoa(s.index%*clusterCount), 4096
	}
	if *parameters != "" {
		query += "&" + *parameters
	}
	if s.lastID != "" {
		headers = "Last-Event-ID: " + s.lastID + "\r\n"
	} else if *fromSlot >= 0 {
		query += fmt.Sprint("&from_slot=", *fromSlot+int64(s.index)%*fromSpread)
	}
	fmt.Fprintf(connection, "GET /v1/events?%s HTTP/1.0\r\n%s%s\r\n", query, getCommonHeaders(), headers)
	scanner := bufio.NewScanner(connection)
	scanner.Buffer(make([]byte, bufferBytes), 256<<20)
	if !scanner.Scan() || !bytes.Contains(scanner.Bytes(), []byte(" 200 ")) {
		incrementCounter(&streamSummary.Refusals)
		return bytes.Contains(scanner.Bytes(), []byte(" 204 "))
	}
	incrementCounter(&streamSummary.Connections)
	var id, eventKind string
	for scanner.Scan() {
		line := scanner.Bytes()
		switch {
		case bytes.HasPrefix(line, []byte("id: ")):
			id = string(line[4:])
		case bytes.HasPrefix(line, []byte("event: ")):
			eventKind = string(line[7:])
		case string(line) == ": end":
			return true
		case bytes.HasPrefix(line, []byte("data: ")) && (eventKind == "slot" || eventKind == "duty"):
			if !bytes.HasSuffix(line, []byte("]}")) && eventKind == "duty" && !json.Valid(line[6:]) {
				return false
			}
			s.recordEvent(id, eventKind, line)
			s.lastID = id
		}
	}
	return false
}

func followStream(index int) {
	s := &subscriber{index: index, lastSlot: -1, seenIDs: map[string]bool{}}
	for !isStopped() {
		if s.readStream() {
			incrementCounter(&streamSummary.Ended)
			return
		}
		time.Sleep(time.Duration(150+rand.Intn(100)) * time.Millisecond)
	}
}

// querySecond holds the answers that arrived in one second of the run.
type querySecond struct {
	Statuses  map[string]int `json:"statuses"`
	Over50    int            `json:"over_50"`
	P50       float64        `json:"p50"`
	Max       float64        `json:"max"`
	latencies []float64
}

var querySeconds = map[int]*querySecond{}

func recordAnswer(status string, latency time.Duration) {
	mutex.Lock()
	defer mutex.Unlock()
	second := int(time.Since(startTime).Seconds())
	if querySeconds[second] == nil {
		querySeconds[second] = &querySecond{Statuses: map[string]int{}}
	}
	querySeconds[second].Statuses[status]++
	querySeconds[second].latencies = append(querySeconds[second].latencies, latency.Seconds()*1000)
}

func buildQueryPath() string {
	slot := getCurrentSlot()
	switch *kind {
	case "cluster":
		return fmt.Sprintf("/v1/duties/attester/%d?cluster=c%d", slot, rand.Intn(*clusterCount))
	case "slot":
		return fmt.Sprintf("/v1/duties/attester/%d", slot)
	}
	return fmt.Sprintf("/v1/duties/attester/%d/%d", slot, rand.Intn(*validatorCount))
}

func sendQueries(index int, tickets <-chan struct{}) {
	for !isStopped() {
		connection, err := dialServer(index)
		if err != nil {
			recordAnswer("dial_error", 0)
			time.Sleep(250 * time.Millisecond)
			continue
		}
		reader := bufio.NewReader(connection)
		for err == nil {
			if tickets != nil {
				<-tickets
			}
			sentAt := time.Now()
			fmt.Fprintf(connection, "GET %s HTTP/1.1\r\n%s\r\n", buildQueryPath(), getCommonHeaders())
			var response *http.Response
			if response, err = http.ReadResponse(reader, nil); err != nil {
				recordAnswer("read_error", time.Since(sentAt))
				break
			}
			body, _ := io.ReadAll(io.LimitReader(response.Body, 160))
			_, err = io.Copy(io.Discard, response.Body)
			response.Body.Close()
			status := strings.TrimSuffix(findString(body, "status")+"/"+findString(body, "reason"), "/")
			if status == "assigned" || status == "not_assigned" {
				status = "resolved"
			}
			recordAnswer(status, time.Since(sentAt))
		}
		connection.Close()
		time.Sleep(100 * time.Millisecond)
	}
}

// issueTickets drops a ticket if every connection is busy, so that no backlog outlives a stall.
func issueTickets(tickets chan<- struct{}) {
	for issuedCount := 0; !isStopped(); time.Sleep(time.Millisecond) {
		seconds, rampSeconds := time.Since(startTime).Seconds(), ramp.Seconds()
		if seconds < rampSeconds {
			seconds = seconds * seconds / (2 * rampSeconds)
		} else {
			seconds -= rampSeconds / 2
		}
		for ; float64(issuedCount) < seconds**rate; issuedCount++ {
			select {
			case tickets <- struct{}{}:
			default:
			}
		}
	}
}

func main() {
	flag.Parse()
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGTERM)
	var workers sync.WaitGroup
	var tickets chan struct{}
	if *mode == "queries" && *rate > 0 {
		tickets = make(chan struct{})
		go issueTickets(tickets)
	}
	for index := range *count {
		workers.Add(1)
		go func() {
			defer workers.Done()
			if *mode == "streams" {
				followStream(index)
			} else {
				sendQueries(index, tickets)
			}
		}()
	}
	done := make(chan struct{})
	go func() { workers.Wait(); close(done) }()
	select {
	case <-done:
	case <-signals:
	case <-time.After(*duration):
	}
	close(stopped)
	mutex.Lock()
	if *mode == "streams" {
		streamSummary.Seconds = time.Since(startTime).Seconds()
		_ = json.NewEncoder(os.Stdout).Encode(streamSummary)
		return
	}
	for _, second := range querySeconds {
		slices.Sort(second.latencies)
		firstSlow, _ := slices.BinarySearch(second.latencies, 50)
		second.Over50 = len(second.latencies) - firstSlow
		second.P50, second.Max = second.latencies[len(second.latencies)/2], slices.Max(second.latencies)
	}
	_ = json.NewEncoder(os.Stdout).Encode(querySeconds)
}
