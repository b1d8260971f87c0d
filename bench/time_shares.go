//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// traceVariable makes the fetch cases log each request, if it is not empty.
const traceVariable = "BENCH_TRACE"

// threadSample holds the state letter of /proc/PID/task/TID/stat for each thread of a process.
type threadSample struct {
	at     time.Time
	states []byte
}

// sampleThreads samples the process every 2 ms until stop is called.
func sampleThreads(processID int) (stop func() []threadSample) {
	ctx, cancel := context.WithCancel(context.Background())
	var samples []threadSample
	var group sync.WaitGroup
	group.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			sample := threadSample{at: time.Now()}
			paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", processID)) // The pattern is valid.
			for _, path := range paths {
				content, _ := os.ReadFile(path) // A thread can have exited.
				if _, fields, isFound := bytes.Cut(content, []byte(") ")); isFound {
					sample.states = append(sample.states, fields[0])
				}
			}
			samples = append(samples, sample)
		}
	})
	return func() []threadSample {
		cancel()
		group.Wait()
		return samples
	}
}

// classifyActivity names the first of these that applies to the sample.
func classifyActivity(sample threadSample, requests []tracedRequest) string {
	isBetween := func(start, end time.Time) bool { return !sample.at.Before(start) && sample.at.Before(end) }
	isSending := func(r tracedRequest) bool {
		return isBetween(r.ReceivedAt, r.UploadedAt) || (!r.AnsweredAt.IsZero() && isBetween(r.AnsweredAt, r.DoneAt))
	}
	switch {
	case slices.Contains(sample.states, 'R'):
		return "computing"
	case slices.ContainsFunc(requests, isSending):
		return "sending"
	case slices.Contains(sample.states, 'D'):
		return "disk"
	case slices.ContainsFunc(requests, func(r tracedRequest) bool { return isBetween(r.ReceivedAt, r.DoneAt) }):
		return "waiting_for_upstream"
	default:
		return "waiting_for_timer"
	}
}

// recordTimeShares adds the phases of a job from start to end, and what the daemon did in that time.
func (w *worker) recordTimeShares(job string, start, end time.Time, samples []threadSample, requests []tracedRequest) {
	requests = slices.DeleteFunc(requests, func(r tracedRequest) bool {
		return r.DoneAt.Before(start) || r.ReceivedAt.After(end)
	})
	counts := map[string]int{"computing": 0, "sending": 0, "disk": 0, "waiting_for_upstream": 0, "waiting_for_timer": 0}
	for _, sample := range samples {
		counts[classifyActivity(sample, requests)]++
	}
	for activity, count := range counts {
		w.addValues(job+"_percent_"+activity, 100*float64(count)/float64(max(len(samples), 1)))
	}
	w.recordPhase(job+"_phase_lookup", start, end, requests, "/validators")
	resolvedAt := w.recordPhase(job+"_phase_attesters", start, end, requests, attesterRoute)
	var downloadBytes int64
	for _, r := range requests {
		if r.ReceivedAt.Before(resolvedAt) { // The request for the next epoch follows.
			downloadBytes += r.DownloadBytes
		}
		logRequest(fmt.Sprint(job, " of ", end.Sub(start).Round(time.Millisecond)), start, r)
	}
	w.addValues(job+"_download_mb", float64(downloadBytes)/1e6)
}

// logRequest logs r with its times in milliseconds since start, if traceVariable is set.
func logRequest(job string, start time.Time, r tracedRequest) {
	if os.Getenv(traceVariable) == "" {
		return
	}
	getOffset := func(at time.Time) int64 { return max(at.Sub(start).Milliseconds(), -1) }
	log.Printf("%s: node %d %s: received %d, uploaded %d, answered %d, done %d; %d up, %d down, cancelled %t",
		job, r.Node, r.Path,
		getOffset(r.ReceivedAt), getOffset(r.UploadedAt), getOffset(r.AnsweredAt), getOffset(r.DoneAt), r.UploadBytes,
		r.DownloadBytes, r.IsCancelled)
}

// recordPhase adds when the first request of a route that names many validators was received, and when the last was
// done. It returns the latter.
func (w *worker) recordPhase(metric string, start, end time.Time, requests []tracedRequest, route string) time.Time {
	var first, last time.Time
	for _, r := range requests {
		isOfRoute := strings.Contains(r.Path, route) && r.UploadBytes > maxProbeBodySize
		if !isOfRoute && (route != attesterRoute || !strings.HasSuffix(r.Path, committeesRoute)) {
			continue
		}
		if first.IsZero() {
			first = r.ReceivedAt
		}
		if !r.IsCancelled && r.DoneAt.After(last) && r.DoneAt.Before(end) {
			last = r.DoneAt
		}
	}
	if !last.IsZero() {
		w.addDuration(metric+"_start", first.Sub(start))
		w.addDuration(metric+"_end", last.Sub(start))
	}
	return last
}
