//go:build linux

package main

import (
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
	"bifrost.internal/dutyd/internal/sim/runner/workload"
)

const (
	maxClusterStreamCount = 10_000
	// disconnectLead is how long before the last aggregation all streams disconnect.
	disconnectLead = 120 * time.Millisecond
)

// clusterStreams is one subscriber for each of the largest clusters.
type clusterStreams struct {
	*worker
	validators []duty.Validator
	fromSlot   duty.Slot
	// attestationCounts has an element per slot from fromSlot.
	attestationCounts []atomic.Int64
	// lostCount counts the duty events that a live stream received with a status other than fired.
	lostCount, liveCount atomic.Int64
}

// followClusters connects every subscriber at once, and disconnects them at once shortly before a due time.
// A replaying subscriber starts replayLag slots behind, and is live from its first slot event that is not missed.
func (w *worker) followClusters(config *loadConfig) {
	s := &clusterStreams{worker: w, validators: w.listValidators(), fromSlot: config.FirstSlot}
	if config.Kind == replayLoad {
		s.fromSlot = max(config.StoredSlot, config.FirstSlot-replayLag)
		w.addValues("replayed_slots", float64(config.FirstSlot-min(config.FirstSlot, s.fromSlot)))
	}
	s.attestationCounts = make([]atomic.Int64, config.LastSlot+1-s.fromSlot)
	streamCount := min(maxClusterStreamCount/w.Divisor, w.ValidatorCount/meanClusterSize)
	start, end := time.Now(), w.getDueTime(duty.Aggregator, config.LastSlot).Add(-disconnectLead)
	var group sync.WaitGroup
	clusters := map[string]bool{}
	for index := range streamCount {
		cluster := getClusterID(index)
		clusters[cluster] = true
		group.Go(func() {
			connection, err := (&net.Dialer{Deadline: end}).Dial("tcp", config.Address)
			if err != nil {
				return // The stream counts as behind.
			}
			defer connection.Close()
			fatal.ExitOnError(connection.SetDeadline(end))
			// HTTP/1.0 has no chunk framing, so the response can be read from the socket.
			_, _ = fmt.Fprintf(connection, "GET /v1/events?cluster=%s&from_slot=%d HTTP/1.0\r\n\r\n", cluster, s.fromSlot)
			s.readEvents(connection, cluster, start)
		})
	}
	group.Wait()
	w.addValues("streams_behind", float64(int64(streamCount)-s.liveCount.Load()))
	w.addValues("cluster_lost_events", float64(s.lostCount.Load()))
	if s.liveCount.Load() == int64(streamCount) {
		s.checkAttestationCounts(clusters)
	}
}

func (s *clusterStreams) readEvents(stream io.Reader, cluster string, start time.Time) {
	nextSlot, isLive, liveSlot := s.fromSlot, false, duty.Slot(0)
	events, _ := workload.ReadEventData(stream, smallBufferSize)
	var lags []float64
	defer func() { s.addValues("cluster_lag_ms", lags...) }()
	for data, receivedAt := range events {
		event := decodeEvent(data)
		if event.Kind == duty.SlotEvent {
			nextSlot++
		}
		if event.Slot+1 != nextSlot {
			fatal.ExitOnError(fmt.Errorf("cluster %s received event %s in slot %d", cluster, event.ID, nextSlot-1))
		}
		if event.Kind == duty.SlotEvent && event.Status != duty.Missed && !isLive {
			isLive, liveSlot = true, event.Slot
			s.liveCount.Add(1)
			s.addValues("until_live_s", time.Since(start).Seconds())
		}
		if event.Kind == duty.DutyEvent && isLive && event.Slot > liveSlot {
			lags = append(lags, receivedAt.Sub(s.getDueTime(event.Type, event.Slot)).Seconds()*1000)
			if event.Status != duty.Fired {
				s.lostCount.Add(1)
			}
		}
		for _, index := range event.Validators {
			if s.validators[index].Cluster != cluster {
				fatal.ExitOnError(fmt.Errorf("cluster %s received validator %d of %s", cluster, index, s.validators[index].Cluster))
			}
		}
		if event.Kind == duty.DutyEvent && event.Type == duty.Attester {
			s.attestationCounts[event.Slot-s.fromSlot].Add(int64(len(event.Validators)))
		}
	}
}

// checkAttestationCounts leaves out the last slot, during which the streams disconnect.
func (s *clusterStreams) checkAttestationCounts(clusters map[string]bool) {
	missingCount := int64(0)
	for offset := range len(s.attestationCounts) - 1 {
		slot := s.fromSlot + duty.Slot(offset)
		for _, index := range listAssigned(s.chain, duty.Attester, slot, getFinalRoot(s.chain, duty.Attester, slot)) {
			if clusters[s.validators[index].Cluster] {
				missingCount++
			}
		}
		missingCount -= s.attestationCounts[offset].Load()
	}
	s.addValues("missing_attestations", float64(missingCount))
}
