//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"syscall"

	"bifrost.internal/dutyd/internal/fatal"
)

// roleVariable makes this program one of its own child processes, which reads its configuration from stdin.
const (
	roleVariable    = "BENCH_ROLE"
	workerRole      = "worker"
	upstreamRole    = "upstream"
	networkRole     = "network"
	floorRole       = "floor"
	queryRole       = "query"
	loadRole        = "load"
	beaconLoadRole  = "beacon-load"
	neighborRole    = "neighbor"
	startFloorRole  = "start-floor"
	exitFloorRole   = "exit-floor"
	peakStreamsRole = "peak-streams"
	floodRole       = "flood"
	peakFloorRole   = "peak-floor"

	nodeProcessorCount = 2
	// listenerDescriptor is the first descriptor of exec.Cmd.ExtraFiles.
	listenerDescriptor = 3
)

func runRole(role string) {
	switch role {
	case workerRole:
		runInstance(readConfig[instance]())
	case upstreamRole:
		serveInheritedListener(newUpstreamHandler())
	case networkRole:
		serveInheritedListener(newNetworkHandler())
	case floorRole:
		serveInheritedListener(newFloorHandler())
	case queryRole:
		runOpenLoop(readConfig[openLoopConfig]())
	case startFloorRole:
		runStartFloor(readConfig[startFloorConfig]())
	case exitFloorRole:
		runExitFloor(readConfig[uint64]())
	case peakStreamsRole:
		runPeakStreams(readConfig[peakConfig]())
	case peakFloorRole:
		runPeakFloor(readConfig[peakConfig]())
	case floodRole:
		runFlood(readConfig[floodConfig]())
	case neighborRole:
		runNeighbor(readConfig[neighborConfig]())
	case loadRole:
		runLoad(readConfig[loadConfig]())
	case beaconLoadRole:
		runBeaconLoad(readConfig[beaconLoadConfig]())
	case beaconClientRole:
		runValidatorClient(readConfig[beaconLoadConfig]())
	case beaconUpstreamRole:
		serveInheritedListener(newSigningUpstreamHandler())
	default:
		log.Fatalf("%s is %q, which is not a role", roleVariable, role)
	}
}

func readConfig[T any]() (config T) {
	fatal.ExitOnError(json.NewDecoder(os.Stdin).Decode(&config))
	return config
}

// newCommand returns a command that is killed when this process exits.
func newCommand(path string, arguments ...string) *exec.Cmd {
	command := exec.Command(path, arguments...)
	command.Stderr, command.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func newRoleCommand(role string, config any) *exec.Cmd {
	command := newCommand(fatal.RequireValue(os.Executable()))
	command.Env, command.Stdin = append(os.Environ(),
		roleVariable+"="+role), bytes.NewReader(fatal.RequireValue(json.Marshal(config)))
	return command
}

// collectSamples runs a role that prints its samples, and adds them with prefix before each name.
func (s *sampleSet) collectSamples(prefix, role string, config any) error {
	output, err := newRoleCommand(role, config).Output()
	if err != nil {
		return err
	}
	var series map[string][]float64
	fatal.ExitOnError(json.Unmarshal(output, &series))
	s.addSeries(prefix, series)
	return nil
}

func listenOnLoopback() *net.TCPListener {
	return fatal.RequireValue(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
}

// restrictProcessors gives command the processors of a node.
func (i *instance) restrictProcessors(command *exec.Cmd) *exec.Cmd {
	if i.ProcessorCount > 0 {
		command.Env = append(command.Environ(), fmt.Sprint("GOMAXPROCS=", i.ProcessorCount))
	}
	if i.NodeCPUs != "" {
		command.Path, command.Args = fatal.RequireValue(
			exec.LookPath("taskset"),
		), append(
			[]string{"taskset", "--cpu-list", i.NodeCPUs},
			command.Args...)
	}
	return command
}

// startServer runs a role command that serves HTTP, and returns its address.
func startServer(command *exec.Cmd) string {
	listener := listenOnLoopback()
	defer listener.Close()
	file := fatal.RequireValue(listener.File())
	defer file.Close()
	command.ExtraFiles = []*os.File{file}
	fatal.ExitOnError(command.Start())
	return listener.Addr().String()
}

func openInheritedListener() net.Listener {
	return fatal.RequireValue(net.FileListener(os.NewFile(listenerDescriptor, "listener")))
}

func serveInheritedListener(handler http.Handler) {
	fatal.ExitOnError(http.Serve(openInheritedListener(), handler))
}
