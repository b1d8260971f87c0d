package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
)

// maxProcessorCount bounds the default of GOMAXPROCS. A burst of queries collects the small heap many times a second,
// and each collection stops every processor and waits for the slowest. See journal/expensive-requests.md.
const maxProcessorCount = 8

func limitProcessors() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxProcessorCount {
		runtime.GOMAXPROCS(maxProcessorCount)
	}
}

const (
	// The heap is mostly columns without pointers, so twice as many collections as by default cost little.
	maxHeadroomPercent = 50
	// minHeadroomBytes applies to a heap of over twice that size.
	minHeadroomBytes = 24 << 20
)

// heapBallastBytes exceeds what a gateway allocates while it connects to replicas with 120,000 validators.
const heapBallastBytes = 64 << 20

// heapBallast is never read or written, so it occupies no physical memory.
var heapBallast []byte

// allocateHeapBallast lets a gateway's heap grow by heapBallastBytes more between two collections. Its live heap is a
// few MiB, so a start would otherwise stop every processor for seven collections in 100 ms, which delays queries beyond
// their 50 ms on a busy host. See journal/gateway-histories.md.
func allocateHeapBallast() {
	if os.Getenv("GOGC") == "" && heapBallast == nil {
		heapBallast = make([]byte, heapBallastBytes)
	}
}

// tuneGarbageCollector changes a process-wide setting, which the library leaves to its host. See
// journal/daemon-footprint.md.
func tuneGarbageCollector() {
	if os.Getenv("GOGC") == "" {
		updateHeadroom(struct{}{})
	}
}

// updateHeadroom sets the growth of the heap between two collections, and runs again after the next one.
func updateHeadroom(struct{}) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(samples)
	scannableBytes := samples[1].Value.Uint64()
	if reloadCount.Load() > 0 {
		scannableBytes = 0
	}
	percent := getHeadroomPercent(samples[0].Value.Uint64(), scannableBytes)
	if percent != headroomPercent.Swap(percent) { // SetGCPercent stops every processor.
		debug.SetGCPercent(int(percent))
	}
	runtime.AddCleanup(new(*byte), updateHeadroom, struct{}{})
}

var (
	headroomPercent atomic.Uint64
	// reloadCount counts the parsed lists in memory. They are scannable, but the process has its peak then.
	reloadCount atomic.Int32
)

// startReload reduces the headroom until finishReload is called.
func startReload() (finishReload func()) {
	reloadCount.Add(1)
	return func() { reloadCount.Add(-1) }
}

// getHeadroomPercent lets a large heap grow by its scannable bytes, because a collection's cost follows
// those. The result is a multiple of 5, so that it seldom changes.
func getHeadroomPercent(liveBytes, scannableBytes uint64) uint64 {
	percent := 100 * max(scannableBytes, minHeadroomBytes) / max(liveBytes, 1)
	return min(max(percent/5*5, 5), maxHeadroomPercent)
}
