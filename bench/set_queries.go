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
	"sync"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

const stalledQueryCount = 300

// drawSlotPair returns the current slot or the next, as a client would that reads each slot's duties ahead.
func (w *worker) drawSlotPair() duty.Slot { return w.getCurrentSlot() + rand.N[duty.Slot](2) }

func requestSet(connection net.Conn, slot duty.Slot) {
	fatal.RequireValue(fmt.Fprintf(connection, "GET /v1/duties/attester/%d HTTP/1.1\r\nHost: localhost\r\n\r\n", slot))
}

// querySets requests whole slots in a closed loop until end, and returns the answers per second. The first answer with
// a checksum is checked against the chain after the loop, so that decoding does not limit the rate.
func (w *worker) querySets(address string, end time.Time, drawSlot func() duty.Slot) float64 {
	type answer struct {
		slot     duty.Slot
		checksum uint32
	}
	var bodies sync.Map
	var answerCount atomic.Int64
	var group sync.WaitGroup
	connectionCount := 64
	if w.ValidatorCount*w.Divisor <= 40_000 {
		connectionCount = 256
	}
	start := time.Now()
	for range connectionCount {
		connection := fatal.RequireValue(net.Dial("tcp", address))
		group.Go(func() {
			defer connection.Close()
			reader, body := bufio.NewReader(connection), make([]byte, w.getStreamBufferSize())
			for time.Now().Before(end) {
				slot := drawSlot()
				requestSet(connection, slot)
				response, err := http.ReadResponse(reader, nil)
				fatal.ExitOnError(err)
				length := fatal.RequireValue(io.ReadFull(response.Body, body[:response.ContentLength]))
				fatal.ExitOnError(response.Body.Close())
				key := answer{slot, crc32.ChecksumIEEE(body[:length])}
				if _, isKnown := bodies.LoadOrStore(key, nil); !isKnown {
					bodies.Store(key, bytes.Clone(body[:length]))
				}
				answerCount.Add(1)
			}
		})
	}
	group.Wait()
	rate := float64(answerCount.Load()) / time.Since(start).Seconds()
	for key, body := range bodies.Range {
		var result duty.SetResult
		fatal.ExitOnError(result.UnmarshalJSON(body.([]byte)))
		if slot := key.(answer).slot; result.Status != duty.Assigned {
			w.addValues("unresolved_slots", float64(slot))
		} else {
			fatal.ExitOnError(checkSetResult(w.chain, slot, &result, start))
		}
	}
	return rate
}

// requestSetsWithoutReading asks for different slots, so that one shared encoding cannot serve all clients.
func (w *worker) requestSetsWithoutReading(address string, end time.Time) {
	for index := range duty.Slot(stalledQueryCount) {
		connection := fatal.RequireValue(net.Dial("tcp", address))
		defer connection.Close()
		requestSet(connection, w.getCurrentSlot()/slotsPerEpoch*slotsPerEpoch+index%slotsPerEpoch)
	}
	time.Sleep(time.Until(end))
}

// measureSetThroughput saturates the daemon and a handler that writes the same bytes alternately, for two seconds each.
func measureSetThroughput(w *worker) {
	d, slot := w.startDaemon(noLatency), duty.Slot(startSlot+slotsPerEpoch)
	body := requireBody(http.MethodGet, fmt.Sprintf("%s/v1/duties/attester/%d", d.getURL(), slot), nil)
	defer body.Close()
	floorAddress := w.startFloorServer(floorConfig{Body: fatal.RequireValue(io.ReadAll(body))})
	measureRate := func(address string) float64 {
		return w.querySets(address, time.Now().Add(2*time.Second/time.Duration(min(w.Divisor, 4))), func() duty.Slot {
			return slot
		})
	}
	for range max(1, 5/w.Divisor) {
		rate, floorRate := measureRate(d.address), measureRate(floorAddress)
		w.addValues("sets_per_s", rate)
		w.addValues("floor_per_s", floorRate)
		w.addValues("floor_percent", 100*rate/floorRate)
	}
}
