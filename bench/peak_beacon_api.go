//go:build linux

package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

const (
	// headStreamCount leaves room for the queries among the 1,250 connections that 20,000 descriptors permit.
	headStreamCount = 1000
	headStreamPath  = "/eth/v1/events"
)

// measureBeaconAPIPeak applies the peak load as stock clients would: each stream has the topic head, and each query
// is a request for one validator's attester duty in the current epoch.
func measureBeaconAPIPeak(w *worker) {
	w.PeakServer = beaconAPIServer
	measurePeak(w)
}

// headChange is a block that becomes the canonical head at dueAt.
type headChange struct {
	Block duty.Root `json:"block"`
	dueAt time.Time
}

// listHeadChanges returns those of the measured slots.
func (w *worker) listHeadChanges(lastSlot duty.Slot) (changes []headChange) {
	end := w.chain.GetSlotStart(lastSlot + 1)
	for at := w.chain.GetNextHeadTime(w.chain.GetSlotStart(peakFirstSlot)); at < end; at = w.chain.GetNextHeadTime(at) {
		changes = append(changes, headChange{w.chain.GetHead(at).Root, w.chain.GetTime(at)})
	}
	return changes
}

func (f *peakFloor) listHeadBroadcasts(lastSlot duty.Slot) (broadcasts []floorBroadcast) {
	for _, change := range f.listHeadChanges(lastSlot) {
		data := fmt.Appendf(nil, `event: head`+"\n"+`data: {"block":"%[1]s","state":"%[1]s",`+
			`"previous_duty_dependent_root":"%[1]s","current_duty_dependent_root":"%[1]s"}`+"\n\n", change.Block)
		broadcasts = append(broadcasts, f.newBroadcast(change.dueAt, data))
	}
	return broadcasts
}

// recordUntil is recordResponse for a stream without an end.
func (s *recordedStream) recordUntil(connection net.Conn, end time.Time) {
	defer connection.Close()
	err := connection.SetDeadline(end)
	for err == nil {
		err = s.recordRead(connection)
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		fatal.ExitOnError(fmt.Errorf("read a stream of head events: %w", err))
	}
}

// checkHeadStreams requires each stream to have only canonical heads, in order, and none of them twice or early. It
// counts the heads that a stream lacks, because the next head can arrive before the vote on one has ended.
func (w *worker) checkHeadStreams(config *peakConfig, streams []recordedStream) {
	changes, lags, skippedCount := w.listHeadChanges(config.getLastSlot()), map[duty.Root][]float64{}, 0
	for index := range streams {
		remaining := changes
		for data, receivedAt := range streams[index].listDataLines {
			var event headChange
			fatal.ExitOnError(json.Unmarshal(data, &event))
			position := slices.IndexFunc(remaining, func(change headChange) bool { return change.Block == event.Block })
			switch block, isKnown := w.chain.FindBlock(event.Block); {
			case position >= 0 && !receivedAt.Before(remaining[position].dueAt):
				lags[event.Block] = append(lags[event.Block], receivedAt.Sub(remaining[position].dueAt).Seconds()*1000)
				skippedCount += position
				remaining = remaining[position+1:]
			case !isKnown || (block.Slot >= peakFirstSlot && block.Slot <= config.getLastSlot()):
				fatal.ExitOnError(fmt.Errorf("stream %d has head %s, which is repeated, early or unknown", index, event.Block))
			}
		}
		skippedCount += len(remaining)
	}
	w.addValues("events/head_skipped", float64(skippedCount))
	for _, headLags := range lags {
		w.addBroadcastLags("head", headLags)
	}
}

// sendDutyRequest is sendQuery for the Beacon API. hasCanonicalRoot is false for an answer that a reorg has overtaken.
func (q *queryLoad) sendDutyRequest(
	connection net.Conn, reader *bufio.Reader, index duty.ValidatorIndex, scheduledAt time.Time,
) (latency time.Duration, hasCanonicalRoot bool) {
	epoch, content := q.chain.GetEpoch(q.getCurrentSlot()), fmt.Sprintf(`["%d"]`, index)
	fatal.RequireValue(fmt.Fprintf(connection, "POST /eth/v1/validator/duties/attester/%d HTTP/1.1\r\nHost: %s\r\n"+
		"Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", epoch, q.address, len(content), content))
	response, err := http.ReadResponse(reader, nil)
	fatal.ExitOnError(err)
	defer response.Body.Close()
	body := fatal.RequireValue(io.ReadAll(response.Body))
	latency = time.Since(scheduledAt)
	switch {
	case q.isFloor:
		q.countStatus(duty.Assigned)
		return latency, true
	case response.StatusCode == http.StatusServiceUnavailable:
		q.countStatus(duty.Unresolved)
		return latency, false
	case response.StatusCode != http.StatusOK:
		fatal.ExitOnError(fmt.Errorf("attester request: status %s: %s", response.Status, bytes.TrimSpace(body)))
	}
	q.countStatus(duty.Assigned)
	root := q.checkAttesterResponse(epoch, []duty.ValidatorIndex{index}, body, scheduledAt)
	return latency, root == q.chain.GetCanonicalRoot(duty.Attester, epoch, q.chain.GetElapsed(time.Now()))
}

// reorgWait separates one connection's requests that wait for the duties after the reorg. The Beacon API has no
// answer "unresolved", so the latency of those is that of the upstreams.
type reorgWait struct {
	reorgAt                time.Time
	hasNewDuties, hasEnded bool
}

// selectMetric returns the series of a request that has just been answered. The wait ends once the connection has the
// new duties and has sent its backlog, which isOnSchedule shows.
func (r *reorgWait) selectMetric(hasCanonicalRoot, isOnSchedule bool) string {
	r.hasEnded = r.hasEnded || (r.hasNewDuties && isOnSchedule)
	if r.hasEnded || time.Now().Before(r.reorgAt) {
		return queryMetric
	}
	r.hasNewDuties = r.hasNewDuties || hasCanonicalRoot
	return "query_during_refetch_ms"
}
