//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
	"bifrost.internal/dutyd/test/harness"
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

// dutyRequest is a request to a duty route. It is a GET if indices is nil.
type dutyRequest struct {
	name, token string
	dutyType    duty.Type
	path        string
	indices     []duty.ValidatorIndex
}

// sendRequest returns the time until the last byte is in response.
func (r *dutyRequest) sendRequest(url string, content []byte, response *bytes.Buffer) time.Duration {
	method := http.MethodPost
	if r.indices == nil {
		method, content = http.MethodGet, nil
	}
	response.Reset()
	start := time.Now()
	body := requireBody(method, strings.Replace(url, "//", "//client:"+r.token+"@", 1)+r.path, bytes.NewReader(content))
	defer body.Close()
	fatal.RequireValue(response.ReadFrom(body))
	return time.Since(start)
}

// startDaemonWithTokens returns the URL of a Beacon API without TLS that accepts monitorToken and queryToken.
func (w *worker) startDaemonWithTokens() (url string) {
	w.startUpstream(noLatency)
	d, withTLS := w.initDaemon(publicKeyList), w.instance
	withTLS.Certificate = &harness.Certificate{}
	accessFlag := withTLS.writeCredentials()[:2]
	d.arguments = slices.Concat(d.arguments, accessFlag, []string{"--beacon-api-listen", "127.0.0.1:0"})
	d.startUntilReady()
	d.waitForBeaconEpoch(monitorToken)
	return d.readBeaconAPIURL()
}

func (d *daemon) waitForBeaconEpoch(token string) {
	apiClient := fatal.RequireValue(client.New(d.getURL(), client.Options{AuthToken: token}))
	for _, dutyType := range []duty.Type{duty.Attester, duty.Proposer, duty.SyncMessage} {
		waitUntil("the next epoch is resolved", func() bool {
			result := fatal.RequireValue(apiClient.QueryDuty(context.Background(), dutyType, beaconEpoch*slotsPerEpoch, 0))
			return result.Status != duty.Unresolved
		})
	}
}

// measureDutyRoutes times duty requests alternately with a handler that reads and writes the same bytes. The first
// request of each kind counts too, because a client sends one per epoch.
func measureDutyRoutes(w *worker) {
	url := w.startDaemonWithTokens()
	all, pattern := w.drawIndices(w.ValidatorCount), regexp.MustCompile(w.PhasePattern)
	getPath := func(route string) string { return fmt.Sprint("/eth/", route, "/", beaconEpoch) }
	var response bytes.Buffer
	response.Write(make([]byte, 2*streamRowSize*w.ValidatorCount)) // The client's page faults are not timed.
	for _, request := range []dutyRequest{
		{"all_shuffled", monitorToken, duty.Attester, attesterPath, all},
		{"all", monitorToken, duty.Attester, attesterPath, slices.Sorted(slices.Values(all))},
		{"all_scoped", queryToken, duty.Attester, attesterPath, all},
		{"1", monitorToken, duty.Attester, attesterPath, w.drawIndices(1)},
		{"1000", monitorToken, duty.Attester, attesterPath, w.drawIndices(1000)},
		{"1000_scoped", queryToken, duty.Attester, attesterPath, w.drawIndices(1000)},
		{"sync", monitorToken, duty.SyncMessage, getPath("v1/validator/duties/sync"), all},
		{"proposer", monitorToken, duty.Proposer, getPath("v2/validator/duties/proposer"), nil},
	} {
		if !pattern.MatchString(request.name) {
			continue
		}
		content := fatal.RequireValue(json.Marshal(request.indices))
		runtime.GC() // A collection in the client would be timed.
		firstDuration := request.sendRequest(url, content, &response)
		w.addDuration(request.name+"/first", firstDuration)
		w.addDuration(request.name+"/response", firstDuration)
		first := bytes.Clone(response.Bytes())
		floorURL := "http://" + w.startFloorServer(floorConfig{Body: first})
		request.sendRequest(floorURL, content, &response)
		runtime.GC()
		for range max(min(100, 12_000_000/w.ValidatorCount)/w.Divisor, 1) {
			w.addDuration(request.name+"/floor", request.sendRequest(floorURL, content, &response))
			w.addDuration(request.name+"/response", request.sendRequest(url, content, &response))
			if !bytes.Equal(response.Bytes(), first) {
				fatal.ExitOnError(fmt.Errorf("the responses of phase %s differ", request.name))
			}
		}
		w.checkDutyResponse(&request, first)
	}
}

// checkDutyResponse compares a sync or proposer response to the upstream's own.
func (w *worker) checkDutyResponse(request *dutyRequest, body []byte) {
	if request.dutyType == duty.Attester {
		w.checkAttesterResponse(beaconEpoch, request.indices, body, time.Now())
		return
	}
	var upstreamBody bytes.Buffer
	request.sendRequest("http://"+w.upstreamAddress, fatal.RequireValue(json.Marshal(request.indices)), &upstreamBody)
	var actual, expected struct{ Data []duty.Definition }
	fatal.ExitOnError(errors.Join(json.Unmarshal(body, &actual), json.Unmarshal(upstreamBody.Bytes(), &expected)))
	if len(expected.Data) == 0 || !slices.EqualFunc(actual.Data, expected.Data, isSameDefinition) {
		fatal.ExitOnError(fmt.Errorf("%s has rows %v, expected %v", request.path, actual.Data, expected.Data))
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
