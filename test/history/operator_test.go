//go:build history

package history

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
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
	t                *testing.T
	layout           topology
	directory        string
	referenceURL     string
	beaconAPIAddress string
	nodes            []*node
	gateway          *server // It is nil for a plain node.
	// frontend is the server to which clients connect.
	frontend atomic.Pointer[server]
	clients  sync.WaitGroup
	mutex    sync.Mutex // It guards Queries, ControlTimes and TenantAnswers.
}

// server is a command that keeps its address and its log across restarts.
type server struct {
	*harness.Process
	operator              *operator
	name, scheme, address string
	arguments             []string
	clockError            time.Duration
}

type node struct {
	*server
	upstream *server
	link     *proxy // It is nil unless the topology has proxies.
}

type topology struct {
	nodeCount                        int // It is 1, 3 for replicas, or 2 for a handover to a node that lists no validator.
	hasProxies, hasTLS, hasBeaconAPI bool
}

func startOperator(t *testing.T, layout topology) *operator {
	o := &operator{t: t, layout: layout, directory: filepath.Join(*outputDirectory, t.Name())}
	require.NoError(t, os.RemoveAll(o.directory))
	require.NoError(t, os.MkdirAll(o.directory, 0o700))
	o.Genesis = time.Now().Truncate(time.Second).Add(-(firstSlot - 2) * slotDuration)
	o.referenceURL = o.startBeaconNode("reference").getURL()
	o.recordDutySet(o.Genesis)
	for index, clockError := range []time.Duration{*maxClockError, -*maxClockError, 0}[:layout.nodeCount] {
		name := fmt.Sprint("node", index)
		upstream := o.startBeaconNode(name + "-upstream")
		directories := []string{"--data-dir", name, "--runtime-dir", name + "-runtime"}
		o.runCommand(append([]string{"init"}, directories...)...)
		o.writeList(name, func(int) bool { return index == 0 || layout.nodeCount == 3 })
		arguments := append([]string{"run", "--validators", name + ".txt", "--beacon-nodes", upstream.getURL()},
			directories...)
		if layout.hasBeaconAPI {
			o.beaconAPIAddress = harness.FindFreeAddress(t)
			arguments = append(arguments, "--beacon-api-listen", o.beaconAPIAddress)
		}
		daemon := o.startDaemon(name, clockError, arguments...)
		o.nodes = append(o.nodes, &node{server: daemon, upstream: upstream})
		if layout.hasProxies {
			o.nodes[index].link = startProxy(t, daemon.address)
		}
	}
	o.frontend.Store(o.nodes[0].server)
	if layout.nodeCount == 3 {
		o.gateway = o.startGateway("gateway", -*maxClockError)
		o.frontend.Store(o.gateway)
	}
	o.waitForOK("/readyz")
	return o
}

// writeList writes the selected validators to the file name.txt.
func (o *operator) writeList(name string, isSelected func(validator int) bool) {
	var list strings.Builder
	list.WriteString("# index,cluster\n")
	for index := range *validatorCount {
		cluster := fmt.Sprint("cluster-", index/4)
		if index%clusterModulus == 0 {
			cluster = "large"
		}
		if isSelected(index) {
			fmt.Fprintf(&list, "%d,%s\n", index, cluster)
		}
	}
	harness.WriteFile(o.t, o.directory, name+".txt", list.String())
}

func (o *operator) waitForOK(path string) {
	harness.WaitUntil(o.t, path+" answers 200", func() bool {
		return fetchJSON(o.t.Context(), o.getURL()+path, nil, nil) == nil
	})
}

// runCommand runs dutyd with arguments, requires exit status 0, and returns its output.
func (o *operator) runCommand(arguments ...string) string {
	return harness.RunCommand(o.t, o.directory, getBinary("dutyd"), arguments...)
}

// injectReorg replaces the duties of the record's epochs on every beacon node, half a second from now.
func (o *operator) injectReorg() {
	start := time.Now().Add(time.Second / 2)
	urls := []string{o.referenceURL}
	for _, n := range o.nodes {
		urls = append(urls, n.upstream.getURL())
	}
	for _, url := range urls {
		require.NoError(o.t, fetchJSON(o.t.Context(), url+"/admin/reorgs", faults{"depth": 70, "time": start}, nil))
	}
	time.Sleep(time.Second)
	o.recordDutySet(start)
}

func getBinary(name string) string { return filepath.Join(*binaryDirectory, name) }

func (o *operator) getURL() string { return o.frontend.Load().getURL() }

func (o *operator) newServer(name string, arguments ...string) *server {
	address := harness.FindFreeAddress(o.t)
	arguments = append(arguments, "--listen", address)
	return &server{operator: o, name: name, scheme: "http", address: address, arguments: arguments}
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
	if o.layout.hasTLS {
		s.enableTLS()
	}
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
	streams := slices.Concat(o.Votes, o.Streams)
	if o.Handover != nil {
		streams = append(streams, o.Handover.Signer)
	}
	for _, s := range streams {
		writeJSON("events-"+s.Name, s.Events)
	}
}

func (s *server) getURL() string { return s.scheme + "://" + s.address }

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
