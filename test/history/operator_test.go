//go:build history

package history

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// operator is one node, or three replicas and a gateway, with their beacon nodes and the record of their clients.
type operator struct {
	record
	t            *testing.T
	directory    string
	referenceURL string
	nodes        []*node
	gateway      *server // It is nil for a plain node.
	// frontend is the server to which clients connect.
	frontend atomic.Pointer[server]
	clients  sync.WaitGroup
	mutex    sync.Mutex // It guards Queries and ControlTimes.
}

// server is a command that keeps its address and its log across restarts.
type server struct {
	*harness.Process
	operator      *operator
	name, address string
	arguments     []string
	clockError    time.Duration
}

type node struct {
	*server
	upstream *server
	link     *proxy // It is nil unless the topology has proxies.
}

type topology struct {
	nodeCount  int
	hasProxies bool
}

func startOperator(t *testing.T, layout topology) *operator {
	o := &operator{t: t, directory: filepath.Join(*outputDirectory, t.Name())}
	require.NoError(t, os.RemoveAll(o.directory))
	require.NoError(t, os.MkdirAll(o.directory, 0o700))
	o.Genesis = time.Now().Truncate(time.Second).Add(-(firstSlot - 2) * slotDuration)
	var list strings.Builder
	for index := range *validatorCount {
		cluster := fmt.Sprint("cluster-", index/4)
		if index%clusterModulus == 0 {
			cluster = "large"
		}
		fmt.Fprintf(&list, "%d,%s\n", index, cluster)
	}
	harness.WriteFile(t, o.directory, "validators.txt", list.String())
	o.referenceURL = o.startBeaconNode("reference").getURL()
	o.recordDutySet(o.Genesis)
	for index, clockError := range []time.Duration{*maxClockError, -*maxClockError, 0}[:layout.nodeCount] {
		name := fmt.Sprint("node", index)
		upstream := o.startBeaconNode(name + "-upstream")
		directories := []string{"--data-dir", name, "--runtime-dir", name + "-runtime"}
		harness.RunCommand(t, o.directory, getBinary("dutyd"), append([]string{"init"}, directories...)...)
		arguments := append([]string{"run", "--validators", "validators.txt", "--beacon-nodes", upstream.getURL()},
			directories...)
		daemon := o.startDaemon(name, clockError, arguments...)
		o.nodes = append(o.nodes, &node{server: daemon, upstream: upstream})
		if layout.hasProxies {
			o.nodes[index].link = startProxy(t, daemon.address)
		}
	}
	o.frontend.Store(o.nodes[0].server)
	if layout.nodeCount > 1 {
		o.gateway = o.startGateway("gateway", -*maxClockError)
		o.frontend.Store(o.gateway)
	}
	harness.WaitForOK(t, o.getURL()+"/readyz")
	return o
}

func getBinary(name string) string { return filepath.Join(*binaryDirectory, name) }

func (o *operator) getURL() string { return o.frontend.Load().getURL() }

func (o *operator) newServer(name string, arguments ...string) *server {
	address := harness.FindFreeAddress(o.t)
	return &server{operator: o, name: name, address: address, arguments: append(arguments, "--listen", address)}
}

func (o *operator) startBeaconNode(name string) *server {
	s := o.newServer(name, "dutysim", "beacon",
		"--genesis-time", fmt.Sprint(o.Genesis.Unix()), "--validator-count", fmt.Sprint(*validatorCount))
	s.start()
	harness.WaitForOK(o.t, s.getURL()+"/eth/v1/node/version")
	return s
}

func (o *operator) startDaemon(name string, clockError time.Duration, arguments ...string) *server {
	s := o.newServer(name, append(append([]string{"dutyd"}, arguments...), "--fault-file", name+".json")...)
	s.clockError = clockError
	s.writeFaults(faults{})
	s.start()
	return s
}

func (o *operator) startGateway(name string, clockError time.Duration) *server {
	var urls []string
	for _, replica := range o.nodes {
		url := replica.getURL()
		if replica.link != nil {
			url = replica.link.url
		}
		urls = append(urls, url)
	}
	return o.startDaemon(name, clockError, "gateway", "--replicas", strings.Join(urls, ","))
}

func (o *operator) waitUntil(slot int, offset time.Duration) {
	time.Sleep(time.Until(o.getSlotStart(slot).Add(offset)))
}

func (o *operator) logStep(format string, arguments ...any) {
	offset := (time.Since(o.Genesis) % slotDuration).Round(time.Millisecond)
	o.t.Logf("slot %d + %s: %s", o.getSlot(time.Now()), offset, fmt.Sprintf(format, arguments...))
}

// fetchReplicaStates returns the states in the gateway's status, such as "[{voting} {voting} {unreachable}]".
func (o *operator) fetchReplicaStates() string {
	var status struct{ Replicas []struct{ State string } }
	ctx, cancel := context.WithTimeout(o.t.Context(), time.Second)
	defer cancel()
	if err := fetchJSON(ctx, o.getURL()+"/v1/status", nil, &status); err != nil {
		return err.Error()
	}
	return fmt.Sprint(status.Replicas)
}

// saveRecord writes the record and each stream's events as JSON.
func (o *operator) saveRecord() {
	writeJSON := func(name string, value any) {
		content, err := json.Marshal(value)
		require.NoError(o.t, err)
		harness.WriteFile(o.t, o.directory, name+".json", string(content))
	}
	writeJSON("record", &o.record)
	for _, s := range append(o.Votes, o.Streams...) {
		writeJSON("events-"+s.Name, s.Events)
	}
}

func (s *server) getURL() string { return "http://" + s.address }

func (s *server) start(extraArguments ...string) {
	t, directory := s.operator.t, s.operator.directory
	log, err := os.OpenFile(filepath.Join(directory, s.name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	require.NoError(t, err)
	defer log.Close()
	command := exec.Command(getBinary(s.arguments[0]), append(s.arguments[1:], extraArguments...)...)
	command.Dir, command.Stdout, command.Stderr = directory, log, log
	s.Process = harness.StartProcess(t, command)
}

// terminate sends SIGTERM and records the time until the exit.
func (s *server) terminate() {
	start := time.Now()
	s.Stop(syscall.SIGTERM)
	s.operator.ExitTimes = append(s.operator.ExitTimes, time.Since(start))
}

// faults is the content of a fault file, or a request to the beacon node's /admin routes.
type faults map[string]any

func (s *server) writeFaults(values faults) {
	content := faults{"clock_offset_ms": s.clockError.Milliseconds()}
	for key, value := range values {
		content[key] = value
	}
	encoded, err := json.Marshal(content)
	require.NoError(s.operator.t, err)
	harness.WriteFile(s.operator.t, s.operator.directory, s.name+".json", string(encoded))
}

func (s *server) applyFaults(values faults) {
	s.writeFaults(values)
	s.SendSignal(syscall.SIGUSR1)
}

// waitUntilDue waits until attestations of slot are due on the server's clock, plus delay.
func (s *server) waitUntilDue(slot int, delay time.Duration) {
	s.operator.waitUntil(slot, dutyOffsets["attester"]-s.clockError+delay)
}

func (n *node) removeDirectories() {
	for _, name := range []string{n.name, n.name + "-runtime"} {
		require.NoError(n.operator.t, os.RemoveAll(filepath.Join(n.operator.directory, name)))
	}
}
