//go:build linux

package main

import (
	"bytes"
	"fmt"
	"log"
	"net"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

// recordedStream holds a response and the arrival times of its bytes. It is decoded after the measurement.
type recordedStream struct {
	cluster, token string
	members        []duty.ValidatorIndex
	data           []byte
	receipts       []receipt
}

// receipt is one read of a stream, which ended at offset.
type receipt struct {
	offset     int
	receivedAt time.Time
}

// listPeakStreams returns a stream for each of the largest clusters.
func (w *worker) listPeakStreams() []recordedStream {
	members := map[string][]duty.ValidatorIndex{}
	for _, validator := range w.listValidators() {
		members[validator.Cluster] = append(members[validator.Cluster], validator.Index)
	}
	streamCount := maxClusterStreamCount
	if w.PeakServer == beaconAPIServer {
		streamCount = headStreamCount
	}
	streams := make([]recordedStream, min(streamCount/w.Divisor, len(members)))
	for index := range streams {
		streams[index] = recordedStream{
			cluster: getClusterID(index), token: getTenantToken(index), members: members[getClusterID(index)],
		}
	}
	return streams
}

func runPeakStreams(config peakConfig) {
	w := newLoadWorker(config.Instance, config.Chain)
	streams := w.listPeakStreams()
	for index := range streams {
		streams[index].reserveMemory(w.SlotCount, w.PeakServer)
	}
	gcPercent := debug.SetGCPercent(-1)
	start := w.chain.GetSpec().SlotStart(peakFirstSlot)
	time.Sleep(time.Until(start.Add(-w.getConnectionLead())))
	var dialers errgroup.Group
	var readers sync.WaitGroup
	dialers.SetLimit(queryConnectionCount)
	for index := range streams {
		dialers.Go(func() error {
			streams[index].startRecording(w, &config, &readers)
			return nil
		})
	}
	if fatal.ExitOnError(dialers.Wait()); time.Now().After(start) {
		log.Fatalf("the last stream connected %s after the first measured slot's start", time.Since(start))
	}
	readers.Wait()
	debug.SetGCPercent(gcPercent)
	if w.PeakServer == beaconAPIServer {
		w.checkHeadStreams(&config, streams)
	} else {
		w.checkPeakStreams(&config, streams)
	}
	w.printSamples()
}

// reserveMemory touches the pages, because a page fault in a virtual machine can take longer than a delivery.
func (s *recordedStream) reserveMemory(slotCount int, server peakServer) {
	rowCount := 2 * (len(s.members)*slotCount/slotsPerEpoch + 1)
	eventCount := slotCount + min(rowCount, 2*slotCount)
	if server == gatewayServer {
		eventCount = slotCount + rowCount
	}
	s.data = bytes.Repeat([]byte{1}, smallBufferSize+eventCount*streamHeaderSize+rowCount*streamRowSize)[:0]
	s.receipts = slices.Repeat([]receipt{{offset: 1}}, 4*slotCount)[:0]
}

// startRecording returns once the response has begun, and adds its reader to readers.
func (s *recordedStream) startRecording(w *worker, config *peakConfig, readers *sync.WaitGroup) {
	if w.PeakServer == beaconAPIServer {
		connection := s.openConnection(w, config.Address, headStreamPath+"?topics=head")
		readers.Go(func() { s.recordUntil(connection, w.chain.GetSpec().SlotStart(config.getLastSlot()+2)) })
		return
	}
	target := fmt.Sprintf("/v1/events?cluster=%s&from_slot=%d&to_slot=%d", s.cluster, peakFirstSlot, config.getLastSlot())
	connection := s.openConnection(w, config.Address, target)
	readers.Go(func() { s.recordResponse(connection) })
}

// openConnection returns once the response has begun. HTTP/1.0 has no chunk framing.
func (s *recordedStream) openConnection(w *worker, address, target string) net.Conn {
	connection := w.dialServer(address)
	fatal.ExitOnError(connection.SetDeadline(time.Now().Add(w.getMeasuredDuration() + waitTimeout)))
	fatal.RequireValue(fmt.Fprintf(connection, "GET %s HTTP/1.0\r\n%s\r\n", target, w.formatAuthorization(s.token)))
	fatal.ExitOnError(s.recordRead(connection))
	if !bytes.HasPrefix(s.data[min(len(s.data), len("HTTP/1.0")):], []byte(" 200 ")) {
		log.Fatalf("the stream of %s begins with %.200q, expected status 200", s.cluster, s.data)
	}
	return connection
}

func (s *recordedStream) recordResponse(connection net.Conn) {
	for !bytes.HasSuffix(s.data, []byte(endComment)) {
		if err := s.recordRead(connection); err != nil {
			log.Fatalf("read the stream of %s after %.200q: %v", s.cluster, s.data[max(0, len(s.data)-200):], err)
		}
	}
	connection.Close()
}

func (s *recordedStream) recordRead(connection net.Conn) error {
	s.data = slices.Grow(s.data, streamHeaderSize)
	count, err := connection.Read(s.data[len(s.data):cap(s.data)])
	if count == 0 {
		return err
	}
	s.data = s.data[:len(s.data)+count]
	s.receipts = append(s.receipts, receipt{len(s.data), time.Now()})
	return nil
}

// listDataLines yields the data of each event with the arrival time of its last byte.
func (s *recordedStream) listDataLines(yield func([]byte, time.Time) bool) {
	offset, receipts := 0, s.receipts
	for line := range bytes.Lines(s.data) {
		offset += len(line)
		for receipts[0].offset < offset {
			receipts = receipts[1:]
		}
		if data, isData := bytes.CutPrefix(line, []byte("data: ")); isData && !yield(data, receipts[0].receivedAt) {
			return
		}
	}
}
