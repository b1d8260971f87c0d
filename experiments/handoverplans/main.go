// Command handoverplans writes plans of the deterministic simulation in which one operator is replaced by a standby,
// restored, wiped or rebooted on a clock that is 1.5 to 20 s off. The plans use only keys that release 0.3.0 reads, so
// `seeds run DIRECTORY/*.yaml` of either release runs them. journal/restart-rules.md compares the repeats.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const headerFormat = `seed: %d
first_slot: 64
slot_count: 30
request_bound: 3s
chain: {slot_duration: %s, slots_per_epoch: 8, sync_committee_size: 1, empty_slot_probability: %v}
topology: {validator_count: 16, cluster_count: 2}
queries: {rate: 0.1}
upstreams: {count: %[4]d, per_operator: %[4]d, %s}
faults:
`

func main() {
	firstSeed := flag.Uint64("first", 1, "first seed")
	planCount := flag.Uint64("count", 1200, "number of plans")
	outputDirectory := flag.String("output-directory", ".", "existing directory for the files SEED.yaml")
	flag.Parse()
	for seed := *firstSeed; seed < *firstSeed+*planCount; seed++ {
		path := filepath.Join(*outputDirectory, fmt.Sprint(seed, ".yaml"))
		if err := os.WriteFile(path, []byte(generatePlan(seed)), 0o600); err != nil {
			log.Fatal(err)
		}
	}
}

func generatePlan(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 0))
	slotDuration := drawElement[time.Duration](random, 2, 6, 12) * time.Second
	var document strings.Builder
	fmt.Fprintf(&document, headerFormat, seed, slotDuration, drawElement(random, 0, 0.3), 1+random.IntN(3),
		drawElement(random, "latency_p50: 5ms, latency_p99: 30ms", "latency_p50: 150ms, latency_p99: 3s"))

	slot, offset := 72+random.IntN(8), drawDuration(random, 0, slotDuration)
	addFault := func(duration time.Duration, keys string) {
		fmt.Fprintf(&document, "  - {%s, slot: %d, offset: %s, duration: %s, targets: [0]}\n", keys, slot, offset, duration)
	}
	step := drawElement[time.Duration](random, 1500, 2000, 2700, 4000, 8000, 20000) * time.Millisecond
	step *= drawElement[time.Duration](random, -1, 1)
	stepDuration := drawDuration(random, 2*slotDuration, 4*slotDuration)
	addFault(stepDuration, fmt.Sprint("kind: clock_step, step: ", step))
	if kind := drawElement(random, "standby", "standby", "restore, backup_age: 10s", "wipe", "reboot"); kind == "standby" {
		addFault(stepDuration, "kind: standby")
	} else {
		addFault(drawDuration(random, 100*time.Millisecond, slotDuration), "kind: "+kind)
	}
	if random.Float64() < 0.4 {
		mode := drawElement(random, "hang", "frozen", fmt.Sprint("wrong_clock, step: ", step))
		addFault(stepDuration+2*time.Second, "kind: upstream, mode: "+mode)
	}
	return document.String()
}

func drawElement[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// drawDuration returns whole milliseconds in [lower, upper).
func drawDuration(random *rand.Rand, lower, upper time.Duration) time.Duration {
	return (lower + time.Duration(random.Int64N(int64(upper-lower)))).Truncate(time.Millisecond)
}
