//go:build linux

package main

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/signal"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	dutyd "bifrost.internal/dutyd/internal/daemon"
	"bifrost.internal/dutyd/internal/fatal"
)

const (
	exitCount           = 10
	subscriberExitCount = 5
)

// measureExitsDuringStart sends SIGTERM at times that are spread over reading the list, the lookup and the fetches.
func measureExitsDuringStart(w *worker) {
	w.startUpstream(noLatency)
	d := w.initDaemon(publicKeyList)
	startDuration := d.startUntilReady()
	w.addDuration("ready_keys", startDuration)
	w.addDuration("exit", d.terminateProcess())
	for index := range time.Duration(exitCount) {
		d.startProcess()
		time.Sleep(100*time.Millisecond + startDuration*index/exitCount) // The signal handler must be installed.
		w.addDuration("exit", d.terminateProcess())
	}
}

// measureExitsWithSubscribers sends SIGTERM at a random time of a slot, while one stream per cluster is open. The floor
// only closes as many sockets.
func measureExitsWithSubscribers(w *worker) {
	w.startUpstream(noLatency)
	w.measureExitsBesideFloor(w.initDaemon(indexList))
}

// measureGatewayExits is measureExitsWithSubscribers for a gateway.
func measureGatewayExits(w *worker) {
	w.startUpstream(noLatency)
	d := w.startReplicatedGateway()
	w.addDuration("idle_exit", d.terminateProcess())
	w.measureExitsBesideFloor(d)
}

func (w *worker) measureExitsBesideFloor(d *daemon) {
	for range subscriberExitCount {
		d.startUntilReady()
		w.measureExit("exit", d.address, func() { d.terminateProcess() })
		floor := w.restrictProcessors(newRoleCommand(exitFloorRole, 0))
		w.measureExit("floor_exit", startServer(floor), func() {
			fatal.ExitOnError(errors.Join(floor.Process.Signal(syscall.SIGTERM), floor.Wait()))
		})
	}
}

func (w *worker) measureExit(metric, address string, terminate func()) {
	var dialers errgroup.Group
	var readers sync.WaitGroup
	dialers.SetLimit(queryConnectionCount)
	for index := range w.ValidatorCount / meanClusterSize {
		dialers.Go(func() error {
			body := requireBody(http.MethodGet, "http://"+address+"/v1/events?cluster="+getClusterID(index), nil)
			readers.Go(func() {
				defer body.Close()
				_, _ = io.Copy(io.Discard, body) // The exit ends the stream with an error.
			})
			return nil
		})
	}
	fatal.ExitOnError(dialers.Wait())
	time.Sleep(rand.N(slotDuration))
	start := time.Now()
	terminate()
	w.addDuration(metric, time.Since(start))
	readers.Wait()
}

// runExitFloor answers each connection with a header, and closes them on all processors after SIGTERM. It
// first touches residentBytes of memory, which it locks as the daemon does.
func runExitFloor(residentBytes uint64) {
	if residentBytes > 0 {
		dutyd.LockMemory(slog.New(slog.DiscardHandler))
		defer runtime.KeepAlive(bytes.Repeat([]byte{1}, int(residentBytes)))
	}
	listener, signals := openInheritedListener(), make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGTERM)
	connections := make(chan net.Conn, maxClusterStreamCount)
	go func() {
		for request := make([]byte, smallBufferSize); ; {
			connection := fatal.RequireValue(listener.Accept())
			connections <- connection
			fatal.RequireValue(connection.Read(request))
			fatal.RequireValue(io.WriteString(connection, "HTTP/1.0 200 OK\r\n\r\n"))
		}
	}()
	<-signals
	close(connections)
	var closers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		closers.Go(func() {
			for connection := range connections {
				connection.Close()
			}
		})
	}
	closers.Wait()
}
