package operator

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"

	"bifrost.internal/dutyd/internal/sim/history"
)

const (
	minSampleInterval = 5 * time.Second
	// maxSampleCount bounds the periodic samples of a whole run, and so the size of its histories.
	maxSampleCount = 200_000
	// finalSampleMargin is how long before a planned exit the last sample is taken.
	finalSampleMargin = 200 * time.Millisecond
	scrapeTimeout     = 150 * time.Millisecond
)

func (s *Supervisor) sampleResources(ctx context.Context) {
	for s.shard.Clock.WaitUntil(ctx, s.getNextSampleTime()) {
		if daemon := s.getDaemon(); daemon != nil {
			sample := history.Resources{Operator: s.index, At: s.shard.Clock.Now()}
			readProcessUsage(daemon.GetID(), &sample)
			sample.DiskBytes, sample.GoroutineCount = measureDirectorySize(
				s.getDataDirectory(primaryHost),
			), s.scrapeGoroutineCount(
				ctx,
			)
			s.shard.Recorder.Append(&sample)
		}
	}
}

func (s *Supervisor) getNextSampleTime() time.Duration {
	p := s.shard.Plan
	runDuration := p.Scenario.GetEndTime() - p.Scenario.GetLaunchTime()
	next := s.getNextPeriodicTime(max(minSampleInterval, runDuration/maxSampleCount*time.Duration(len(p.Operators))))
	// The samples at the end of the run are spread over one second.
	finalTimes := []time.Duration{p.Scenario.GetEndTime() + s.getPhase(time.Second)}
	for _, fault := range s.faults {
		if fault.Kind.GetTraits().StopsProcess {
			finalTimes = append(finalTimes, fault.Start-finalSampleMargin)
		}
	}
	for _, finalTime := range finalTimes {
		if finalTime > s.shard.Clock.Now() {
			next = min(next, finalTime)
		}
	}
	return next
}

// readProcessUsage leaves the values unmeasured on a system without /proc.
func readProcessUsage(processID int, sample *history.Resources) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return
	}
	if stat, err := process.Stat(); err == nil {
		sample.CPUTime = time.Duration(stat.CPUTime() * float64(time.Second)).Round(time.Millisecond)
	}
	if status, err := process.NewStatus(); err == nil {
		sample.RSSBytes, sample.PeakRSSBytes = int64(status.VmRSS), int64(status.VmHWM)
	}
	if count, err := process.FileDescriptorsLen(); err == nil {
		sample.FileDescriptorCount = int64(count)
	}
}

// measureDirectorySize skips files that are deleted during the walk.
func measureDirectorySize(directory string) (byteCount int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			byteCount += info.Size()
		}
		return nil
	})
	return byteCount
}

// scrapeGoroutineCount returns zero if the daemon does not answer, for example while it is paused.
func (s *Supervisor) scrapeGoroutineCount(ctx context.Context) (count int64) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	transport := &http.Transport{DisableKeepAlives: true, DisableCompression: true}
	metrics, _ := s.shard.ReadURL(ctx, transport, s.shard.Placement.Operators[s.index].Address.GetURL()+"/metrics")
	_, value, _ := bytes.Cut(metrics, []byte("\ngo_goroutines "))
	_, _ = fmt.Fscan(bytes.NewReader(value), &count)
	return count
}
