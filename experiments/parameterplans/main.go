// Command parameterplans writes short plans of the deterministic simulation that search for repeats and lost records.
// Any subset of the upstreams reports a wrong slot duration, slot schedule or Gloas epoch, while the operators restart,
// lose their disks and step their clocks. `seeds run DIRECTORY/*.yaml` runs them. The checker does not model wrong
// schedules and forks, so only its totals of repeats and lost records apply. journal/chain-parameters.md has those.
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
	slotCount, slotsPerEpoch = 96, 8
	operatorCount            = 4
)

func main() {
	firstSeed := flag.Uint64("first", 1, "first seed")
	planCount := flag.Uint64("count", 400, "number of plans")
	outputDirectory := flag.String("output-directory", ".", "existing directory for the files SEED.yaml")
	flag.Parse()
	for seed := *firstSeed; seed < *firstSeed+*planCount; seed++ {
		path := filepath.Join(*outputDirectory, fmt.Sprint(seed, ".yaml"))
		if err := os.WriteFile(path, []byte(generatePlan(seed)), 0o600); err != nil {
			log.Fatal(err)
		}
	}
}

// generator writes one plan. Its times are slots since genesis, with a fraction.
type generator struct {
	strings.Builder
	random                   *rand.Rand
	firstSlot, upstreamCount int
	slotDuration             time.Duration
	// frozenSlot is zero unless all upstreams freeze there with twice the slot duration. Their head is then current in
	// twice that slot.
	frozenSlot int
}

func generatePlan(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 0))
	g := &generator{
		random: random, firstSlot: drawElement(random, 24, 24, 4000) + random.IntN(slotsPerEpoch),
		upstreamCount: 1 + random.IntN(4), slotDuration: drawElement[time.Duration](random, 3, 6, 12) * time.Second,
	}
	if g.firstSlot < slotCount && random.IntN(3) == 0 {
		g.frozenSlot = g.firstSlot + 4 + random.IntN(2*slotsPerEpoch)
	}
	fmt.Fprintf(g, "seed: %d\nfirst_slot: %d\nslot_count: %d\nrequest_bound: 3s\n", seed, g.firstSlot, slotCount)
	g.addChain()
	fmt.Fprintf(g, "topology: {validator_count: 16, cluster_count: 2}\nqueries: {rate: 0.1}\n"+
		"daemon: {knows_network: %t, retention: %s}\n", random.IntN(2) == 0, 2*slotCount*g.slotDuration)
	g.addUpstreams()
	g.WriteString("faults:\n")
	g.addUpstreamFaults()
	for operator := range operatorCount {
		g.addOperatorFaults(operator)
	}
	return g.String()
}

func (g *generator) addChain() {
	fmt.Fprintf(g, "chain: {slot_duration: %s, slots_per_epoch: %d, sync_committee_size: 1, payload_committee_size: 1, "+
		"empty_slot_probability: %v", g.slotDuration, slotsPerEpoch, drawElement(g.random, 0, 0.2))
	if g.random.IntN(2) == 0 {
		fmt.Fprintf(g, `, gloas_epoch: "%d"`, g.drawEpoch())
	}
	if g.frozenSlot == 0 && g.random.IntN(3) == 0 {
		fmt.Fprintf(g, `, short_slot_epoch: "%d", short_slot_duration: %s`, g.drawEpoch(), g.slotDuration*5/6)
	}
	g.WriteString("}\n")
}

// addUpstreams gives half of the upstreams an outdated spec, which lacks the chain's forks and can have others.
func (g *generator) addUpstreams() {
	fmt.Fprintf(g, "upstreams:\n  count: %[1]d\n  per_operator: %[1]d\n  %s\n  nodes:\n", g.upstreamCount,
		drawElement(g.random, "latency_p50: 5ms\n  latency_p99: 30ms", "latency_p50: 150ms\n  latency_p99: 3s"))
	for range g.upstreamCount {
		g.WriteString("    - {max_latency: 3s")
		if g.random.IntN(2) == 0 {
			fmt.Fprintf(g, ", upgrade_time: %s", g.convertSlots(g.drawSlot()+drawElement(g.random, 0.0, slotCount)))
			if key := drawElement(g.random, "", "outdated_gloas_epoch", "outdated_short_slot_epoch"); key != "" {
				fmt.Fprintf(g, `, %s: "%d"`, key, g.drawEpoch())
			}
		}
		g.WriteString("}\n")
	}
}

func (g *generator) addUpstreamFaults() {
	if g.frozenSlot != 0 {
		targets := formatList(g.random.Perm(g.upstreamCount))
		g.addFault(float64(g.frozenSlot), slotCount, "upstream, mode: frozen, targets: "+targets)
		g.addFault(float64(g.frozenSlot), slotCount, "upstream, mode: wrong_spec, targets: "+targets)
	}
	for range 1 + g.random.IntN(5) {
		mode := drawElement(g.random, "cut_off", "cut_off", "hang", "wrong_spec", "frozen", "lagging", "minority_fork")
		targets := formatList(g.random.Perm(g.upstreamCount)[:1+g.random.IntN(g.upstreamCount)])
		g.addFault(g.drawSlot(), g.drawLength(3*slotsPerEpoch), "upstream, mode: "+mode+", targets: "+targets)
	}
}

// addOperatorFaults gives an operator a new host only in one plan of four, because such a process has nothing to test a
// spec against.
func (g *generator) addOperatorFaults(operator int) {
	targets, stops := fmt.Sprintf(", targets: [%d]", operator), []string{"kill", "reboot", "wipe", "wipe", "corrupt"}
	if operator == 0 && g.random.IntN(4) == 0 {
		stops = append(stops, "standby")
	}
	endSlot := float64(g.firstSlot + slotCount)
	start := float64(g.firstSlot) + 2 + g.drawLength(3*slotsPerEpoch)
	if g.frozenSlot != 0 {
		start = float64(2*g.frozenSlot) - 2 + g.drawLength(slotsPerEpoch)
	}
	for start < endSlot {
		length := g.drawLength(drawElement(g.random, 0.2, 3, 2*slotsPerEpoch))
		g.addFault(start, length, drawElement(g.random, stops...)+targets)
		start += length + g.drawLength(4*slotsPerEpoch)
	}
	if g.random.IntN(3) == 0 {
		step := drawElement(g.random, "-4h", "-40s", "40s", "4h")
		g.addFault(g.drawSlot(), g.drawLength(4), "clock_step, step: "+step+targets)
	}
}

func (g *generator) addFault(start, length float64, keys string) {
	fmt.Fprintf(g, "  - {kind: %s, slot: %d, offset: %s, duration: %s}\n",
		keys, int(start), g.convertSlots(start)%g.slotDuration*5/6, g.convertSlots(length))
}

// convertSlots returns a positive duration of whole milliseconds.
func (g *generator) convertSlots(slots float64) time.Duration {
	return max(time.Duration(slots*float64(g.slotDuration)).Truncate(time.Millisecond), time.Millisecond)
}

func (g *generator) drawLength(maxSlots float64) float64 { return g.random.Float64() * maxSlots }

func (g *generator) drawSlot() float64 { return float64(g.firstSlot) + g.drawLength(slotCount) }

// drawEpoch returns an epoch of the plan, or in one case of three an earlier one.
func (g *generator) drawEpoch() int {
	if g.random.IntN(3) == 0 {
		return 1 + g.random.IntN(g.firstSlot/slotsPerEpoch)
	}
	return int(g.drawSlot()) / slotsPerEpoch
}

func formatList(values []int) string { return strings.ReplaceAll(fmt.Sprint(values), " ", ", ") }

func drawElement[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }
