//go:build linux

// Command simultaneous measures the least lag of operators that fire at one instant on one host. Each operator is a
// thread that only sleeps, writes, syncs and sends. See journal/simultaneous-firing.md.
package main

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"bifrost.internal/dutyd/internal/fatal"
)

type options struct {
	operatorCount, firingCount, rowCount int
	period, lead                         time.Duration
	isPinned, isDirect                   bool
	congestionControl, directory         string
}

// The stages of a firing.
const (
	stageWoken = iota
	stageSynced
	stageReceived
	stageCount
)

// lagTable holds the time since the due time, indexed by stage, firing and operator.
type lagTable [stageCount][][]time.Duration

func main() {
	var o options
	flag.IntVar(&o.operatorCount, "operators", 16, "number of operators")
	flag.IntVar(&o.firingCount, "firings", 100, "number of firings")
	flag.IntVar(&o.rowCount, "rows", 1000, "duties per firing of the largest operator")
	flag.DurationVar(&o.period, "period", 667*time.Millisecond, "time between two firings")
	flag.DurationVar(&o.lead, "spin", 0, "wake this early and busy-wait")
	flag.BoolVar(&o.isPinned, "pin", false, "bind each operator to one CPU")
	flag.BoolVar(&o.isDirect, "direct", false, "write with O_DIRECT")
	flag.StringVar(&o.congestionControl, "congestion-control", "",
		"TCP congestion control of the senders; the default is the host's")
	flag.Parse()
	var err error
	o.directory, err = os.MkdirTemp("", "simultaneous-")
	fatal.ExitOnError(err)
	defer os.RemoveAll(o.directory)
	printLags(measureLags(&o))
}

func measureLags(o *options) *lagTable {
	// With spare processors, no thread waits for the Go scheduler after a system call.
	runtime.GOMAXPROCS(2*o.operatorCount + 2)
	debug.SetGCPercent(-1)
	var lags lagTable
	for stage := range lags {
		for range o.firingCount {
			lags[stage] = append(lags[stage], make([]time.Duration, o.operatorCount))
		}
	}
	var threads sync.WaitGroup
	startTime := time.Now().Add(2 * time.Second)
	for index := range o.operatorCount {
		operator := newOperator(o, index, startTime, &lags)
		threads.Go(operator.sendEvents)
		threads.Go(operator.receiveEvents)
	}
	threads.Wait()
	return &lags
}

// printLags prints p50/p99 over all operators, and the same for the last receipt of each firing.
func printLags(lags *lagTable) {
	for stage, name := range [stageCount]string{"woken", "synced", "received"} {
		printPercentiles(name, slices.Concat(lags[stage]...))
	}
	var lastReceipts []time.Duration
	for _, firing := range lags[stageReceived] {
		lastReceipts = append(lastReceipts, slices.Max(firing))
	}
	printPercentiles("last", lastReceipts)
	fmt.Println()
}

func printPercentiles(name string, samples []time.Duration) {
	slices.Sort(samples)
	fmt.Printf("%s %.2f/%.2f ",
		name, samples[len(samples)/2].Seconds()*1e3, samples[(len(samples)-1)*99/100].Seconds()*1e3)
}
