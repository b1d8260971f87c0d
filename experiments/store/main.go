//go:build linux

// Command store compares the commit latency of storage designs. journal/store-engine.md has the results.
//
// The candidates alternate commit by commit, in a new random order each round, so that they see the same disk.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"sync"
	"time"
)

const maxCommitSize = 4 << 20

type settings struct {
	directory, pattern                               string
	commitSize, commitCount, warmupCount, storeCount int
	idleGap                                          time.Duration
}

// measurement is one candidate's open stores and their commit latencies.
type measurement struct {
	name      string
	engines   []engine
	latencies []time.Duration
}

func main() {
	var s settings
	flag.StringVar(&s.directory, "dir", os.TempDir(), "directory on the disk to measure")
	flag.StringVar(&s.pattern, "candidates", "", "regular expression that selects candidates")
	flag.IntVar(&s.commitSize, "size", 70_000, "bytes per commit")
	flag.IntVar(&s.commitCount, "commits", 200, "timed commits per store")
	flag.IntVar(&s.warmupCount, "warmup", 10, "untimed commits per store")
	flag.IntVar(&s.storeCount, "stores", 1, "stores that commit at the same instant")
	flag.DurationVar(&s.idleGap, "gap", 5*time.Millisecond, "idle time before each commit")
	flag.Parse()
	if err := runComparison(s); err != nil {
		log.Fatal(err)
	}
}

func runComparison(s settings) error {
	if min(s.commitSize, s.commitCount, s.storeCount) < 1 || s.warmupCount < 0 || s.commitSize > maxCommitSize {
		return fmt.Errorf("-size, -commits and -stores must be positive, -warmup not negative, and -size at most %d",
			maxCommitSize)
	}
	directory, err := os.MkdirTemp(s.directory, "store-comparison-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	measurements, err := openCandidates(directory, s)
	if err != nil {
		return err
	}
	for range s.warmupCount + s.commitCount {
		for _, index := range rand.Perm(len(measurements)) {
			if err := measurements[index].measureRound(s.idleGap); err != nil {
				return fmt.Errorf("%s: %w", measurements[index].name, err)
			}
		}
	}
	for _, m := range measurements {
		for _, e := range m.engines {
			if err := errors.Join(e.verifyLastCommit(), e.Close()); err != nil {
				return fmt.Errorf("%s: %w", m.name, err)
			}
		}
		m.printResult(s)
	}
	return nil
}

func openCandidates(directory string, s settings) (measurements []*measurement, err error) {
	pattern, err := regexp.Compile(s.pattern)
	if err != nil {
		return nil, err
	}
	for _, c := range listCandidates() {
		if !pattern.MatchString(c.name) {
			continue
		}
		m := &measurement{name: c.name, engines: make([]engine, s.storeCount)}
		for index := range m.engines {
			storeDirectory, err := os.MkdirTemp(directory, "")
			if err != nil {
				return nil, err
			}
			m.engines[index], err = c.open(storeDirectory, s.commitSize, s.warmupCount+s.commitCount)
			if err != nil {
				return nil, fmt.Errorf("open %s: %w", c.name, err)
			}
		}
		measurements = append(measurements, m)
	}
	return measurements, nil
}

func (m *measurement) measureRound(idleGap time.Duration) error {
	latencies, errs := make([]time.Duration, len(m.engines)), make([]error, len(m.engines))
	for _, e := range m.engines {
		e.prepareCommit()
	}
	time.Sleep(idleGap)
	// All stores share one start time, so that the wait for a thread counts as latency.
	start := time.Now()
	var group sync.WaitGroup
	for index, e := range m.engines {
		group.Go(func() {
			errs[index] = e.commitBatch()
			latencies[index] = time.Since(start)
		})
	}
	group.Wait()
	m.latencies = append(m.latencies, latencies...)
	return errors.Join(errs...)
}

func (m *measurement) printResult(s settings) {
	sorted := slices.Sorted(slices.Values(m.latencies[s.warmupCount*s.storeCount:]))
	getPercentile := func(percent int) float64 { return sorted[(len(sorted)-1)*percent/100].Seconds() * 1000 }
	fmt.Printf("%-30s size=%d stores=%d p50=%.2f p99=%.2f max=%.2f ms\n",
		m.name, s.commitSize, s.storeCount, getPercentile(50), getPercentile(99), getPercentile(100))
}
