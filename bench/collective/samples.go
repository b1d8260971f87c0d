//go:build linux

package main

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"bifrost.internal/dutyd/internal/sim/runner"
	"bifrost.internal/dutyd/internal/sim/runner/placement"
	"bifrost.internal/dutyd/internal/sim/runner/shard"
)

const (
	samplesFileName = "samples.json.gz"
	sampleInterval  = 200 * time.Millisecond
)

// shardSamples is what a shard measures beside its history. Times are on its host's clock.
type shardSamples struct {
	Machine []machineSample
	// Metrics maps a node's index to the sums of its metrics over their labels, in the last slot.
	Metrics map[int]map[string]float64
	// ReadyTimes and RefetchTimes map a node's index to the times at which it logged that it is ready, and that it has
	// the attesters of a new root.
	ReadyTimes, RefetchTimes map[int][]time.Time
}

// machineSample holds counters of the whole machine. Times are in seconds.
type machineSample struct {
	At                                  time.Time
	User, Kernel, Idle, IOWait, Steal   float64
	CPUStall, IOStall, NetworkByteCount float64
}

func (s *shardSamples) sampleMachine(ctx context.Context, options *runner.Options) error {
	proc, err := procfs.NewDefaultFS()
	for ticks := time.Tick(sampleInterval); err == nil && ctx.Err() == nil; <-ticks {
		stat, statErr := proc.Stat()
		cpu, cpuErr := proc.PSIStatsForResource("cpu")
		disk, diskErr := proc.PSIStatsForResource("io")
		devices, networkErr := proc.NetDev()
		if err = errors.Join(statErr, cpuErr, diskErr, networkErr); err != nil {
			break
		}
		// A tunnel's bytes also count on the device below it, so only the busiest device is used.
		var byteCount uint64
		for name, device := range devices {
			if isLoopback := name == "lo"; isLoopback == options.Sharding.Local.IsLoopback() {
				byteCount = max(byteCount, device.RxBytes+device.TxBytes)
			}
		}
		total := stat.CPUTotal
		s.Machine = append(s.Machine, machineSample{
			At: time.Now(), User: total.User + total.Nice, Kernel: total.System + total.IRQ + total.SoftIRQ,
			Idle: total.Idle, IOWait: total.Iowait, Steal: total.Steal, CPUStall: float64(cpu.Some.Total) / 1e6,
			IOStall: float64(disk.Some.Total) / 1e6, NetworkByteCount: float64(byteCount),
		})
	}
	return err
}

var metricLine = regexp.MustCompile(`(?m)^(dutyd_\w+_(?:sum|count|total)|process_cpu_seconds_total)(?:\{.*\})? (\S+)$`)

// scrapeNodes reads the metrics of this shard's nodes after the last due time. It skips a node that is down.
func (s *shardSamples) scrapeNodes(ctx context.Context, options *runner.Options) error {
	scenario := options.Plan.Scenario
	placed, err := placement.New(options.Plan, options.Sharding.Shards)
	if err != nil {
		return err
	}
	token, _ := os.ReadFile(options.AuthTokenPath) // The runner reports an error.
	client := shard.Shard{AuthToken: strings.TrimSpace(string(token))}
	runDuration := scenario.GetEndTime() - scenario.GetLaunchTime()
	select {
	case <-ctx.Done():
		return nil
	case <-time.After(time.Until(options.Sharding.LaunchTime.Add(runDuration - scenario.Chain.SlotDuration/5))):
	}
	s.Metrics = map[int]map[string]float64{}
	for index, service := range placed.Operators {
		if service.Shard != options.Sharding.Local {
			continue
		}
		text, _ := client.ReadURL(ctx, http.DefaultTransport, service.Address.GetURL()+"/metrics")
		s.Metrics[index] = map[string]float64{}
		for _, match := range metricLine.FindAllSubmatch(text, -1) {
			value, err := strconv.ParseFloat(string(match[2]), 64)
			if err != nil {
				return fmt.Errorf("metrics of node %d: %w", index, err)
			}
			s.Metrics[index][string(match[1])] += value
		}
	}
	return nil
}

var logLine = regexp.MustCompile(`(?m)^time=(\S+) level=INFO msg=(ready|"reorg changed duties" type=attester) `)

func (s *shardSamples) readLogs(options *runner.Options) error {
	s.ReadyTimes, s.RefetchTimes = map[int][]time.Time{}, map[int][]time.Time{}
	directory := filepath.Join(options.StateDirectory, filepath.Base(options.GetHistoryDirectory()))
	for index, node := range options.Plan.Operators {
		text, err := os.ReadFile(filepath.Join(directory, node.Name, "dutyd.log"))
		if err != nil && !errors.Is(err, os.ErrNotExist) { // The node can be on another shard.
			return err
		}
		for _, match := range logLine.FindAllSubmatch(text, -1) {
			loggedAt, err := time.Parse(time.RFC3339, string(match[1]))
			if err != nil {
				return fmt.Errorf("log of %s: %w", node.Name, err)
			}
			times := s.RefetchTimes
			if string(match[2]) == "ready" {
				times = s.ReadyTimes
			}
			times[index] = append(times[index], loggedAt)
		}
	}
	return nil
}

func (s *shardSamples) writeFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	return cmp.Or(json.NewEncoder(compressor).Encode(s), compressor.Close(), file.Close())
}

func readSamples(path string) (samples *shardSamples, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(bufio.NewReader(file))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return samples, json.NewDecoder(decompressor).Decode(&samples)
}
