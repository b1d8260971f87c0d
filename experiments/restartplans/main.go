// Command restartplans writes short plans of the deterministic simulation that search for repeats and lost records.
// Every operator restarts every few slots on a right clock, while reorgs and upstream faults move its attestations.
// `seeds run DIRECTORY/*.yaml` runs them, and journal/restart-rules.md has the results.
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

const (
	slotCount, slotsPerEpoch = 32, 8
	operatorCount            = 4
	headerFormat             = `seed: %d
first_slot: %d
slot_count: %d
request_bound: 3s
chain: {slot_duration: %s, slots_per_epoch: %d, sync_committee_size: 1, empty_slot_probability: %v}
topology: {validator_count: 16, cluster_count: 2}
daemon: {knows_network: %t, commit_lead: %s}
queries: {rate: 0.1}
upstreams: {count: %[9]d, per_operator: %[9]d, %s}
faults:
`
)

func main() {
	firstSeed := flag.Uint64("first", 1, "first seed")
	planCount := flag.Uint64("count", 1000, "number of plans")
	outputDirectory := flag.String("output-directory", ".", "existing directory for the files SEED.yaml")
	flag.Parse()
	for seed := *firstSeed; seed < *firstSeed+*planCount; seed++ {
		path := filepath.Join(*outputDirectory, fmt.Sprint(seed, ".yaml"))
		if err := os.WriteFile(path, []byte(generatePlan(seed)), 0o600); err != nil {
			log.Fatal(err)
		}
	}
}

// generator writes one plan. Its times count from the start of firstSlot.
type generator struct {
	strings.Builder
	random                   *rand.Rand
	firstSlot, upstreamCount int
	slotDuration             time.Duration
}

func generatePlan(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 0))
	g := &generator{
		random: random, firstSlot: drawElement(random, 24, 4000) + random.IntN(slotsPerEpoch),
		upstreamCount: 1 + random.IntN(3), slotDuration: drawElement[time.Duration](random, 2, 6, 12) * time.Second,
	}
	fmt.Fprintf(g, headerFormat, seed, g.firstSlot, slotCount, g.slotDuration, slotsPerEpoch, drawElement(random, 0, 0.2),
		random.IntN(2) == 0, drawElement(random, "0s", "0s", "0s", "100ms"), g.upstreamCount,
		drawElement(random, "latency_p50: 5ms, latency_p99: 30ms", "latency_p50: 150ms, latency_p99: 3s"))
	g.addChainFaults()
	for operator := range operatorCount {
		g.addOperatorFaults(operator)
	}
	return g.String()
}

func (g *generator) addChainFaults() {
	for range g.random.IntN(6) {
		start := g.drawSlots(0, slotCount)
		depth := (g.firstSlot+int(start/g.slotDuration))%slotsPerEpoch + 2 + drawElement(g.random, 0, 1, 1)*slotsPerEpoch
		g.addFault(start, 0, fmt.Sprint("reorg, depth: ", depth))
	}
	for range g.random.IntN(4) {
		mode := drawElement(g.random, "minority_fork", "minority_fork", "optimistic_fork", "other_chain", "wrong_spec",
			"frozen", "lagging", "hang", "cut_off", "wrong_dependent_root")
		targets := g.random.Perm(g.upstreamCount)[:1+g.random.IntN(g.upstreamCount)]
		keys := fmt.Sprintf("upstream, mode: %s, targets: %s", mode, strings.ReplaceAll(fmt.Sprint(targets), " ", ", "))
		g.addFault(g.drawSlots(0, slotCount), g.drawSlots(1, 2*slotsPerEpoch), keys)
	}
}

// addOperatorFaults uses two kinds of stops and one other fault, so that no kind masks another in every plan.
func (g *generator) addOperatorFaults(operator int) {
	stops := []string{"kill", "kill", "terminate", "reboot", "reboot", "restore", "wipe", "corrupt", "standby", "standby"}
	stops = []string{drawElement(g.random, stops...), drawElement(g.random, stops...)}
	other := drawElement(g.random, "failing_sync", "stalled_disk", "full_disk", "slow_disk, latency: 400ms", "pause",
		"remove_validators, validators: [1, 2, 3, 8, 9]", "read_error")
	targets := fmt.Sprintf(", targets: [%d]", operator)
	for start := g.drawSlots(1, 6); start < slotCount*g.slotDuration; {
		kind, duration := drawElement(g.random, stops...), g.drawSlots(0, drawElement(g.random, 0.2, 1, 3))
		switch kind {
		case "standby":
			duration = g.drawSlots(0, slotsPerEpoch+2)
		case "restore":
			kind += fmt.Sprint(", backup_age: ", min(g.drawSlots(0, slotsPerEpoch), start))
		}
		g.addFault(start, duration, kind+targets)
		if g.random.IntN(3) == 0 {
			g.addFault(max(start-g.drawSlots(0, 2), 0), g.drawSlots(0, 3), other+targets)
		}
		start += duration + g.drawSlots(0, drawElement(g.random, 0.3, 3, slotsPerEpoch))
	}
}

func (g *generator) addFault(start, duration time.Duration, keys string) {
	fmt.Fprintf(g, "  - {kind: %s, slot: %d, offset: %s, duration: %s}\n",
		keys, g.firstSlot+int(start/g.slotDuration), start%g.slotDuration, duration)
}

// drawSlots returns a positive duration of whole milliseconds, from lower to under upper slots.
func (g *generator) drawSlots(lower, upper float64) time.Duration {
	slots := lower + g.random.Float64()*(upper-lower)
	return max(time.Duration(slots*float64(g.slotDuration)).Truncate(time.Millisecond), time.Millisecond)
}

func drawElement[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }
