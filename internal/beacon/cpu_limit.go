package beacon

import (
	"iter"
	"runtime"

	"bifrost.internal/dutyd/duty"
)

// cpuSemaphore keeps one processor free of encoding and decoding. The Go runtime polls the network promptly only on
// an idle processor, so a query would otherwise wait for several preemptions of 10 ms. A holder must not block.
// See journal/latency-under-load.md.
var cpuSemaphore = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)-1))

// idsPerTimeSlice take about 0.2 ms to encode, like one read buffer to decode.
const idsPerTimeSlice = 4096

func acquireCPU() { cpuSemaphore <- struct{}{} }

func releaseCPU() { <-cpuSemaphore }

// runWithoutCPU lets a holder of cpuSemaphore call a function that can block.
func runWithoutCPU(blocking func() error) error {
	releaseCPU()
	defer acquireCPU()
	return blocking()
}

// yieldCPUPeriodically returns ids for a holder of cpuSemaphore, and lets those that wait for it take turns.
func yieldCPUPeriodically(ids iter.Seq[duty.Validator]) iter.Seq[duty.Validator] {
	return func(yield func(duty.Validator) bool) {
		idCount := 0
		for id := range ids {
			if idCount++; idCount%idsPerTimeSlice == 0 {
				releaseCPU()
				acquireCPU()
			}
			if !yield(id) {
				return
			}
		}
	}
}
