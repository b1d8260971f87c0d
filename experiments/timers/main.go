//go:build linux

// Command timers compares the wake-up error and CPU time of timer designs. journal/timers.md has the results.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"time"

	"bifrost.internal/dutyd/internal/fatal"
)

type options struct {
	processCount, waitCount, busyGoroutineCount int
	period, spread                              time.Duration
}

func main() {
	var options options
	flag.IntVar(&options.processCount, "processes", 300, "number of worker processes, each with GOMAXPROCS=2")
	flag.IntVar(&options.waitCount, "waits", 9, "number of waits per process")
	flag.IntVar(&options.busyGoroutineCount, "busy-goroutines", 0, "number of CPU-bound goroutines per process")
	flag.DurationVar(&options.period, "period", 667*time.Millisecond, "time between a process's deadlines")
	flag.DurationVar(&options.spread, "spread", time.Second,
		"range of the processes' phases; 0 gives all the same deadlines")
	runCount := flag.Int("runs", 3, "number of alternating runs of each design")
	workerDesign := flag.Int("worker-design", -1, "internal: index of the design that this worker measures")
	workerStart := flag.Int64("worker-start", 0, "internal: start of the measurement in Unix nanoseconds")
	flag.Parse()
	if options.processCount < 1 || options.waitCount < 1 {
		log.Fatalf("-processes %d and -waits %d must be positive", options.processCount, options.waitCount)
	}
	if *workerDesign >= 0 {
		runWorker(listDesigns()[*workerDesign].newWait(), time.Unix(0, *workerStart), options)
		return
	}
	fmt.Printf("%-22s %8s %8s %8s %16s\n", "design", "p50_us", "p99_us", "max_us", "cpu_us_per_wait")
	for range *runCount {
		for index, design := range listDesigns() {
			printSummary(design.name, measureDesign(index, options))
		}
	}
}

func measureDesign(designIndex int, options options) []result {
	executable, err := os.Executable()
	fatal.ExitOnError(err)
	start := time.Now().Add(200*time.Millisecond + time.Duration(options.processCount)*2*time.Millisecond)
	results := make([]result, options.processCount)
	var workers sync.WaitGroup
	for index := range results {
		workerStart := start.Add(options.spread * time.Duration(index) / time.Duration(options.processCount))
		command := exec.Command(executable, slices.Concat(os.Args[1:], []string{
			"-worker-design", strconv.Itoa(designIndex), "-worker-start", strconv.FormatInt(workerStart.UnixNano(), 10),
		})...)
		command.Env, command.Stderr = append(os.Environ(), "GOMAXPROCS=2"), os.Stderr
		workers.Go(func() {
			output, err := command.Output()
			fatal.ExitOnError(err)
			fatal.ExitOnError(json.Unmarshal(output, &results[index]))
		})
	}
	workers.Wait()
	return results
}

func printSummary(name string, results []result) {
	var total result
	for _, measured := range results {
		total.WakeupErrors = append(total.WakeupErrors, measured.WakeupErrors...)
		total.CPUTime += measured.CPUTime
	}
	slices.Sort(total.WakeupErrors)
	waitCount := len(total.WakeupErrors)
	getPercentile := func(percent int) int64 { return total.WakeupErrors[(waitCount-1)*percent/100].Microseconds() }
	fmt.Printf("%-22s %8d %8d %8d %16d\n", name, getPercentile(50), getPercentile(99), getPercentile(100),
		total.CPUTime.Microseconds()/int64(waitCount))
}
