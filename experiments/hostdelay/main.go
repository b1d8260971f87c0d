//go:build linux

// Command hostdelay measures the delays that a machine and its network add to any program. Run it as root beside
// a simulation to tell them from dutyd's own. See journal/host-delay.md.
package main

import (
	"flag"
	"fmt"
	"log"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// stallThreshold is the delay from which a sample gets its own line.
const stallThreshold = 20 * time.Millisecond

func main() {
	duration := flag.Duration("duration", 20*time.Second, "length of the measurement")
	listenAddress := flag.String("listen", "127.0.0.1:0",
		"address of the TCP echo server; arguments name the servers to measure")
	directory := flag.String("directory", ".", "directory on the disk to measure")
	flag.Parse()
	go func() { log.Fatal(serveEcho(*listenAddress)) }()
	var group errgroup.Group
	group.Go(func() error { return measureTimer("timer", *duration, func() error { return nil }) })
	group.Go(func() error { return measureDurableWrite(*directory, *duration) })
	for _, address := range flag.Args() {
		group.Go(func() error { return measureEcho(address, *duration) })
	}
	if err := group.Wait(); err != nil {
		log.Fatal(err)
	}
}

// printDelays prints each stall with the Unix time of its end, and then the distribution of all samples.
func printDelays(name string, duration time.Duration, measureDelay func() (time.Duration, error)) error {
	var delays []time.Duration
	errorCount := 0
	for start := time.Now(); time.Since(start) < duration; {
		delay, err := measureDelay()
		if err != nil {
			errorCount++
			continue
		}
		if delays = append(delays, delay); delay >= stallThreshold {
			fmt.Printf("stall %s end %.3f ms %.1f\n", name, float64(time.Now().UnixMilli())/1000, delay.Seconds()*1000)
		}
	}
	if len(delays) == 0 {
		return fmt.Errorf("%s: all %d samples failed", name, errorCount)
	}
	slices.Sort(delays)
	getQuantile := func(fraction float64) float64 { return delays[int(fraction*float64(len(delays)-1))].Seconds() * 1000 }
	fmt.Printf("total %s p50 %.2f p99 %.2f max %.2f errors %d\n",
		name, getQuantile(0.5), getQuantile(0.99), getQuantile(1), errorCount)
	return nil
}
