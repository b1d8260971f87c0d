//go:build history

package history

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

var (
	binaryDirectory = flag.String("bin-dir", "", "absolute path of the directory with dutyd and dutysim")
	outputDirectory = flag.String("output-dir", "", "absolute path of the directory for stores, logs and records")
	validatorCount  = flag.Int("validator-count", 120_000, "number of validators of each operator")
	maxClockError   = flag.Duration("clock-error", maxDrift, "error of the fastest and of the slowest clock")
)

// The record spans an epoch's start, where the fence after a history loss ends.
const (
	firstSlot     = 120
	faultSlot     = 121
	recoverySlot  = 124
	nextEpochSlot = 128
	lastSlot      = 131
)

// nodeFaults start when attestations of faultSlot are due on the node. Each returns the function that ends it.
var nodeFaults = map[string]func(n *node) func(){
	"kill": func(n *node) func() {
		n.Kill()
		return func() { n.start() }
	},
	"restart": func(n *node) func() {
		n.terminate()
		n.start()
		return func() {}
	},
	"pause": func(n *node) func() {
		n.SendSignal(syscall.SIGSTOP)
		return func() { n.SendSignal(syscall.SIGCONT) }
	},
	"wipe": func(n *node) func() {
		n.Kill()
		n.removeDirectories()
		n.start()
		return func() {}
	},
	"restore": func(n *node) func() {
		n.saveBackup()
		return func() {
			n.terminate()
			n.restoreBackup()
		}
	},
	"stalled_disk": injectFaults(faults{"sync_stalled": true}),
	"full_disk":    injectFaults(faults{"disk_full": true}),
	"clock_step":   injectFaults(faults{"clock_offset_ms": 30_000}),
}

// linkFaults need a proxy between the gateway and each replica.
var linkFaults = map[string]func(n *node) func(){
	"link_down": func(n *node) func() {
		n.link.isDown.Store(true)
		return func() { n.link.isDown.Store(false) }
	},
	"link_stalled": func(n *node) func() {
		n.link.isStalled.Store(true)
		return func() { n.link.isStalled.Store(false) }
	},
}

// replicaFaults are outside a plain node's assumptions.
var replicaFaults = map[string]func(n *node) func(){
	"fork": func(n *node) func() {
		t, url := n.operator.t, n.upstream.getURL()+"/admin/faults"
		require.NoError(t, fetchJSON(t.Context(), url, faults{"kind": "minority_fork"}, nil))
		return func() { harness.SendRequest(t, httpClient, http.MethodDelete, url) }
	},
	"fast_host": shiftHostClock(15 * time.Second),
	"slow_host": shiftHostClock(-15 * time.Second),
}

func injectFaults(values faults) func(n *node) func() {
	return func(n *node) func() {
		n.applyFaults(values)
		return func() { n.applyFaults(faults{}) }
	}
}

// shiftHostClock reboots the node and its upstream with the same clock error, so that the node cannot detect it.
func shiftHostClock(offset time.Duration) func(n *node) func() {
	return func(n *node) func() {
		reboot := func(offset time.Duration) {
			n.Kill()
			n.upstream.Kill()
			require.NoError(n.operator.t, os.RemoveAll(filepath.Join(n.operator.directory, n.name+"-runtime")))
			n.upstream.start("--clock-offset", offset.String())
			n.writeFaults(faults{"clock_offset_ms": (n.clockError + offset).Milliseconds()})
			n.start()
		}
		reboot(offset)
		return func() { reboot(0) }
	}
}

// applyFault runs fault from a random time up to 10 ms after a due instant, in which the node saves and sends its vote.
func applyFault(n *node, fault func(n *node) func()) {
	n.waitUntilDue(faultSlot, rand.N(10*time.Millisecond))
	endFault := fault(n)
	n.operator.waitUntil(recoverySlot, -time.Second)
	n.operator.logStep("%s has the fault; replica states are %s", n.name, n.operator.fetchReplicaStates())
	n.operator.waitUntil(recoverySlot, 2*time.Second)
	endFault()
}

// waitForAllVoting waits for the condition under which docs/replicas.md permits work on the next replica.
// It returns false if lastSlot starts first.
func (o *operator) waitForAllVoting() bool {
	time.Sleep(2 * time.Second) // The gateway's status must first show the previous step.
	for strings.Count(o.fetchReplicaStates(), "voting") < len(o.nodes) {
		if o.getSlot(time.Now()) >= lastSlot {
			o.logStep("replica states are still %s", o.fetchReplicaStates())
			return false
		}
		time.Sleep(100 * time.Millisecond)
	}
	o.logStep("all replicas are voting")
	return true
}

func (o *operator) requireAllVoting() {
	if !o.waitForAllVoting() {
		o.t.Fatalf("a replica has not recovered by slot %d", lastSlot)
	}
}

// restartGateway ends the gateway with stop, and starts it again after downtime.
func (o *operator) restartGateway(stop func(), downtime time.Duration) {
	start := time.Now()
	stop()
	time.Sleep(downtime)
	o.gateway.start()
	o.waitForOK("/livez")
	o.Downtimes = append(o.Downtimes, interval{start, time.Now()})
}

func (o *operator) addOutage(fromSlot, toSlot int) {
	o.Outages = append(o.Outages, interval{o.getSlotStart(fromSlot), o.getSlotStart(toSlot + 1)})
}

// killGatewayInEachSlot kills the gateway near a due instant or a slot's end. fault, if not nil, lasts throughout.
func killGatewayInEachSlot(fault func(n *node) func()) func(o *operator) {
	return func(o *operator) {
		if fault != nil {
			o.nodes[0].waitUntilDue(firstSlot, 0)
			fault(o.nodes[0])
		}
		offsets := []time.Duration{dutyOffsets["attester"], dutyOffsets["aggregator"], slotDuration - maxDrift}
		for slot := faultSlot; slot < lastSlot; slot++ {
			secondVoteDelay := time.Duration(rand.IntN(2)) * *maxClockError
			o.waitUntil(slot, offsets[slot%len(offsets)]+secondVoteDelay+rand.N(20*time.Millisecond))
			o.restartGateway(o.gateway.Kill, rand.N(time.Second))
		}
	}
}

var gatewayScenarios = map[string]func(o *operator){
	"gateway_kills":              killGatewayInEachSlot(nil),
	"gateway_kills_beside_kill":  killGatewayInEachSlot(nodeFaults["kill"]),
	"gateway_kills_beside_pause": killGatewayInEachSlot(nodeFaults["pause"]),
	"gateway_kills_beside_wipe":  killGatewayInEachSlot(nodeFaults["wipe"]),
	"gateway_kills_beside_fork":  killGatewayInEachSlot(replicaFaults["fork"]),
	"gateway_kills_beside_clock": killGatewayInEachSlot(replicaFaults["fast_host"]),
	"fork_across_epochs": func(o *operator) {
		o.waitUntil(nextEpochSlot-3, 0)
		endFault := replicaFaults["fork"](o.nodes[0])
		o.waitUntil(nextEpochSlot+1, 6*time.Second)
		endFault()
		if o.waitForAllVoting() {
			o.nodes[1].Kill()
		}
	},
	"gateway_downtime": func(o *operator) {
		o.addOutage(faultSlot, faultSlot+2)
		o.waitUntil(faultSlot, dutyOffsets["attester"]+rand.N(10*time.Millisecond))
		o.restartGateway(o.gateway.Kill, 3*slotDuration)
	},
	"gateway_overlap": func(o *operator) {
		o.waitUntil(faultSlot, 6*time.Second)
		successor := o.startGateway("successor", *maxClockError)
		overlapping := &stream{Name: "successor", FirstSlot: faultSlot, LastSlot: lastSlot, IsPrompt: true}
		o.subscribe(&o.Streams, subscriber{stream: overlapping, getURL: successor.getURL})
		o.waitUntil(recoverySlot, dutyOffsets["attester"]+rand.N(10*time.Millisecond))
		start := time.Now()
		o.frontend.Store(successor)
		o.gateway.terminate()
		o.Downtimes = append(o.Downtimes, interval{start, time.Now()})
		o.gateway = successor
	},
	"rolling_restart": func(o *operator) {
		o.waitUntil(faultSlot, 0)
		for _, replica := range o.nodes {
			replica.waitUntilDue(o.getSlot(time.Now())+1, 0)
			replica.terminate()
			time.Sleep(7 * time.Second)
			replica.start()
			o.requireAllVoting()
		}
		o.restartGateway(o.gateway.terminate, 0)
	},
	"two_down": func(o *operator) {
		const resumeSlot = faultSlot + 4 // By then, the queries have filled the paused replica's accept queue.
		o.addOutage(faultSlot, resumeSlot)
		o.waitUntil(faultSlot, 2*time.Second)
		o.nodes[0].Kill()
		o.nodes[1].SendSignal(syscall.SIGSTOP)
		o.waitUntil(resumeSlot, 5*time.Second)
		if code, body := harness.FetchURL(o.getURL() + "/readyz"); code != http.StatusServiceUnavailable {
			o.t.Errorf("/readyz with two replicas down is %d %s, expected 503", code, body)
		}
		o.nodes[1].SendSignal(syscall.SIGCONT)
	},
	"reorg_without_spare": func(o *operator) {
		o.nodes[2].Kill()
		// Attestations that the reorg moves can be lost until the epoch ends, unless both replicas fire them.
		o.addOutage(recoverySlot, nextEpochSlot-1)
		o.waitUntil(recoverySlot, 2*time.Second)
		o.injectReorg()
	},
}

// TestHistory runs one operator per scenario, side by side.
func TestHistory(t *testing.T) {
	t.Parallel()
	for name, fault := range nodeFaults {
		runScenario(t, "node/"+name, topology{nodeCount: 1}, func(o *operator) {
			// A node loses duties during its fault, and after a history loss until the epoch ends.
			o.addOutage(faultSlot, nextEpochSlot-1)
			o.Downtimes = append(o.Downtimes, interval{o.getSlotStart(faultSlot), o.getSlotStart(recoverySlot + 1)})
			applyFault(o.nodes[0], fault)
		})
	}
	allFaults := maps.Clone(nodeFaults)
	maps.Copy(allFaults, replicaFaults)
	maps.Copy(allFaults, linkFaults)
	for name, fault := range allFaults {
		layout := topology{nodeCount: 3, hasProxies: linkFaults[name] != nil}
		runScenario(t, "replicas/"+name, layout, func(o *operator) {
			order := rand.Perm(len(o.nodes))
			applyFault(o.nodes[order[0]], fault)
			o.requireAllVoting()
			o.nodes[order[1]].Kill() // From now on, each duty needs the vote of the recovered replica.
		})
	}
	for name, scenario := range gatewayScenarios {
		runScenario(t, "replicas/"+name, topology{nodeCount: 3}, scenario)
	}
	for name, scenario := range restoreScenarios {
		runScenario(t, "node/"+name, topology{nodeCount: 1}, scenario)
	}
	for name, scenario := range beaconAPIScenarios {
		runScenario(t, "beacon_api/"+name, topology{nodeCount: 1, hasBeaconAPI: true}, scenario)
	}
	for name, scenario := range handoverScenarios {
		runScenario(t, "handover/"+name, topology{nodeCount: 2, hasProxies: true}, scenario)
	}
	runScenario(t, "access/rotation", topology{nodeCount: 3, hasTLS: true}, rotateTokensWithoutSpare)
}

func runScenario(t *testing.T, name string, layout topology, scenario func(o *operator)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		o := recordHistory(t, layout, scenario)
		for rule, instances := range checkRecord(&o.record) {
			slices.Sort(instances)
			t.Errorf("%s: %d times, from %s to %s", rule, len(instances), instances[0], instances[len(instances)-1])
		}
		if t.Failed() {
			o.saveRecord()
		}
	})
}

func recordHistory(t *testing.T, layout topology, scenario func(o *operator)) *operator {
	if !filepath.IsAbs(*binaryDirectory) || !filepath.IsAbs(*outputDirectory) {
		t.Fatalf("-bin-dir is %q and -output-dir is %q, expected absolute paths", *binaryDirectory, *outputDirectory)
	}
	time.Sleep(rand.N(slotDuration)) // Operators whose due instants coincide would delay each other.
	o := startOperator(t, layout)
	t.Cleanup(o.clients.Wait)
	o.startClients()
	if layout.hasBeaconAPI {
		o.clients.Go(o.recordBeaconAnswers)
	}
	scenario(o)
	o.waitUntil(lastSlot+1, time.Second)
	replay := &stream{Name: "replay", FirstSlot: firstSlot, LastSlot: lastSlot}
	o.subscribe(&o.Streams, subscriber{stream: replay, getURL: o.getURL})
	load, _ := os.ReadFile("/proc/loadavg") // Only Linux has it.
	o.clients.Wait()
	o.frontend.Load().terminate()
	t.Log(fmt.Sprintf("load average %s", load) + summarizeRecord(&o.record))
	return o
}
