//go:build linux

// Command syncwait compares ways to wake at a due time and make one write durable, on a machine that is idle in
// between. The methods alternate in random order. See journal/wakeup-count.md.
package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	recordSize = 64 << 10
	// recordCount is the number of records after which a file is overwritten from its start.
	recordCount = 64
)

func main() {
	roundCount := flag.Int("rounds", 1000, "number of samples per method")
	idleTime := flag.Duration("idle", 15*time.Millisecond, "sleep before each sample")
	directory := flag.String("directory", ".", "directory on the disk to measure")
	interruptCPU := flag.Int("interrupt-cpu", runtime.NumCPU()-1,
		"CPU that receives the disk's interrupts, from /proc/interrupts")
	flag.Parse()
	if err := compareMethods(*directory, *roundCount, *idleTime, *interruptCPU); err != nil {
		log.Fatal(err)
	}
}

func compareMethods(directory string, roundCount int, idleTime time.Duration, interruptCPU int) error {
	runtime.LockOSThread()
	var defaultCPUs unix.CPUSet
	cleanFile, openErr := os.Open(directory)
	record, mapErr := unix.Mmap(-1, 0, recordSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err := errors.Join(openErr, mapErr, unix.SchedGetaffinity(0, &defaultCPUs),
		unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0)); err != nil {
		return err
	}
	defer cleanFile.Close()
	for index := range record {
		record[index] = byte(index)
	}
	methods := listMethods(int(cleanFile.Fd()), defaultCPUs, interruptCPU)
	files, lags := make([]*os.File, len(methods)), make([][]time.Duration, len(methods))
	for index := range methods {
		file, err := createFile(directory, methods[index].openFlags)
		if err != nil {
			return err
		}
		defer file.Close()
		files[index] = file
	}
	for round := range roundCount {
		for _, index := range rand.Perm(len(methods)) {
			lag, err := methods[index].measureLag(files[index], record, int64(round%recordCount)*recordSize, idleTime)
			if err != nil {
				return fmt.Errorf("%s: %w", methods[index].name, err)
			}
			lags[index] = append(lags[index], lag)
		}
	}
	for index, samples := range lags {
		slices.Sort(samples)
		getQuantile := func(fraction float64) float64 { return samples[int(fraction*float64(roundCount-1))].Seconds() * 1000 }
		fmt.Printf("%-24s p50 %.2f p90 %.2f p99 %.2f\n",
			methods[index].name, getQuantile(0.5), getQuantile(0.9), getQuantile(0.99))
	}
	return nil
}

// createFile returns a zero-filled, synced file that has no name.
func createFile(directory string, openFlags int) (*os.File, error) {
	filled, err := os.CreateTemp(directory, "syncwait-")
	if err != nil {
		return nil, err
	}
	defer os.Remove(filled.Name())
	_, err = filled.Write(make([]byte, recordCount*recordSize))
	if err := cmp.Or(err, filled.Sync(), filled.Close()); err != nil {
		return nil, err
	}
	return os.OpenFile(filled.Name(), os.O_WRONLY|openFlags, 0)
}
