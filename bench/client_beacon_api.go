//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"log"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tmaxmax/go-sse"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

const (
	// dutyTimeout is how long after its due time a request or a head is still of use.
	dutyTimeout = slotDuration / 4
	// clientProbeInterval is the interval of the requests that do not depend on a firing.
	clientProbeInterval = slotDuration / 20
	blockBytes          = 1 << 20
	attestationBytes    = 240
)

// validatorClient sends the requests of a client of all validators, without signing anything.
type validatorClient struct {
	*worker
	url string
	// keepAlive reuses its connections, and oneShot does not.
	keepAlive, oneShot *http.Client
	requests           sync.WaitGroup
	lostCount          atomic.Int64
	// checksums has that of the first response by request. checks holds the slow checks of those.
	checksums sync.Map
	checks    chan func()
}

// runValidatorClient counts each request and head that fails or takes dutyTimeout as lost. It then measures the time from
// the load's end until a request of each large kind has succeeded.
func runValidatorClient(config beaconLoadConfig) {
	c := &validatorClient{
		worker: newLoadWorker(config.Instance, config.Chain), url: "http://" + config.Address, checks: make(chan func(), 2),
		keepAlive: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 8}},
		oneShot:   &http.Client{Transport: &http.Transport{DisableKeepAlives: true}},
	}
	start, end := c.chain.GetSpec().SlotStart(config.FirstSlot), c.chain.GetSpec().SlotStart(config.LastSlot+1)
	all, few := c.drawIndices(c.ValidatorCount), c.drawIndices(100)
	c.requests.Go(func() { c.followHeads("head", time.Now(), start, end) })
	c.requests.Go(func() { c.followHeads("head_on_new_stream", start, start.Add(dutyTimeout), end) })
	for slot := config.FirstSlot; slot <= config.LastSlot; slot++ {
		c.performDuties(slot)
		c.requestDuties("all_duties", c.chain.GetSpec().SlotStart(slot), 2*slotDuration, all)
	}
	for at := start; at.Before(end); at = at.Add(clientProbeInterval) {
		c.requests.Go(func() { c.requestEcho("head_root", c.keepAlive, at, headRootPath, nil) })
		c.requests.Go(func() { c.requestEcho("new_connection", c.oneShot, at, headRootPath, nil) })
		c.requestDuties("few_duties", at, dutyTimeout, few)
	}
	time.Sleep(time.Until(end))
	for path, body := range map[string][]byte{
		statePath: nil, registrationPath: make([]byte, 720<<10), attesterPath: fatal.RequireValue(json.Marshal(all)),
	} {
		waitUntil(path+" succeeds after the load", func() bool {
			return c.sendRequest(c.oneShot, time.Now().Add(slotDuration), path, body, io.Discard) == nil
		})
	}
	c.addDuration("recovery", time.Since(end))
	c.requests.Wait()
	for len(c.checks) > 0 {
		(<-c.checks)()
	}
	c.addValues("lost", float64(c.lostCount.Load()))
	c.printSamples()
}

// performDuties publishes a block and an attestation, and requests its data. The gate holds each until its due time.
func (c *validatorClient) performDuties(slot duty.Slot) {
	getAssignee := func(dutyType duty.Type) uint64 {
		return uint64(listAssigned(c.chain, dutyType, slot, getFinalRoot(c.chain, dutyType, slot))[0])
	}
	const blockOffset = 100
	block, attestation := make([]byte, blockBytes), make([]byte, attestationBytes)
	binary.LittleEndian.PutUint32(block, blockOffset)
	binary.LittleEndian.PutUint64(block[blockOffset:], uint64(slot))
	binary.LittleEndian.PutUint64(block[blockOffset+8:], getAssignee(duty.Proposer))
	binary.LittleEndian.PutUint64(attestation[8:], getAssignee(duty.Attester))
	binary.LittleEndian.PutUint64(attestation[16:], uint64(slot))
	c.requests.Go(func() {
		c.requestEcho("block", c.keepAlive, c.getDueTime(duty.Proposer, slot), "/eth/v2/beacon/blocks", block)
	})
	c.requests.Go(func() {
		path := fmt.Sprint(attestationDataPath, slot)
		c.requestEcho("attestation_data", c.keepAlive, c.getDueTime(duty.Attester, slot), path, nil)
		c.requestEcho("attestation", c.keepAlive, time.Now(), attestationsPath, attestation)
	})
}

// requestEcho sends a request that the upstream answers with its path.
func (c *validatorClient) requestEcho(name string, client *http.Client, dueAt time.Time, path string, body []byte) {
	time.Sleep(time.Until(dueAt))
	var response strings.Builder
	err := c.sendRequest(client, dueAt.Add(dutyTimeout), path, body, &response)
	if expected, _, _ := strings.Cut(path, "?"); err == nil && response.String() != expected {
		log.Fatalf("the response to %s is %.200q", path, response.String())
	}
	c.recordOutcome(name, dueAt, err)
}

func (c *validatorClient) requestDuties(
	name string, dueAt time.Time, timeout time.Duration, indices []duty.ValidatorIndex,
) {
	body := fatal.RequireValue(json.Marshal(indices))
	c.requests.Go(func() {
		time.Sleep(time.Until(dueAt))
		response := bytes.NewBuffer(make([]byte, 0, len(indices)*streamRowSize+2*bytes.MinRead))
		err := c.sendRequest(c.keepAlive, dueAt.Add(timeout), attesterPath, body, response)
		if c.recordOutcome(name, dueAt, err); err != nil {
			return
		}
		checksum := crc32.ChecksumIEEE(response.Bytes())
		if first, isKnown := c.checksums.LoadOrStore(name, checksum); !isKnown {
			c.checks <- func() { c.checkAttesterResponse(beaconEpoch, indices, response.Bytes(), dueAt) }
		} else if first != checksum {
			log.Fatalf("two responses to request %s differ", name)
		}
	})
}

func (c *validatorClient) recordOutcome(name string, dueAt time.Time, err error) {
	if err != nil {
		c.lostCount.Add(1)
		c.addDuration(name+"_lost_after", time.Since(dueAt))
	} else {
		c.addDuration(name, time.Since(dueAt))
	}
}

// sendRequest sends a GET if body is nil, and returns an error unless the status is 200. It does not retry.
func (c *validatorClient) sendRequest(
	client *http.Client, deadline time.Time, path string, body []byte, output io.Writer,
) error {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request := fatal.RequireValue(http.NewRequestWithContext(ctx, method, c.url+path, bytes.NewReader(body)))
	request.Header.Set("Content-Type", getContentType(path))
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err := io.Copy(output, response.Body); err != nil || response.StatusCode == http.StatusOK {
		return err
	}
	return fmt.Errorf("%s: status %s", path, response.Status)
}

// followHeads opens a stream at openAt, and expects the heads between start and end.
func (c *validatorClient) followHeads(name string, openAt, start, end time.Time) {
	time.Sleep(time.Until(openAt))
	reader, writer := io.Pipe()
	go func() {
		writer.CloseWithError(c.sendRequest(c.oneShot, end.Add(dutyTimeout), headStreamPath+"?topics=head", nil, writer))
	}()
	arrivals := map[duty.Root]time.Time{}
	for event, err := range sse.Read(reader, nil) {
		var head headChange
		if err == nil && json.Unmarshal([]byte(event.Data), &head) == nil {
			arrivals[head.Block] = time.Now()
		}
	}
	at := c.chain.GetNextHeadTime(c.chain.GetElapsed(start))
	for ; c.chain.GetTime(at).Before(end); at = c.chain.GetNextHeadTime(at) {
		arrival, hasArrived := arrivals[c.chain.GetHead(at).Root]
		if lag := arrival.Sub(c.chain.GetTime(at)); hasArrived && lag < dutyTimeout {
			c.addDuration(name, lag)
		} else {
			c.recordOutcome(name, c.chain.GetTime(at), context.DeadlineExceeded)
		}
	}
}
