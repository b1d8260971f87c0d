//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

// beaconEpoch is the next epoch at the start, so its attesters stay in the snapshot for 80 slots.
const beaconEpoch = startSlot/slotsPerEpoch + 1

var attesterPath = fmt.Sprint("/eth/v1/validator/duties/attester/", beaconEpoch)

func (d *daemon) readBeaconAPIURL() (url string) {
	pattern := regexp.MustCompile(`beacon API started.*(http://[0-9.:]+)\W`)
	waitUntil("the daemon logs the address of its Beacon API", func() bool {
		match := pattern.FindSubmatch(fatal.RequireValue(os.ReadFile(d.getLogPath())))
		if match != nil {
			url = string(match[1])
		}
		return match != nil
	})
	return url
}

// drawIndices returns up to count distinct validators in random order.
func (w *worker) drawIndices(count int) (indices []duty.ValidatorIndex) {
	for _, index := range rand.Perm(w.ValidatorCount)[:min(count, w.ValidatorCount)] {
		indices = append(indices, duty.ValidatorIndex(index))
	}
	return indices
}

// postIndices returns the time until the last byte is in response.
func postIndices(url string, content []byte, response *bytes.Buffer) time.Duration {
	response.Reset()
	start := time.Now()
	body := requireBody(http.MethodPost, url+attesterPath, bytes.NewReader(content))
	defer body.Close()
	fatal.RequireValue(response.ReadFrom(body))
	return time.Since(start)
}

// measureDutyRoutes times attester requests alternately with a handler that reads and writes the same bytes.
func measureDutyRoutes(w *worker) {
	url := w.startDaemon(noLatency, "--beacon-api-listen", "127.0.0.1:0").readBeaconAPIURL()
	all := w.drawIndices(w.ValidatorCount)
	for name, indices := range map[string][]duty.ValidatorIndex{
		"1": w.drawIndices(1), "1000": w.drawIndices(1000),
		"all_shuffled": all, "all": slices.Sorted(slices.Values(all)),
	} {
		content := fatal.RequireValue(json.Marshal(indices))
		var response, first bytes.Buffer
		postIndices(url, content, &first)
		w.checkAttesterResponse(beaconEpoch, indices, first.Bytes(), time.Now())
		floorURL := "http://" + w.startFloorServer(floorConfig{Body: first.Bytes()})
		postIndices(floorURL, content, &response)
		for range 100 / w.Divisor {
			w.addDuration(name+"/floor", postIndices(floorURL, content, &response))
			w.addDuration(name+"/response", postIndices(url, content, &response))
			if !bytes.Equal(response.Bytes(), first.Bytes()) {
				fatal.ExitOnError(fmt.Errorf("the responses for %s indices differ", name))
			}
		}
	}
}

// checkAttesterResponse returns the dependent root of the response to a request that was sent at sentAt.
func (w *worker) checkAttesterResponse(
	epoch duty.Epoch, indices []duty.ValidatorIndex, body []byte, sentAt time.Time,
) duty.Root {
	var response struct {
		DependentRoot duty.Root `json:"dependent_root"`
		Data          []duty.Definition
	}
	fatal.ExitOnError(json.Unmarshal(body, &response))
	slot := w.chain.GetFirstSlot(epoch)
	fatal.ExitOnError(checkRoot(w.chain, duty.Attester, slot, response.DependentRoot, sentAt, time.Now()))
	duties := w.chain.GetDuties(duty.Attester, epoch, response.DependentRoot)
	if !slices.EqualFunc(indices, response.Data, func(index duty.ValidatorIndex, actual duty.Definition) bool {
		expected, _ := duties.GetCommittee(index)
		return isSameDefinition(actual, expected)
	}) {
		fatal.ExitOnError(fmt.Errorf("%d rows differ from the duties of %d indices", len(response.Data), len(indices)))
	}
	return response.DependentRoot
}

// measureBeaconAPILoad measures firings and queries while clients saturate the Beacon API in closed loops.
func measureBeaconAPILoad(w *worker) {
	d := w.startDaemon(noLatency, "--beacon-api-listen", "127.0.0.1:0")
	url := d.readBeaconAPIURL()
	all := fatal.RequireValue(json.Marshal(w.drawIndices(w.ValidatorCount)))
	for _, load := range []struct {
		name, method, path string
		body               []byte
		clientCount        int
	}{
		{"idle", "", "", nil, 0},
		{"all", http.MethodPost, attesterPath, all, 16},
		{"small", http.MethodPost, attesterPath, []byte(`["1"]`), 256},
		{"forwarded", http.MethodGet, "/eth/v1/node/version", nil, 256},
	} {
		if !regexp.MustCompile(w.PhasePattern).MatchString(load.name) {
			continue
		}
		measured := &worker{instance: w.instance, chain: w.chain}
		measured.SlotCount = max(2, min(w.SlotCount/4, 16))
		end := w.chain.GetSpec().SlotStart(*measured.selectMeasuredSlots().ToSlot + 1)
		config := beaconLoadConfig{load.method, url + load.path, load.body, load.clientCount, end}
		var group sync.WaitGroup
		group.Go(func() { fatal.ExitOnError(measured.collectSamples("", beaconLoadRole, config)) })
		measured.measurePhase(d, nil, 0)
		group.Wait()
		w.addSeries(load.name+"/", measured.series)
	}
	w.addDuration("exit", d.terminateProcess())
}

type beaconLoadConfig struct {
	Method, URL string
	Body        []byte
	ClientCount int
	EndTime     time.Time
}

func runBeaconLoad(config beaconLoadConfig) {
	http.DefaultTransport.(*http.Transport).MaxIdleConns = config.ClientCount
	http.DefaultTransport.(*http.Transport).MaxIdleConnsPerHost = config.ClientCount
	var clients sync.WaitGroup
	var responseCount atomic.Int64
	start := time.Now()
	for range config.ClientCount {
		clients.Go(func() {
			for ; time.Now().Before(config.EndTime); responseCount.Add(1) {
				body := requireBody(config.Method, config.URL, bytes.NewReader(config.Body))
				fatal.RequireValue(io.Copy(io.Discard, body))
				body.Close()
			}
		})
	}
	clients.Wait()
	var samples sampleSet
	samples.addValues("responses_per_s", float64(responseCount.Load())/time.Since(start).Seconds())
	samples.printSamples()
}
