//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

const (
	// busyExitCount exits are spread over a reload, and loadedExitCount are under each query load.
	busyExitCount, loadedExitCount = 6, 2
	// exitAfterDeadline is the time from the deadline of an epoch's last slot until SIGTERM.
	exitAfterDeadline = 2 * time.Millisecond
)

// measureExitAfterReorg sends SIGTERM while the node derives the attestations that a reorg in mid-epoch has moved. A
// smoke run has only the epoch's last slots.
func measureExitAfterReorg(w *worker) {
	const lastSlot = (startSlot/slotsPerEpoch+2)*slotsPerEpoch - 1
	slotCount := max(slotsPerEpoch/w.Divisor, minSlotCount)
	config := w.chain.GetConfig()
	startDuration := 8*time.Second + time.Duration(w.ValidatorCount)*10*time.Microsecond
	config.GenesisTime = time.Now().Add(startDuration - time.Duration(lastSlot+1-slotCount)*slotDuration).
		Truncate(slotDuration)
	w.chain = fatal.RequireValue(beacontest.NewChain(config))
	instant := w.chain.GetElapsed(w.chain.GetSpec().SlotStart(lastSlot - duty.Slot(slotCount/2)).Add(slotDuration / 8))
	depth := w.chain.GetReorgDepth(duty.Attester, w.chain.GetEpoch(lastSlot), instant)
	w.chain = fatal.RequireValue(w.chain.AddReorg(beacontest.Reorg{At: instant, Depth: depth}))
	w.startUpstream(noLatency)
	d := w.initDaemon(indexList)
	d.startUntilReady()
	time.Sleep(time.Until(w.chain.GetSpec().SlotStart(lastSlot + 1).Add(exitAfterDeadline - w.getMaxDrift())))
	w.measureExitBesideMemory("exit", d)
}

// measureExitBesideMemory also adds the floor, which is the exit of a process that only holds as much memory.
func (w *worker) measureExitBesideMemory(metric string, d *daemon) {
	residentBytes := fatal.RequireValue(fatal.RequireValue(procfs.NewProc(d.process.GetID())).NewStatus()).VmRSS
	w.addDuration(metric, d.terminateProcess())
	w.addValues(metric+"_rss_mib", float64(residentBytes>>20))
	floor := w.restrictProcessors(newRoleCommand(exitFloorRole, residentBytes))
	requireBody(http.MethodGet, "http://"+startServer(floor), nil).Close()
	time.Sleep(slotDuration / 4) // Linux can free the memory of a process that has just started only after its exit.
	start := time.Now()
	fatal.ExitOnError(errors.Join(floor.Process.Signal(syscall.SIGTERM), floor.Wait()))
	w.addDuration("floor_"+metric, time.Since(start))
}

// measureBusyExits sends SIGTERM at times that are spread over a reload, and under closed-loop queries.
func measureBusyExits(w *worker) {
	d := w.startDaemon(noLatency)
	list := fatal.RequireValue(os.ReadFile(d.listPath))
	measureExit := func(metric string, applyLoad func()) {
		time.Sleep(slotDuration / time.Duration(w.Divisor))
		applyLoad()
		w.measureExitBesideMemory(metric, d)
		d.startUntilListening() // A fence of the downtime can delay readiness by an epoch.
		apiClient := d.newClient()
		waitUntil("the duties are resolved", func() bool {
			result := fatal.RequireValue(apiClient.QueryDuty(context.Background(), duty.Attester, w.getCurrentSlot(), 0))
			return result.Status != duty.Unresolved
		})
	}
	removeValidator := func() {
		_, list, _ = bytes.Cut(list, []byte("\n"))
		replaceFile(d.listPath, list)
	}
	removeValidator()
	start := time.Now()
	fatal.RequireValue(d.newClient().Reload(context.Background()))
	reloadDuration := time.Since(start)
	w.addDuration("reload", reloadDuration)
	for index := range time.Duration(max(busyExitCount/w.Divisor, 1)) {
		measureExit("exit_in_reload", func() {
			removeValidator()
			d.process.SendSignal(syscall.SIGHUP)
			time.Sleep(reloadDuration * (index + 1) / busyExitCount)
		})
	}
	var clients sync.WaitGroup
	defer clients.Wait()
	startQueries := func(suffix string) {
		for range queryConnectionCount {
			connection, path := w.dialServer(d.address), fmt.Sprintf("/v1/duties/attester/%d%s", w.getCurrentSlot(), suffix)
			clients.Go(func() { repeatRequest(connection, path) })
		}
		time.Sleep(slotDuration / 4)
	}
	for range max(loadedExitCount/w.Divisor, 1) {
		measureExit("idle_exit", func() {})
		measureExit("exit_in_queries", func() { startQueries("/1") })
		measureExit("exit_in_slot_queries", func() { startQueries("") })
	}
	d.terminateProcess()
}

// repeatRequest discards the responses, and returns once the server has closed the connection.
func repeatRequest(connection net.Conn, path string) {
	defer connection.Close()
	for reader := bufio.NewReader(connection); ; {
		_, _ = fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n", path) // The read fails too.
		response, err := http.ReadResponse(reader, nil)
		if err != nil {
			return
		}
		_, _ = io.Copy(io.Discard, response.Body)
		response.Body.Close()
	}
}
