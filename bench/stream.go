//go:build linux

package main

import (
	"fmt"
	"iter"
	"net/http"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
	"bifrost.internal/dutyd/internal/sim/runner/workload"
)

// dataLine is the data of a server-sent event, and the time at which its last byte had been read.
type dataLine struct {
	data       []byte
	receivedAt time.Time
}

// getStreamBufferSize returns a size that holds any unfiltered event.
func (w *worker) getStreamBufferSize() int {
	return 2 * (streamHeaderSize + w.getRowsPerSlot()*streamRowSize)
}

// openDataLines connects at once. It yields each line delay after its arrival, and then reuses its data.
func openDataLines(url string, bufferSize int, delay time.Duration) iter.Seq[dataLine] {
	body := requireBody(http.MethodGet, url, nil)
	events, releaseData := workload.ReadEventData(body, bufferSize)
	readLines := func(yield func(dataLine) bool) {
		defer body.Close()
		for data, receivedAt := range events {
			if !yield(dataLine{data, receivedAt}) {
				return
			}
		}
	}
	return func(yield func(dataLine) bool) {
		for line := range timestampValues(readLines, delay) {
			if !yield(line) {
				return
			}
			releaseData(line.data)
		}
	}
}

func (d *daemon) getEventsURL(options duty.SubscribeOptions) string {
	url := fmt.Sprintf("%s/v1/events?from_slot=%d&to_slot=%d", d.getURL(), *options.FromSlot, *options.ToSlot)
	if options.Cluster != "" {
		url += "&cluster=" + options.Cluster
	}
	return url
}

// openEvents connects at once. It decodes each event delay after its arrival, and yields it with its arrival time.
func (d *daemon) openEvents(
	options duty.SubscribeOptions, bufferSize int, delay time.Duration,
) iter.Seq2[*duty.Event, time.Time] {
	lines := openDataLines(d.getEventsURL(options), bufferSize, delay)
	return func(yield func(*duty.Event, time.Time) bool) {
		for line := range lines {
			if !yield(decodeEvent(line.data), line.receivedAt) {
				return
			}
		}
	}
}

func decodeEvent(data []byte) *duty.Event {
	event := &duty.Event{}
	fatal.ExitOnError(event.UnmarshalJSON(data))
	return event
}

// recordStream measures the lag of one unfiltered subscriber, and the daemon's cost in the meantime.
func (w *worker) recordStream(d *daemon, options duty.SubscribeOptions) {
	events := d.openEvents(options, w.getStreamBufferSize(), checkDelay)
	// The stream ends at the last slot's deadline, so the interval starts at a deadline too.
	time.Sleep(time.Until(w.chain.GetSpec().SlotStart(*options.FromSlot).Add(-w.getMaxDrift())))
	initialCPUSeconds := d.readCPUSeconds()
	w.recordLag(options, events)
	w.addValues("cpu_per_epoch_s", (d.readCPUSeconds()-initialCPUSeconds)*slotsPerEpoch/float64(w.SlotCount))
	w.addValues("peak_rss_mib", d.getPeakResidentMiB())
}

func measureStream(w *worker) {
	d := w.startDaemon(tailLatency)
	options := w.selectMeasuredSlots()
	defer w.startFloor(options)()
	w.recordStream(d, options)
	w.addDuration("exit", d.terminateProcess())
}
