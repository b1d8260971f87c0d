package deterministic_test

import (
	"flag"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"bifrost.internal/dutyd/internal/sim/deterministic"
	"bifrost.internal/dutyd/test/require"
)

// coverageSeedCount is the number of seeds from which every counted path must be reached.
const coverageSeedCount = 1000

var (
	firstSeed  = flag.Uint64("first-seed", 1, "first seed of TestSeeds")
	seedCount  = flag.Uint64("seed-count", 40, "number of seeds in TestSeeds")
	slotCount  = flag.Int("slot-count", 200, "number of slots per seed in TestSeeds")
	printTrace = flag.Bool("print-trace", false, "print each scenario, input and effect of TestSeeds")
)

func TestSeeds(t *testing.T) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	var mutex sync.Mutex
	var total deterministic.Counts
	for offset := range *seedCount {
		group.Go(func() error {
			counts := runSeed(t, *firstSeed+offset, *slotCount)
			mutex.Lock()
			defer mutex.Unlock()
			total.Add(counts)
			return nil
		})
	}
	require.NoError(t, group.Wait())
	t.Logf("%d seeds:\n%s", *seedCount, total)
	for counter, count := range total {
		if count == 0 && *seedCount >= coverageSeedCount {
			t.Errorf("no seed reached the path %q", deterministic.Counter(counter))
		}
	}
}

func TestSeedsThatFoundDefects(t *testing.T) {
	for seed, slotCount := range map[uint64]int{2494: 1000, 3282: 1000, 6431: 1000, 6766: 1000, 3849881: 60, 11131418: 10, 20092999: 40} {
		runSeed(t, seed, slotCount)
	}
}

func runSeed(t *testing.T, seed uint64, slotCount int) deterministic.Counts {
	scenario := deterministic.GenerateScenario(seed, slotCount)
	var trace io.Writer
	if *printTrace {
		trace = os.Stdout
		fmt.Fprint(trace, scenario)
	}
	counts, err := deterministic.Run(scenario, trace)
	if err != nil {
		t.Errorf("seed %d: %v\nreplay: go test ./internal/sim/deterministic -run TestSeeds -first-seed %d -seed-count 1 -slot-count %d -print-trace", seed, err, seed, slotCount)
	}
	return counts
}
