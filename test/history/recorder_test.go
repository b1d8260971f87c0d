//go:build history

package history

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"time"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

const (
	reconnectDelay = 100 * time.Millisecond
	silenceTimeout = 10 * time.Second
	queryInterval  = 20 * time.Millisecond
	queryWorkers   = 2
)

// certificate serves all processes of a topology with TLS.
var certificate, certificateError = harness.GenerateCertificate("history")

var httpClient = &http.Client{Transport: &http.Transport{
	MaxIdleConnsPerHost: 8, TLSClientConfig: &tls.Config{RootCAs: certificate.NewRootCAs()},
}}

// operatorToken is the unscoped admin token of a topology with TLS. Other servers ignore it.
const operatorToken = "operator-token"

// sendRequest returns the response's status code and content. It sends a POST request if body is not nil.
func sendRequest(ctx context.Context, url, token string, body any) (int, []byte, error) {
	method, content := http.MethodGet, []byte(nil)
	if body != nil {
		method = http.MethodPost
		content, _ = json.Marshal(body) // The callers pass strings and maps.
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(content))
	if err != nil {
		return 0, nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	content, err = io.ReadAll(response.Body)
	if err != nil {
		return 0, nil, err
	}
	return response.StatusCode, content, nil
}

// fetchJSON is sendRequest with operatorToken, and decodes the response into result.
func fetchJSON(ctx context.Context, url string, body, result any) error {
	statusCode, content, err := sendRequest(ctx, url, operatorToken, body)
	if err != nil {
		return err
	}
	if statusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("%s: HTTP %d: %s", url, statusCode, content)
	}
	if result == nil {
		return nil
	}
	return json.Unmarshal(content, result)
}

// recordDutySet fetches the duties of the reference node's branch, which is canonical from start on.
func (o *operator) recordDutySet(start time.Time) {
	indices := make([]string, *validatorCount)
	for index := range indices {
		indices[index] = strconv.Itoa(index)
	}
	responses := map[string]beaconDuties{}
	fetchRows := func(route string, epoch int, body any) []definition {
		var response beaconDuties
		path := fmt.Sprintf("/eth/%s/%d", route, epoch)
		require.NoError(o.t, fetchJSON(o.t.Context(), o.referenceURL+path, body, &response))
		if o.layout.hasBeaconAPI {
			responses[path] = response
		}
		return response.Data
	}
	duties := map[dutyKey]definition{}
	for epoch := firstSlot / slotsPerEpoch; epoch <= lastSlot/slotsPerEpoch; epoch++ {
		for _, row := range fetchRows("v2/validator/duties/proposer", epoch, nil) {
			duties[dutyKey{"proposer", row.Slot, row.Validator}] = row
		}
		for _, row := range fetchRows("v1/validator/duties/attester", epoch, indices) {
			duties[dutyKey{"attester", row.Slot, row.Validator}] = row
			duties[dutyKey{"aggregator", row.Slot, row.Validator}] = row
		}
		for _, row := range fetchRows("v1/validator/duties/sync", epoch, indices) {
			for slot := epoch * slotsPerEpoch; slot < (epoch+1)*slotsPerEpoch; slot++ {
				duties[dutyKey{"sync_message", slot, row.Validator}] = row
				duties[dutyKey{"sync_contribution", slot, row.Validator}] = row
			}
		}
	}
	maps.DeleteFunc(duties, func(key dutyKey, _ definition) bool { return key.Slot < firstSlot || key.Slot > lastSlot })
	if count := len(o.DutySets); count > 0 {
		o.DutySets[count-1].Canonical.End = start
	}
	o.DutySets = append(o.DutySets, &dutySet{interval{start, o.getSlotStart(2 * lastSlot)}, duties, responses})
}

// subscriber follows a stream with a cursor, as docs/signers.md requires.
type subscriber struct {
	*stream
	getURL     func() string
	getToken   func() string // If it is nil, the token is operatorToken.
	parameters string
	// pause is the delay after each slot event.
	pause time.Duration

	cursor   string
	payloads [][]byte
}

// recordEvents reads until the stream's end. It decodes only after decodeTime, so that receipts are not delayed.
func (s *subscriber) recordEvents(ctx context.Context, decodeTime time.Time) error {
	for connection := 0; ctx.Err() == nil && !s.readConnection(ctx, connection); connection++ {
		time.Sleep(reconnectDelay)
	}
	time.Sleep(time.Until(decodeTime))
	for index, payload := range s.payloads {
		if err := json.Unmarshal(payload, &s.Events[index]); err != nil {
			return fmt.Errorf("stream %s: decode %s: %w", s.Name, payload, err)
		}
	}
	s.payloads = nil
	return nil
}

// readConnection returns true if the server has ended the stream at LastSlot.
func (s *subscriber) readConnection(ctx context.Context, connection int) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silenceTimer := time.AfterFunc(silenceTimeout, cancel)
	defer silenceTimer.Stop()
	url := fmt.Sprintf("%s/v1/events?from_slot=%d&to_slot=%d%s", s.getURL(), s.FirstSlot, s.LastSlot, s.parameters)
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil) // The URL is valid.
	token := operatorToken
	if s.getToken != nil {
		token = s.getToken()
	}
	request.Header.Set("Authorization", "Bearer "+token)
	if s.cursor != "" {
		request.Header.Set("Last-Event-ID", s.cursor)
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	reader := bufio.NewReaderSize(response.Body, 256<<10)
	var id, payload []byte
	for {
		line, err := reader.ReadBytes('\n')
		if err != nil {
			return response.StatusCode == http.StatusNoContent
		}
		silenceTimer.Reset(silenceTimeout + s.pause)
		field, value, _ := bytes.Cut(line[:len(line)-1], []byte(": "))
		switch {
		case string(line) == ": end\n":
			return true
		case string(field) == "id":
			id = value
		case string(field) == "data":
			payload = value
		case string(line) == "event: slot\n":
			time.Sleep(s.pause)
		case len(line) == 1 && payload != nil:
			s.Events = append(s.Events, event{ReceivedAt: time.Now(), Connection: connection})
			s.payloads = append(s.payloads, payload)
			s.cursor, payload = string(id), nil
		}
	}
}

// recordQueries asks for duties of the current and later slots until lastSlot. Half of them are assigned ones.
func (o *operator) recordQueries(keys []dutyKey) {
	for slot := firstSlot; slot < lastSlot && o.t.Context().Err() == nil; slot = o.getSlot(time.Now()) {
		key := keys[rand.IntN(len(keys))]
		if key.Slot < slot {
			continue
		}
		if rand.IntN(2) == 0 {
			key.Validator = rand.IntN(*validatorCount)
		}
		result := query{Duty: key, Interval: interval{Start: time.Now()}}
		url := fmt.Sprintf("%s/v1/duties/%s/%d/%d", o.getURL(), key.Type, key.Slot, key.Validator)
		if err := fetchJSON(o.t.Context(), url, nil, &result); err != nil {
			result.Error = err.Error()
		}
		result.Interval.End = time.Now()
		_ = fetchJSON(o.t.Context(), o.referenceURL+"/eth/v1/node/version", nil, nil) // Only the duration matters.
		controlTime := time.Since(result.Interval.End)
		o.mutex.Lock()
		o.Queries = append(o.Queries, result)
		o.ControlTimes = append(o.ControlTimes, controlTime)
		o.mutex.Unlock()
		time.Sleep(queryInterval)
	}
}

func (o *operator) subscribe(streams *[]*stream, client subscriber) {
	*streams = append(*streams, client.stream)
	o.clients.Go(func() {
		ctx, cancel := context.WithDeadline(o.t.Context(), o.getSlotStart(lastSlot+client.getTimeoutSlots()))
		defer cancel()
		if err := client.recordEvents(ctx, o.getSlotStart(lastSlot+3)); err != nil {
			o.t.Error(err)
		}
	})
}

// getTimeoutSlots returns the number of slots after the start of lastSlot at which an unfinished stream is closed.
func (s *subscriber) getTimeoutSlots() int {
	if s.IsPrompt {
		return 2
	}
	return 8
}

// startClients starts a signer, a filtered and a slow subscriber, a reader of each replica's votes, and the queries.
func (o *operator) startClients() {
	newStream := func(name string, isPrompt bool) *stream {
		return &stream{Name: name, FirstSlot: firstSlot, LastSlot: lastSlot, IsPrompt: isPrompt}
	}
	filtered := newStream("filtered", true)
	filtered.IsFiltered = true
	o.subscribe(&o.Streams, subscriber{stream: newStream("signer", true), getURL: o.getURL})
	o.subscribe(&o.Streams, subscriber{stream: filtered, getURL: o.getURL, parameters: "&types=attester&cluster=large"})
	o.subscribe(&o.Streams, subscriber{stream: newStream("slow", false), getURL: o.getURL, pause: 15 * time.Second})
	if o.gateway != nil {
		for _, replica := range o.nodes {
			o.subscribe(&o.Votes, subscriber{
				stream: newStream(replica.name, true), getURL: replica.getURL, parameters: "&definitions=false",
			})
		}
	}
	keys := slices.Collect(maps.Keys(o.DutySets[0].Duties))
	o.waitUntil(firstSlot, 0)
	for range queryWorkers {
		o.clients.Go(func() { o.recordQueries(keys) })
	}
}
